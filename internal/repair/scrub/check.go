package scrub

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/repair"
	"github.com/tinmoor/coset/internal/repair/planner"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/wait"
)

const (
	// maxChunkBytes ends the segments that follow one probe, per share index. One segment may exceed it.
	maxChunkBytes = 256 << 20
	// maxFailureCount is the number of failed checks after which a batch is skipped. It lets three servers be excluded.
	maxFailureCount = 8
	retryDelay      = time.Second
	// maxReplacedBytes is the size, per share index, up to which rebuilding all of a suspect's shares in a failed batch costs
	// less than finding the wrong ones.
	maxReplacedBytes = 1 << 20
)

var errProgressStoreFull = errors.New("the scrub has reached its limit of findings; run coset admin check --reported")

// batch is a set of segments with one dimension and the same holders.
type batch struct {
	code    *mrlrc.Code
	entries []*catalog.IndexEntry
	// unverifiedParts has, for each entry, the part that some holder has not verified, or all of it.
	unverifiedParts []planner.Segment
	// holders take part in the checks. unverified lists those with an unverified share of some entry, and replaceable of all.
	holders, unverified, replaceable []topology.ServerID
	// suspects have been removed from holders, because they contradicted them.
	suspects []topology.ServerID
}

// checkRun checks segments of one placement.
type checkRun struct {
	*CodewordChecker
	config    *topology.Config
	placement topology.PlacementID
	// groups is the result of repair.ListHolderGroups. requiredServers are those of the placement, and any earlier suspects.
	groups          []topology.GroupID
	requiredServers []topology.ServerID
	// isLimitedToVerifiable selects the segments with unverified shares and enough verified ones.
	isLimitedToVerifiable bool
	// includesFullPlacements adds those that all servers of the placement hold; see topology.Map.AcceptsUnverifiedShares.
	includesFullPlacements bool
	// followsRebuild is that of planner.Batch.
	followsRebuild bool
	// comparedServers, if set, are the only holders: the source of a move and its successor.
	comparedServers []topology.ServerID
	// initialRequestCount is recheckRequestCount at the start of the run.
	initialRequestCount uint64

	// isComplete means that all of requiredServers answered, and that every share that they store was checked.
	isComplete, hasFinding bool
	// uncheckable holds the segments with too few holders, which may have been deleted or moved since their listing.
	uncheckable []segment.ID
	// passed holds the segments whose holders have formed a codeword.
	passed []segment.ID
}

func (c *CodewordChecker) newCheckRun(placement topology.PlacementID, suspects []topology.ServerID) *checkRun {
	config := c.getConfig()
	r := &checkRun{CodewordChecker: c, config: config, placement: placement, isComplete: true, initialRequestCount: c.recheckRequestCount.Load()}
	r.groups = repair.ListHolderGroups(config, c.options.Catalog.GetCachedMap(), placement)
	for _, group := range r.groups[:min(len(r.groups), config.Shape.ZoneCount)] {
		r.requiredServers = append(r.requiredServers, config.ListGroupServers(group)...)
	}
	for _, suspect := range suspects {
		if _, exists := config.GetShareIndex(suspect); exists {
			r.requiredServers = append(r.requiredServers, suspect)
		}
	}
	return r
}

// listProbedGroups returns groups and those of requiredServers.
func (r *checkRun) listProbedGroups() []topology.GroupID {
	groups := slices.Clone(r.groups)
	for _, server := range r.requiredServers {
		if !slices.Contains(groups, server.Group) {
			groups = append(groups, server.Group)
		}
	}
	return groups
}

// CheckEntries checks entries, which are in the index of placement, among its servers and those of its successor.
func (c *CodewordChecker) CheckEntries(ctx context.Context, placement topology.PlacementID, entries []*catalog.IndexEntry) error {
	return c.newCheckRun(placement, nil).checkEntries(ctx, entries)
}

// VerifyEntries is CheckEntries for those whose unverified shares, which were just rebuilt, can be verified now.
func (c *CodewordChecker) VerifyEntries(ctx context.Context, placement topology.PlacementID, entries []*catalog.IndexEntry) error {
	run := c.newCheckRun(placement, nil)
	run.isLimitedToVerifiable, run.followsRebuild = true, true
	return run.checkEntries(ctx, entries)
}

// takeChunk returns the first of entries, few enough to be checked within seconds of a probe.
func takeChunk(entries []*catalog.IndexEntry) []*catalog.IndexEntry {
	count, shareBytes := 0, int64(0)
	for ; count < min(len(entries), repair.MaxItemCount) && shareBytes < maxChunkBytes; count++ {
		shareBytes += entries[count].ShareLength
	}
	return entries[:count]
}

