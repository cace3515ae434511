package maintenance

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/share/shareapi"
	"github.com/tinmoor/coset/internal/wait"
)

// An unregistered share names its bucket but no key, so it may belong to any key of that bucket.

// retentionReason says why the server keeps an unregistered share outside its queue, and what ends that.
type retentionReason string

const (
	releaseStep = "an administrator must run 'coset admin release-lost-shares --confirm'"

	reasonProtected   retentionReason = "commits that a restore of the catalog has lost, or that a newer backup may need; " + releaseStep
	reasonQuarantined retentionReason = "failed uploads or missed deletions in its quarantine; " + releaseStep
	reasonOpenEpoch   retentionReason = "uncommitted uploads until their upload epoch closes, or an unfinished upgrade of the cluster is ended"
)

// retainedClass stands for the unregistered shares of one bucket and reason. An empty bucket is one that could not be read.
type retainedClass struct {
	bucket string
	reason retentionReason
}

// recordUnregistered notes those of shares that are unregistered and stay on the disk. Each sweep selects them again.
func (c *Collector) recordUnregistered(shares []*dueShare) {
	for _, share := range shares {
		class := c.getRetainedClass(share)
		if class.reason == reasonProtected {
			c.keepUntilRelease(share.uploadEpoch)
		}
		c.withLock(func() {
			entry := c.queue.byID[share.id]
			if entry != nil {
				entry.uncommitted = nil
			}
			if entry != nil && class.reason == reasonOpenEpoch {
				entry.uncommitted = new(share.descriptor)
			} else if class.reason != "" {
				c.retained[class] = c.sweep.startCount
			}
		})
	}
}

// identifyDeadShares corrects the statements on the restored segments that have died since the last read of the dead log. The
// catalog has no record of them, so they look like lost commits.
func (c *Collector) identifyDeadShares(ctx context.Context, shares []*dueShare) error {
	protected := map[segment.ID]*dueShare{}
	for _, share := range shares {
		if share.isStored && c.getRetainedClass(share).reason == reasonProtected {
			protected[share.id] = share
		}
	}
	for cursor, isTruncated := c.deadLog.cursor, len(protected) > 0; isTruncated; {
		page, err := c.fetchDeadLogPage(ctx, cursor)
		if err != nil {
			return err
		}
		for _, statement := range page.Statements {
			if share := protected[statement.ID]; share != nil && statement.State == catalog.ShareDead {
				share.statement = statement
			}
		}
		cursor, isTruncated = page.NextCursor, page.IsTruncated
	}
	return nil
}

// getRetainedClass returns the zero value for a share that is registered or erased.
func (c *Collector) getRetainedClass(share *dueShare) retainedClass {
	state, clusterMap := share.statement.State, c.Catalog.GetCachedMap()
	switch {
	case c.mayHaveLostRows(share):
		return retainedClass{share.descriptor.Bucket, reasonProtected}
	case isRegistered(share.statement) || share.isDead() || !share.isHeld() || !share.isStored && !c.Store.IsQuarantined(share.id):
		return retainedClass{}
	case !share.isStored:
		return retainedClass{c.Store.ReadQuarantinedBucket(&share.quarantined[0]), reasonQuarantined}
	case state == catalog.ShareAbsent:
		return retainedClass{share.descriptor.Bucket, reasonQuarantined}
	case clusterMap != nil && share.uploadEpoch < clusterMap.FirstOpenEpoch:
		return retainedClass{share.descriptor.Bucket, reasonProtected}
	default:
		return retainedClass{share.descriptor.Bucket, reasonOpenEpoch}
	}
}

// mayHaveLostRows reports whether share is longer than the length that a restored catalog has for its extent. The further rows
// may belong to lost commits, so it counts as unregistered until their release.
func (c *Collector) mayHaveLostRows(share *dueShare) bool {
	committedLength := share.statement.ShareLength
	return committedLength > 0 && c.Catalog.GetCachedMap().ProtectsRows(share.uploadEpoch, share.length, committedLength)
}

func isRegistered(statement catalog.Statement) bool {
	return statement.State == catalog.ShareLive || statement.Placement != 0
}

// pruneRetained is called at the end of a sweep, and drops the classes that it has not found.
func (c *Collector) pruneRetained() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	maps.DeleteFunc(c.retained, func(_ retainedClass, startCount uint64) bool { return startCount < c.sweep.startCount })
}

// ListProtectedBuckets returns the buckets of the unregistered shares that a restore protects, once CheckBarrier accepts id.
func (c *Collector) ListProtectedBuckets(id BarrierID) (buckets []string, err error) {
	err = c.CheckBarrier(id)
	c.withLock(func() {
		for class := range c.retained {
			// An epoch of the lost history counts as open if the restored leader's clock is behind.
			if class.reason != reasonQuarantined {
				buckets = append(buckets, class.bucket)
			}
		}
	})
	return buckets, err
}

// CheckPurge is CheckBarrier, and also requires that each share of bucket is registered, or has been written or renewed since the
// first call with id, whose time it returns.
func (c *Collector) CheckPurge(ctx context.Context, id BarrierID, bucket string) (requestedAt time.Time, err error) {
	if requestedAt, err = c.passBarrier(id); err == nil {
		err = c.checkSharesRegistered(ctx, bucket, requestedAt)
	}
	return requestedAt, err
}

func (c *Collector) checkSharesRegistered(ctx context.Context, bucket string, requestedAt time.Time) error {
	// A share that leaves the queue enters retained, so the queue is read first.
	idle := c.listIdleUploads(bucket, requestedAt)
	if err := c.checkNoneRetained(bucket); err != nil {
		return err
	}
	for references := range slices.Chunk(idle, classifyBatchSize) {
		statements, err := c.Catalog.ClassifyShares(ctx, c.Credentials.GetSelf().Server.Group, references)
		if err != nil {
			return err
		}
		for _, statement := range statements {
			if !isRegistered(statement) {
				return shareapi.NewPendingErasureError(fmt.Sprintf(
					"the server holds shares of an idle or failed upload to bucket %q, and erases them after %s without a renewal", bucket, c.getAbandonTimeout()))
			}
		}
	}
	return nil
}

// checkNoneRetained requests a sweep if it fails, because the shares may have been released since the last one.
func (c *Collector) checkNoneRetained(bucket string) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for class := range c.retained {
		if class.bucket == bucket || class.bucket == "" {
			c.sweep.isRequested.Store(true)
			wait.SendSignal(c.signal)
			return errcode.New(errcode.Unavailable, "for bucket %q, the server keeps shares of %s", bucket, class.reason)
		}
	}
	return nil
}

// listIdleUploads returns the incomplete and the uncommitted shares of bucket without a range or a renewal after since.
func (c *Collector) listIdleUploads(bucket string, since time.Time) (references []catalog.ShareReference) {
	addReference := func(id segment.ID, descriptor *segment.Descriptor, writtenAt time.Time) {
		if descriptor != nil && descriptor.Bucket == bucket && !writtenAt.After(since) {
			references = append(references, catalog.ShareReference{ID: id, UploadEpoch: descriptor.UploadEpoch})
		}
	}
	c.Store.VisitIncompleteUploads(addReference)
	c.withLock(func() {
		c.queueNewSharesLocked()
		for id, share := range c.queue.byID {
			addReference(id, share.uncommitted, share.writtenAt)
		}
	})
	return references
}
