package membership

import (
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
)

// CheckRelease refuses if server, whose status this is, does not read the latest format of the catalog.
func (s *Status) CheckRelease(server topology.ServerID) error {
	if s.MaxCatalogFormat < topology.LatestCatalogFormat {
		return errcode.New(errcode.Precondition, "server %s runs an earlier release; upgrade or stop it before you end the upgrade", server)
	}
	return nil
}
