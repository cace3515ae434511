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

// IsDisputed reports whether segment id has a finding, or any finding names this server, or may do so but for maxFindingCount.
// The server must then keep its share after a move: three lying holders can get the successor's wrong share verified.
func (c *CodewordChecker) IsDisputed(id segment.ID) bool {
	contents := c.ledger.getContents()
	_, hasFinding := contents.findFinding(id)
	return hasFinding || contents.isFull() || slices.ContainsFunc(contents.Findings, c.isSuspect)
}

// GetFindingCount returns the number of findings in this server's ledger.
func (c *CodewordChecker) GetFindingCount() int64 { return int64(len(c.ledger.getContents().Findings)) }

func (c *CodewordChecker) isSuspect(finding Finding) bool {
	return slices.Contains(finding.Suspects, c.self)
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
	clear(c.dueTimes)
}

// recheckFinding checks one due finding, and reports whether there was one. A server that is no coordinator checks only
// those that name it.
func (c *CodewordChecker) recheckFinding(ctx context.Context, isCoordinator bool) bool {
	findings, now := c.ledger.getContents().Findings, time.Now()
	c.mutex.Lock()
	position := slices.IndexFunc(findings, func(finding Finding) bool {
		return (isCoordinator || c.isSuspect(finding)) && !now.Before(c.dueTimes[finding.Segment])
	})
	c.mutex.Unlock()
	if position < 0 {
		return false
	}
	finding := findings[position]
	c.setDueTime(finding.Segment, now.Add(c.getDelay(verificationDelay)))
	queryContext, cancel := context.WithTimeout(ctx, requestTimeout)
	placements, err := c.options.Catalog.GetSegments(queryContext, []segment.ID{finding.Segment})
	cancel()
	if err != nil {
		return true
	}
	run, update := c.newCheckRun(placements[0], finding.Suspects), &ledgerUpdate{Cleared: []segment.ID{finding.Segment}}
	// The length comes from this server's own share, because the author of a finding could state a false one.
	switch info, isStored := c.options.Store.Stat(finding.Segment); {
	case placements[0] == 0:
		c.publishUpdate(ctx, update, nil)
	case !isStored:
		// A server that the segment has left cannot check it, and leaves the finding to the others.
		if len(run.groups) > 0 && !slices.Contains(run.groups, c.self.Group) {
			c.publishUpdate(ctx, update, nil)
		} else {
			c.setDueTime(finding.Segment, now.Add(missingShareDelay))
		}
	case run.checkEntries(ctx, []*catalog.IndexEntry{{ID: finding.Segment, Descriptor: info.Descriptor, ShareLength: info.Length}}) != nil:
	case run.hasFinding:
		c.setDueTime(finding.Segment, now.Add(c.getDelay(idleDelay)))
	case run.isComplete:
		c.publishUpdate(ctx, update, run.listProbedGroups())
	}
	return true
}
