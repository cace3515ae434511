package coset

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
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

// minPurgeDuration is the least time from a purge's last removal to its return. An S3 signature has whole seconds, so a gateway
// refuses each write that was signed in the second of that removal.
const minPurgeDuration = 1100 * time.Millisecond

// PurgeOptions configures Purge.
type PurgeOptions struct {
	// Recursive also purges every key under key + "/", or every key of the bucket if key is empty. It needs the read grant.
	Recursive bool
}

// PurgeRecord says what a Purge has removed, and which servers have confirmed its erasure.
type PurgeRecord struct {
	// These count what this call removed from the catalog.
	VersionCount, DeleteMarkerCount, UploadCount int
	// SegmentCounts holds, by key, the segments that the servers were asked about. They include those of an earlier purge
	// that was not confirmed, and of versions that were overwritten or deleted within the cluster's retention.
	SegmentCounts map[string]int
	// Holders holds, by purged key, the other keys that are its copies, originals or new names, and so keep its bytes from being erased.
	// Without the read grant, their names are empty.
	Holders map[string][]string
	// HolderVersions is like Holders, for keys that also have other contents, which a purge of them would erase.
	HolderVersions map[string][]HolderVersion
	// Copies is like Holders, for versions in other buckets and for unfinished uploads.
	Copies map[string][]PurgedCopy
	// LockedVersions have not been removed. Only the admin grant reads them, and each is purged when its lock ends.
	LockedVersions []LockedVersion
	// ServerCount counts the servers of the cluster, all of which are asked.
	ServerCount int
	// UnconfirmedServers holds, by server name, the reason why it has not confirmed.
	UnconfirmedServers map[string]string
	// UnerasedDisks have left the cluster, and nobody has confirmed their destruction. They may hold shares of any earlier version.
	UnerasedDisks []RetiredDisk
	// RestorePoint is the time to which the catalog was last restored, or zero. UnerasedDisks lacks any disk that joined
	// after it and left before that restore.
	RestorePoint time.Time
	// QuarantinedShareCount counts the shares without a key that servers of earlier releases keep in their quarantine.
	// A server of this release does not confirm while it keeps one of the bucket.
	QuarantinedShareCount int
}

// HolderVersion is a version that shares the bytes of a purged key. It may be overwritten or deleted already, and in its retention.
type HolderVersion struct {
	Key     string
	Version VersionID
}

// PurgedCopy is a version or an unfinished upload with a copy of bytes of a purged key. It is zero for all copies in buckets
// that the client may not read.
type PurgedCopy struct {
	Bucket, Key string
	// Upload is set in place of Version for an unfinished upload.
	Version VersionID
	Upload  UploadID
	// HasOtherContents means that a purge of Key would also erase other contents.
	HasOtherContents bool
}

// LockedVersion is a version that a purge has left withdrawn.
type LockedVersion struct {
	Key     string
	Version VersionID
	Lock    Lock
}

// RetiredDisk is a disk that has left the cluster. Of one that left under an earlier release, only the ID is known.
type RetiredDisk struct {
	ID        string
	Server    string
	RetiredAt time.Time
}

// purge is one call of Purge.
type purge struct {
	*Client
	record   PurgeRecord
	failures map[topology.ServerID]error
	// isConfirmationCurrent means that the servers were asked after the last segment of the selected keys had died.
	isConfirmationCurrent bool
	lastRemovalAt         time.Time
}

