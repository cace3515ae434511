package mrlrc

import (
	"fmt"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/tinmoor/coset/internal/coding/gf64"
)

// matrixCacheSize bounds the repair matrices kept per dimension, about 14 KB each by default.
const matrixCacheSize = 64

// Code is the nested coset code C(randomCount) inside C(dimension), in systematic form.
// Of the information set, the first randomCount shares are random symbols. Each of the others
// is a data symbol plus the word of C(randomCount) that the random symbols determine.
// A Code is immutable and safe for concurrent use.
type Code struct {
	codeParameters
	// information and globalParities together are the indexes other than the local parities.
	information, globalParities []int
	informationSet              ShareSet
	// getTables computes the tables on first use.
	getTables func() *codeTables
}

type codeParameters struct {
	shape                  Shape
	dimension, randomCount int
}

type codeTables struct {
	// systematicForm[index] expresses a share in the information set.
	systematicForm [][]uint64
	// cosetMatrix is [I | A]. It maps (data, random symbols) to the data-carrying shares and,
	// in characteristic 2, (those shares, random symbols) back to the data.
	cosetMatrix *gf64.Matrix
	// parityMatrix maps the information set to the global parities.
	parityMatrix   *gf64.Matrix
	publicWord     []uint64
	repairMatrices *lru.Cache[[2]ShareSet, *gf64.Matrix]
}

// codes maps codeParameters to *Code.
var codes sync.Map

// GetCode returns the code with dimension-randomCount data symbols per stripe, in which sets
// of rank at most randomCount are independent of the data. Codes are cached for the life of
// the process, so the parameters must come from configuration, not from a peer.
func GetCode(shape Shape, dimension, randomCount int) (*Code, error) {
	parameters := codeParameters{shape, dimension, randomCount}
	if code, ok := codes.Load(parameters); ok {
		return code.(*Code), nil
	}
	if err := shape.Validate(); err != nil {
		return nil, err
	}
	if randomCount < 1 || randomCount >= dimension || dimension > shape.GetMaxRank() {
		return nil, fmt.Errorf("random count is %d and dimension is %d, expected 1 <= random count < dimension <= %d",
			randomCount, dimension, shape.GetMaxRank())
	}
	outer := shape.listOuterIndexes()
	code := &Code{codeParameters: parameters, information: outer[:dimension], globalParities: outer[dimension:]}
	code.informationSet = NewShareSet(code.information...)
	code.getTables = sync.OnceValue(code.buildTables)
	cached, _ := codes.LoadOrStore(parameters, code)
	return cached.(*Code), nil
}

func (c *Code) buildTables() *codeTables {
	var tables codeTables
	// Only the coset matrix depends on randomCount. Sharing the rest with the key code lets a read
	// use one decoding matrix for both the key and the rows.
	if keyCode := c.GetKeyCode(); keyCode != c {
		tables = *keyCode.getTables()
	} else {
		tables.systematicForm = c.shape.buildSystematicForm(c.dimension)
		var parityRows []uint64
		for _, index := range c.globalParities {
			parityRows = append(parityRows, tables.systematicForm[index]...)
		}
		tables.parityMatrix = gf64.NewMatrix(len(c.globalParities), c.dimension, parityRows)
		tables.publicWord = c.buildPublicWord()
		// lru.New fails only for a size below 1.
		tables.repairMatrices, _ = lru.New[[2]ShareSet, *gf64.Matrix](matrixCacheSize)
	}
	tables.cosetMatrix = c.buildCosetMatrix()
	return &tables
}

func (c *Code) buildCosetMatrix() *gf64.Matrix {
	subcodeForm := c.shape.buildSystematicForm(c.randomCount)
	coefficients := make([]uint64, c.GetDataCount()*c.dimension)
	for position, index := range c.information[c.randomCount:] {
		row := coefficients[position*c.dimension:]
		row[position] = 1
		copy(row[c.GetDataCount():], subcodeForm[index])
	}
	return gf64.NewMatrix(c.GetDataCount(), c.dimension, coefficients)
}

func (c *Code) buildPublicWord() []uint64 {
	word := make([]uint64, c.shape.GetShareCount())
	factors := gf64.DeriveConstants("coset public word v1", c.dimension)
	for i, row := range c.shape.BuildGenerator(c.dimension) {
		gf64.MulAdd(word, row, factors[i])
	}
	return word
}

// GetShape returns the arrangement of the shares.
func (c *Code) GetShape() Shape { return c.shape }

// GetDimension returns k, the rank that determines a stripe.
func (c *Code) GetDimension() int { return c.dimension }

// GetRandomCount returns the number of random symbols per stripe.
func (c *Code) GetRandomCount() int { return c.randomCount }

// GetDataCount returns the number of data symbols per stripe.
func (c *Code) GetDataCount() int { return c.dimension - c.randomCount }

// GetInformationSet returns the k shares from which decoding is cheapest.
func (c *Code) GetInformationSet() ShareSet { return c.informationSet }

// GetPublicWord returns a fixed word of C(k) with pseudorandom coefficients, indexed by share
// index. The caller must not modify it.
func (c *Code) GetPublicWord() []uint64 { return c.getTables().publicWord }

// GetKeyCode returns C(k-1) inside C(k), in which sets below rank k are independent of the data.
func (c *Code) GetKeyCode() *Code {
	// The parameters are valid, because c.randomCount lies between 1 and k-1.
	code, _ := GetCode(c.shape, c.dimension, c.dimension-1)
	return code
}
