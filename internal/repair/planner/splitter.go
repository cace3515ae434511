package planner

import (
	"cmp"
	"slices"

	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/repair"
)

// A share of at most a job's bytes over wholeShareDivisor is never divided, so that its target stores it with one write.
const wholeShareDivisor = 4

// Splitter divides the segments of a batch into the ranges of jobs, in the order of the holders' disks. A key block stays with
// the data that follows it there.
type Splitter struct {
	jobBytes  int64
	remaining []Segment
}

// NewSplitter returns a Splitter for jobs of at most jobBytes per share index, which must cover two blocks.
func NewSplitter(segments []Segment, jobBytes int64) *Splitter {
	segments = slices.Clone(segments)
	slices.SortStableFunc(segments, func(a, b Segment) int { return cmp.Compare(a.Position, b.Position) })
	return &Splitter{jobBytes: jobBytes, remaining: segments}
}

// IsEmpty reports whether all ranges have been taken.
func (s *Splitter) IsEmpty() bool { return len(s.remaining) == 0 }

// TakeJob removes the ranges of one job from splitters, which must not all be empty, in ascending order of position.
// It returns all of them, and those of each splitter. The first splitter sets the job's size.
func TakeJob(splitters ...*Splitter) (all *repair.Ranges, parts []repair.Ranges) {
	all, parts = &repair.Ranges{}, make([]repair.Ranges, len(splitters))
	for jobBytes := splitters[0].jobBytes; len(all.Items) < repair.MaxItemCount; {
		first := -1
		for index, splitter := range splitters {
			if !splitter.IsEmpty() && (first < 0 || splitter.remaining[0].Position < splitters[first].remaining[0].Position) {
				first = index
			}
		}
		if first < 0 {
			break
		}
		next := &splitters[first].remaining[0]
		item := repair.Item{ID: next.ID, ShareLength: next.ShareLength, Offset: next.Offset, Length: next.GetByteCount()}
		if freeBytes := jobBytes - all.ByteCount; item.Length > freeBytes {
			end := segment.KeyBlockSize + (item.Offset+freeBytes-segment.KeyBlockSize)/segment.BlockSize*segment.BlockSize
			if item.Length <= jobBytes/wholeShareDivisor || end-item.Offset < segment.BlockSize {
				break
			}
			item.Length = end - item.Offset
		}
		all.AddItem(item, next.Descriptor)
		parts[first].AddItem(item, next.Descriptor)
		if next.Offset += item.Length; next.GetByteCount() > 0 {
			break
		}
		splitters[first].remaining = splitters[first].remaining[1:]
	}
	return all, parts
}
