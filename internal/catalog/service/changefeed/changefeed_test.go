package changefeed

import (
	"context"
	"fmt"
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
	"github.com/tinmoor/coset/internal/errcode"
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
	feed := New(Options{
		Check: func(_ context.Context, check func(*grantaccess.Decision) error) error {
			return check(&grantaccess.Decision{View: &queries.View{Reader: database}})
		},
		Admit:         func(context.Context) (func(), error) { return func() {}, nil },
		RecordListing: func(context.Context, *identity.Peer, *changelog.Request) error { return nil },
	})
	pollWithoutSlot := func(skippedCount uint64) (*changelog.Page, error) {
		peer := identity.NewClientPeer("lab", identity.Grants{bucket: identity.List})
		after := &changelog.Cursor{Origin: last.Origin, Sequence: end - skippedCount}
		return feed.AwaitChanges(t.Context(), &peer, changelog.Request{Bucket: bucket, Prefix: "idle", After: after})
	}
	_, err = pollWithoutSlot(maxRereadCount - 1)
	require.ErrorIs(t, err, errcode.ErrOverloaded)
	page, err := pollWithoutSlot(maxRereadCount)
	require.NoError(t, err)
	require.Equal(t, &changelog.Page{Next: last, IsTruncated: true}, page)
	for _, sequence := range []uint64{start - 1, end + 1} {
		require.Equal(t, &changelog.Page{Next: last, HasGap: true}, readPage("", &changelog.Cursor{Origin: last.Origin, Sequence: sequence}))
	}
}

func isClosed(signal <-chan struct{}) bool {
	select {
	case <-signal:
		return true
	default:
		return false
	}
}

// countWokenWatches returns how many of the watches of prefixes a change of key wakes.
func countWokenWatches(key string, prefixes ...string) (wokenCount int) {
	feed := New(Options{})
	var signals [][2]<-chan struct{}
	for _, prefix := range prefixes {
		changed, ended := feed.watchSignals(&changelog.Request{Bucket: "genomes", Prefix: prefix})
		signals = append(signals, [2]<-chan struct{}{changed, ended})
	}
	feed.WakeWaiters([]catalog.KeyReference{{Bucket: "genomes", Key: key}})
	for _, pair := range signals {
		if isClosed(pair[0]) || isClosed(pair[1]) {
			wokenCount++
		}
	}
	return wokenCount
}

func TestChangeWakesOnlyTheWatchesOfItsDirectories(t *testing.T) {
	const key = "runs//2026/é.bam"
	for length := range len(key) + 1 {
		require.Equal(t, 1, countWokenWatches(key, key[:length]), key[:length])
	}
	var otherPrefixes []string
	for index := range 1000 {
		otherPrefixes = append(otherPrefixes, fmt.Sprintf("runs/%d/", index))
	}
	require.Equal(t, len(otherPrefixes), countWokenWatches("", otherPrefixes...), "the end of the log")
	require.Less(t, countWokenWatches(key, otherPrefixes...), 10, "directories share signals by hash")
}
