package maintenance

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/share/store"
	"github.com/tinmoor/coset/internal/share/store/quarantine"
)

// maxRetainedDelay is the longest time between two classifications of a share that waits for its successor.
const maxRetainedDelay = time.Minute

// dueShare is a queued share with what the store has of it.
type dueShare struct {
	queuedShare
	isStored    bool
	descriptor  segment.Descriptor // if isStored
	length      int64              // if isStored
	uploadEpoch uint64
	quarantined []quarantine.Share
	statement   catalog.Statement
}

// collection is what the statements on one batch permit.
type collection struct {
	erasure store.Erasure
	// absent holds the stored shares whose death is only inferred.
	absent         []segment.ID
	restored       []quarantine.Share
	moved, unknown []*dueShare
}

// collectDueShares asks for the statements on the next batch of due shares and applies them. After an error, the batch is due again
// after retryInterval.
func (c *Collector) collectDueShares(ctx context.Context) error {
	shares := c.takeDueShares()
	if len(shares) == 0 {
		return nil
	}
	startTime := time.Now()
	err := c.classifyShares(ctx, shares)
	classificationDuration := time.Since(startTime)
	// The pause starts after the probes, whose timeout would otherwise leave the backlog no step.
	defer c.postponeSweep(classificationDuration)
	var batch collection
	var retained []*dueShare
	if err == nil {
		err = c.identifyDeadShares(ctx, shares)
	}
	if err == nil {
		for _, share := range shares {
			c.planShare(&batch, share)
		}
		err = errors.Join(c.eraseShares(batch.erasure), c.quarantineShares(batch.absent), c.restoreShares(batch.restored))
		c.recordUnregistered(shares)
	}
	if err == nil {
		retained, err = c.eraseMovedShares(ctx, batch.moved)
	}
	if err != nil {
		for _, share := range shares {
			c.keepForNextSweep(share.uploadEpoch)
		}
		return err
	}
	return c.abandonSegments(ctx, c.requeueShares(shares, retained, batch.unknown))
}

// takeDueShares removes the due shares of which the store has nothing, and returns the others. One that the dead log has named
// may be incomplete, which the store does not list.
func (c *Collector) takeDueShares() (shares []*dueShare) {
	var queued []queuedShare
	c.withLock(func() {
		now := time.Now()
		queued = c.queue.takeDueShares(now, now.Add(retryInterval), classifyBatchSize)
		c.hasBacklog = c.queue.hasDueShare(now)
	})
	quarantined := c.findQuarantinedCopies(queued)
	var missing []*dueShare
	for _, entry := range queued {
		info, isStored := c.Store.Stat(entry.id)
		share := &dueShare{
			queuedShare: entry, isStored: isStored, descriptor: info.Descriptor, length: info.Length,
			uploadEpoch: info.Descriptor.UploadEpoch, quarantined: quarantined[entry.id],
		}
		if len(share.quarantined) > 0 {
			share.uploadEpoch = share.quarantined[0].UploadEpoch
		}
		if share.isHeld() || share.isInDeadLog {
			shares = append(shares, share)
		} else {
			missing = append(missing, share)
		}
	}
	c.requeueShares(missing, nil, nil)
	return shares
}

func (s *dueShare) isHeld() bool { return s.isStored || len(s.quarantined) > 0 }

// isDead reports whether a record of the catalog permits the erasure of the classified share.
func (s *dueShare) isDead() bool {
	return s.statement.State == catalog.ShareDead || s.statement.State == catalog.ShareAbsent && s.isInDeadLog
}

