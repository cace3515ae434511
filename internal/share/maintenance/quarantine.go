package maintenance

import (
	"errors"
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/share/shareapi"
	"github.com/tinmoor/coset/internal/share/store/quarantine"
)

const (
	quarantineReviewInterval = time.Minute
	// repairPrecedence is how long a copy that a check found wrong stays quarantined although no other is stored. Until then
	// repair can rebuild a right one.
	repairPrecedence = time.Hour
)

// getReleaseAge returns the age from which a quarantined copy may be erased, if a new statement permits that.
func (c *Collector) getReleaseAge() time.Duration {
	if c.IsFull() {
		return 0
	}
	return shareapi.QuarantineDuration
}

// reviewQuarantine queues the copies that are old enough to be erased. Sweeps and probes queue the others.
func (c *Collector) reviewQuarantine() {
	if now := time.Now(); !now.Before(c.quarantineReviewAt) && c.Store.GetUsage().QuarantinedCount > 0 {
		c.quarantineReviewAt = now.Add(quarantineReviewInterval)
		ids := c.listQuarantinedIDs(c.getReleaseAge())
		c.withLock(func() { c.queueSharesLocked(ids, 0, nil) })
	}
}

func (c *Collector) listQuarantinedIDs(minAge time.Duration) (ids []segment.ID) {
	for _, quarantined := range c.Store.ListQuarantined() {
		if quarantined.Age >= minAge {
			ids = append(ids, quarantined.ID)
		}
	}
	return ids
}

// findQuarantinedCopies returns the copies of each of shares, the oldest first.
func (c *Collector) findQuarantinedCopies(shares []queuedShare) map[segment.ID][]quarantine.Share {
	copies := map[segment.ID][]quarantine.Share{}
	for _, share := range shares {
		if c.Store.IsQuarantined(share.id) {
			copies[share.id] = nil
		}
	}
	if len(copies) == 0 {
		return nil
	}
	for _, quarantined := range c.Store.ListQuarantined() {
		if found, isSelected := copies[quarantined.ID]; isSelected {
			copies[quarantined.ID] = append(found, quarantined)
		}
	}
	return copies
}

// planRelease is called for a share whose segment is absent, or of which a verified copy is stored.
func (c *Collector) planRelease(batch *collection, share *dueShare) {
	for _, quarantined := range share.quarantined {
		if quarantined.Age >= c.getReleaseAge() {
			batch.erasure.Released = append(batch.erasure.Released, quarantined)
		}
	}
}

// planRestoration is called for a share whose segment is registered. A copy that a check found wrong never displaces another.
func (c *Collector) planRestoration(batch *collection, share *dueShare) {
	if len(share.quarantined) == 0 {
		return
	}
	info, isStored := c.Store.Stat(share.id)
	index := slices.IndexFunc(share.quarantined, func(quarantined quarantine.Share) bool { return quarantined.Reason == quarantine.Unknown })
	switch newest := share.quarantined[len(share.quarantined)-1]; {
	case isStored && info.UnverifiedSince.IsZero():
		c.planRelease(batch, share)
	case index >= 0:
		batch.restored = append(batch.restored, share.quarantined[index])
	case !isStored && newest.Age >= repairPrecedence:
		batch.restored = append(batch.restored, newest)
	}
}

func (c *Collector) quarantineShares(ids []segment.ID) error {
	if len(ids) == 0 {
		return nil
	}
	c.Logger.Warn("quarantining shares of segments that the catalog does not know", "share_count", len(ids), "first_segment", ids[0].String())
	if err := c.Store.Quarantine(quarantine.Unknown, ids...); errcode.GetCode(err) != errcode.NoSpace {
		return err
	}
	// A full disk must not fail the batch, for which every purge waits.
	for _, id := range ids {
		if info, isStored := c.Store.Stat(id); isStored {
			c.keepForNextSweep(info.Descriptor.UploadEpoch)
		}
	}
	return nil
}

func (c *Collector) restoreShares(copies []quarantine.Share) error {
	var errs []error
	for _, quarantined := range copies {
		switch err := c.Store.Restore(quarantined); errcode.GetCode(err) {
		case errcode.OK:
			c.Logger.Warn("restored a quarantined share, because its segment is registered", "segment", quarantined.ID.String())
		case errcode.Exists, errcode.Corrupt, errcode.NotFound:
		case errcode.NoSpace: // The next probe or sweep repeats it.
		default:
			errs = append(errs, err)
		}
	}
	return errors.Join(errs...)
}
