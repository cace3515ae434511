package mrlrc

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tinmoor/coset/internal/gf64"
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
	cache, key := c.getTables().repairMatrices, [2]ShareSet{helpers, targets}
	matrix, ok := cache.Get(key)
	if !ok {
		matrix = c.solveRepair(helpers, targets)
		cache.Add(key, matrix)
	}
	return matrix, nil
}

// solveRepair eliminates only the information shares that are not helpers. A vector is a linear
// form in those erased shares, followed by the helpers. Each helper outside the information set
// gives one form that is zero on every codeword; these cancel the erased part of each target.
func (c *Code) solveRepair(helpers, targets ShareSet) *gf64.Matrix {
	erased := c.informationSet.Subtract(helpers)
	erasedCount, helperCount := erased.Count(), helpers.Count()
	var columns [MaxShareCount]int
	for column, index := range append(erased.ListIndexes(), helpers.ListIndexes()...) {
		columns[index] = column
	}
	parities := helpers.Subtract(c.informationSet)
	width := erasedCount + helperCount
	// Whole 64-byte vectors avoid the kernel's masked tail.
	stride := (width + 7) &^ 7
	storage := make([]uint64, (parities.Count()+targets.Count())*stride)
	systematicForm := c.getTables().systematicForm
	getForm := func(index int) []uint64 {
		form := storage[:stride]
		storage = storage[stride:]
		for position, coefficient := range systematicForm[index] {
			form[columns[c.information[position]]] = coefficient
		}
		return form
	}
	basis := gf64.Basis{PivotWidth: erasedCount}
	for index := range parities.All() {
		form := getForm(index)
		form[columns[index]] = 1
		basis.Insert(form)
	}
	coefficients := make([]uint64, 0, targets.Count()*helperCount)
	for index := range targets.All() {
		form := getForm(index)
		if basis.Reduce(form) >= 0 {
			panic("mrlrc: the code is not maximally recoverable")
		}
		coefficients = append(coefficients, form[erasedCount:width]...)
	}
	return gf64.NewMatrix(targets.Count(), helperCount, coefficients)
}
