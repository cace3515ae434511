package segment

import (
	"bytes"

	"lukechampine.com/blake3"

	"github.com/tinmoor/coset/internal/buffer"
	"github.com/tinmoor/coset/internal/coding/mrlrc"
)

// DigestSize is the size of a RangeDigest.
const DigestSize = 32

// RangeDigest is the hash of ranges of one share. It lets a reader compare that share without fetching it.
type RangeDigest [DigestSize]byte

// ComputeRangeDigest returns the digest of the concatenated ranges.
func ComputeRangeDigest(ranges []byte) RangeDigest { return blake3.Sum256(ranges) }

// IsCodeword reports whether one word of the code has, at every offset, the ranges at the indexes rangeSet and the
// digests at the indexes digestSet. Both lists are indexed by share index, and the ranges have equal lengths. It
// returns false if rangeSet has a rank below k.
func IsCodeword(code *mrlrc.Code, ranges [][]byte, rangeSet mrlrc.ShareSet, digests []RangeDigest, digestSet mrlrc.ShareSet) bool {
	basis := code.GetShape().SelectIndependent(rangeSet.ListIndexes(), code.GetDimension())
	if basis.Count() < code.GetDimension() {
		return false
	}
	compared := rangeSet.Subtract(basis).Union(digestSet)
	if compared.IsEmpty() {
		return true
	}
	matrix, err := code.GetRepairMatrix(basis, compared)
	if err != nil {
		return false
	}
	inputs, outputs := make([][]byte, 0, basis.Count()), make([][]byte, compared.Count())
	for index := range basis.All() {
		inputs = append(inputs, ranges[index])
	}
	length := len(inputs[0])
	storage := buffer.Get(len(outputs) * length)
	defer storage.Release()
	for position := range outputs {
		outputs[position] = storage.Bytes[position*length:][:length]
	}
	matrix.Apply(outputs, inputs)
	for position, index := range compared.ListIndexes() {
		expected := outputs[position]
		if rangeSet.Has(index) && !bytes.Equal(expected, ranges[index]) ||
			digestSet.Has(index) && ComputeRangeDigest(expected) != digests[index] {
			return false
		}
	}
	return true
}
