package scrub

import (
	"context"
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/coding/segment"
)

// missingShareDelay is the time after which a server looks again for its own share of a finding, which repair rebuilds.
const missingShareDelay = 10 * time.Second

// GetFindingCount returns the number of findings in this server's progress store.
func (c *CodewordChecker) GetFindingCount() int64 {
	return int64(len(c.progressStore.getContents().Findings))
}

// setDueTime sets when the finding for id is checked again. The zero time means now.
func (c *CodewordChecker) setDueTime(id segment.ID, dueAt time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.dueTimes[id] = dueAt; dueAt.IsZero() {
		delete(c.dueTimes, id)
	}
}

func (c *CodewordChecker) setFindingsDue() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.recheckRequestCount.Add(1)
	clear(c.dueTimes)
}

// scheduleRequestedRecheck makes the finding for id due if an operator requested a recheck during the run, because the run
// may have read a share that admin check has dropped since. The delay lets passes proceed between frequent requests.
func (r *checkRun) scheduleRequestedRecheck(id segment.ID) {
	if r.recheckRequestCount.Load() != r.initialRequestCount {
		r.setDueTime(id, time.Now().Add(retryDelay))
	}
}

// findDueFinding returns the finding that has been due longest, so that none starves if the rechecks outlast their interval.
// A server that is no coordinator checks only its own.
func (c *CodewordChecker) findDueFinding(now time.Time, isCoordinator bool) (selected Finding, exists bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, finding := range c.progressStore.getContents().Findings {
		dueAt := c.dueTimes[finding.Segment]
		if (isCoordinator || finding.IsOwn) && !now.Before(dueAt) && (!exists || dueAt.Before(c.dueTimes[selected.Segment])) {
			selected, exists = finding, true
		}
	}
	return selected, exists
}

// recheckFinding checks one due finding, and reports whether there was one.
func (c *CodewordChecker) recheckFinding(ctx context.Context, isCoordinator bool) bool {
	now := time.Now()
	finding, exists := c.findDueFinding(now, isCoordinator)
	if !exists {
		return false
	}
	c.setDueTime(finding.Segment, now.Add(c.getDelay(verificationDelay)))
	queryContext, cancel := context.WithTimeout(ctx, requestTimeout)
	placements, err := c.options.Catalog.GetSegments(queryContext, []segment.ID{finding.Segment})
	cancel()
	if err != nil {
		return true
	}
	run, update := c.newCheckRun(placements[0], finding.Suspects), &progressUpdate{Cleared: []segment.ID{finding.Segment}}
	// Another server could state a false length.
	entry, isLengthKnown := &catalog.IndexEntry{ID: finding.Segment, Descriptor: finding.Descriptor, ShareLength: finding.ShareLength}, finding.IsOwn
	if info, isStored := c.options.Store.Stat(finding.Segment); isStored && !isLengthKnown {
		// The share of an extent may have further rows, which others lack.
		if isLengthKnown = true; !info.Descriptor.IsExtent || entry.ShareLength <= 0 || entry.ShareLength > info.Length ||
			!segment.IsBlockStart(entry.ShareLength) {
			entry.ShareLength = info.Length
		}
	}
	switch {
	case placements[0] == 0, !isLengthKnown && len(run.groups) > 0 && !slices.Contains(run.groups, c.self.Group):
		// A server that the segment has left leaves the finding to its author and to the holders.
		c.publishUpdate(ctx, update, nil)
	case !isLengthKnown:
		c.setDueTime(finding.Segment, now.Add(missingShareDelay))
	case c.addDecisions(ctx, []*catalog.IndexEntry{entry}) != nil, run.checkEntries(ctx, []*catalog.IndexEntry{entry}) != nil:
	case run.hasFinding:
		c.setDueTime(finding.Segment, now.Add(c.getDelay(idleDelay)))
		run.scheduleRequestedRecheck(finding.Segment)
	case run.isComplete:
		c.publishUpdate(ctx, update, run.listProbedGroups())
	}
	return true
}

// HasFinding reports whether this server's copy of the progress store has a finding on the segment id.
func (c *CodewordChecker) HasFinding(id segment.ID) bool {
	_, exists := c.progressStore.getContents().findFinding(id)
	return exists
}
