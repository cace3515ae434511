package mrlrc

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tinmoor/coset/internal/coding/gf64"
)

// ErrUndetermined means that the given shares do not determine the requested ones.
var ErrUndetermined = errors.New("the available shares do not determine the requested shares")

// GetColumnRank returns the rank of the columns of C(k) at shares.
func (c *Code) GetColumnRank(shares ShareSet) int { return min(c.dimension, c.shape.GetRank(shares)) }

// CanDetermine reports whether the symbols at helpers determine the symbols at targets.
func (c *Code) CanDetermine(helpers, targets ShareSet) bool {
	return c.GetColumnRank(helpers.Union(targets)) == c.GetColumnRank(helpers)
}

// SelectHelpers returns linearly independent helpers that determine targets, or false if there
// are none. preference lists the available shares, best first. If the shares in the targets'
// own zones suffice, it uses no others. Otherwise it returns exactly k helpers.
func (c *Code) SelectHelpers(preference []int, targets ShareSet) (ShareSet, bool) {
	var targetZones ShareSet
	for index := range targets.All() {
		targetZones = targetZones.Union(c.shape.GetZoneShares(c.shape.GetZone(index)))
	}
	local := slices.DeleteFunc(slices.Clone(preference), func(index int) bool { return !targetZones.Has(index) })
	for _, candidates := range [][]int{local, preference} {
		if helpers := c.shape.SelectIndependent(candidates, c.dimension); c.CanDetermine(helpers, targets) {
			return helpers, true
		}
	}
	return ShareSet{}, false
}

// GetRepairCoefficients returns the rows of GetRepairMatrix, as [target][helper]. The caller
// must not modify them.
func (c *Code) GetRepairCoefficients(helpers, targets ShareSet) ([][]uint64, error) {
	matrix, err := c.GetRepairMatrix(helpers, targets)
	if err != nil {
		return nil, err
	}
	rows := make([][]uint64, matrix.GetRowCount())
	for i := range rows {
		rows[i] = matrix.GetRow(i)
	}
	return rows, nil
}

// GetRepairMatrix returns the matrix that maps the symbols of a word of C(k) at helpers to its
// symbols at targets, both in ascending order of share index. The sets may intersect. The result
// is a deterministic function of the arguments. The error wraps ErrUndetermined.
func (c *Code) GetRepairMatrix(helpers, targets ShareSet) (*gf64.Matrix, error) {
	if !helpers.Union(targets).Subtract(c.shape.GetAllShares()).IsEmpty() || !c.CanDetermine(helpers, targets) {
		return nil, fmt.Errorf("%w: helpers %v, targets %v, dimension %d", ErrUndetermined, helpers, targets, c.dimension)
	}
	return c.getCachedMatrix(helpers, targets), nil
}

// getCachedMatrix is GetRepairMatrix for helpers that determine targets.
func (c *Code) getCachedMatrix(helpers, targets ShareSet) *gf64.Matrix {
	cache, key := c.getTables().repairMatrices, [2]ShareSet{helpers, targets}
	matrix, ok := cache.Get(key)
	if !ok {
		matrix = c.solveRepair(helpers, targets)
		cache.Add(key, matrix)
	}
	return matrix
}

// solveRepair starts from each share's linear form in the information set. Each helper outside that
// set then replaces one information share that is not a helper, in the forms of the later helpers and
// the targets. A helper that depends on earlier ones replaces none, and gets the coefficient 0.
func (c *Code) solveRepair(helpers, targets ShareSet) *gf64.Matrix {
	w := getWorkspace()
	defer w.release()
	parities := helpers.Subtract(c.informationSet).ListIndexes()
	// Whole 64-byte vectors avoid the kernel's masked tail.
	stride, systematicForm := (c.dimension+7)&^7, c.getTables().systematicForm
	w.forms = w.forms[:0]
	for _, index := range append(parities, targets.ListIndexes()...) {
		w.forms = append(append(w.forms, systematicForm[index]...), make([]uint64, stride-c.dimension)...)
	}
	// columns maps a helper to its column in the forms, plus 1.
	var columns [MaxShareCount]uint8
	var erasedColumns []int
	for column, index := range c.information {
		if helpers.Has(index) {
			columns[index] = uint8(column + 1)
		} else {
			erasedColumns = append(erasedColumns, column)
		}
	}
	forms := w.forms
	for _, index := range parities {
		form := forms[:stride]
		forms = forms[stride:]
		if i := slices.IndexFunc(erasedColumns, func(column int) bool { return form[column] != 0 }); i >= 0 {
			replaceVariable(forms, form, erasedColumns[i])
			columns[index] = uint8(erasedColumns[i] + 1)
			erasedColumns = slices.Delete(erasedColumns, i, i+1)
		}
	}
	helperList := helpers.ListIndexes()
	coefficients := make([]uint64, 0, targets.Count()*len(helperList))
	for form := range slices.Chunk(forms, stride) {
		if slices.ContainsFunc(erasedColumns, func(column int) bool { return form[column] != 0 }) {
			panic("mrlrc: the code is not maximally recoverable")
		}
		for _, index := range helperList {
			var coefficient uint64
			if column := columns[index]; column != 0 {
				coefficient = form[column-1]
			}
			coefficients = append(coefficients, coefficient)
		}
	}
	return gf64.NewMatrix(targets.Count(), len(helperList), coefficients)
}

// replaceVariable rewrites the consecutive forms so that column stands for the value of pivotForm,
// whose coefficient in column must be nonzero. It overwrites pivotForm.
func replaceVariable(forms, pivotForm []uint64, column int) {
	// With p the pivot and f a form's coefficient, adding f * (pivotForm + unit vector)/p leaves f/p in column.
	inverse := gf64.Inv(pivotForm[column])
	pivotForm[column] ^= 1
	gf64.MulAdd(pivotForm, pivotForm, inverse^1)
	for ; len(forms) > 0; forms = forms[len(pivotForm):] {
		if factor := forms[column]; factor != 0 {
			gf64.MulAdd(forms[:len(pivotForm)], pivotForm, factor)
		}
	}
}
