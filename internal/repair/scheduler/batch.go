package scheduler

import (
	"cmp"
	"fmt"
	"iter"
	"slices"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/repair"
	"github.com/tinmoor/coset/internal/topology"
)

const (
	// maxJobBytes is the largest number of data bytes per share index in one job.
	// Larger jobs take longer for the same bytes in flight.
	maxJobBytes = 1 << 20
	// maxSingleJobBytes is the size of the largest local batch that is one job.
	maxSingleJobBytes = 1 << 20
	// A batch of at least minSplitBytes has minJobCount data jobs, so that no processing node carries it all, and
	// more only if each keeps efficientJobBytes.
	minSplitBytes     = 128 << 10
	minJobCount       = 4
	efficientJobBytes = 96 << 10
	// maxBatchBytes ends a batch, per share index. One segment may exceed it.
	maxBatchBytes = 256 << 20
	// smallBatchBytes is the size, per share index, below which the messages of a global job cost more than
	// rebuilding the batch on every member of the group.
	smallBatchBytes = 1 << 20
)

// batch is a set of segments with one dimension, the same targets and common holders that determine them.
type batch struct {
	config  *topology.Config
	code    *mrlrc.Code
	targets mrlrc.ShareSet
	// members and others are the possible helpers in this group and in the others. They share no index with each
	// other or with targets.
	members mrlrc.ShareSet
	others  remoteHolders
	// allMembers and allOthers also have the holders that cannot help. All take part in the check.
	allMembers mrlrc.ShareSet
	allOthers  remoteHolders
	margin     int
	entries    []*catalog.IndexEntry
	shareBytes int64

	// The scheduler's mutex guards retryState, and rejecters, the targets that have rejected a job that others accepted.
	retryState retryState
	rejecters  []topology.ServerID
}

// buildBatches groups losses, lowest margin first. The error describes a loss that cannot be repaired now.
func buildBatches(config *topology.Config, losses []loss, avoidsLocalRepair bool) ([]*batch, error) {
	var batches []*batch
	var failure error
	byMargin := slices.Clone(losses)
	slices.SortStableFunc(byMargin, func(a, b loss) int { return cmp.Compare(a.margin, b.margin) })
	for _, loss := range byMargin {
		if loss.targets.IsEmpty() {
			continue
		}
		single, err := newBatch(config, loss, avoidsLocalRepair)
		if err != nil {
			failure = err
		} else if !slices.ContainsFunc(batches, func(existing *batch) bool { return existing.tryMerge(single) }) {
			batches = append(batches, single)
		}
	}
	return combineSmallBatches(batches), failure
}

// combineSmallBatches joins small global batches with different targets. Scattered damage gives almost every segment
// its own set of targets, and so its own job. A target that already holds a share ignores the rebuilt one.
func combineSmallBatches(batches []*batch) (result []*batch) {
	var combined []*batch
	for _, next := range batches {
		tryJoin := func(existing *batch) bool {
			// Only their margins separate batches with equal targets, and the jobs of next would delay the more urgent one.
			isLessUrgent := next.targets == existing.targets && next.margin > existing.margin
			return (!isLessUrgent || next.isOneJob()) && existing.tryCombine(next)
		}
		if next.others.IsEmpty() || next.shareBytes >= smallBatchBytes {
			result = append(result, next)
		} else if !slices.ContainsFunc(combined, tryJoin) {
			result, combined = append(result, next), append(combined, next)
		}
	}
	return result
}

func newBatch(config *topology.Config, loss loss, avoidsLocalRepair bool) (*batch, error) {
	code, err := config.GetCode(loss.entry.Descriptor.Dimension)
	if err == nil {
		err = segment.ValidateShareLength(loss.entry.ShareLength)
	}
	if err != nil {
		return nil, fmt.Errorf("segment %s: %w", loss.entry.ID, err)
	}
	b := &batch{
		config: config, code: code, members: loss.members, allMembers: loss.members, allOthers: loss.others,
		margin: loss.margin, entries: []*catalog.IndexEntry{loss.entry}, shareBytes: loss.entry.ShareLength,
	}
	if avoidsLocalRepair && code.CanDetermine(loss.others.GetIndexes().Subtract(loss.targets), loss.targets) {
		b.members = mrlrc.ShareSet{}
	}
	stored := b.members.Union(loss.others.GetIndexes())
	b.targets = selectTargets(code, stored, loss.targets)
	b.others = loss.others.Subtract(b.targets.Union(b.members))
	if b.targets.IsEmpty() {
		return nil, fmt.Errorf("segment %s has shares of rank %d on the servers that answer, apart from the indexes to rebuild, and needs %d",
			loss.entry.ID, config.Shape.GetRank(stored.Subtract(loss.targets)), code.GetDimension())
	}
	return b, nil
}

