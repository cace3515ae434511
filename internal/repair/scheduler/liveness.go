package scheduler

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/repair"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/wait"
)

// livenessInterval is the time between two checks of a running attempt's participants.
const livenessInterval = 500 * time.Millisecond

// runAttempt runs job, and fails it as soon as a participant counts as down. A server that is excluded as slow keeps
// its connections, so nothing else would end the attempt before repair.MaxJobDuration.
func (s *Scheduler) runAttempt(ctx context.Context, job *repair.Job, admitted admission) error {
	attemptContext, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	// A server that counts as down already is in the plan because the rank depends on it.
	watched, _ := s.splitByLiveness(job.Plan.ListParticipants())
	go func() {
		for wait.Sleep(attemptContext, livenessInterval) == nil {
			if _, down := s.splitByLiveness(watched); len(down) > 0 {
				cancel(&repair.JobError{Server: down[0], Cause: errcode.New(errcode.Unavailable, "the server is down or excluded as slow")})
			}
		}
	}()
	var longest jobWait
	start := time.Now()
	recordedAt := start
	recordBottleneck := func() {
		s.recordBottleneck(longest.describeResource(s.options.Credentials.GetConfig(), time.Since(start)), time.Since(recordedAt))
		recordedAt = time.Now()
	}
	var steps []reportedStep
	coordinator := repair.Coordinator{Client: s.options.Client, Throttle: s.options.Throttle}
	coordinator.ObserveExchangeEnd = func() { admitted.releaseExchange(allServers) }
	coordinator.ObserveStep = func(server topology.ServerID, step repair.Step) {
		steps = append(steps, reportedStep{server, step})
		admitted.releaseExchange(server)
	}
	coordinator.ObserveWait = func(server topology.ServerID, wait repair.Wait) {
		// On a slow link one job takes minutes, and the dealers report long before it ends.
		if longest.observeWait(server, wait); time.Since(recordedAt) > time.Second {
			recordBottleneck()
		}
	}
	err := coordinator.RunJob(attemptContext, job)
	duration := time.Since(start)
	if err != nil {
		admitted.restoreExchange()
	}
	if cause, isCancelled := errors.AsType[*repair.JobError](context.Cause(attemptContext)); err != nil && isCancelled && ctx.Err() == nil {
		err = cause
	}
	failure, _ := errors.AsType[*repair.JobError](err)
	if len(job.Plan.Relays) > 0 && ctx.Err() == nil && (!s.isCrash(job, err) || slices.Contains(job.Plan.Relays, failure.Server)) {
		s.relayBackoff.recordAttempt(duration, err)
	}
	if err == nil {
		recordBottleneck()
		if server, stepDuration := findSlowServer(&job.Plan, steps); stepDuration > 0 {
			s.slowServers.addServer(time.Now(), server, stepDuration)
		}
	}
	return err
}

// splitByLiveness judges this group's servers by the coordinator's view, which is newer than the map.
func (s *Scheduler) splitByLiveness(servers []topology.ServerID) (up, down []topology.ServerID) {
	clusterMap, members := s.options.Catalog.GetCachedMap(), s.listLiveMembers()
	for _, server := range servers {
		if slices.Contains(members, server) || server.Group != s.group && clusterMap.GetServer(server).Up {
			up = append(up, server)
		} else {
			down = append(down, server)
		}
	}
	return up, down
}

// addExcludedHolders adds the servers that count as down but answer to the holders of the losses whose rank is below k.
// A server is excluded as slow if the others are up, whether or not they have their shares.
func (s *Scheduler) addExcludedHolders(ctx context.Context, task *task, losses []loss) {
	config := s.options.Credentials.GetConfig()
	var stuck []*loss
	var entries []*catalog.IndexEntry
	for position := range losses {
		if loss := &losses[position]; !loss.Others.IsEmpty() && loss.Margin < 0 {
			stuck, entries = append(stuck, loss), append(entries, loss.IndexEntry)
		}
	}
	if len(stuck) == 0 {
		return
	}
	_, down := s.splitByLiveness(task.Source.ListServers(config))
	for position, holders := range s.probeEntries(ctx, down, task.Source.ID, entries).Holders {
		loss := stuck[position]
		if !task.isMove() {
			members := holders.Intersect(config.Shape.GetZoneShares(s.zone))
			loss.Members, holders = loss.Members.Union(members), holders.Subtract(members)
		}
		loss.Others.AtSource = loss.Others.AtSource.Union(holders)
	}
}
