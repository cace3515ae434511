package recovery

import (
	"context"
	"slices"
	"time"

	"github.com/dustin/go-humanize/english"

	"github.com/tinmoor/coset/internal/client/session"
	"github.com/tinmoor/coset/internal/consensus"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/wait"
)

const (
	// maxListedServerCount bounds the servers that an error names.
	maxListedServerCount = 8
	// serverRetryTimeout exceeds the transport's dial backoff and the startup time of a server.
	serverRetryTimeout  = 5 * time.Second
	serverRetryInterval = 250 * time.Millisecond
)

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
	if !tracker.GetState().Config.IsUpgraded() && !isForced {
		if err := waitForAllServers(ctx, cluster, answered); err != nil {
			return nil, err
		}
	}
	state := tracker.GetState()
	if state.Current != nil {
		return state.Current, nil
	}
	return consensus.FetchFirstLineage(ctx, cluster.Transport, clusterMap.Voters)
}

// waitForAllServers retries the servers that are not in answered until all have answered, for at most serverRetryTimeout.
func waitForAllServers(ctx context.Context, cluster *session.Session, answered []topology.ServerID) error {
	ctx, cancel := context.WithTimeout(ctx, serverRetryTimeout)
	defer cancel()
	for {
		missing := slices.DeleteFunc(cluster.Credentials.GetConfig().ListServers(), func(server topology.ServerID) bool { return slices.Contains(answered, server) })
		if len(missing) == 0 {
			return nil
		}
		if wait.Sleep(ctx, serverRetryInterval) != nil {
			return errcode.New(errcode.Precondition, "%s an earlier release, such as %v; upgrade and start every server, or pass --force to accept those that are down",
				english.Plural(len(missing), "server is down or runs", "servers are down or run"), missing[:min(len(missing), maxListedServerCount)])
		}
		answered = append(answered, cluster.Catalog.GetLineage().AskServers(ctx, cluster.Transport, missing, len(missing), nil)...)
	}
}
