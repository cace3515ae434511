package mrlrc

import (
	"sync"

	"github.com/tinmoor/coset/internal/entropy"
	"github.com/tinmoor/coset/internal/gf64"
)

// workspace holds the buffer lists of one coding call, so that the call does not allocate.
type workspace struct {
	inputs, outputs [][]byte
	// recovered backs the erased information shares during decoding.
	recovered []byte
}

var workspacePool = sync.Pool{New: func() any { return new(workspace) }}

func getWorkspace() *workspace { return workspacePool.Get().(*workspace) }

func (w *workspace) release() {
	clear(w.inputs[:cap(w.inputs)])
	clear(w.outputs[:cap(w.outputs)])
	workspacePool.Put(w)
}

func appendShares(list, shares [][]byte, indexes []int) [][]byte {
	for _, index := range indexes {
		list = append(list, shares[index])
	}
	return list
}

// EncodeInformation writes the shares of the information set from GetDataCount data buffers
// and fresh random symbols. shares is indexed by share index. All buffers involved must have
// one length, a multiple of gf64.SymbolSize. EncodeParities completes the stripes.
func (c *Code) EncodeInformation(shares, data [][]byte, source entropy.Source) error {
	w := getWorkspace()
	defer w.release()
	w.inputs = appendShares(append(w.inputs[:0], data...), shares, c.information[:c.randomCount])
	if err := entropy.FillBuffers(source, w.inputs[len(data):]); err != nil {
		return err
	}
	w.outputs = appendShares(w.outputs[:0], shares, c.information[c.randomCount:])
	c.getTables().cosetMatrix.Apply(w.outputs, w.inputs)
	return nil
}

// EncodeParities computes all other shares from the shares of the information set.
func (c *Code) EncodeParities(shares [][]byte) {
	w := getWorkspace()
	defer w.release()
	w.inputs = appendShares(w.inputs[:0], shares, c.information)
	w.outputs = appendShares(w.outputs[:0], shares, c.globalParities)
	c.getTables().parityMatrix.Apply(w.outputs, w.inputs)
	for zone := range c.shape.ZoneCount {
		first, last := c.shape.GetIndex(zone, 0), c.shape.GetIndex(zone, c.shape.GroupSize-1)
		gf64.Sum(shares[last], shares[first:last])
	}
}

// Decoder extracts the data from one set of k shares. It is safe for concurrent use.
type Decoder struct {
	code     *Code
	selected ShareSet
	// recovery maps the selected shares to the information shares that are not among them.
	// It is nil if there are none.
	recovery *gf64.Matrix
}

// NewDecoder selects k of the available shares, preferring the information set. It returns
// ErrUndetermined if their rank is below k.
func (c *Code) NewDecoder(available ShareSet) (*Decoder, error) {
	decoder := &Decoder{code: c, selected: c.informationSet}
	erased := c.informationSet.Subtract(available)
	if erased.IsEmpty() {
		return decoder, nil
	}
	preference := append(available.Intersect(c.informationSet).ListIndexes(), available.ListIndexes()...)
	decoder.selected = c.shape.SelectIndependent(preference, c.dimension)
	var err error
	if decoder.recovery, err = c.GetRepairMatrix(decoder.selected, erased); err != nil {
		return nil, err
	}
	return decoder, nil
}

// GetSelectedShares returns the shares that Decode reads.
func (d *Decoder) GetSelectedShares() ShareSet { return d.selected }

// Decode writes GetDataCount data buffers from shares, which is indexed by share index.
// It does not detect wrong shares. It needs temporary memory of one buffer per erased share.
func (d *Decoder) Decode(data, shares [][]byte) {
	w := getWorkspace()
	defer w.release()
	w.inputs, w.outputs = w.inputs[:0], w.outputs[:0]
	if d.recovery != nil {
		d.recoverErased(w, shares, len(data[0]))
	}
	// The coset matrix takes the data-carrying shares first, then the random shares.
	code, recovered := d.code, w.outputs
	w.inputs = append(w.inputs[:0], make([][]byte, code.dimension)...)
	for position, index := range code.information {
		column := position - code.randomCount
		if column < 0 {
			column += code.dimension
		}
		if d.selected.Has(index) {
			w.inputs[column] = shares[index]
		} else {
			w.inputs[column], recovered = recovered[0], recovered[1:]
		}
	}
	code.getTables().cosetMatrix.Apply(data, w.inputs)
}

// recoverErased leaves the erased information shares in w.outputs, in ascending order.
func (d *Decoder) recoverErased(w *workspace, shares [][]byte, length int) {
	for index := range d.selected.All() {
		w.inputs = append(w.inputs, shares[index])
	}
	erasedCount := d.recovery.GetRowCount()
	if len(w.recovered) < erasedCount*length {
		w.recovered = make([]byte, erasedCount*length)
	}
	for i := range erasedCount {
		w.outputs = append(w.outputs, w.recovered[i*length:(i+1)*length])
	}
	d.recovery.Apply(w.outputs, w.inputs)
}
