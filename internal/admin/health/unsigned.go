package health

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/catalog/catalogclient"
	"github.com/tinmoor/coset/internal/client/session"
)

// CheckUnsignedSegments names each bucket that has segments of share format 1. It scans the placement indexes for at most timeout.
func CheckUnsignedSegments(ctx context.Context, cluster *session.Session, timeout time.Duration) (notes []Finding) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	countsByBucket := map[string]int{}
	err := countUnsignedSegments(ctx, cluster.Catalog, countsByBucket)
	for _, bucket := range slices.Sorted(maps.Keys(countsByBucket)) {
		notes = append(notes, Finding{
			fmt.Sprintf("bucket %s has %s of share format 1, without signatures", bucket, FormatCount(countsByBucket[bucket], "segment", "segments")),
			fmt.Sprintf("run coset rewrite -r %s; replaced segments count until their retention ends", bucket),
		})
	}
	if err != nil {
		notes = append(notes, Finding{fmt.Sprintf("the search for segments of share format 1 is incomplete: %v", err), "run coset doctor with a longer --timeout"})
	}
	return notes
}

func countUnsignedSegments(ctx context.Context, client *catalogclient.Client, countsByBucket map[string]int) error {
	clusterMap, err := client.RefreshMap(ctx)
	if err != nil {
		return err
	}
	for _, placement := range clusterMap.Placements {
		for sequence, isTruncated := uint64(0), true; isTruncated; {
			page, err := client.ListPlacementSegments(ctx, placement.ID, sequence, 0)
			if err != nil {
				return err
			}
			for _, entry := range page.Entries {
				if sequence = entry.Sequence; !entry.Descriptor.IsSigned {
					countsByBucket[entry.Descriptor.Bucket]++
				}
			}
			isTruncated = page.IsTruncated
		}
	}
	return nil
}
