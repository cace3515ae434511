package fleet

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/wait"
)

const releaseCheckInterval = 250 * time.Millisecond

// checkReleases refuses the end of an upgrade while a server or a standby of config runs the earlier release, or, unless isForced,
// a server does not answer within reconnectTimeout. It updates state.
func (o *Operator) checkReleases(ctx context.Context, state *clusterState, config *topology.Config, isForced bool) error {
	standbys, err := o.fetchStandbys(ctx)
	if err != nil {
		return err
	}
	state.Standbys = standbys
	for deadline := time.Now().Add(min(o.Timeout, reconnectTimeout)); ; {
		silent := slices.DeleteFunc(config.ListServers(), func(server topology.ServerID) bool { return state.servers[server] != nil })
		outdated := state.listOutdatedMachines(config)
		switch {
		case len(outdated) > 0:
			return errcode.New(errcode.Precondition, "the upgrade cannot end while release 0.5.0 runs on %s; install this release there, and restart", formatServers(outdated))
		case len(silent) == 0 || isForced:
			return nil
		case time.Now().After(deadline) || wait.Sleep(ctx, releaseCheckInterval) != nil:
			return errcode.New(errcode.Precondition, "the upgrade cannot end without an answer from %s; start every server, "+
				"or pass --force and upgrade those before they start again", formatServers(silent))
		}
		maps.Copy(state.servers, o.inspectServers(ctx, silent))
	}
}

// listOutdatedMachines returns the running machines of config that have the earlier release. A leader of that release drops the
// formats that the standbys report, so they are listed with it.
func (s *clusterState) listOutdatedMachines(config *topology.Config) []topology.ServerID {
	outdated := slices.DeleteFunc(config.ListServers(), func(server topology.ServerID) bool {
		return s.servers[server] == nil || s.servers[server].HasLatestRelease()
	})
	for _, standby := range s.Standbys {
		if standby.Details.MaxCatalogFormat < topology.LatestCatalogFormat {
			outdated = append(outdated, standby.Machine)
		}
	}
	return outdated
}

// waitForFormat returns once the catalog has the format of config, which the leader raises after it has applied config.
func (o *Operator) waitForFormat(ctx context.Context, config *topology.Config) error {
	ctx, cancel := context.WithTimeout(ctx, o.Timeout)
	defer cancel()
	clusterMap, err := o.Session.Catalog.GetMap(ctx)
	for err == nil && config.HasCatalogFormat6() && !clusterMap.HasFormat6() {
		clusterMap, err = o.Session.Catalog.FetchMapVersion(ctx, clusterMap.Version+1)
	}
	return err
}