// checkEntries fails only if the scrub cannot go on now. The run's fields hold the result.
func (r *checkRun) checkEntries(ctx context.Context, entries []*catalog.IndexEntry) error {
	if r.groups == nil {
		return errcode.New(errcode.Stale, "placement %d is not in the map", r.placement)
	}
	for len(entries) > 0 {
		chunk := takeChunk(entries)
		if err := r.checkChunk(ctx, chunk, planner.FailureCounts{}, 0); err != nil {
			return err
		}
		entries = entries[len(chunk):]
	}
	if r.isComplete && len(r.uncheckable) > 0 {
		ctx, cancel := context.WithTimeout(ctx, requestTimeout)
		defer cancel()
		placements, err := r.options.Catalog.GetSegments(ctx, r.uncheckable)
		r.isComplete = err == nil && !slices.Contains(placements, r.placement)
	}
	return nil
}

// checkChunk probes for entries and checks them. It halves a batch in which some share is wrong or corrupt, so that the
// failure affects no other segment. failures names the servers of the failureCount earlier failures for these entries.
func (r *checkRun) checkChunk(ctx context.Context, entries []*catalog.IndexEntry, failures planner.FailureCounts, failureCount int) error {
	for _, b := range r.findBatches(ctx, entries, failures) {
		err := r.checkBatch(ctx, b)
		isMismatch := errors.Is(err, repair.ErrMismatch)
		switch half := len(b.entries) / 2; {
		case err == nil:
			for _, entry := range b.entries {
				r.passed = append(r.passed, entry.ID)
			}
		case ctx.Err() != nil || r.isPaused():
			return cmp.Or(ctx.Err(), err)
		case isMismatch && !r.progressStore.getContents().hasRoom(b.entries[0].ID, true):
			return errProgressStoreFull
		case half > 0 && (isMismatch || errors.Is(err, errcode.ErrNotFound) || errors.Is(err, errcode.ErrCorrupt)):
			if err = r.checkChunk(ctx, b.entries[:half], failures, failureCount); err == nil {
				err = r.checkChunk(ctx, b.entries[half:], failures, failureCount)
			}
		case isMismatch:
			err = r.reportFinding(ctx, b)
		case r.comparedServers != nil && (errors.Is(err, errcode.ErrNotFound) || errors.Is(err, errcode.ErrCorrupt)):
			// The caller asks again if both shares still exist.
			err = nil
		case failureCount+1 == maxFailureCount:
			r.options.Logger.Warn("the scrub skipped segments", "placement", r.placement, "segment_count", len(b.entries), "error", err)
			r.isComplete, err = false, nil
		default:
			added := failures
			if failure, isFailure := errors.AsType[*repair.JobError](err); isFailure {
				added.AddServers(failure.Server)
			}
			if err = wait.Sleep(ctx, retryDelay); err == nil {
				err = r.checkChunk(ctx, b.entries, added, failureCount+1)
			}
		}
		if err != nil {
			return err
		}
	}
	return ctx.Err()
}

// checkBatch removes holders until the others form a codeword, and then rebuilds the unverified shares of the removed ones.
// It returns repair.ErrMismatch if some share still contradicts the others.
func (r *checkRun) checkBatch(ctx context.Context, b *batch) error {
	if r.followsRebuild && r.tryCheckWithoutHelpers(ctx, b) {
		return nil
	}
	for {
		wrong, err := r.findWrongHolders(ctx, b)
		if err == nil {
			return r.replaceShares(ctx, b)
		}
		b.holders, b.suspects = planner.RemoveServers(b.holders, wrong), slices.Concat(b.suspects, wrong)
		if len(wrong) == 0 || r.config.Shape.GetRank(r.config.GetShareIndexes(b.holders)) <= b.code.GetDimension() ||
			len(b.entries) > 1 && (len(planner.RemoveServers(wrong, b.replaceable)) > 0 || r.buildBatch(b, nil).GetByteCount() > maxReplacedBytes) {
			return err
		}
	}
}

// tryCheckWithoutHelpers reports whether the other groups alone have verified this group's new shares. The disks of its other members
// are the rebuild's bottleneck, and may no longer have the ranges in their caches.
func (r *checkRun) tryCheckWithoutHelpers(ctx context.Context, b *batch) bool {
	reduced := *b
	reduced.holders = slices.DeleteFunc(slices.Clone(b.holders), func(holder topology.ServerID) bool {
		return (holder.Group == r.self.Group || !slices.Contains(r.groups, holder.Group)) && !slices.Contains(b.unverified, holder)
	})
	verified := r.config.GetShareIndexes(planner.RemoveServers(reduced.holders, b.unverified))
	return len(reduced.holders) < len(b.holders) && repair.CanVerify(r.config, verified, b.code.GetDimension()) &&
		r.options.RunBatch(ctx, r.buildBatch(&reduced, nil)) == nil
}

