package health

import (
	"fmt"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/topology"
)

// ScrubReport is the state of the cluster-wide check that each segment's shares form a codeword.
type ScrubReport struct {
	// UnverifiedShareCount counts the rebuilt shares, on the servers that are up, that no check has verified yet.
	UnverifiedShareCount int64 `json:"unverified_share_count"`
	// CheckedAt is the time since which every stored share of the segments that existed then has been checked. It is zero if
	// some placement has had no complete pass.
	CheckedAt time.Time `json:"checked_at,omitzero"`
	// InconsistentSegmentCount counts the segments with wrong shares that only a client can identify or replace.
	InconsistentSegmentCount int64 `json:"inconsistent_segment_count"`
	// ReplacedShareCount counts the unverified shares that the current coordinators have rebuilt because they contradicted the others.
	ReplacedShareCount int64 `json:"replaced_share_count"`
}

// addScrubStatus adds the coordinators' results. A placement's last pass is the newest of any of its groups.
func (r *Report) addScrubStatus(status *catalog.Status) {
	passes, inconsistent := map[topology.PlacementID]time.Time{}, map[uint64]bool{}
	for _, group := range status.Groups {
		for _, prefix := range group.Repair.Scrub.InconsistentPrefixes {
			inconsistent[prefix] = true
		}
		r.Scrub.InconsistentSegmentCount = max(r.Scrub.InconsistentSegmentCount, group.Repair.Scrub.InconsistentSegmentCount, int64(len(inconsistent)))
		r.Scrub.ReplacedShareCount += group.Repair.Scrub.ReplacedShareCount
		for _, pass := range group.Repair.Scrub.Passes {
			if startedAt := pass.StartedAt.ToTime(); startedAt.After(passes[pass.Placement]) {
				passes[pass.Placement] = startedAt
			}
		}
	}
	// A new leader has no reports yet, and a new coordinator may have an empty disk.
	for server := range r.AllServers() {
		r.Scrub.InconsistentSegmentCount = max(r.Scrub.InconsistentSegmentCount, server.FindingCount)
	}
	r.Healthy = r.Healthy && r.Scrub.InconsistentSegmentCount == 0
	isFirst := true
	for _, placement := range status.Map.Placements {
		startedAt := passes[placement.ID]
		if status.Placements[placement.ID].SegmentCount > 0 && (isFirst || startedAt.Before(r.Scrub.CheckedAt)) {
			r.Scrub.CheckedAt, isFirst = startedAt, false
		}
	}
}

// Format returns the report as one line.
func (s *ScrubReport) Format(now time.Time) string {
	text := "no complete check yet"
	if !s.CheckedAt.IsZero() {
		text = "last complete check " + humanize.RelTime(s.CheckedAt, now, "ago", "from now")
	}
	text += fmt.Sprintf("; %s unverified shares", humanize.Comma(s.UnverifiedShareCount))
	if s.InconsistentSegmentCount > 0 {
		text += "; " + FormatCount(s.InconsistentSegmentCount, "segment", "segments") + " with wrong shares"
	}
	return text
}
