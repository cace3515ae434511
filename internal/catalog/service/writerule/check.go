// Package writerule is the leader's check that every segment of a version satisfies the write rule when a mutation acknowledges it.
//
// The catalog does not record which servers hold a segment, because repair changes that without a command. So the leader asks them.
// It skips that only for a segment that the mutation itself registers, while nothing suggests that its acknowledging servers are lost.
package writerule

import (
	"context"
	"slices"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state/commands"
	"github.com/tinmoor/coset/internal/catalog/state/queries"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

// Leader is what a Check needs of the catalog's leader.
type Leader struct {
	Client *transport.Client
	GetMap func() *topology.Map
	// ReadState runs a query on the leader's own state.
	ReadState func(query func(*queries.View)) error
}

// Check covers one attempt of a mutation, from before its proposal until its reply.
type Check struct {
	// HasLocks means that the mutation acknowledges an existing version that has a lock.
	HasLocks bool

	leader  Leader
	request *commands.Request
	// written holds the segments that the mutation registers, in the order of ListWrittenSegments.
	written []*segmentEvidence
	// sources holds the registered segments that it acknowledges, with the indexes of commands.Request.SourceStates.
	sources [][]*segmentEvidence
}

// NewCheck returns the check of request.
func NewCheck(leader Leader, request *commands.Request) *Check {
	return &Check{leader: leader, request: request}
}

// PrepareProposal edits the request so that the state machine refuses what violates the write rule. That refusal is stored, so it is
// final for all attempts. If PrepareProposal returns an error, the request must not be proposed, and its sender may repeat it.
func (c *Check) PrepareProposal(ctx context.Context) error {
	mutation := &c.request.Mutation
	if !mutation.AcknowledgesWrite() {
		return nil
	}
	for _, written := range mutation.ListWrittenSegments() {
		c.written = append(c.written, newWrittenEvidence(written))
	}
	states, err := c.collectSources()
	if err != nil {
		return err
	}
	if err := c.updateEvidence(ctx); err != nil {
		return err
	}
	for index, written := range mutation.ListWrittenSegments() {
		switch c.written[index].state {
		case catalog.SourcesUnknown:
			return catalog.SourcesUnknown.GetError(mutation.DescribeAccess().Key)
		case catalog.SourcesDegraded:
			written.Acknowledgements = make([]topology.DiskID, len(written.Acknowledgements))
		}
	}
	hasFormat6 := c.leader.GetMap().HasFormat6()
	for index, sources := range c.sources {
		state := getWorstState(sources)
		if state == catalog.SourcesDurable {
			continue
		}
		if !hasFormat6 {
			return state.GetError(mutation.DescribeAccess().Key)
		}
		states[index] = state
	}
	if hasFormat6 && slices.ContainsFunc(states, func(state catalog.SourceState) bool { return state != catalog.SourcesDurable }) {
		c.request.SourceStates = states
	}
	return nil
}

// ConfirmResult returns errcode.ErrOutcomeUnknown if result acknowledges a write that violates the write rule now. A commit can wait for
// seconds, above all after the loss of a group that had voters, and result may be the stored one of an earlier attempt.
func (c *Check) ConfirmResult(ctx context.Context, result *catalog.MutationResult) error {
	mutation := &c.request.Mutation
	if !mutation.AcknowledgesWrite() || !mutation.IsAcknowledgedBy(result) {
		return nil
	}
	if result.Code != errcode.OK {
		c.written = nil // The head of a repeated put is not stored.
	}
	for index, state := range result.SourceStates {
		if state != catalog.SourcesDurable {
			c.sources[index] = nil
		}
	}
	err := c.updateEvidence(ctx)
	if err == nil {
		err = getWorstState(c.listSegments()).GetError(mutation.DescribeAccess().Key)
	}
	if err != nil && !c.isVersionDestroyed(result) {
		return errcode.New(errcode.OutcomeUnknown, "the catalog has committed the write, but cannot acknowledge it: %v", err)
	}
	return nil
}

// isVersionDestroyed reports whether another mutation has destroyed the version that result has stored. It then needs no margin.
func (c *Check) isVersionDestroyed(result *catalog.MutationResult) (isDestroyed bool) {
	mutation := &c.request.Mutation
	if result.Code != errcode.OK || result.Version == nil || mutation.Commit == nil && mutation.CompleteUpload == nil {
		return false
	}
	access := mutation.DescribeAccess()
	err := c.leader.ReadState(func(view *queries.View) {
		isDestroyed = view.FindVersionRecord(access.Bucket, access.Key, result.Version.ID) == nil && !isMoved(view, mutation, result.Version.ID)
	})
	return err == nil && isDestroyed
}

// collectSources sets c.sources. It returns the states of the request, in which catalog.SourcesUnknown marks each version that it has skipped.
func (c *Check) collectSources() ([]catalog.SourceState, error) {
	mutation := &c.request.Mutation
	if !mutation.MayHaveSources() {
		return nil, nil
	}
	var states []catalog.SourceState
	err := c.leader.ReadState(func(view *queries.View) {
		for _, version := range listVersions(view, mutation) {
			c.HasLocks = c.HasLocks || version.hasLock
			c.sources = append(c.sources, newRegisteredEvidence(version.segments))
			if version.isSkipped {
				states = append(states, catalog.SourcesUnknown)
			} else {
				states = append(states, catalog.SourcesDurable)
			}
		}
	})
	return states, err
}

func (c *Check) listSegments() []*segmentEvidence {
	return slices.Concat(c.written, slices.Concat(c.sources...))
}

// updateEvidence sets the state of every segment. It probes those whose known holders do not suffice.
func (c *Check) updateEvidence(ctx context.Context) error {
	cluster := newClusterView(c.leader)
	doubtful := slices.DeleteFunc(c.listSegments(), cluster.isProven)
	if len(doubtful) == 0 {
		return nil
	}
	err := c.leader.ReadState(func(view *queries.View) {
		for _, evidence := range doubtful {
			evidence.loadRecord(view, cluster.clusterMap)
		}
	})
	if err != nil {
		return err
	}
	cluster.probeSegments(ctx, doubtful)
	return nil
}

func newRegisteredEvidence(ids []segment.ID) []*segmentEvidence {
	segments := make([]*segmentEvidence, len(ids))
	for index, id := range ids {
		segments[index] = &segmentEvidence{id: id}
	}
	return segments
}

// getWorstState prefers catalog.SourcesDegraded, which no further answer can change.
func getWorstState(segments []*segmentEvidence) catalog.SourceState {
	worst := catalog.SourcesDurable
	for _, evidence := range segments {
		worst = max(worst, evidence.state)
	}
	return worst
}
