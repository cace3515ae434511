package recovery

import (
	"context"
	"slices"

	"github.com/tinmoor/coset/internal/client/session"
	"github.com/tinmoor/coset/internal/consensus"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
)

// maxListedServerCount bounds the servers that an error names.
const maxListedServerCount = 8

// FetchLineage returns the lineage of the running catalog, for the CA to sign. A cluster's first one lets its stored
// formats change, so unless isForced, it is refused while any server does not answer as this release does.
func FetchLineage(ctx context.Context, cluster *session.Session, isForced bool) (*topology.Lineage, error) {
	if err := cluster.Credentials.GetSelf().RequireAdministrator(); err != nil {
		return nil, err
	}
	clusterMap, err := cluster.Catalog.RefreshMap(ctx)
	if err != nil {
		return nil, err
	}
	tracker := cluster.Catalog.GetLineage()
	answered := tracker.AskAllServers(ctx, cluster.Transport)
	state := tracker.GetState()
	others := slices.DeleteFunc(state.Config.ListServers(), func(server topology.ServerID) bool { return slices.Contains(answered, server) })
	if !state.Config.IsUpgraded() && len(others) > 0 && !isForced {
		return nil, errcode.New(errcode.Precondition, "%d servers, such as %v, are down or run an earlier release; upgrade and start them, "+
			"or pass --force if they are down", len(others), others[:min(len(others), maxListedServerCount)])
	}
	if state.Current != nil {
		return state.Current, nil
	}
	return consensus.FetchFirstLineage(ctx, cluster.Transport, clusterMap.Voters)
}
