package fleet

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tinmoor/coset/internal/admin/health"
	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
)

// An inspection reaches only the holders of slots. The catalog's leader has the reports of the other machines.

// fetchStandbys returns every running machine that holds no slot. After an election it waits for their reports.
func (o *Operator) fetchStandbys(ctx context.Context) (standbys []catalog.StandbyStatus, err error) {
	timing := o.Session.Credentials.GetConfig().Timing
	err = o.waitUntilDone(ctx, o.Timeout+catalog.GetStandbyTimeout(&timing), func() (string, error) {
		state, err := o.fetchState(ctx)
		if err != nil {
			return "", err
		}
		if !state.HasAllStandbys(state.config) {
			return "waiting for the reports of the spares", nil
		}
		standbys = state.Standbys
		return "", nil
	})
	return standbys, err
}

// listFormerHolders returns the machines of group that may store shares, and hold no slot.
func (s *clusterState) listFormerHolders(group topology.GroupID) (machines []topology.ServerID) {
	for _, spare := range s.Map.FindGroup(group).Spares {
		if spare.IsHolder {
			machines = append(machines, topology.ServerID{Group: group, Slot: spare.Slot})
		} else {
			machines = append(machines, spare.ID)
		}
	}
	return machines
}

// includesStandby reports whether the plan names the slot of standby or, for a free spare, its whole group.
func (p *RestartPlan) includesStandby(config *topology.Config, standby *catalog.StandbyStatus) bool {
	if standby.Details.BootID != 0 && standby.Details.Uptime < p.MinUptime {
		return false
	}
	if standby.Slot != nil {
		return slices.Contains(p.Servers, topology.ServerID{Group: standby.Machine.Group, Slot: *standby.Slot})
	}
	isOmitted := func(server topology.ServerID) bool { return !slices.Contains(p.Servers, server) }
	return !slices.ContainsFunc(config.ListGroupServers(standby.Machine.Group), isOmitted)
}

// restartStandbys restarts the plan's standbys, and returns their number. They serve nothing, so no batch needs a check.
func (o *Operator) restartStandbys(ctx context.Context, plan RestartPlan) (restartCount int, err error) {
	config := o.Session.Credentials.GetConfig()
	standbys, err := o.fetchStandbys(ctx)
	if err != nil {
		return 0, err
	}
	bootIDs := map[topology.ServerID]uint64{}
	var pending []topology.ServerID
	for _, standby := range standbys {
		if plan.includesStandby(config, &standby) {
			pending = append(pending, standby.Machine)
			bootIDs[standby.Machine] = standby.Details.BootID
		}
	}
	for len(pending) > 0 {
		batch := selectBatch(pending, nil, plan.MaxBatchSize)
		pending = slices.DeleteFunc(pending, func(machine topology.ServerID) bool { return slices.Contains(batch, machine) })
		o.printLine("[%s] %s", health.FormatCount(len(batch), "standby", "standbys"), formatServers(batch))
		if o.IsDryRun {
			continue
		}
		if err := plan.restartMachines(ctx, config, batch); err != nil {
			return 0, err
		}
		if err := o.waitForStandbys(ctx, batch, bootIDs); err != nil {
			return 0, err
		}
	}
	return len(bootIDs), nil
}

// restartMachines lets no failure cancel the other restarts, which could leave their machines stopped.
func (p *RestartPlan) restartMachines(ctx context.Context, config *topology.Config, machines []topology.ServerID) error {
	var restarts errgroup.Group
	for _, machine := range machines {
		address, _ := config.GetMachineAddress(machine)
		restarts.Go(func() error {
			if err := p.RestartServer(ctx, machine, address); err != nil {
				return fmt.Errorf("restart %s: %w", machine, err)
			}
			return nil
		})
	}
	return restarts.Wait()
}

// waitForStandbys waits until each of machines reports another boot ID than that in previousBootIDs, or holds its slot.
// Release 0.5.0 reports no boot ID, so its restart cannot be seen.
func (o *Operator) waitForStandbys(ctx context.Context, machines []topology.ServerID, previousBootIDs map[topology.ServerID]uint64) error {
	return o.waitUntilDone(ctx, o.Timeout, func() (string, error) {
		state, err := o.fetchState(ctx)
		if err != nil {
			return "", err
		}
		absent := slices.DeleteFunc(slices.Clone(machines), func(machine topology.ServerID) bool {
			if standby := state.FindStandby(machine); standby != nil {
				return standby.Details.BootID == 0 || standby.Details.BootID != previousBootIDs[machine]
			}
			isHolder := func(server topology.ServerID) bool { return state.Map.GetHolder(server) == machine }
			return slices.ContainsFunc(state.config.ListGroupServers(machine.Group), isHolder)
		})
		if len(absent) == 0 {
			return "", nil
		}
		return "waiting for the restart of " + formatServers(absent), nil
	})
}

// listOutdatedTakeovers returns the running spares whose takeovers have a signature under a CA that next does not trust.
func (o *Operator) listOutdatedTakeovers(ctx context.Context, state *clusterState, next *topology.Config) (spares []topology.ServerID, err error) {
	standbys, err := o.fetchStandbys(ctx)
	if err != nil {
		return nil, err
	}
	issuers := map[topology.ServerID][]string{}
	for _, standby := range standbys {
		issuers[standby.Machine] = standby.Details.TakeoverIssuers
	}
	held := slices.DeleteFunc(state.config.ListServers(), func(server topology.ServerID) bool { return !state.Map.GetHolder(server).IsSpare() })
	for server, details := range o.inspectServers(ctx, held) {
		issuers[state.Map.GetHolder(server)] = details.TakeoverIssuers
	}
	isRetired := func(issuer string) bool { return !slices.Contains(listAuthorityNames(next), issuer) }
	for _, spare := range next.ListSpares() {
		if slices.ContainsFunc(issuers[spare], isRetired) {
			spares = append(spares, spare)
		}
	}
	return spares, nil
}

// waitForTakeovers refuses a configuration that would lock out a spare. A spare renews its takeover by itself, within seconds of
// its signers' certificates.
func (o *Operator) waitForTakeovers(ctx context.Context, state *clusterState, current, next *topology.Config) error {
	isRetired := func(authority string) bool { return !slices.Contains(listAuthorityNames(next), authority) }
	if !slices.ContainsFunc(listAuthorityNames(current), isRetired) {
		return nil
	}
	timeout := o.Timeout
	if o.IsDryRun {
		timeout = 0
	}
	var outdated []topology.ServerID
	err := o.waitUntilDone(ctx, timeout, func() (remainder string, err error) {
		outdated, err = o.listOutdatedTakeovers(ctx, state, next)
		if len(outdated) > 0 {
			remainder = "waiting for the renewed takeovers of " + formatServers(outdated)
		}
		return remainder, err
	})
	if len(outdated) > 0 {
		return errcode.New(errcode.Precondition, "the takeovers of the spares %s still have signatures under the CA that configuration %d retires; "+
			"each needs %d running servers of its group that are not spares, and most other groups, so start those and repeat the command",
			formatServers(outdated), next.Serial, next.CountTakeoverSigners())
	}
	return err
}
