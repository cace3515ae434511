package planner

import (
	"cmp"
	"slices"

	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/repair"
)

// A share of at most a job's bytes over wholeShareDivisor is never divided, so that its target stores it with one write.
const wholeShareDivisor = 4

// pageBytes aligns the end of a divided range. The rows of an extent start at a page of its file, so no page has two writers.
const pageBytes = 4 * segment.BlockSize

// Splitter divides the segments of a batch into the ranges of jobs, in the order of the holders' disks. A key block stays with
// the data that follows it there.
type Splitter struct{ remaining []shareRange }

type shareRange struct {
	repair.Item
	descriptor segment.Descriptor
	position   uint64
}

// NewSplitter returns a Splitter for segments.
func NewSplitter(segments []Segment) *Splitter {
	s := &Splitter{}
	for _, next := range segments {
		item := repair.Item{ID: next.ID, ShareLength: next.ShareLength, Offset: next.Offset, Length: next.GetByteCount(), Decision: next.Decision}
		s.remaining = append(s.remaining, shareRange{item, next.Descriptor, next.Position})
	}
	slices.SortStableFunc(s.remaining, func(a, b shareRange) int { return cmp.Compare(a.position, b.position) })
	return s
}

// NewJobSplitter returns a Splitter for the ranges of a job that is too large.
func NewJobSplitter(ranges *repair.Ranges) *Splitter {
	s := &Splitter{}
	for position, item := range ranges.Items {
		s.remaining = append(s.remaining, shareRange{Item: item, descriptor: ranges.Descriptors[position]})
	}
	return s
}

// IsEmpty reports whether all ranges have been taken.
func (s *Splitter) IsEmpty() bool { return len(s.remaining) == 0 }

// TakeJob removes the ranges of one job from splitters, which must not all be empty, in ascending order of position.
// It returns all of them, and those of each splitter. jobBytes is the most per share index, and must cover two pages.
func TakeJob(jobBytes int64, splitters ...*Splitter) (all *repair.Ranges, parts []repair.Ranges) {
	all, parts = &repair.Ranges{}, make([]repair.Ranges, len(splitters))
	for len(all.Items) < repair.MaxItemCount {
		first := -1
		for index, splitter := range splitters {
			if !splitter.IsEmpty() && (first < 0 || splitter.remaining[0].position < splitters[first].remaining[0].position) {
				first = index
			}
		}
		if first < 0 {
			break
		}
		next := &splitters[first].remaining[0]
		item := next.Item
		if freeBytes := jobBytes - all.ByteCount; item.Length > freeBytes {
			end := segment.KeyBlockSize + (item.Offset+freeBytes-segment.KeyBlockSize)/pageBytes*pageBytes
			if item.Length <= jobBytes/wholeShareDivisor || end-item.Offset < segment.BlockSize {
				break
			}
			item.Length = end - item.Offset
		}
		all.AddItem(item, next.descriptor)
		parts[first].AddItem(item, next.descriptor)
		if next.Offset, next.Length = next.Offset+item.Length, next.Length-item.Length; next.Length > 0 {
			break
		}
		splitters[first].remaining = splitters[first].remaining[1:]
	}
	return all, parts
}
