package devcluster

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/takeover"
	"github.com/tinmoor/coset/internal/topology"
)

// standbyTimeout bounds the wait for the catalog, which need not have a quorum when a server starts.
const standbyTimeout = 5 * time.Second

// waitForStandbys gives the catalog the time to learn that started primaries run again, if spares may serve in their place. A later
// coset admin wait-healthy then waits until they have their slots back.
func (c *Cluster) waitForStandbys(ctx context.Context, config *topology.Config, started []topology.ServerID) {
	if !slices.ContainsFunc(config.ListSpares(), func(spare topology.ServerID) bool {
		_, err := os.Stat(filepath.Join(c.GetDataDirectory(spare), takeover.FileName))
		return err == nil && slices.ContainsFunc(started, func(server topology.ServerID) bool { return server.Group == spare.Group })
	}) {
		return
	}
	connection, err := c.OpenSession()
	if err != nil {
		return
	}
	defer connection.Close()
	ctx, cancel := context.WithTimeout(ctx, standbyTimeout)
	defer cancel()
	_ = waitUntil(ctx, standbyTimeout, "the catalog knows the started servers", func() (bool, error) {
		status, err := connection.Catalog.GetStatus(ctx)
		return err == nil && !slices.ContainsFunc(started, func(server topology.ServerID) bool {
			return status.Map.GetHolder(server) != server &&
				!slices.ContainsFunc(status.Standbys, func(standby catalog.StandbyStatus) bool { return standby.Machine == server })
		}), err
	})
}
