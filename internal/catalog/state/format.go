package state

import (
	"github.com/tinmoor/coset/internal/catalog/state/commands"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/topology"
)

// initializeCluster raises the format of an existing state before it finishes a restore, which then follows the rules of format 5.
func (t *execution) initializeCluster(initialization *commands.Initialization, format int) error {
	isFormat5 := format >= 5
	if t.Cluster == nil {
		return t.createCluster(initialization, format)
	}
	if isFormat5 && !t.HasFormat5() {
		t.EditCluster().Map.CatalogFormat = 5
		t.startPositions(true)
		// After a restore the servers may have a record, which the leader then copies.
		if t.Cluster.ClusterID == initialization.ClusterID {
			t.AddFirstArbiters()
		}
	}
	if isFormat5 && t.Cluster.Map.CatalogFormat < format {
		t.EditCluster().Map.CatalogFormat = format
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
	isFormat5 := format >= 5
	config, err := identity.ParseSignedConfig(initialization.SignedConfig)
	if err != nil {
		return err
	}
	placements := topology.GeneratePlacements(config)
	t.Cluster = &schema.ClusterRecord{FormatVersion: initialization.FormatVersion, ClusterID: initialization.ClusterID, Map: topology.Map{
		UploadEpoch: 1, FirstOpenEpoch: 1, Placements: placements, LastPlacementID: placements[len(placements)-1].ID, Voters: config.InitialVoters,
		Origin: topology.NewCatalogOrigin(t.Counters.Time.ToTime(), false),
	}}
	if isFormat5 {
		t.Cluster.Map.CatalogFormat = format
		t.startPositions(false)
	}
	t.StoreConfig(config, initialization.SignedConfig)
	if isFormat5 {
		t.AddFirstArbiters()
	}
	return nil
}
