package repair

import (
	"iter"

	"github.com/tinmoor/coset/internal/coding/segment"
)

// Ranges is the work of one job.
type Ranges struct {
	Items []Item
	// Descriptors holds the descriptor of each item.
	Descriptors []segment.Descriptor
	// ByteCount is the sum of the items' lengths.
	ByteCount int64
}

// AddItem appends item.
func (r *Ranges) AddItem(item Item, descriptor segment.Descriptor) {
	r.Items, r.Descriptors = append(r.Items, item), append(r.Descriptors, descriptor)
	r.ByteCount += item.Length
}

// AddShare appends an item for a whole share.
func (r *Ranges) AddShare(id segment.ID, descriptor segment.Descriptor, shareLength int64) {
	r.AddItem(Item{ID: id, ShareLength: shareLength, Length: shareLength}, descriptor)
}

// SplitShares cuts items that are whole shares into jobs. The key blocks come first, in one job, because the relays of every two
// helpers exchange a message for them. Each other job ends with the block that brings it to dataBytes.
func (r *Ranges) SplitShares(dataBytes int64) iter.Seq[*Ranges] {
	return func(yield func(*Ranges) bool) {
		current := &Ranges{}
		for position, item := range r.Items {
			item.Length = segment.KeyBlockSize
			current.AddItem(item, r.Descriptors[position])
		}
		if !yield(current) {
			return
		}
		current = &Ranges{}
		for position, item := range r.Items {
			for item.Offset = segment.KeyBlockSize; item.Offset < item.ShareLength; item.Offset += item.Length {
				blockCount := (dataBytes - current.ByteCount + segment.BlockSize - 1) / segment.BlockSize
				item.Length = min(item.ShareLength-item.Offset, blockCount*segment.BlockSize)
				if current.AddItem(item, r.Descriptors[position]); current.ByteCount >= dataBytes {
					if !yield(current) {
						return
					}
					current = &Ranges{}
				}
			}
		}
		if current.ByteCount > 0 {
			yield(current)
		}
	}
}
