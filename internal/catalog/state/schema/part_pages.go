package schema

import (
	"encoding/binary"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/coding/segment"
)

// PageRecord locates one catalog.PartPage. It exists as long as the head segment of its version.
type PageRecord struct {
	_           struct{} `cbor:",toarray"`
	PartList    uint64
	FirstNumber int
	Offset      int64
	Path        []catalog.PartHash
}

func MakePagePrefix(head segment.ID) []byte { return append(MakeKey(TablePage), head[:]...) }

// MakePageKey orders pages by the end of their bytes. Pages of empty parts share that, so the index follows.
func MakePageKey(head segment.ID, endOffset int64, index int) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(MakePagePrefix(head), uint64(endOffset)), uint64(index))
}
