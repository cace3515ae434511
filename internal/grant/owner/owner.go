// Package owner is what a bucket's administrator does for prefix grants beyond one call to the catalog.
package owner

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/client/download"
	"github.com/tinmoor/coset/internal/client/session"
	"github.com/tinmoor/coset/internal/client/transfer"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/grant"
	"github.com/tinmoor/coset/internal/objectpath"
	"github.com/tinmoor/coset/internal/share/shareapi"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/wait"
)

// openSegmentCount is the number of segments that NameSegments authenticates at once.
const openSegmentCount = 32

// Owner acts with the credentials of Session.
type Owner struct {
	*session.Session
	Downloader *download.Downloader
	// Timeout bounds each call to the catalog.
	Timeout time.Duration
}

func (o *Owner) runWithTimeout(ctx context.Context, call func(context.Context) error) error {
	ctx, cancel := context.WithTimeoutCause(ctx, o.Timeout, transfer.ErrTimeout)
	defer cancel()
	return call(ctx)
}

// NameSegments signs a name statement for each segment below prefix that has none in force: those that release 0.4.0 wrote, the
// sources of copies, and those whose signer has lost its access. It first opens each under its key, so that the catalog cannot get another file's named.
func (o *Owner) NameSegments(ctx context.Context, bucket, prefix string) error {
	if err := o.namePages(ctx, catalog.UnnamedRequest{Bucket: bucket, Prefix: prefix}); err != nil {
		return err
	}
	err := o.runWithTimeout(ctx, func(ctx context.Context) error { return o.Catalog.RequireFormat6(ctx, "the names of kept versions") })
	if errors.Is(err, errcode.ErrPrecondition) {
		return nil
	} else if err != nil {
		return err
	}
	// An undelete or a promotion can make a kept version current, and signs no statement.
	return o.namePages(ctx, catalog.UnnamedRequest{Bucket: bucket, Prefix: prefix, IsKept: true})
}

func (o *Owner) namePages(ctx context.Context, request catalog.UnnamedRequest) error {
	for page := (&catalog.UnnamedPage{IsTruncated: true}); page.IsTruncated; {
		err := o.runWithTimeout(ctx, func(ctx context.Context) (err error) {
			page, err = o.Catalog.ListUnnamedSegments(ctx, request)
			return err
		})
		if err == nil && page.IsTruncated && page.NextStartAfter <= request.StartAfter && bytes.Compare(page.NextKeptCursor, request.KeptCursor) <= 0 {
			err = errcode.New(errcode.Corrupt, "the catalog's listing of unnamed segments does not advance")
		}
		if err != nil {
			return err
		}
		versions := slices.DeleteFunc(page.Versions, func(version catalog.UnnamedVersion) bool { return !objectpath.CoversKey(request.Prefix, version.Key) })
		names, err := o.signNames(ctx, request.Bucket, versions)
		if err != nil {
			return err
		}
		if err := o.addNames(ctx, request.Bucket, names); err != nil {
			return err
		}
		request.StartAfter = page.NextStartAfter
		request.KeptCursor = page.NextKeptCursor
	}
	return nil
}

func (o *Owner) addNames(ctx context.Context, bucket string, names []catalog.SegmentName) error {
	for batch := range slices.Chunk(names, catalog.MaxNameCount) {
		if err := o.runWithTimeout(ctx, func(ctx context.Context) error { return o.Catalog.AddNames(ctx, bucket, batch) }); err != nil {
			return err
		}
	}
	return nil
}

// NameSources states that the segments with the bytes of version belong to key, which is that of version or of its copy.
// It needs the bucket's read and write grants.
func (o *Owner) NameSources(ctx context.Context, version *download.Version, bucket, key string) error {
	ids, err := version.VerifySources(ctx)
	if err != nil {
		return err
	}
	names := make([]catalog.SegmentName, len(ids))
	for index, id := range ids {
		names[index] = o.signName(id, key)
	}
	return o.addNames(ctx, bucket, names)
}

func (o *Owner) signName(id segment.ID, key string) catalog.SegmentName {
	return catalog.SegmentName{ID: id, Key: key, Signature: o.Credentials.SignMessage(segment.FormatNameStatement(id, key)).Value}
}

// nameCopy is NameSources for a listed version. It skips one that has ended since the listing.
func (o *Owner) nameCopy(ctx context.Context, bucket string, listed catalog.UnnamedVersion) error {
	version, _, err := o.openVersion(ctx, bucket, listed)
	if err == nil {
		err = o.NameSources(ctx, version, bucket, listed.Key)
	}
	if err != nil && !errors.Is(err, errcode.ErrNotFound) && !errors.Is(err, errcode.ErrVersionExpired) {
		return fmt.Errorf("verify the sources of %s: %w", describeVersion(bucket, listed), err)
	}
	return nil
}

func describeVersion(bucket string, listed catalog.UnnamedVersion) string {
	path := objectpath.Path{Bucket: bucket, Key: listed.Key}
	if listed.KeptVersion != nil {
		return fmt.Sprintf("version %x of %s", *listed.KeptVersion, path)
	}
	return path.String()
}

