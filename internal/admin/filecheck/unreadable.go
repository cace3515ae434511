package filecheck

import (
	"context"
	"encoding/hex"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/admin/health"
	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/client/session"
	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/share/shareapi"
	"github.com/tinmoor/coset/internal/share/survey"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/wait"
)

// probeTimeout is the time after which a silent server counts as holding nothing.
const probeTimeout = 5 * time.Second

// UnreadableKey is a version or an unfinished upload with a segment whose shares have a rank below k.
type UnreadableKey struct {
	Bucket string `json:"bucket"`
	Key    string `json:"key"`
	// UploadID is empty for a version.
	UploadID string `json:"upload_id,omitempty"`
	// KeptVersionID is empty for the current version and for an upload.
	KeptVersionID string `json:"kept_version_id,omitempty"`
	// IsTagsOnly means that the version is readable, and only its tags are not.
	IsTagsOnly bool `json:"tags_only,omitempty"`
	// The fields below describe the segment with the lowest ClusterRank. Rank is that at its placement, and ClusterRank
	// that of its shares in all groups, which is higher until a restored catalog has located them.
	Rank        int `json:"rank"`
	ClusterRank int `json:"cluster_rank"`
	Dimension   int `json:"dimension"`
	// SilentServerCount counts the servers of installed groups that did not answer, and so may hold further shares.
	SilentServerCount int `json:"silent_server_count"`
	// StandbyCount counts the running machines that have a share index but hold no slot. No probe covers their shares.
	StandbyCount int `json:"standby_count,omitempty"`
}

// IsLost reports whether every server has answered, and all shares together do not suffice, even if each standby has one.
func (k *UnreadableKey) IsLost() bool {
	return k.SilentServerCount == 0 && k.ClusterRank+k.StandbyCount < k.Dimension
}

// countStandbys omits free spares. Until the standbys have had the time to report to a new leader, it assumes one per bound spare.
func countStandbys(config *topology.Config, status *catalog.Status) (count int) {
	if status.TermDuration < catalog.GetStandbyTimeout(&config.Timing) {
		for _, id := range config.ListSpares() {
			if status.Map.FindSpare(id) != nil {
				count++
			}
		}
		return count
	}
	for _, standby := range status.Standbys {
		if standby.Slot != nil {
			count++
		}
	}
	return count
}

// unreadableSegments holds, by bucket and segment, an UnreadableKey without its key.
type unreadableSegments map[string]map[segment.ID]UnreadableKey

// ListUnreadableKeys probes every segment, and yields the keys that cannot be read now. After a restore it first waits
// until the catalog has looked for all shares. It fails after timeout without progress.
func ListUnreadableKeys(ctx context.Context, cluster *session.Session, timeout time.Duration) iter.Seq2[UnreadableKey, error] {
	return func(yield func(UnreadableKey, error) bool) {
		unreadable, err := findUnreadableSegments(ctx, cluster, timeout)
		if err != nil {
			yield(UnreadableKey{}, err)
			return
		}
		for _, bucket := range slices.Sorted(maps.Keys(unreadable)) {
			if !unreadable.yieldKeys(ctx, cluster, bucket, timeout, yield) {
				return
			}
		}
	}
}

func findUnreadableSegments(ctx context.Context, cluster *session.Session, timeout time.Duration) (unreadableSegments, error) {
	if err := cluster.Credentials.GetSelf().RequireOperator(); err != nil {
		return nil, err
	}
	clusterMap, err := waitUntilExamined(ctx, cluster, timeout)
	if err != nil {
		return nil, err
	}
	unreadable := unreadableSegments{}
	// A segment that leaves its placement during the scan is readable, because the catalog moves no other.
	for _, placement := range clusterMap.Placements {
		err := health.VisitIndexPages(ctx, cluster, placement.ID, func(entries []catalog.IndexEntry, request *shareapi.ProbeRequest) error {
			return unreadable.probePage(ctx, cluster, &placement, entries, request, timeout)
		})
		if err != nil {
			return nil, err
		}
	}
	return unreadable, nil
}

// waitUntilExamined returns a map in which no placement has unexamined segments.
func waitUntilExamined(ctx context.Context, cluster *session.Session, timeout time.Duration) (*topology.Map, error) {
	var previous map[topology.PlacementID]uint64
	for deadline := time.Now().Add(timeout); ; {
		statusContext, cancel := context.WithTimeout(ctx, timeout)
		status, err := cluster.Catalog.GetStatus(statusContext)
		if err == nil {
			// The map brings the signed configuration that its placements need.
			_, err = cluster.Catalog.RefreshMap(statusContext)
		}
		cancel()
		if err != nil {
			return nil, err
		}
		cursors := map[topology.PlacementID]uint64{}
		for id, totals := range status.Placements {
			if totals.HasUnexaminedSegments() {
				cursors[id] = totals.ExaminedSequence
			}
		}
		switch {
		case len(cursors) == 0:
			return status.Map, nil
		case !maps.Equal(cursors, previous):
			previous, deadline = cursors, time.Now().Add(timeout)
		case time.Now().After(deadline):
			return nil, errcode.New(errcode.Unavailable, "the restored catalog has yet to locate the shares of %d placements, "+
				"and made no progress for %s; see coset doctor", len(cursors), timeout)
		}
		if err := wait.Sleep(ctx, catalog.GroupReportInterval); err != nil {
			return nil, err
		}
	}
}

