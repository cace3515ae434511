package health

import (
	"context"
	"slices"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/client/session"
	"github.com/tinmoor/coset/internal/topology"
)

// measureMargin returns the margin of the worst segment. Without mayProbe it uses the surveys alone.
// If a segment is unreadable, it measures again without the superseded ones, which belong to no file.
func measureMargin(ctx context.Context, cluster *session.Session, config *topology.Config, placements []placementState,
	mayProbe bool) margin {
	all := measureSegments(ctx, cluster, config, placements, mayProbe, nil)
	if !all.isUnreadable {
		return all
	}
	listContext, cancel := context.WithTimeout(ctx, catalogTimeout)
	defer cancel()
	superseded, err := cluster.Catalog.ListSupersededSegments(listContext)
	if err != nil {
		all.isUnreadable = false
		return all
	}
	isSuperseded := map[catalog.Tag]bool{}
	for _, tag := range superseded.Tags {
		isSuperseded[tag] = true
	}
	placements = slices.Clone(placements)
	for position, state := range placements {
		if counts, exists := superseded.RemainingCounts[state.placement.ID]; exists {
			placements[position].totals.SegmentCounts = counts
		}
	}
	files := measureSegments(ctx, cluster, config, placements, mayProbe, isSuperseded)
	files.incompleteCount, files.omitsSuperseded = max(files.incompleteCount, all.incompleteCount), len(isSuperseded) > 0
	files.isUnreadable = files.isUnreadable && !superseded.IsTruncated
	return files
}
