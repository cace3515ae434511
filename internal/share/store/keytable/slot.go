package keytable

import (
	"encoding/binary"
	"hash/crc32"

	"github.com/tinmoor/coset/internal/coding/segment"
)

// The file is a sequence of pages. Each has slotsPerPage slots, and then zeros. A free slot is zeros. Integers are little-endian.
//
//	offset  size  field
//	0       4     CRC-32C of the rest
//	4       1     kind
//	5       1     in a decision, 1 for State.IsOriginalErased
//	6       2     the generation's dimension and shift
//	8       32    segment ID
//	40      8     the generation's number
//	48      64    its key hash and its row hash
//	112     8     the number of a decision, or Block.UnverifiedSince
//	120     40    key block, or zeros in a decision
const (
	pageSize     = 4096
	slotSize     = 160
	slotsPerPage = pageSize / slotSize

	decisionKind = 1
	blockKind    = 2
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

type slot [slotSize]byte

func newSlot(kind, flag byte, id segment.ID, generation segment.Generation, number uint64, block *segment.KeyBlock) (s slot) {
	s[4], s[5], s[6], s[7] = kind, flag, generation.Dimension, generation.Shift
	copy(s[8:], id[:])
	binary.LittleEndian.PutUint64(s[40:], generation.Number)
	copy(s[48:], generation.KeyHash[:])
	copy(s[80:], generation.RowHash[:])
	binary.LittleEndian.PutUint64(s[112:], number)
	copy(s[120:], block[:])
	binary.LittleEndian.PutUint32(s[:], crc32.Checksum(s[crc32.Size:], checksumTable))
	return s
}

// encodeState returns the slots of state.
func encodeState(id segment.ID, state *State) []slot {
	slots := make([]slot, 0, 1+len(state.Blocks))
	if state.Decision.Number != 0 || state.IsOriginalErased {
		var flag byte
		if state.IsOriginalErased {
			flag = 1
		}
		slots = append(slots, newSlot(decisionKind, flag, id, state.Decision.Generation, state.Decision.Number, new(segment.KeyBlock)))
	}
	for index := range state.Blocks {
		block := &state.Blocks[index]
		slots = append(slots, newSlot(blockKind, 0, id, block.Generation, uint64(block.UnverifiedSince), &block.Bytes))
	}
	return slots
}

func (s *slot) isValid() bool {
	return (s[4] == decisionKind || s[4] == blockKind) && binary.LittleEndian.Uint32(s[:]) == crc32.Checksum(s[crc32.Size:], checksumTable)
}

func (s *slot) getID() segment.ID { return segment.ID(s[8:]) }

// addTo merges the slot into state. A crash can leave a slot beside its successor, which then takes precedence.
func (s *slot) addTo(state *State) {
	generation := segment.Generation{
		Number: binary.LittleEndian.Uint64(s[40:]), KeyHash: segment.RunHash(s[48:]), RowHash: segment.RunHash(s[80:]), Dimension: s[6], Shift: s[7],
	}
	number := binary.LittleEndian.Uint64(s[112:])
	if s[4] == decisionKind {
		state.RaiseDecision(segment.Decision{Number: number, Generation: generation})
		state.IsOriginalErased = state.IsOriginalErased || s[5] == 1
		return
	}
	block := Block{Generation: generation, Bytes: segment.KeyBlock(s[120:]), UnverifiedSince: int64(number)}
	if previous := state.FindBlock(generation); previous == nil {
		state.Blocks = append(state.Blocks, block)
	} else if previous.UnverifiedSince != 0 && (block.UnverifiedSince == 0 || block.UnverifiedSince > previous.UnverifiedSince) {
		*previous = block
	}
}
