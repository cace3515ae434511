package recovery

import (
	"context"
	"time"

	"github.com/dustin/go-humanize/english"

	"github.com/tinmoor/coset/internal/client/session"
	"github.com/tinmoor/coset/internal/consensus"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/membership"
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

// FetchLineage returns the lineage of the running catalog, for the CA to sign. The first one after an upgrade lets the stored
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
	tracker.AskAllServers(ctx, cluster.Transport)
	if !tracker.GetState().Config.HasCatalogFormat4() && !isForced {
		if err := waitForAllServers(ctx, cluster); err != nil {
			return nil, err
		}
	}
	state := tracker.GetState()
	if state.Current != nil {
		return state.Current, nil
	}
	return consensus.FetchFirstLineage(ctx, cluster.Transport, clusterMap.Voters)
}

// waitForAllServers retries the servers until all have answered as this release, for at most serverRetryTimeout.
func waitForAllServers(ctx context.Context, cluster *session.Session) error {
	missing := cluster.Credentials.GetConfig().ListServers()
	for deadline := time.Now().Add(serverRetryTimeout); ; {
		inspections := membership.InspectServers(ctx, cluster.Transport, missing, serverRetryTimeout)
		missing = nil
		for _, inspection := range inspections {
			if inspection.Err != nil || inspection.Status.CheckRelease(inspection.Server) != nil {
				missing = append(missing, inspection.Server)
			}
		}
		if len(missing) == 0 {
			return nil
		}
		if time.Now().After(deadline) || wait.Sleep(ctx, serverRetryInterval) != nil {
			return errcode.New(errcode.Precondition, "%s an earlier release, such as %v; upgrade and start every server, or pass --force to accept those that are down",
				english.Plural(len(missing), "server is down or runs", "servers are down or run"), missing[:min(len(missing), maxListedServerCount)])
		}
	}
}
