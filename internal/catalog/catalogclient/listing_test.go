package catalogclient_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/clustertest"
)

// The items of the mock listings are the numbers below itemCount. Each key has itemsPerKey of them, as versions or uploads.
const (
	itemCount   = 120
	itemsPerKey = 6
)

func formatItemKey(item int) string { return fmt.Sprintf("%03d", item/itemsPerKey) }

// findItemAfter returns the first item after a cursor. Unless afterID is set, that is the first item of the next key.
func findItemAfter(key string, afterID *catalog.Tag) int {
	if afterID != nil {
		return int(afterID[0]) + 1
	}
	item := 0
	for item < itemCount && formatItemKey(item) <= key {
		item++
	}
	return item
}

// changingItems always has the items with even numbers. The others are created and deleted between any two answers.
type changingItems struct {
	random    *rand.Rand
	isDeleted [itemCount]bool
}

// selectPage returns the items from first on. A liar omits one, and moves the end of the page.
func (c *changingItems) selectPage(first, limit int, isLiar bool) (items []int, isTruncated bool) {
	for range 3 {
		changed := 2*c.random.IntN(itemCount/2) + 1
		c.isDeleted[changed] = !c.isDeleted[changed]
	}
	omitted := -1
	if isLiar {
		omitted, limit = c.random.IntN(itemCount), []int{limit, 1 + c.random.IntN(limit)}[c.random.IntN(2)]
	}
	for item := first; item < itemCount; item++ {
		if !c.isDeleted[item] && item != omitted {
			items = append(items, item)
		}
	}
	return items[:min(limit, len(items))], len(items) > limit
}

// fetchPageFunc returns the next page of one listing. It starts again after the last one.
type fetchPageFunc func(limit int) (items []int, isTruncated bool)

func startVersionListing(t *testing.T, source *changingItems) fetchPageFunc {
	client := startMockVoters(t, catalog.VersionsEndpoint, 1, func(request *catalog.ListVersionsRequest, isLiar bool) (*catalog.ListVersionsResponse, error) {
		first := findItemAfter(request.StartAfter, nil)
		if request.Position != nil && request.Position.Sequence != 0 {
			first = int(request.Position.Sequence)
		}
		items, isTruncated := source.selectPage(first, request.Limit, isLiar)
		page := &catalog.ListVersionsResponse{IsTruncated: isTruncated}
		for _, item := range items {
			version := catalog.ListedVersion{}
			version.Key, version.ID[0] = formatItemKey(item), byte(item)
			if page.Versions = append(page.Versions, version); isTruncated {
				page.NextStartAfter, page.NextAfterVersion, page.NextPosition = version.Key, &version.ID, &catalog.VersionPosition{Sequence: uint64(item + 1)}
			}
		}
		if isLiar && isTruncated {
			page.NextAfterVersion, page.NextPosition = []*catalog.Tag{page.NextAfterVersion, nil}[source.random.IntN(2)], new(catalog.VersionPosition)
		}
		return page, nil
	})
	var request catalog.ListVersionsRequest
	return func(limit int) (items []int, isTruncated bool) {
		request.Limit = limit
		page, err := client.ListVersions(t.Context(), request)
		require.NoError(t, err)
		request.StartAfter, request.AfterVersion, request.Position = page.NextStartAfter, page.NextAfterVersion, page.NextPosition
		for _, version := range page.Versions {
			items = append(items, int(version.ID[0]))
		}
		return items, page.IsTruncated
	}
}

func startUploadListing(t *testing.T, source *changingItems) fetchPageFunc {
	client := startMockVoters(t, catalog.UploadsEndpoint, 1, func(request *catalog.ListUploadsRequest, isLiar bool) (*catalog.ListUploadsResponse, error) {
		items, isTruncated := source.selectPage(findItemAfter(request.StartAfter, request.AfterUpload), request.Limit, isLiar)
		page := &catalog.ListUploadsResponse{IsTruncated: isTruncated}
		for _, item := range items {
			upload := catalog.Upload{UploadReference: catalog.UploadReference{Key: formatItemKey(item), ID: catalog.UploadID{byte(item)}}}
			if page.Uploads = append(page.Uploads, upload); isTruncated && !isLiar {
				page.NextStartAfter, page.NextAfterUpload = upload.Key, &upload.ID
			}
		}
		return page, nil
	})
	var request catalog.ListUploadsRequest
	return func(limit int) (items []int, isTruncated bool) {
		request.Limit = limit
		page, err := client.ListUploads(t.Context(), request)
		require.NoError(t, err)
		request.StartAfter, request.AfterUpload = page.NextStartAfter, page.NextAfterUpload
		for _, upload := range page.Uploads {
			items = append(items, int(upload.ID[0]))
		}
		return items, page.IsTruncated
	}
}

