package repair

import "github.com/tinmoor/coset/internal/coding/segment"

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