// tryMerge is tryCombine for batches with equal targets and margins.
func (b *batch) tryMerge(other *batch) bool {
	return b.targets == other.targets && b.margin == other.margin && b.others.IsEmpty() == other.others.IsEmpty() && b.tryCombine(other)
}

// tryCombine adds the entries and targets of other if one set of holders serves both batches, and reports whether it did.
func (b *batch) tryCombine(other *batch) bool {
	if b.code != other.code || len(b.entries)+len(other.entries) > repair.MaxItemCount || b.shareBytes >= maxBatchBytes {
		return false
	}
	// Neither batch's helpers include its own targets, so the common helpers include none.
	members, others, targets := b.members.Intersect(other.members), b.others.Intersect(other.others), b.targets.Union(other.targets)
	if (members != b.members || others != b.others || targets != b.targets) && !b.code.CanDetermine(members.Union(others.GetIndexes()), targets) {
		return false
	}
	allMembers, allOthers := b.allMembers.Intersect(other.allMembers), b.allOthers.Intersect(other.allOthers)
	if (allMembers != b.allMembers || allOthers != b.allOthers || allMembers != other.allMembers || allOthers != other.allOthers) &&
		!b.canVerify(allMembers, allOthers) && (b.canVerify(b.allMembers, b.allOthers) || b.canVerify(other.allMembers, other.allOthers)) {
		return false
	}
	b.members, b.others, b.targets, b.allMembers, b.allOthers = members, others, targets, allMembers, allOthers
	b.entries, b.shareBytes = append(b.entries, other.entries...), b.shareBytes+other.shareBytes
	return true
}

// canVerify reports whether a check among the given holders can verify the batch's shares.
func (b *batch) canVerify(members mrlrc.ShareSet, others remoteHolders) bool {
	return repair.CanVerify(b.config, members.Union(others.GetIndexes()), b.code.GetDimension())
}

// selectEntries returns a batch with the same holders for a part of b's entries.
func (b *batch) selectEntries(entries []*catalog.IndexEntry) *batch {
	part := *b
	part.entries, part.shareBytes = entries, 0
	for _, entry := range entries {
		part.shareBytes += entry.ShareLength
	}
	return &part
}

// isOneJob reports whether the batch is tiny, or local and small enough for one job.
func (b *batch) isOneJob() bool {
	return b.shareBytes < minSplitBytes || b.others.IsEmpty() && b.shareBytes <= maxSingleJobBytes
}

// getJobBytes returns the data bytes of each job. A large batch has as many jobs as make the processing node's role
// visit each of a group's helpers equally often.
func (b *batch) getJobBytes() int64 {
	dataBytes := b.shareBytes - int64(len(b.entries))*segment.KeyBlockSize
	if b.isOneJob() {
		return dataBytes
	}
	rotationLength := int64(b.code.GetShape().GroupSize - 1)
	jobCount := min(max(minJobCount, dataBytes/efficientJobBytes), divideRoundingUp(dataBytes, rotationLength*maxJobBytes)*rotationLength)
	return divideRoundingUp(dataBytes, jobCount)
}

// splitJobs iterates over the batch's jobs.
func (b *batch) splitJobs() iter.Seq[*repair.Ranges] {
	shares := &repair.Ranges{}
	for _, entry := range b.entries {
		shares.AddShare(entry.ID, entry.Descriptor, entry.ShareLength)
	}
	if b.isOneJob() {
		return slices.Values([]*repair.Ranges{shares})
	}
	return shares.SplitShares(b.getJobBytes())
}

func divideRoundingUp(dividend, divisor int64) int64 { return (dividend + divisor - 1) / divisor }
