package scheduler

import (
	"math/rand/v2"
	"slices"

	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/repair"
	"github.com/tinmoor/coset/internal/topology"
)

// retryState is what failed attempts have shown about a batch's participants. Each job starts with a copy of the batch's, and
// replaces that only if it succeeds with its own, so a late failure cannot undo a selection that works.
type retryState struct {
	// variation changes the helpers and dealers after a mismatch.
	variation uint64
	// accusations name the holders that contradicted the others or failed. One is not enough: a lying dealer can frame any.
	accusations repair.FailureCounts
	// wrongHelpers are the last choice as helpers, the most recent last. They remain witnesses.
	wrongHelpers []topology.ServerID
}

func (s *Scheduler) getRetryState(task *task, batch *batch) retryState {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return retryState{task.variation, batch.retryState.accusations, batch.retryState.wrongHelpers}
}

func (s *Scheduler) keepRetryState(task *task, batch *batch, successful retryState) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	task.variation, batch.retryState = successful.variation, successful
}

// handleMismatch records what a failed check of job says, and reports whether the job is done: some targets have accepted
// the result. The others leave the batch, so that a lying target cannot fail all its jobs. The next round is theirs.
func (s *Scheduler) handleMismatch(task *task, batch *batch, job *repair.Job, mismatch *repair.MismatchError, current *retryState) bool {
	s.options.Logger.Warn("a repair job failed its check", "placement", task.source.ID, "error", mismatch)
	current.variation = rand.Uint64()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	task.hasWrongHolder = task.hasWrongHolder || len(mismatch.WrongHolders) > 0
	if len(mismatch.Rejecters) < len(job.Plan.Targets) {
		task.variation = current.variation
		batch.rejecters = append(slices.Clone(batch.rejecters), mismatch.Rejecters...)
		return true
	}
	current.accusations.AddServers(mismatch.WrongHolders...)
	current.wrongHelpers = slices.Concat(current.wrongHelpers, mismatch.WrongHelpers)
	return false
}

// selectTargets returns the batch's targets that have not rejected one of its jobs, or all of them if none is left.
func (p *jobPlanner) selectTargets(batch *batch) (targets []topology.ServerID) {
	for index := range batch.targets.All() {
		targets = append(targets, p.destination.GetServer(p.config, index))
	}
	if remaining := slices.DeleteFunc(slices.Clone(targets), func(target topology.ServerID) bool {
		return slices.Contains(p.rejecters, target)
	}); len(remaining) > 0 {
		return remaining
	}
	return targets
}

// removeExcluded returns holders without those that several attempts have named, unless the others do not determine targets.
func (p *jobPlanner) removeExcluded(code *mrlrc.Code, holders []topology.ServerID, targets mrlrc.ShareSet) []topology.ServerID {
	remaining := slices.DeleteFunc(slices.Clone(holders), p.accusations.IsExcluded)
	if code.CanDetermine(p.config.GetShareIndexes(remaining), targets) {
		return remaining
	}
	return holders
}

// selectWitnesses returns the holders that take part in the check of a job with helpers: all others, also the source of a
// move. It omits the servers that have failed a job recently only if the check verifies its result without them.
func (p *jobPlanner) selectWitnesses(batch *batch, helpers []topology.ServerID) []topology.ServerID {
	if len(helpers) < batch.code.GetDimension() {
		return nil
	}
	witnesses := slices.DeleteFunc(p.listHolders(batch.allMembers, batch.allOthers), func(server topology.ServerID) bool {
		return slices.Contains(helpers, server) || p.accusations.IsExcluded(server)
	})
	responsive := slices.DeleteFunc(slices.Clone(witnesses), func(server topology.ServerID) bool { return !p.failedAt[server].IsZero() })
	if repair.CanVerify(p.config, p.config.GetShareIndexes(slices.Concat(helpers, responsive)), batch.code.GetDimension()) {
		return responsive
	}
	return witnesses
}
