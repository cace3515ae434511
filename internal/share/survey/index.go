package survey

import (
	"context"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/catalogclient"
	"github.com/tinmoor/coset/internal/share/shareapi"
	"github.com/tinmoor/coset/internal/topology"
)

// VisitIndexPages calls visit with each page of a placement's segments above afterSequence, and with the request that probes for them.
// timeout applies to the listing of each page.
func VisitIndexPages(ctx context.Context, client *catalogclient.Client, placement topology.PlacementID, afterSequence uint64, timeout time.Duration,
	visit func([]catalog.IndexEntry, *shareapi.ProbeRequest) error) error {
	for {
		listContext, cancel := context.WithTimeout(ctx, timeout)
		page, err := client.ListPlacementSegments(listContext, placement, afterSequence, 0)
		cancel()
		if err != nil || len(page.Entries) == 0 {
			return err
		}
		afterSequence = page.Entries[len(page.Entries)-1].Sequence
		if err := visit(page.Entries, NewRequest(0, ListPointers(page.Entries))); err != nil || !page.IsTruncated {
			return err
		}
	}
}
