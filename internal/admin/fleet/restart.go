package fleet

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/admin/health"
	"github.com/tinmoor/coset/internal/topology"
)

// RestartPlan describes a rolling restart.
type RestartPlan struct {
	Servers []topology.ServerID
	// MaxBatchSize limits the servers that restart together. Zero means one per group.
	MaxBatchSize int
	// Margin is as for CheckStop.
	Margin int
	// AllowsRankLoss accepts a batch that lowers the rank of files, as it does beside a dead server.
	AllowsRankLoss bool
	// MinUptime skips servers that started more recently, which resumes an interrupted run.
	MinUptime time.Duration
	// RestartServer stops and starts one server, or the spare that serves in its place. It is called concurrently.
	RestartServer func(ctx context.Context, server topology.ServerID, address string) error
}

// RestartServers restarts servers in batches of at most one server per group and one voter. A batch
// starts once stopping it is safe and each group's parity covers its server, so that no file loses rank.
// It ends when its servers are back. Servers that are down are skipped. The standbys of the servers follow last.
func (o *Operator) RestartServers(ctx context.Context, plan RestartPlan) error {
	state, err := o.fetchLiveState(ctx)
	if err != nil {
		return err
	}
	var pending, skipped []topology.ServerID
	for _, server := range plan.Servers {
		if details := state.servers[server]; details != nil && details.Uptime >= plan.MinUptime {
			pending = append(pending, server)
		} else {
			skipped = append(skipped, server)
		}
	}
	if len(skipped) > 0 {
		o.printLine("Skipping servers that are down or recently started: %s", formatServers(skipped))
	}
	totalCount := len(pending)
	for len(pending) > 0 {
		if !o.IsDryRun {
			if state, err = o.waitUntilSafe(ctx, pending, plan); err != nil {
				return err
			}
		}
		batch := selectBatch(pending, state.Map.Voters, plan.MaxBatchSize)
		pending = slices.DeleteFunc(pending, func(server topology.ServerID) bool { return slices.Contains(batch, server) })
		o.printLine("[%d/%d] %s", totalCount-len(pending), totalCount, formatServers(batch))
		if o.IsDryRun {
			continue
		}
		if err := o.restartBatch(ctx, state, batch, plan); err != nil {
			return err
		}
	}
	standbyCount, err := o.restartStandbys(ctx, plan)
	if err != nil {
		return err
	}
	return o.commitChange(ctx, func(context.Context) error {
		o.printLine("Restarted %s.", health.FormatCount(totalCount, "server", "servers"))
		if standbyCount > 0 {
			o.printLine("Restarted %s.", health.FormatCount(standbyCount, "standby", "standbys"))
		}
		return nil
	})
}

// selectBatch takes the first voter of pending, and the first other server of each other group.
func selectBatch(pending, voters []topology.ServerID, maxSize int) []topology.ServerID {
	var batch []topology.ServerID
	isVoter := func(server topology.ServerID) bool { return slices.Contains(voters, server) }
	if index := slices.IndexFunc(pending, isVoter); index >= 0 {
		batch = append(batch, pending[index])
	}
	for _, server := range pending {
		isSameGroup := func(other topology.ServerID) bool { return other.Group == server.Group }
		if (maxSize == 0 || len(batch) < maxSize) && !isVoter(server) && !slices.ContainsFunc(batch, isSameGroup) {
			batch = append(batch, server)
		}
	}
	slices.SortFunc(batch, topology.ServerID.Compare)
	return batch
}

// waitUntilSafe returns a state in which the next batch of pending can be stopped.
func (o *Operator) waitUntilSafe(ctx context.Context, pending []topology.ServerID, plan RestartPlan) (state *clusterState, err error) {
	lowestRankLossCount := math.MaxInt
	err = o.waitUntilDone(ctx, o.Timeout, func() (string, error) {
		if state, err = o.fetchLiveState(ctx); err != nil {
			return "", err
		}
		batch := selectBatch(pending, state.Map.Voters, plan.MaxBatchSize)
		switch assessment, err := o.assessStop(ctx, state, batch); {
		case err != nil:
			return "", err
		case !assessment.isSafe(plan.Margin):
			return fmt.Sprintf("not safe to stop %s with a margin of %d: %s", formatServers(batch), plan.Margin, assessment), nil
		case assessment.rankLossCount > 0 && !plan.AllowsRankLoss:
			// New writes raise the count, which is no progress.
			lowestRankLossCount = min(lowestRankLossCount, assessment.rankLossCount)
			return fmt.Sprintf("stopping %s would lower the rank of at least %s, of which another server of the same group is down or lacks its share (--allow-rank-loss accepts that)",
				formatServers(batch), health.FormatCount(lowestRankLossCount, "segment", "segments")), nil
		}
		return "", nil
	})
	return state, err
}

func (o *Operator) restartBatch(ctx context.Context, before *clusterState, batch []topology.ServerID, plan RestartPlan) error {
	var machines []topology.ServerID
	for _, server := range batch {
		machines = append(machines, before.Map.GetHolder(server))
	}
	if err := plan.restartMachines(ctx, before.config, machines); err != nil {
		return err
	}
	return o.waitUntilDone(ctx, o.Timeout, func() (string, error) {
		state, err := o.fetchState(ctx)
		if err != nil {
			return "", err
		}
		answers := o.inspectServers(ctx, batch)
		absent := slices.DeleteFunc(slices.Clone(batch), func(server topology.ServerID) bool {
			previous, current := before.servers[server], answers[server]
			return current != nil && (previous == nil || current.BootID != previous.BootID) && current.MapVersion != 0 &&
				state.Map.GetServer(server).Up && (current.IsVoting || !slices.Contains(state.Map.Voters, server))
		})
		if len(absent) == 0 {
			return "", nil
		}
		return "waiting for the restart of " + formatServers(absent), nil
	})
}