// followLastItem is the fetchPageFunc of a listing whose cursor is its last item plus 1.
func followLastItem(fetchPage func(cursor, limit int) ([]int, bool)) fetchPageFunc {
	cursor := 0
	return func(limit int) (items []int, isTruncated bool) {
		items, isTruncated = fetchPage(cursor, limit)
		if cursor = 0; isTruncated {
			cursor = items[len(items)-1] + 1
		}
		return items, isTruncated
	}
}

func startPartListing(t *testing.T, source *changingItems) fetchPageFunc {
	client := startMockVoters(t, catalog.PartsEndpoint, 1, func(request *catalog.ListPartsRequest, isLiar bool) (*catalog.ListPartsResponse, error) {
		items, isTruncated := source.selectPage(request.AfterPartNumber, request.Limit, isLiar)
		page := &catalog.ListPartsResponse{IsTruncated: isTruncated}
		for _, item := range items {
			page.Parts = append(page.Parts, catalog.Part{Segment: catalog.SegmentRecord{PartNumber: item + 1}})
		}
		return page, nil
	})
	return followLastItem(func(cursor, limit int) (items []int, isTruncated bool) {
		page, err := client.ListParts(t.Context(), catalog.ListPartsRequest{AfterPartNumber: cursor, Limit: limit})
		require.NoError(t, err)
		for _, part := range page.Parts {
			items = append(items, part.Segment.PartNumber-1)
		}
		return items, page.IsTruncated
	})
}

// The scrub ends its pass at the last sequence of the first page, so that must be one that was true during the call.
func startIndexListing(t *testing.T, source *changingItems) fetchPageFunc {
	var lastSequence atomic.Uint64
	lastSequence.Store(itemCount)
	client := startMockVoters(t, catalog.IndexEndpoint, 1, func(request *catalog.IndexRequest, isLiar bool) (*catalog.IndexPage, error) {
		items, isTruncated := source.selectPage(int(request.AfterSequence), request.Limit, isLiar)
		page := &catalog.IndexPage{IsTruncated: isTruncated, Totals: catalog.PlacementTotals{LastSequence: lastSequence.Add(source.random.Uint64N(2))}}
		if isLiar {
			page.Totals.LastSequence *= 2 * source.random.Uint64N(2)
		}
		for _, item := range items {
			page.Entries = append(page.Entries, catalog.IndexEntry{Sequence: uint64(item + 1)})
		}
		return page, nil
	})
	return followLastItem(func(cursor, limit int) (items []int, isTruncated bool) {
		minSequence := lastSequence.Load()
		page, err := client.ListPlacementSegments(t.Context(), 1, uint64(cursor), limit)
		require.NoError(t, err)
		require.GreaterOrEqual(t, page.Totals.LastSequence, minSequence)
		require.LessOrEqual(t, page.Totals.LastSequence, lastSequence.Load())
		for _, entry := range page.Entries {
			items = append(items, int(entry.Sequence-1))
		}
		return items, page.IsTruncated
	})
}

func TestPagesUnderWritesAndOneLiarAreFullAndHaveEveryStableItem(t *testing.T) {
	var expected []int
	for item := 0; item < itemCount; item += 2 {
		expected = append(expected, item)
	}
	for name, startListing := range map[string]func(*testing.T, *changingItems) fetchPageFunc{
		"versions": startVersionListing, "uploads": startUploadListing, "parts": startPartListing, "index": startIndexListing,
	} {
		t.Run(name, func(t *testing.T) {
			clustertest.RunBubble(t, func(t *testing.T) {
				fetchPage := startListing(t, &changingItems{random: rand.New(rand.NewPCG(1, 2))})
				for limit := 2; limit < itemCount; limit += 3 {
					var listed []int
					for isTruncated := true; isTruncated; {
						var items []int
						if items, isTruncated = fetchPage(limit); isTruncated {
							require.Len(t, items, limit)
						}
						require.LessOrEqual(t, len(items), limit)
						listed = append(listed, items...)
					}
					require.Equal(t, expected, slices.DeleteFunc(listed, func(item int) bool { return item%2 == 1 }), "limit %d", limit)
				}
			})
		})
	}
}
