package coset

import (
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/share/shareapi"
	"github.com/tinmoor/coset/internal/share/survey"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/wait"
)

// purgePollInterval is the time between two listings while purged segments are not dead yet.
const purgePollInterval = 250 * time.Millisecond

// PurgeOptions configures Purge.
type PurgeOptions struct {
	// Recursive also purges every key under key + "/", or every key of the bucket if key is empty.
	Recursive bool
}

// PurgeRecord says what a Purge has removed, and which servers have confirmed its erasure.
type PurgeRecord struct {
	// These count what this call removed from the catalog.
	VersionCount, DeleteMarkerCount, UploadCount int
	// SegmentCounts holds, by key, the segments that the servers were asked about. They include those of an earlier purge
	// that was not confirmed, and of versions that were overwritten or deleted within the cluster's retention.
	SegmentCounts map[string]int
	// ServerCount counts the servers of the cluster, all of which are asked.
	ServerCount int
	// UnconfirmedServers holds, by server name, the reason why it has not confirmed.
	UnconfirmedServers map[string]string
}

// purge is one call of Purge.
type purge struct {
	*Client
	record   PurgeRecord
	failures map[topology.ServerID]error
}

// Purge removes every version, delete marker and unfinished upload of key, ends their retention even for open readers, and
// waits until every server confirms that it has erased their shares. In a versioned or write-once bucket it needs the admin grant.
//
// It returns ErrNotFound if there was nothing to remove or to confirm. If a server has not confirmed within the timeout, it
// returns the record and ErrUnavailable. That server erases its shares when it returns, and a repeated Purge confirms it.
func (c *Client) Purge(ctx context.Context, bucket, key string, options PurgeOptions) (PurgeRecord, error) {
	p := &purge{Client: c, failures: map[topology.ServerID]error{}}
	p.record.SegmentCounts, p.record.UnconfirmedServers = map[string]int{}, map[string]string{}
	isPrefix := options.Recursive && (key == "" || strings.HasSuffix(key, "/"))
	selections := []catalog.PurgeRequest{{Bucket: bucket, Key: key, IsPrefix: isPrefix}}
	if options.Recursive && !isPrefix && len(key) < MaxKeyLength {
		selections = append(selections, catalog.PurgeRequest{Bucket: bucket, Key: key + "/", IsPrefix: true})
	}
	for _, step := range []func(context.Context, catalog.PurgeRequest) error{p.removeRecords, p.confirmSelection} {
		for _, selection := range selections {
			if err := step(ctx, selection); err != nil {
				return p.record, err
			}
		}
	}
	record := &p.record
	for server, err := range p.failures {
		record.UnconfirmedServers[server.String()] = err.Error()
	}
	if names := slices.Sorted(maps.Keys(record.UnconfirmedServers)); len(names) > 0 {
		return *record, errcode.New(errcode.Unavailable, "the keys are removed, but %d of %d servers have not confirmed the erasure (%.200s); "+
			"repeat the purge when they are up", len(names), record.ServerCount, strings.Join(names, " "))
	}
	if len(record.SegmentCounts)+record.VersionCount+record.DeleteMarkerCount+record.UploadCount == 0 {
		return *record, errcode.New(errcode.NotFound, "bucket %q has no version, delete marker or unfinished upload of %q", bucket, key)
	}
	return *record, nil
}

// removeRecords repeats a pass of several steps until it finds nothing, because other clients can move a version behind its cursor.
func (p *purge) removeRecords(ctx context.Context, request catalog.PurgeRequest) error {
	for stepCount, removedCount := 1, 0; ; stepCount++ {
		response, err := callCatalog(ctx, p.Client, p.engine.Catalog.Purge, request)
		if err != nil {
			return err
		}
		p.record.VersionCount += response.VersionCount
		p.record.DeleteMarkerCount += response.DeleteMarkerCount
		p.record.UploadCount += response.UploadCount
		removedCount += response.VersionCount + response.DeleteMarkerCount + response.UploadCount
		if request.Cursor = response.NextCursor; request.Cursor == nil {
			if stepCount == 1 || removedCount == 0 {
				return nil
			}
			stepCount, removedCount = 0, 0
		}
	}
}

// confirmSelection lists the purged segments until none is left, or until the end of a pass in which a server has failed.
func (p *purge) confirmSelection(ctx context.Context, selection catalog.PurgeRequest) error {
	request := catalog.ListPurgedRequest{Purge: selection}
	for progressTime := time.Now(); ; {
		page, err := callCatalog(ctx, p.Client, p.engine.Catalog.ListPurged, request)
		switch {
		case err != nil:
		case len(page.Segments) > 0:
			err = p.confirmSegments(ctx, selection.Bucket, page.Segments)
			progressTime = time.Now()
		case page.Next == nil && request.Start == nil:
			return nil
		case time.Since(progressTime) > p.engine.Timeout:
			err = errcode.New(errcode.Unavailable, "the keys are removed, but the catalog has not released their segments; repeat the purge")
		case page.Next != nil:
			err = wait.Sleep(ctx, purgePollInterval)
		}
		if err != nil || page.Next == nil && len(p.failures) > 0 {
			return err
		}
		request.Start = page.Next
	}
}

func (p *purge) confirmSegments(ctx context.Context, bucket string, segments []catalog.PurgedSegment) error {
	// The map brings the newest signed configuration, which lists the servers.
	err := runCatalog(ctx, p.Client, func(ctx context.Context, _ struct{}) error {
		_, err := p.engine.Catalog.RefreshMap(ctx)
		return err
	}, struct{}{})
	if err != nil {
		return err
	}
	ids := convertSlice(segments, func(purged catalog.PurgedSegment) segment.ID {
		p.versions.Remove(bucket, purged.Key)
		p.record.SegmentCounts[purged.Key]++
		return purged.ID
	})
	servers := p.engine.Credentials.GetConfig().ListServers()
	p.record.ServerCount = len(servers)
	servers = slices.DeleteFunc(slices.Clone(servers), func(server topology.ServerID) bool { return p.failures[server] != nil })
	request := &shareapi.CheckErasureRequest{Bucket: bucket, Segments: ids}
	// Until the last server has confirmed, repair can rebuild a share on one that has confirmed already. The second round finds that.
	for range 2 {
		maps.Copy(p.failures, survey.WaitUntilErased(ctx, p.engine.Transport, servers, request, p.engine.Timeout))
		if len(p.failures) > 0 {
			return ctx.Err()
		}
	}
	return runCatalog(ctx, p.Client, p.engine.Catalog.ConfirmErasure, catalog.ConfirmErasureRequest{Bucket: bucket, Segments: segments})
}
