package state

import (
	"github.com/tinmoor/coset/internal/catalog/state/commands"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/topology"
)

// initializeCluster raises an existing state to format before it finishes a restore, which then follows the rules of that format.
func (t *execution) initializeCluster(initialization *commands.Initialization, format int) error {
	if t.Cluster == nil {
		return t.createCluster(initialization, format)
	}
	if t.Cluster.Map.CatalogFormat < format {
		t.EditCluster().Map.CatalogFormat = format
		if t.HasFormat6() {
			t.ScheduleLockLogCheck()
			t.ScheduleReferenceIndexing()
		}
	}
	if t.Cluster.ClusterID != initialization.ClusterID {
		t.finishRestore(initialization)
	}
	if t.Cluster.FormatVersion < initialization.FormatVersion {
		t.EditCluster().FormatVersion = initialization.FormatVersion
	}
	t.assignRestoreEpoch()
	return nil
}

func (t *execution) createCluster(initialization *commands.Initialization, format int) error {
	config, err := identity.ParseSignedConfig(initialization.SignedConfig)
	if err != nil {
		return err
	}
	placements := topology.GeneratePlacements(config)
	t.Cluster = &schema.ClusterRecord{FormatVersion: initialization.FormatVersion, ClusterID: initialization.ClusterID, Map: topology.Map{
		UploadEpoch: 1, FirstOpenEpoch: 1, Placements: placements, LastPlacementID: placements[len(placements)-1].ID, Voters: config.InitialVoters,
		Origin: topology.NewCatalogOrigin(t.Counters.Time.ToTime(), false), CatalogFormat: format,
	}}
	t.startPositions(false)
	t.StoreConfig(config, initialization.SignedConfig)
	t.AddFirstArbiters()
	return nil
}
