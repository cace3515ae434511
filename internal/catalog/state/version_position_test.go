package state

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/errcode"
)

func TestVersionListingOmitsNoVersionThatExistsThroughout(t *testing.T) {
	h := newVersionedHarness(t)
	for seed := range uint64(150) {
		random, key := rand.New(rand.NewPCG(seed, 0)), fmt.Sprintf("%03d", seed)
		listedCounts, isUndeleted := map[catalog.Tag]int{}, map[catalog.Tag]bool{}
		for range 8 {
			listedCounts[h.commitNewVersion(key).ID] = 0
		}
		request := catalog.ListVersionsRequest{ListRequest: catalog.ListRequest{Bucket: testBucket, Prefix: key, Limit: 1 + random.IntN(2)}}
		for {
			page, err := h.ListVersions(&request)
			require.NoError(t, err)
			for _, version := range page.Versions {
				listedCounts[version.ID]++
				require.Equal(t, h.FindLatestEntry(testBucket, key).GetSummary().ID == version.ID, version.IsLatest, "seed %d", seed)
			}
			if !page.IsTruncated {
				break
			}
			request.StartAfter, request.AfterVersion, request.Position = page.NextStartAfter, page.NextAfterVersion, page.NextPosition
			for range random.IntN(6) {
				h.changeKeyRandomly(random, key, isUndeleted)
			}
		}
		remaining, _ := h.listAllVersions(catalog.ListRequest{Prefix: key})
		for _, version := range remaining {
			if count, isKnown := listedCounts[version.ID]; isKnown {
				require.True(t, count == 1 || count > 1 && isUndeleted[version.ID], "seed %d: a version was listed %d times", seed, count)
			}
		}
	}
}

func (h *harness) changeKeyRandomly(random *rand.Rand, key string, isUndeleted map[catalog.Tag]bool) {
	versions, _ := h.listAllVersions(catalog.ListRequest{Prefix: key})
	if len(versions) == 0 {
		return
	}
	switch choice, version := random.IntN(10), versions[random.IntN(len(versions))]; {
	case choice < 4:
		h.requireCode(errcode.OK, makeVersionDelete(key, versions[0].ID))
	case choice < 5:
		h.requireCode(errcode.OK, makeVersionDelete(key, version.ID))
	case choice < 6:
		h.requireCode(errcode.OK, makeDelete(key))
	case choice < 8 && !version.IsDeleteMarker && !version.IsAlias:
		isUndeleted[h.requireCode(errcode.OK, makeUndelete(key, version.ID)).Version.ID] = true
	default:
		h.commitNewVersion(key)
	}
}
