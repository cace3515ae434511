package state

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state/queries"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/errcode"
)

// insertKeys stores keyCount objects under 10 common prefixes, without their segments.
func (h *harness) insertKeys(keyCount int) []string {
	keys, batch := make([]string, keyCount), h.database.NewBatch()
	value := codec.Marshal(schema.NewObjectRecord(new(h.newSegment(1).Record)))
	for index := range keys {
		keys[index] = fmt.Sprintf("run-%d/sample-%08d.bam", index*10/keyCount, index)
		require.NoError(h, batch.Set(schema.MakeObjectKey(testBucket, keys[index]), value, nil))
	}
	require.NoError(h, batch.Commit(pebble.NoSync))
	h.compactRange(&queries.KeyRange{Start: schema.MakeKey(schema.TableObject), End: schema.MakeKey(schema.TableObject + 1)})
	return keys
}

func (h *harness) deleteKeys(keys []string) {
	for batch := range slices.Chunk(keys, catalog.MaxDeleteCount) {
		h.requireCode(errcode.OK, makeDelete(batch...))
	}
}

func shuffleKeys(keys []string) {
	rand.New(rand.NewPCG(1, 1)).Shuffle(len(keys), func(i, j int) { keys[i], keys[j] = keys[j], keys[i] })
}

// listPage returns the range that the service would compact after the first page, or nil.
func (h *harness) listPage(delimiter string) *queries.KeyRange {
	view := &queries.View{Reader: h.database}
	_, err := view.ListObjects(&catalog.ListRequest{Bucket: testBucket, Delimiter: delimiter})
	require.NoError(h, cmp.Or(err, view.Err))
	return view.SparseRange
}

func (h *harness) compactRange(sparse *queries.KeyRange) {
	require.NoError(h, h.database.Compact(h.Context(), sparse.Start, sparse.End, false))
}

func TestPageScansABoundedNumberOfRecords(t *testing.T) {
	h := newHarness(t)
	keys := h.insertKeys(2 * queries.MaxScannedRecordCount)
	require.Nil(t, h.listPage(""))
	require.Nil(t, h.listPage("/"))

	batch := h.database.NewBatch()
	for _, key := range keys[:len(keys)-2*catalog.MaxListLimit] {
		require.NoError(t, batch.Delete(schema.MakeObjectKey(testBucket, key), nil))
	}
	require.NoError(t, batch.Commit(pebble.NoSync))
	sparse := h.listPage("")
	require.NotNil(t, sparse)
	h.compactRange(sparse)
	require.Nil(t, h.listPage(""))
}

func BenchmarkListingPage(b *testing.B) {
	for _, scenario := range []struct {
		name                   string
		keyCount, deletedCount int
		isShuffled             bool
	}{
		{"1000 keys", 1000, 0, false}, {"1000000 keys", 1_000_000, 0, false},
		{"1000 keys after 1000000 deletes in order", 1_001_000, 1_000_000, false},
		{"1000 keys after 1000000 deletes at random", 1_001_000, 1_000_000, true},
	} {
		b.Run(scenario.name, func(b *testing.B) {
			h := newHarness(b)
			keys := h.insertKeys(scenario.keyCount)
			if scenario.isShuffled {
				shuffleKeys(keys)
			}
			h.deleteKeys(keys[:scenario.deletedCount])
			for h.database.Metrics().Compact.NumInProgress > 0 {
				time.Sleep(time.Second)
			}
			measurePage := func(name, delimiter string) {
				b.Run(name, func(b *testing.B) {
					for b.Loop() {
						h.listPage(delimiter)
					}
				})
			}
			measurePage("first", "")
			if sparse := h.listPage(""); sparse != nil {
				h.compactRange(sparse)
				measurePage("compacted", "")
			}
			measurePage("delimiter", "/")
		})
	}
}
