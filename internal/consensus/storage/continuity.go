package storage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2"
)

// Pebble reads a damaged or truncated manifest as a shorter one, and then replays the newest write-ahead logs on top.
// The result opens without an error and has the newest applied index, but lacks the writes in between. Such a state
// would deny that segments exist. So each batch adds its number of entries to a counter, as a merge operand, which a
// later batch does not overwrite: the sum equals the applied index only if no batch is missing.

var counterMerger = &pebble.Merger{
	Name: "coset.counter",
	Merge: func(_, operand []byte) (pebble.ValueMerger, error) {
		sum := new(counterSum)
		return sum, sum.MergeNewer(operand)
	},
}

func encodeCounter(value uint64) []byte { return binary.BigEndian.AppendUint64(nil, value) }

type counterSum uint64

func (s *counterSum) MergeNewer(operand []byte) error {
	if len(operand) != 8 {
		return fmt.Errorf("counter operand has %d bytes; expected 8", len(operand))
	}
	*s += counterSum(binary.BigEndian.Uint64(operand))
	return nil
}

func (s *counterSum) MergeOlder(operand []byte) error { return s.MergeNewer(operand) }

func (s *counterSum) Finish(bool) ([]byte, io.Closer, error) {
	return encodeCounter(uint64(*s)), nil, nil
}

// CheckContinuity returns an error unless the state holds the effects of all entries up to appliedIndex.
func CheckContinuity(reader pebble.Reader, appliedIndex uint64) error {
	var sum counterSum
	value, closer, err := reader.Get(entryCountKey)
	if err == nil {
		err = errors.Join(sum.MergeNewer(value), closer.Close())
	}
	if err != nil {
		return fmt.Errorf("read the count of applied entries: %w", err)
	}
	if uint64(sum) != appliedIndex {
		return fmt.Errorf("the state holds the effects of %d entries, but its applied index is %d", sum, appliedIndex)
	}
	return nil
}