// Purge removes every version, delete marker and unfinished upload of key, ends their retention even for open readers, and
// waits until every server confirms that it has erased their shares, and those of versions that had died before.
// In a versioned or write-once bucket it needs the admin grant.
//
// It returns ErrNotFound if there was nothing to remove or to confirm. If a server has not confirmed within the timeout, it
// returns the record and ErrUnavailable. That server erases its shares when it returns, and a repeated Purge confirms it.
// While another key shares the bytes, or has a copy that Coset has made, it returns the record and ErrPrecondition; purge the record's Holders and Copies, delete its HolderVersions, and repeat it.
// It returns the record and ErrLocked if the record has LockedVersions.
func (c *Client) Purge(ctx context.Context, bucket, key string, options PurgeOptions) (PurgeRecord, error) {
	p := &purge{Client: c, failures: map[topology.ServerID]error{}}
	p.record.SegmentCounts, p.record.UnconfirmedServers = map[string]int{}, map[string]string{}
	var bucketErr error
	for _, step := range []func(context.Context, catalog.PurgeRequest) error{p.removeRecords, p.confirmSelection} {
		for _, selection := range options.listSelections(bucket, key) {
			// A server that is down may hold shares of a deleted bucket, so the servers are asked all the same.
			if err := step(ctx, selection); errors.Is(err, ErrBucketNotFound) {
				bucketErr = err
			} else if err != nil {
				return p.record, err
			}
		}
	}
	if err := p.finishRecord(ctx, bucket); err != nil {
		return p.record, err
	}
	if err := wait.Sleep(ctx, time.Until(p.lastRemovalAt.Add(minPurgeDuration))); err != nil {
		return p.record, err
	}
	record := &p.record
	for server, err := range p.failures {
		record.UnconfirmedServers[server.String()] = err.Error()
	}
	names := slices.Sorted(maps.Keys(record.UnconfirmedServers))
	hasMatch := len(record.SegmentCounts)+record.VersionCount+record.DeleteMarkerCount+record.UploadCount > 0
	noMatch := fmt.Sprintf("bucket %q has no version, delete marker or unfinished upload of %q", bucket, key)
	newUnconfirmedError := func(outcome, subject string) error {
		return errcode.New(errcode.Unavailable, "%s, but %d of %d servers have not confirmed the erasure of %s (%.200s); repeat the purge when they are up "+
			"and the cause is removed; for %s it is %q",
			outcome, len(names), record.ServerCount, subject, strings.Join(names, " "), names[0], record.UnconfirmedServers[names[0]])
	}
	switch {
	case len(record.LockedVersions) > 0:
		first := record.LockedVersions[0]
		return *record, errcode.New(errcode.Locked, "%d versions are not purged, because they are locked, the first being version %s of key %q (%s); "+
			"only the admin grant can read them now, and each is purged when its lock ends; repeat the purge then to confirm the erasure",
			len(record.LockedVersions), first.Version, first.Key, first.Lock)
	case len(record.Holders) > 0:
		return *record, newSharedError(record.Holders)
	case len(record.HolderVersions) > 0:
		key := slices.Min(slices.Collect(maps.Keys(record.HolderVersions)))
		holder := record.HolderVersions[key][0]
		return *record, errcode.New(errcode.Precondition, "the keys are removed, but the bytes of %q are not erased, because version %s of the key %q shares them; "+
			"that key also has other contents, so remove only this version with coset rm --version if it is still listed, and repeat this purge after the retention of %s",
			key, holder.Version, holder.Key, c.GetRetention())
	case len(record.Copies) > 0:
		return *record, newCopyError(record.Copies)
	case len(names) > 0 && hasMatch:
		return *record, newUnconfirmedError("the keys are removed", "their shares")
	case len(names) > 0:
		return *record, newUnconfirmedError(noMatch, "earlier versions")
	case !hasMatch && bucketErr != nil:
		return *record, bucketErr
	case !hasMatch && record.QuarantinedShareCount > 0:
		return *record, errcode.New(errcode.NotFound, "%s; the servers keep %d quarantined shares that belong to no key, and may be of its earlier versions",
			noMatch, record.QuarantinedShareCount)
	case !hasMatch:
		return *record, errcode.New(errcode.NotFound, "%s", noMatch)
	default:
		return *record, nil
	}
}

func newSharedError(holders map[string][]string) error {
	key := slices.Min(slices.Collect(maps.Keys(holders)))
	holder := fmt.Sprintf("the key %q", holders[key][0])
	if holders[key][0] == "" {
		holder = "another key, which only the read grant can name,"
	}
	return errcode.New(errcode.Precondition, "the keys are removed, but the bytes of %q are not erased, because %s is a copy, the original or a new name of it; "+
		"purge that too, and repeat this purge", key, holder)
}

