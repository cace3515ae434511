package planner

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/repair"
)

func TestJobsCoverInterleavedBatchesOnceAndInDiskOrder(t *testing.T) {
	const jobBytes, batchCount = 64 * segment.BlockSize, 3
	random := rand.New(rand.NewPCG(1, 1))
	var onDisk []Segment
	batches, owners := make([][]Segment, batchCount), map[segment.ID]int{}
	for position := range uint64(3 * repair.MaxItemCount) {
		added := Segment{IndexEntry: &catalog.IndexEntry{ShareLength: segment.KeyBlockSize + 16}, Position: position}
		added.ID[0], added.ID[1] = byte(position), byte(position>>8)
		if rowCount := random.Int64N(200); position < 200 {
			added.ShareLength += rowCount * segment.BlockSize
			added.Descriptor.IsExtent = position%2 == 0
			added.SetOffset([]int64{segment.GetRowOffset(rowCount / 2)})
		}
		owner := random.IntN(batchCount)
		onDisk, batches[owner], owners[added.ID] = append(onDisk, added), append(batches[owner], added), owner
	}
	var splitters []*Splitter
	for _, segments := range batches {
		random.Shuffle(len(segments), func(a, b int) { segments[a], segments[b] = segments[b], segments[a] })
		splitters = append(splitters, NewSplitter(segments))
	}
	for len(onDisk) > 0 {
		all, parts := TakeJob(jobBytes, splitters...)
		require.NotEmpty(t, all.Items)
		require.LessOrEqual(t, all.ByteCount, int64(jobBytes))
		for _, item := range all.Items {
			next := &onDisk[0]
			require.Equal(t, repair.Item{ID: next.ID, ShareLength: next.ShareLength, Offset: next.Offset, Length: item.Length}, item)
			require.Greater(t, item.Length, segment.KeyBlockSize*(1-min(1, item.Offset)), "a key block is alone")
			owner := &parts[owners[item.ID]]
			require.Equal(t, item, owner.Items[0])
			owner.Items = owner.Items[1:]
			if next.Offset += item.Length; next.GetByteCount() == 0 {
				onDisk = onDisk[1:]
			} else {
				require.True(t, segment.IsBlockStart(next.Offset))
				require.Greater(t, next.ShareLength, int64(jobBytes/wholeShareDivisor), "a small share is divided")
			}
		}
		if len(onDisk) > 0 && len(all.Items) < repair.MaxItemCount {
			require.Greater(t, all.ByteCount, int64(jobBytes-jobBytes/wholeShareDivisor))
		}
	}
	for _, splitter := range splitters {
		require.True(t, splitter.IsEmpty())
	}
}
