package segment

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/tinmoor/coset/internal/coding/gf64"
)

// RunHash identifies the runs of a renewal that produced some blocks. The zero value stands for the writer.
type RunHash [sha256.Size]byte

// Generation identifies one sharing of a segment. The zero value is the writer's. Key blocks of different generations, and rows
// with different values of RowHash, must never be combined: the result is wrong, and a repair would disclose their difference.
type Generation struct {
	// Number is the catalog's sequence at the start of the renewal.
	Number  uint64  `cbor:"1,keyasint,omitzero"`
	KeyHash RunHash `cbor:"2,keyasint,omitzero"`
	// RowHash is the parent's after a renewal of only the key blocks.
	RowHash RunHash `cbor:"3,keyasint,omitzero"`
	// Dimension and Shift are set only for key blocks whose dimension was raised above that of the descriptor.
	Dimension uint8 `cbor:"4,keyasint,omitzero"`
	Shift     uint8 `cbor:"5,keyasint,omitzero"`
}

// IsOriginal reports whether g is the writer's generation.
func (g Generation) IsOriginal() bool { return g == Generation{} }

// String returns an abbreviation for logs and errors.
func (g Generation) String() string { return fmt.Sprintf("%d-%x", g.Number, g.KeyHash[:2]) }

// Decision is the catalog's choice of the generation to keep. One with a higher Number supersedes it, also after a restore.
// The zero value is that of a segment that no renewal has reached.
type Decision struct {
	Number     uint64     `cbor:"1,keyasint,omitzero"`
	Generation Generation `cbor:"2,keyasint,omitzero"`
}

// KeyBlock is the first block of a share.
type KeyBlock [KeyBlockSize]byte

// Blank sets the key symbols to zero. A valid fingerprint stays valid.
func (b *KeyBlock) Blank() {
	linearTerm := gf64.Dot(fingerprintWeights[:keySize/gf64.SymbolSize], b[:keySize])
	clear(b[:keySize])
	binary.LittleEndian.PutUint64(b[keySize:], getFingerprint(b[:])^linearTerm)
}

// IsBlank reports whether the key symbols are zero. Those of a share are with probability 2^-256.
func (b *KeyBlock) IsBlank() bool { return isZero(b[:keySize]) }

// DecisionList holds a Decision for each element of a list of segments. Those of one batch are equal, and are encoded once.
type DecisionList struct {
	Values []Decision `cbor:"1,keyasint,omitempty"`
	// Indexes has 1 plus the index in Values, or 0 for the zero Decision. It omits trailing zeros.
	Indexes []uint16 `cbor:"2,keyasint,omitempty"`
}

// Add sets the decision at position, which exceeds all earlier ones.
func (l *DecisionList) Add(position int, decision Decision) {
	if decision == (Decision{}) {
		return
	}
	index := slices.Index(l.Values, decision)
	if index < 0 {
		index, l.Values = len(l.Values), append(l.Values, decision)
	}
	l.Indexes = append(append(l.Indexes, make([]uint16, position-len(l.Indexes))...), uint16(index+1))
}

// Get returns the decision at position, or the zero value.
func (l *DecisionList) Get(position int) Decision {
	if position >= len(l.Indexes) || l.Indexes[position] == 0 || int(l.Indexes[position]) > len(l.Values) {
		return Decision{}
	}
	return l.Values[l.Indexes[position]-1]
}