func newCopyError(copies map[string][]PurgedCopy) error {
	key := slices.Min(slices.Collect(maps.Keys(copies)))
	first := copies[key][0]
	holder := fmt.Sprintf("the key %q in bucket %q", first.Key, first.Bucket)
	advice := "purge that too"
	switch {
	case first.Bucket == "":
		holder = "a bucket that you may not read"
		advice = "a client with the admin grant on all buckets can name it; have it purged"
	case first.Upload != UploadID{}:
		holder = fmt.Sprintf("the unfinished upload %s of %s", first.Upload, holder)
		advice = "abort that, or purge its key"
	case first.HasOtherContents:
		holder = fmt.Sprintf("version %s of %s", first.Version, holder)
		advice = "that key also has other contents, so remove only this version with coset rm --version if it is still listed, wait for the retention"
	}
	return errcode.New(errcode.Precondition, "the keys are removed, but the bytes of %q are not erased, because %s has a copy of them; %s, and repeat this purge",
		key, holder, advice)
}

// listSelections puts the prefix first, so that a client without its grant removes nothing.
func (o PurgeOptions) listSelections(bucket, key string) []catalog.PurgeRequest {
	selection := catalog.PurgeRequest{Bucket: bucket, Key: key, IsPrefix: o.Recursive && (key == "" || strings.HasSuffix(key, "/"))}
	if o.Recursive && !selection.IsPrefix && len(key) < MaxKeyLength {
		return []catalog.PurgeRequest{{Bucket: bucket, Key: key + "/", IsPrefix: true}, selection}
	}
	return []catalog.PurgeRequest{selection}
}

// ListUnconfirmedPurges returns those of the keys that Purge would cover whose earlier purge not every server has confirmed.
// It needs the grants of Purge, and changes nothing.
func (c *Client) ListUnconfirmedPurges(ctx context.Context, bucket, key string, options PurgeOptions) ([]string, error) {
	keys := map[string]bool{}
	for _, selection := range options.listSelections(bucket, key) {
		for request := (catalog.ListPurgedRequest{Purge: selection}); ; {
			page, err := callCatalog(ctx, c, c.cluster.Catalog.ListPurged, request)
			if err != nil {
				return nil, err
			}
			for _, purged := range page.Segments {
				keys[purged.Key] = true
			}
			for _, shared := range page.Shared {
				keys[shared.Key] = true
			}
			for _, holder := range page.Copies {
				keys[holder.Shared.Key] = true
			}
			// An empty page whose Next has no ID stands for a retention of format 1, which has no key.
			if page.Next == nil || len(page.Segments) == 0 && !page.IsFull && page.Next.ID == (segment.ID{}) {
				break
			}
			// A page also ends at a segment that is not dead yet, so the next one starts after its key.
			keys[page.Next.Key] = true
			request.Start = &catalog.PurgedSegment{Key: page.Next.Key, ID: segment.ID(slices.Repeat([]byte{0xff}, len(segment.ID{})))}
		}
	}
	return slices.Sorted(maps.Keys(keys)), nil
}

// ListFormerKeys returns those of the keys that Purge would cover which were renamed, or deleted or overwritten after a copy, and whose bytes
// another version still has. It needs the grants of Purge, and changes nothing.
func (c *Client) ListFormerKeys(ctx context.Context, bucket, key string, options PurgeOptions) ([]string, error) {
	keys := map[string]bool{}
	for _, selection := range options.listSelections(bucket, key) {
		for _, kind := range []catalog.FormerKeyKind{catalog.RetainedFormerKeys, catalog.EndedFormerKeys} {
			for request := (catalog.ListPurgedRequest{Purge: selection, Kind: kind}); ; {
				page, err := callCatalog(ctx, c, c.cluster.Catalog.ListPurged, request)
				if err != nil {
					return nil, err
				}
				for _, former := range page.Segments {
					keys[former.Key] = true
				}
				if request.Start = page.Next; page.Next == nil {
					break
				}
			}
		}
	}
	return slices.Sorted(maps.Keys(keys)), nil
}

func (c *Client) refreshMap(ctx context.Context) (*topology.Map, error) {
	return callCatalog(ctx, c, func(ctx context.Context, _ struct{}) (*topology.Map, error) { return c.cluster.Catalog.RefreshMap(ctx) }, struct{}{})
}

