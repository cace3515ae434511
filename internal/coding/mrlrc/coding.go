package mrlrc

import (
	"fmt"
	"slices"
	"sync"

	"github.com/tinmoor/coset/internal/coding/entropy"
	"github.com/tinmoor/coset/internal/coding/gf64"
)

// workspace holds the buffer lists of one coding call, so that the call does not allocate.
type workspace struct {
	inputs, outputs, shares [][]byte
	// recovered backs the erased information shares during decoding.
	recovered []byte
	// forms backs the linear forms of solveRepair.
	forms []uint64
}

var workspacePool = sync.Pool{New: func() any { return new(workspace) }}

func getWorkspace() *workspace { return workspacePool.Get().(*workspace) }

func (w *workspace) release() {
	clear(w.inputs[:cap(w.inputs)])
	clear(w.outputs[:cap(w.outputs)])
	clear(w.shares)
	w.shares = w.shares[:0]
	workspacePool.Put(w)
}

func appendShares(list, shares [][]byte, indexes []int) [][]byte {
	for _, index := range indexes {
		list = append(list, shares[index])
	}
	return list
}

func appendSet(list, shares [][]byte, indexes ShareSet) [][]byte {
	for index := range indexes.All() {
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
	// The information shares that are not selected are in locallyErased if they are the sum of the
	// rest of their zone, and otherwise in globallyErased.
	locallyErased, globallyErased ShareSet
	// recovery maps the selected shares to globallyErased. It is nil if that is empty.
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
	decoder.selected = c.shape.extendIndependent(c.informationSet.Subtract(erased), available.Subtract(c.informationSet).ListIndexes(), c.dimension)
	if decoder.selected.Count() < c.dimension {
		return nil, fmt.Errorf("%w: available %v, dimension %d", ErrUndetermined, available, c.dimension)
	}
	for zone := range c.shape.ZoneCount {
		if absent := c.shape.GetZoneShares(zone).Subtract(decoder.selected); absent.Count() == 1 {
			decoder.locallyErased = decoder.locallyErased.Union(absent.Intersect(erased))
		}
	}
	if decoder.globallyErased = erased.Subtract(decoder.locallyErased); !decoder.globallyErased.IsEmpty() {
		decoder.recovery = c.getCachedMatrix(decoder.selected, decoder.globallyErased)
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
	code := d.code
	if d.selected != code.informationSet {
		shares = d.recoverErased(w, shares, len(data[0]))
	}
	// The coset matrix takes the data-carrying shares first, then the random shares.
	w.inputs = appendShares(w.inputs[:0], shares, code.information[code.randomCount:])
	w.inputs = appendShares(w.inputs, shares, code.information[:code.randomCount])
	code.getTables().cosetMatrix.Apply(data, w.inputs)
}

// recoverErased returns a copy of the list shares that has every information share. The erased ones
// are in the workspace.
func (d *Decoder) recoverErased(w *workspace, shares [][]byte, length int) [][]byte {
	erased, shape := d.locallyErased.Union(d.globallyErased), d.code.shape
	w.recovered = slices.Grow(w.recovered[:0], erased.Count()*length)
	w.shares = append(w.shares, shares...)
	storage := w.recovered[:erased.Count()*length]
	for index := range erased.All() {
		w.shares[index], storage = storage[:length], storage[length:]
	}
	if d.recovery != nil {
		w.inputs, w.outputs = appendSet(w.inputs[:0], shares, d.selected), appendSet(w.outputs[:0], w.shares, d.globallyErased)
		d.recovery.Apply(w.outputs, w.inputs)
	}
	for index := range d.locallyErased.All() {
		w.inputs = appendSet(w.inputs[:0], shares, shape.GetZoneShares(shape.GetZone(index)).Intersect(d.selected))
		gf64.Sum(w.shares[index], w.inputs)
	}
	return w.shares
}