func (u unreadableSegments) probePage(ctx context.Context, cluster *session.Session, placement *topology.Placement,
	entries []catalog.IndexEntry, request *shareapi.ProbeRequest, timeout time.Duration) error {
	config := cluster.Credentials.GetConfig()
	if err := placement.Validate(config); err != nil {
		return err
	}
	request.AcceptsFailedDisk = true
	result := survey.ProbeServers(ctx, cluster.Transport, config, placement.ListServers(config), request, probeTimeout)
	var ids []segment.ID
	var keys []UnreadableKey
	for position, entry := range entries {
		if rank := config.Shape.GetRank(result.Holders[position]); rank < entry.Descriptor.Dimension {
			ids = append(ids, entry.ID)
			keys = append(keys, UnreadableKey{Bucket: entry.Descriptor.Bucket, Rank: rank, Dimension: entry.Descriptor.Dimension})
		}
	}
	if len(ids) == 0 {
		return nil
	}
	holders, silentServerCount := probeAllGroups(ctx, cluster, ids)
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	// A segment that has moved or died since it was listed lacks its shares here.
	placements, err := cluster.Catalog.GetSegments(ctx, ids)
	if err != nil {
		return err
	}
	status, err := cluster.Catalog.GetStatus(ctx)
	if err != nil {
		return err
	}
	for position, key := range keys {
		key.StandbyCount = countStandbys(config, status)
		if placements[position] != placement.ID {
			continue
		}
		if u[key.Bucket] == nil {
			u[key.Bucket] = map[segment.ID]UnreadableKey{}
		}
		key.ClusterRank, key.SilentServerCount = max(key.Rank, config.Shape.GetRank(holders[position])), silentServerCount
		u[key.Bucket][ids[position]] = key
	}
	return nil
}

// probeAllGroups returns the share indexes of each of ids that any server stores.
func probeAllGroups(ctx context.Context, cluster *session.Session, ids []segment.ID) (holders []mrlrc.ShareSet, silentServerCount int) {
	config, request := cluster.Credentials.GetConfig(), &shareapi.ProbeRequest{Segments: ids}
	clusterMap := cluster.Catalog.GetCachedMap()
	results := make(chan *survey.Result, len(config.Groups))
	for _, group := range config.Groups {
		go func() {
			result := survey.ProbeServers(ctx, cluster.Transport, config, config.ListGroupServers(group.ID), request, probeTimeout)
			if !clusterMap.IsInstalled(group.ID) {
				result.Failures = nil
			}
			results <- result
		}()
	}
	holders = make([]mrlrc.ShareSet, len(ids))
	for range config.Groups {
		result := <-results
		silentServerCount += len(result.Failures)
		for position, shares := range result.Holders {
			holders[position] = holders[position].Union(shares)
		}
	}
	return holders, silentServerCount
}

// yieldKeys yields the keys of bucket that refer to an unreadable segment, and reports whether the iteration goes on.
func (u unreadableSegments) yieldKeys(ctx context.Context, cluster *session.Session, bucket string, timeout time.Duration,
	yield func(UnreadableKey, error) bool) bool {
	segments := u[bucket]
	for reference, err := range listReferences(ctx, cluster, bucket, timeout) {
		if err != nil {
			yield(UnreadableKey{}, err)
			return false
		}
		var key UnreadableKey
		for _, id := range reference.Segments {
			if candidate, isUnreadable := segments[id]; isUnreadable && (key.Dimension == 0 || candidate.ClusterRank < key.ClusterRank) {
				key = candidate
			}
		}
		if key.Dimension == 0 && reference.Tags != nil {
			key = segments[*reference.Tags]
			key.IsTagsOnly = true
		}
		if key.Dimension == 0 {
			continue
		}
		if key.Key = reference.Key; reference.Upload != nil {
			key.UploadID = hex.EncodeToString(reference.Upload[:])
		} else if reference.KeptVersion != nil {
			key.KeptVersionID = hex.EncodeToString(reference.KeptVersion[:])
		}
		if !yield(key, nil) {
			return false
		}
	}
	return true
}

// listReferences yields the versions and unfinished uploads of bucket. timeout applies to each page.
func listReferences(ctx context.Context, cluster *session.Session, bucket string, timeout time.Duration) iter.Seq2[*catalog.SegmentReference, error] {
	return func(yield func(*catalog.SegmentReference, error) bool) {
		for request := (catalog.ReferencesRequest{Bucket: bucket}); ; {
			pageContext, cancel := context.WithTimeout(ctx, timeout)
			page, err := cluster.Catalog.ListSegmentReferences(pageContext, request)
			cancel()
			if err != nil {
				yield(nil, err)
				return
			}
			for position := range page.References {
				if !yield(&page.References[position], nil) {
					return
				}
			}
			if request.Cursor = page.NextCursor; request.Cursor == nil {
				return
			}
		}
	}
}