// removeRecords repeats a pass of several steps until it finds nothing, because other clients can move a version behind its cursor.
func (p *purge) removeRecords(ctx context.Context, request catalog.PurgeRequest) error {
	// locked and shared describe the present pass.
	var locked []LockedVersion
	var shared []catalog.SharedSegment
	for stepCount, removedCount := 1, 0; ; stepCount++ {
		response, err := callCatalog(ctx, p.Client, p.cluster.Catalog.Purge, request)
		if err != nil {
			return err
		}
		p.lastRemovalAt = time.Now()
		p.record.VersionCount += response.VersionCount
		p.record.DeleteMarkerCount += response.DeleteMarkerCount
		p.record.UploadCount += response.UploadCount
		removedCount += response.VersionCount + response.DeleteMarkerCount + response.UploadCount + response.WithdrawnCount
		for _, version := range response.Locked {
			p.versions.Remove(request.Bucket, version.Key)
			locked = append(locked, LockedVersion{version.Key, version.Version, newLock(version.Lock)})
		}
		shared = append(shared, response.Shared...)
		if request.Cursor = response.NextCursor; request.Cursor == nil {
			if stepCount == 1 || removedCount == 0 {
				p.record.LockedVersions = append(p.record.LockedVersions, locked...)
				p.recordHolders(shared)
				return nil
			}
			stepCount, removedCount, locked, shared = 0, 0, nil, nil
		}
	}
}

// confirmSelection lists the purged segments until none is left, or until the end of a pass in which a server has failed.
func (p *purge) confirmSelection(ctx context.Context, selection catalog.PurgeRequest) error {
	request := catalog.ListPurgedRequest{Purge: selection}
	// shared, copies and isPassEmpty describe the present pass over the selection.
	var shared []catalog.SharedSegment
	var copies []catalog.CopyHolder
	for progressTime, isPassEmpty := time.Now(), true; ; {
		page, err := callCatalog(ctx, p.Client, p.cluster.Catalog.ListPurged, request)
		if err != nil {
			return err
		}
		shared = append(shared, page.Shared...)
		copies = append(copies, page.Copies...)
		// A page that ends at a segment which is not dead yet may be followed by new entries before its cursor.
		isPassEmpty = isPassEmpty && len(page.Segments) == 0 && (page.Next == nil || len(page.Shared) >= catalog.MaxListLimit || page.IsFull)
		switch {
		case len(page.Segments) > 0:
			err = p.confirmSegments(ctx, selection.Bucket, page.Segments)
			progressTime = time.Now()
		case page.Next == nil && isPassEmpty:
			p.recordHolders(shared)
			p.recordCopies(copies)
			return nil
		case isPassEmpty:
			progressTime = time.Now()
		case time.Since(progressTime) > p.engine.Timeout:
			err = errcode.New(errcode.Unavailable, "the keys are removed, but the catalog has not released their segments; repeat the purge")
		case page.Next != nil:
			p.isConfirmationCurrent, err = false, wait.Sleep(ctx, purgePollInterval)
		}
		if err != nil || page.Next == nil && len(p.failures) > 0 {
			p.recordHolders(shared)
			p.recordCopies(copies)
			return err
		}
		if request.Start = page.Next; page.Next == nil {
			shared, copies, isPassEmpty = nil, nil, true
		}
	}
}

func (p *purge) recordHolders(segments []catalog.SharedSegment) {
	isLocked := map[VersionID]bool{}
	for _, locked := range p.record.LockedVersions {
		isLocked[locked.Version] = true
	}
	for _, shared := range segments {
		if isLocked[shared.Version] {
			continue // The record names it already.
		}
		if p.record.Holders == nil {
			p.record.Holders, p.record.HolderVersions = map[string][]string{}, map[string][]HolderVersion{}
		}
		if shared.HasOtherContents {
			version := HolderVersion{shared.Holder, VersionID(shared.Version)}
			if versions := p.record.HolderVersions[shared.Key]; !slices.Contains(versions, version) {
				p.record.HolderVersions[shared.Key] = append(versions, version)
			}
		} else if holders := p.record.Holders[shared.Key]; !slices.Contains(holders, shared.Holder) {
			p.record.Holders[shared.Key] = append(holders, shared.Holder)
		}
	}
}