// classifyShares sets the statement of each of shares.
func (c *Collector) classifyShares(ctx context.Context, shares []*dueShare) error {
	references := make([]catalog.ShareReference, len(shares))
	for index, share := range shares {
		references[index] = catalog.ShareReference{ID: share.id, UploadEpoch: share.uploadEpoch}
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	statements, err := c.Catalog.ClassifyShares(ctx, c.Credentials.GetSelf().Server.Group, references)
	if err != nil {
		c.catalogFailedAt = time.Now()
		return err
	}
	for index, statement := range statements {
		shares[index].statement = statement
	}
	return nil
}

// planShare holds the rule of deletion: only a record that names the segment erases at once.
func (c *Collector) planShare(batch *collection, share *dueShare) {
	switch state := share.statement.State; {
	case !share.isHeld():
		if state != catalog.ShareLive {
			c.Store.Abort(share.id, store.FromRepair)
		}
		if share.isDead() && c.Store.HasRenewedData(share.id) {
			batch.erasure.Dead = append(batch.erasure.Dead, share.id)
		}
	case share.isDead():
		batch.erasure.Dead = append(batch.erasure.Dead, share.id)
	case state == catalog.ShareAbsent:
		if c.planRelease(batch, share); share.isStored {
			batch.absent = append(batch.absent, share.id)
		}
	case c.mayHaveLostRows(share):
		c.planRestoration(batch, share)
		c.keepForNextSweep(share.uploadEpoch)
	case state == catalog.ShareLive:
		c.planRestoration(batch, share)
	case state == catalog.ShareMovedAway:
		c.planRestoration(batch, share)
		batch.moved = append(batch.moved, share)
	case share.isStored:
		batch.unknown = append(batch.unknown, share)
	}
}

// requeueShares removes shares from the queue, except the retained and the unknown ones. It returns the unknown segments whose
// writers have left them: no range or renewal has come for the abandon timeout, and the catalog has answered for half of that.
func (c *Collector) requeueShares(shares, retained, unknown []*dueShare) (abandoned []segment.Descriptor) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.queueNewSharesLocked()
	now, isKept := time.Now(), map[segment.ID]bool{}
	for _, share := range retained {
		if entry := c.queue.byID[share.id]; !c.queue.canRetainShare() {
			// The dead log will not name the share again, so its removal from the queue is a gap.
			c.recordGap()
		} else if entry != nil {
			entry.retryDelay, entry.isNew, isKept[share.id] = min(max(2*entry.retryDelay, retryInterval), maxRetainedDelay), false, true
			c.queue.setDueTime(entry, now.Add(entry.retryDelay))
		}
		if !share.isInDeadLog {
			c.keepForNextSweep(share.uploadEpoch)
		}
	}
	for _, share := range unknown {
		c.keepForNextSweep(share.uploadEpoch)
		entry, clusterMap := c.queue.byID[share.id], c.Catalog.GetCachedMap()
		// A restore protects the unknown shares of closed epochs.
		if entry == nil || entry.abandonedAt.After(c.catalogFailedAt) || clusterMap == nil || share.uploadEpoch < clusterMap.FirstOpenEpoch {
			continue
		}
		// Another catalog does not know a registered segment either. The share is quarantined once its epoch has closed.
		if entry.writtenAt.IsZero() && c.MayHoldForeignShares != nil && c.MayHoldForeignShares() {
			c.sweep.awaitsBinding = true
			continue
		}
		if isKept[share.id] = true; !entry.unknownAt.After(c.catalogFailedAt) {
			entry.unknownAt = now
		}
		dueAt := slices.MaxFunc([]time.Time{entry.abandonAt, entry.unknownAt.Add(c.getAbandonTimeout() / 2)}, time.Time.Compare)
		if c.queue.setDueTime(entry, dueAt); !dueAt.After(now) {
			abandoned, entry.abandonedAt, c.hasBacklog = append(abandoned, share.descriptor), now, true
		}
	}
	for _, share := range shares {
		if entry := c.queue.byID[share.id]; entry != nil && !isKept[share.id] {
			if entry.uncommitted != nil && share.isStored {
				c.retained[retainedClass{entry.uncommitted.Bucket, reasonOpenEpoch}] = c.sweep.startCount
			}
			c.queue.removeShare(entry)
		}
	}
	return abandoned
}

// abandonSegments has the catalog exclude the registration of segments. That has no effect on one that was registered meanwhile,
// so only the next statement decides.
func (c *Collector) abandonSegments(ctx context.Context, descriptors []segment.Descriptor) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	for chunk := range slices.Chunk(descriptors, catalog.MaxAbandonCount) {
		if err := c.Catalog.AbandonSegments(ctx, catalog.AbandonRequest{Descriptors: chunk}); err != nil {
			c.catalogFailedAt = time.Now()
			return err
		}
	}
	return nil
}
