package changefeed

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/changelog"
	"github.com/tinmoor/coset/internal/catalog/grantaccess"
	"github.com/tinmoor/coset/internal/catalog/state/queries"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/identity"
)

func TestPagesJoinWithoutAGapAndATrimmedCursorHasOne(t *testing.T) {
	const bucket, start, end = "genomes", 10, 2*maxScannedCount + 500
	database, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	require.NoError(t, err)
	defer database.Close()
	store := func(key []byte, record any) {
		require.NoError(t, database.Set(key, codec.Marshal(record), pebble.NoSync))
	}
	var counters schema.Counters
	counters.Position = 1
	store(schema.CountersKey, &counters)
	store(schema.MakeNameKey(schema.TableBucket, bucket), &schema.BucketRecord{Bucket: catalog.Bucket{Name: bucket}, Changes: schema.ChangeLogBounds{Start: start, End: end}})
	expected := map[string][]changelog.Change{}
	for sequence := uint64(start + 1); sequence <= end; sequence++ {
		change := changelog.Change{Sequence: sequence, Key: "frequent"}
		if sequence == start+1 || sequence == end {
			change.Key = "rare"
		}
		store(schema.MakeChangeKey(bucket, sequence), &change)
		expected[change.Key] = append(expected[change.Key], change)
	}
	readPage := func(prefix string, after *changelog.Cursor) *changelog.Page {
		peer := identity.NewClientPeer("lab", identity.Grants{bucket: identity.List})
		page, err := ReadPage(&grantaccess.Decision{View: &queries.View{Reader: database}}, &peer, &changelog.Request{Bucket: bucket, Prefix: prefix, After: after})
		require.NoError(t, err)
		return page
	}
	last := readPage("", nil).Next
	for prefix, expectedPageCount := range map[string]int{"frequent": 21, "rare": 3} {
		var changes []changelog.Change
		page, pageCount := &changelog.Page{Next: changelog.Cursor{Origin: last.Origin, Sequence: start}, IsTruncated: true}, 0
		for ; page.IsTruncated; pageCount++ {
			page = readPage(prefix, &page.Next)
			changes = append(changes, page.Changes...)
		}
		require.Equal(t, []any{expected[prefix], expectedPageCount, last}, []any{changes, pageCount, page.Next})
	}
	for _, sequence := range []uint64{start - 1, end + 1} {
		require.Equal(t, &changelog.Page{Next: last, HasGap: true}, readPage("", &changelog.Cursor{Origin: last.Origin, Sequence: sequence}))
	}
}