func (p *purge) recordCopies(holders []catalog.CopyHolder) {
	for _, holder := range holders {
		if p.record.Copies == nil {
			p.record.Copies = map[string][]PurgedCopy{}
		}
		shared := holder.Shared
		found := PurgedCopy{Bucket: holder.Bucket, Key: shared.Holder, HasOtherContents: shared.HasOtherContents}
		if holder.IsUpload {
			found.Upload = shared.Version
		} else {
			found.Version = shared.Version
		}
		if copies := p.record.Copies[shared.Key]; !slices.Contains(copies, found) {
			p.record.Copies[shared.Key] = append(copies, found)
		}
	}
}

func (p *purge) confirmSegments(ctx context.Context, bucket string, segments []catalog.PurgedSegment) error {
	var ids []segment.ID
	for _, purged := range segments {
		p.versions.Remove(bucket, purged.Key)
		count := p.record.SegmentCounts[purged.Key]
		if purged.ID != (segment.ID{}) {
			ids, count = append(ids, purged.ID), count+1
		}
		p.record.SegmentCounts[purged.Key] = count
	}
	if err := p.waitUntilErased(ctx, bucket, ids); err != nil || len(p.failures) > 0 {
		return err
	}
	return runCatalog(ctx, p.Client, p.cluster.Catalog.ConfirmErasure, catalog.ConfirmErasureRequest{Bucket: bucket, Segments: segments})
}

// waitUntilErased asks every configured server that has not failed before. One that confirms refuses any later share of ids.
func (p *purge) waitUntilErased(ctx context.Context, bucket string, ids []segment.ID) error {
	// The map brings the newest signed configuration, which lists the servers.
	if _, err := p.refreshMap(ctx); err != nil {
		return err
	}
	servers := p.cluster.Credentials.GetConfig().ListServers()
	p.record.ServerCount = len(servers)
	servers = slices.DeleteFunc(slices.Clone(servers), func(server topology.ServerID) bool { return p.failures[server] != nil })
	request := &shareapi.CheckErasureRequest{Bucket: bucket, Segments: ids}
	_, _ = rand.Read(request.Nonce[:]) // crypto/rand.Read never fails.
	responses, failures := survey.WaitUntilErased(ctx, p.cluster.Transport, servers, request, p.engine.Timeout)
	maps.Copy(p.failures, failures)
	p.record.QuarantinedShareCount, p.isConfirmationCurrent = 0, true
	for _, response := range responses {
		p.record.QuarantinedShareCount += response.QuarantinedCount
	}
	return ctx.Err()
}

// finishRecord adds what the purge could not erase. The catalog has forgotten the segments that died earlier, so the servers are
// asked even if it names none.
func (p *purge) finishRecord(ctx context.Context, bucket string) error {
	if !p.isConfirmationCurrent {
		if err := p.waitUntilErased(ctx, bucket, nil); err != nil {
			return err
		}
	}
	retired, err := callCatalog(ctx, p.Client, func(ctx context.Context, _ struct{}) (*catalog.RetiredDisks, error) {
		return p.cluster.Catalog.ListRetiredDisks(ctx)
	}, struct{}{})
	if err != nil {
		return err
	}
	p.record.RestorePoint = retired.GetRestorePoint()
	for _, disk := range retired.Disks {
		if disk.DestroyedBy == "" {
			p.record.UnerasedDisks = append(p.record.UnerasedDisks,
				RetiredDisk{ID: catalog.FormatDiskID(disk.ID), Server: disk.GetServerName(), RetiredAt: disk.GetRetirementTime()})
		}
	}
	return nil
}

// GetFailedUploadRetention returns the longest uptime, from the start of an upload that fails, for which a server may keep its
// shares. No key refers to them, so Purge does not erase them but waits for that. Usually they are erased within the cluster's retention.
func (c *Client) GetFailedUploadRetention() time.Duration {
	// The upload's epoch closes within two windows, and the next sweep then quarantines its shares.
	timing := c.cluster.Credentials.GetConfig().Timing
	return 2*timing.UploadWindow + timing.SweepInterval + shareapi.QuarantineDuration
}
