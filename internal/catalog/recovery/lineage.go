package recovery

import (
	"context"

	"github.com/tinmoor/coset/internal/client/session"
	"github.com/tinmoor/coset/internal/topology"
)

// FetchLineage returns the lineage of the running catalog, for the CA to sign.
func FetchLineage(ctx context.Context, cluster *session.Session) (*topology.Lineage, error) {
	if err := cluster.Credentials.GetSelf().RequireAdministrator(); err != nil {
		return nil, err
	}
	if _, err := cluster.Catalog.RefreshMap(ctx); err != nil {
		return nil, err
	}
	tracker := cluster.Catalog.GetLineage()
	tracker.AskAllServers(ctx, cluster.Transport)
	return tracker.GetState().Current, nil
}