// signNames skips the extents, which only their writer names, and the segments that have died since the listing.
func (o *Owner) signNames(ctx context.Context, bucket string, versions []catalog.UnnamedVersion) (names []catalog.SegmentName, err error) {
	var mutex sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(openSegmentCount)
	for _, version := range versions {
		if version.IsCopy {
			group.Go(func() error { return o.nameCopy(ctx, bucket, version) })
			continue
		}
		for _, record := range version.Segments {
			if record.Descriptor.IsExtent {
				continue
			}
			group.Go(func() error {
				if err := o.openSegment(ctx, bucket, version, record); errors.Is(err, errcode.ErrVersionExpired) {
					return nil
				} else if err != nil {
					return fmt.Errorf("verify that a segment belongs to %s: %w", describeVersion(bucket, version), err)
				}
				name := o.signName(record.Descriptor.ComputeID(), version.Key)
				mutex.Lock()
				defer mutex.Unlock()
				names = append(names, name)
				return nil
			})
		}
	}
	err = group.Wait()
	return names, err
}

// openSegment succeeds only if the trailer of the segment was sealed for listed.Key.
func (o *Owner) openSegment(ctx context.Context, bucket string, listed catalog.UnnamedVersion, record catalog.SegmentRecord) error {
	binding := segment.Binding{Key: listed.Key, Upload: record.Upload, PartNumber: record.PartNumber, Role: segment.RoleObject}
	if record.PartNumber != 0 {
		binding.Role = segment.RolePart
	}
	version, err := o.Downloader.OpenSegment(bucket, binding, record)
	// The trailer of a head with parts is valid only together with their list.
	if record.PartNumber == 0 && record.Upload != (catalog.UploadID{}) {
		var head segment.ID
		if version, head, err = o.openVersion(ctx, bucket, listed); errors.Is(err, errcode.ErrNotFound) || err == nil && head != record.Descriptor.ComputeID() {
			return errcode.ErrVersionExpired
		}
	}
	if err == nil {
		_, err = version.ReadTrailer(ctx)
	}
	return err
}

// openVersion returns listed.KeptVersion, or else the current version of listed.Key, and the ID of its head.
func (o *Owner) openVersion(ctx context.Context, bucket string, listed catalog.UnnamedVersion) (version *download.Version, head segment.ID, err error) {
	err = o.runWithTimeout(ctx, func(ctx context.Context) error {
		record, err := o.Catalog.LookupVersion(ctx, catalog.LookupRequest{Bucket: bucket, Key: listed.Key, Version: listed.KeptVersion})
		if err == nil {
			head = record.Head.Descriptor.ComputeID()
			version, err = o.Downloader.OpenVersion(bucket, listed.Key, record)
		}
		return err
	})
	return version, head, err
}

// RevokeGrant returns nil once the grant works nowhere, and neither a restore nor a lying leader can bring it back.
// After errcode.ErrUnavailable the caller repeats it.
func (o *Owner) RevokeGrant(ctx context.Context, bucket string, id grant.ID) error {
	var revocation grant.Revocation
	err := o.runWithTimeout(ctx, func(ctx context.Context) error {
		record, err := o.Catalog.GetGrant(ctx, bucket, id)
		if err != nil {
			return err
		}
		if revocation = record.Signed.Grant.GetRevocation(); revocation.ID != id || revocation.Bucket != bucket {
			return errcode.New(errcode.Corrupt, "the catalog returned another grant than %s", id)
		}
		// Its configuration lists every server that can hold a share.
		_, err = o.Catalog.RefreshMap(ctx)
		return err
	})
	if err != nil {
		return err
	}
	config := o.Credentials.GetConfig()
	var storedIndexCount int
	var broadcast sync.WaitGroup
	// The two do not wait for each other, so that a catalog cannot delay the servers.
	broadcast.Go(func() { storedIndexCount = o.broadcastRevocation(ctx, config, &revocation) })
	err = o.runWithTimeout(ctx, func(ctx context.Context) error { return o.Catalog.RevokeGrant(ctx, revocation) })
	leaseEnd := time.Now().Add(grant.RevocationDelay)
	if broadcast.Wait(); err != nil || storedIndexCount == config.CountShares() {
		return err
	}
	if err := wait.Sleep(ctx, time.Until(leaseEnd)); err != nil {
		return err
	}
	if requiredCount := grant.GetStoringIndexCount(config); storedIndexCount < requiredCount {
		return errcode.New(errcode.Unavailable, "grant %s is revoked, but a restore of the catalog could undo that: the servers of only %d share indexes "+
			"have stored it, and %d must; repeat the command when more servers are up", id, storedIndexCount, requiredCount)
	}
	return nil
}

// broadcastRevocation returns the number of share indexes whose servers have all stored revocation.
func (o *Owner) broadcastRevocation(ctx context.Context, config *topology.Config, revocation *grant.Revocation) (storedIndexCount int) {
	ctx, cancel := context.WithTimeout(ctx, o.Timeout)
	defer cancel()
	var storedCount atomic.Int64
	var indexes sync.WaitGroup
	for _, servers := range grant.ListServersByIndex(config) {
		indexes.Go(func() {
			var calls errgroup.Group
			for _, server := range servers {
				calls.Go(func() error {
					_, err := shareapi.StoreRevocation.Call(ctx, o.Transport, server, revocation)
					return err
				})
			}
			// Once enough have it, the silent servers get as long as their leases take to end.
			if calls.Wait() == nil && storedCount.Add(1) == int64(grant.GetStoringIndexCount(config)) {
				time.AfterFunc(grant.RevocationDelay, cancel)
			}
		})
	}
	indexes.Wait()
	return int(storedCount.Load())
}
