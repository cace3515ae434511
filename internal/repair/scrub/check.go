package scrub

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/repair"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/wait"
)

const (
	// maxProbeCount is the number of times that a chunk is probed and checked before its failure is reported.
	maxProbeCount = 4
	retryDelay    = time.Second
	// maxReplacedBytes is the size, per share index, up to which rebuilding all of a suspect's shares in a failed batch costs
	// less than finding the wrong ones.
	maxReplacedBytes = 1 << 20
)

// scope selects the segments that a check covers.
type scope int

const (
	checkAll scope = iota
	// checkVerifiable covers the segments with unverified shares and enough verified ones.
	checkVerifiable
)

// batch is a set of segments with one dimension and the same holders.
type batch struct {
	code    *mrlrc.Code
	entries []*catalog.IndexEntry
	// holders take part in the checks. unverified lists those that have an unverified share of some entry.
	holders, unverified []topology.ServerID
	// suspects have been removed from holders, because they contradicted them.
	suspects []topology.ServerID
}

// VerifyEntries checks those of entries, which are in the index of placement, whose unverified shares can be verified now,
// and replaces wrong shares. It covers the placement's successor too.
func (s *Scrubber) VerifyEntries(ctx context.Context, placement *topology.Placement, entries []*catalog.IndexEntry) error {
	return s.checkEntries(ctx, placement, entries, checkVerifiable)
}

func (s *Scrubber) checkEntries(ctx context.Context, placement *topology.Placement, entries []*catalog.IndexEntry, selected scope) error {
	for len(entries) > 0 {
		chunk := takeChunk(entries)
		if err := s.checkChunk(ctx, placement, chunk, selected); err != nil {
			return err
		}
		entries = entries[len(chunk):]
	}
	return nil
}

// checkChunk returns an error only if it could not check entries. It records those that are inconsistent.
func (s *Scrubber) checkChunk(ctx context.Context, placement *topology.Placement, entries []*catalog.IndexEntry,
	selected scope) (err error) {
	run := &chunkRun{Scrubber: s, config: s.options.Credentials.GetConfig(), placement: placement.ID, groups: slices.Clone(placement.Groups)}
	successor := s.options.Catalog.GetCachedMap().FindPlacement(placement.Successor)
	if successor != nil && successor.Validate(run.config) == nil {
		run.groups = append(run.groups, slices.DeleteFunc(slices.Clone(successor.Groups), placement.HasGroup)...)
	}
	for range maxProbeCount {
		holdings := slices.DeleteFunc(s.findHoldings(ctx, run.groups, entries), func(held *holding) bool {
			held.holders = slices.DeleteFunc(held.holders, run.accusations.IsExcluded)
			return selected == checkVerifiable && (len(held.unverified) == 0 || !held.canVerify(run.config))
		})
		err = ctx.Err()
		for _, next := range groupHoldings(run.config, holdings) {
			if err == nil {
				err = run.checkBatch(ctx, *next)
			}
		}
		if err == nil || s.checkActive() != nil || wait.Sleep(ctx, retryDelay) != nil {
			return err
		}
	}
	return err
}

// checkBatch removes holders until the others form a codeword, and then rebuilds the shares of the removed ones.
func (r *chunkRun) checkBatch(ctx context.Context, b batch) error {
	wrong, err := r.findWrongHolders(ctx, &b)
	if err == nil {
		return r.replaceShares(ctx, &b)
	}
	if !errors.Is(err, repair.ErrMismatch) {
		return err
	}
	if half := len(b.entries) / 2; half > 0 && (len(wrong) == 0 || b.listShares().ByteCount > maxReplacedBytes) {
		first, second := b, b
		first.entries, second.entries = b.entries[:half], b.entries[half:]
		if err := r.checkBatch(ctx, first); err != nil {
			return err
		}
		return r.checkBatch(ctx, second)
	}
	b.holders, b.suspects = removeServers(b.holders, wrong), slices.Concat(b.suspects, wrong)
	if len(wrong) == 0 || r.config.Shape.GetRank(r.config.GetShareIndexes(b.holders)) <= b.code.GetDimension() {
		r.reportInconsistent(&b, err)
		return nil
	}
	return r.checkBatch(ctx, b)
}

// findWrongHolders checks the batch. After repair.ErrMismatch it returns the holders that are suspected, if any.
func (r *chunkRun) findWrongHolders(ctx context.Context, b *batch) ([]topology.ServerID, error) {
	err := r.runJobs(ctx, b, nil)
	if mismatch, isMismatch := errors.AsType[*repair.MismatchError](err); isMismatch {
		return mismatch.WrongHolders, err
	}
	if failure, isFailure := errors.AsType[*repair.JobError](err); isFailure && errors.Is(err, errcode.ErrInvalid) &&
		slices.Contains(b.holders, failure.Server) {
		// The holder's share has another length than the index states.
		return []topology.ServerID{failure.Server}, errors.Join(repair.ErrMismatch, err)
	}
	return nil, err
}

// replaceShares rebuilds the shares of the batch's suspects. Each keeps its old share unless the new one passes that job's check.
func (r *chunkRun) replaceShares(ctx context.Context, b *batch) error {
	for _, group := range r.groups {
		targets := slices.DeleteFunc(slices.Clone(b.suspects), func(server topology.ServerID) bool { return server.Group != group })
		if len(targets) == 0 {
			continue
		}
		err := r.runJobs(ctx, b, targets)
		if errors.Is(err, repair.ErrMismatch) || errors.Is(err, errcode.ErrPrecondition) || errors.Is(err, errcode.ErrInvalid) {
			r.reportInconsistent(b, err)
			return nil
		}
		if err != nil {
			return err
		}
		r.mutex.Lock()
		r.replacedShareCount += int64(len(targets) * len(b.entries))
		r.mutex.Unlock()
		r.options.Logger.Warn("replaced shares that contradicted the other holders", "placement", r.placement, "servers", targets,
			"segment_count", len(b.entries), "first_segment", b.entries[0].ID.String())
	}
	r.recordResult(r.placement, b.entries, true)
	return nil
}

func (r *chunkRun) reportInconsistent(b *batch, cause error) {
	r.recordResult(r.placement, b.entries, false)
	r.options.Logger.Error("shares do not form a codeword, and cannot be replaced without a client; run coset admin check on their files",
		"placement", r.placement, "segment_count", len(b.entries), "first_segment", b.entries[0].ID.String(),
		"suspects", b.suspects, "error", cause)
}