// buildBatch returns the check of b or, with targets, the replacement of their shares.
func (r *checkRun) buildBatch(b *batch, targets []topology.ServerID) *planner.Batch {
	built := &planner.Batch{
		Kind: planner.Replacement, Code: b.code, Placement: r.placement, Segments: slices.Clone(b.unverifiedParts),
		Holders: b.holders, Targets: targets, Suspects: b.suspects, FollowsRebuild: r.followsRebuild,
	}
	targetIndexes := r.config.GetShareIndexes(targets)
	built.Candidates = slices.DeleteFunc(slices.Clone(b.holders), func(holder topology.ServerID) bool {
		index, _ := r.config.GetShareIndex(holder)
		return targetIndexes.Has(index)
	})
	if len(targets) == 0 {
		built.Kind, built.Verifiers = planner.Check, intersectServers(b.unverified, b.holders)
	}
	if len(targets) == 0 && !r.isLimitedToVerifiable && r.comparedServers == nil {
		for position := range built.Segments {
			built.Segments[position].Offset = 0
		}
	}
	return built
}

// findWrongHolders checks the batch. After repair.ErrMismatch it returns the holders that are suspected, if any.
func (r *checkRun) findWrongHolders(ctx context.Context, b *batch) ([]topology.ServerID, error) {
	err := r.options.RunBatch(ctx, r.buildBatch(b, nil))
	if mismatch, isMismatch := errors.AsType[*repair.MismatchError](err); isMismatch {
		return mismatch.WrongHolders, err
	}
	if failure, isFailure := errors.AsType[*repair.JobError](err); isFailure && errors.Is(err, errcode.ErrInvalid) &&
		slices.Contains(b.holders, failure.Server) && r.comparedServers == nil {
		// The holder's share has another length than the index states. A server of the previous release refuses every comparison.
		return []topology.ServerID{failure.Server}, errors.Join(repair.ErrMismatch, err)
	}
	return nil, err
}

// replaceShares rebuilds the unverified shares of the batch's suspects. Each keeps its old share unless the new one passes
// that job's check.
func (r *checkRun) replaceShares(ctx context.Context, b *batch) error {
	replaceable := intersectServers(b.suspects, b.replaceable)
	for len(replaceable) > 0 {
		targets := slices.DeleteFunc(slices.Clone(replaceable), func(server topology.ServerID) bool { return server.Group != replaceable[0].Group })
		err := r.options.RunBatch(ctx, r.buildBatch(b, targets))
		if errors.Is(err, errcode.ErrPrecondition) || errors.Is(err, errcode.ErrInvalid) {
			return errors.Join(repair.ErrMismatch, err)
		} else if err != nil {
			return err
		}
		replaceable, b.suspects = planner.RemoveServers(replaceable, targets), planner.RemoveServers(b.suspects, targets)
		r.replacedShareCount.Add(int64(len(targets) * len(b.entries)))
		r.options.Logger.Warn("replaced unverified shares that contradicted the other holders", "placement", r.placement, "servers", targets,
			"segment_count", len(b.entries), "first_segment", b.entries[0].ID.String())
	}
	if len(b.suspects) > 0 {
		return repair.ErrMismatch
	}
	return nil
}

// reportFinding stores a finding for the one segment of b here, and in every group that holds it or has a suspect.
func (r *checkRun) reportFinding(ctx context.Context, b *batch) error {
	entry, groups := b.entries[0], r.listProbedGroups()
	finding := Finding{
		Segment: entry.ID, Descriptor: entry.Descriptor, ShareLength: entry.ShareLength,
		Suspects: slices.Concat(r.comparedServers, planner.RemoveServers(b.suspects, r.comparedServers)), IsOwn: true, IsOfMovedShare: r.comparedServers != nil,
	}
	for _, suspect := range finding.Suspects {
		groups = append(groups, suspect.Group)
	}
	r.hasFinding = true
	r.options.Logger.Error("the shares of a segment do not form a codeword; run coset admin check --reported",
		"placement", r.placement, "segment", entry.ID.String(), "suspects", finding.Suspects)
	r.publishUpdate(ctx, &progressUpdate{progressContents: progressContents{Findings: []Finding{finding}}}, groups)
	r.scheduleRequestedRecheck(entry.ID)
	return ctx.Err()
}
