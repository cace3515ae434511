package state

import (
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/topology"
)

// hasFormat5 reports whether no voter of release 0.4.0 applies the command. Every difference from that release in what a command
// stores or returns depends on it. It ignores clusterRecord.FormatVersion, which a leader of that release also raises.
func (t *transaction) hasFormat5() bool { return t.cluster.Map.HasFormat5() }

// initializeCluster raises the format of an existing state before it finishes a restore, which then follows the rules of format 5.
func (t *transaction) initializeCluster(initialization *Initialization, isFormat5 bool) error {
	if t.cluster == nil {
		return t.createCluster(initialization, isFormat5)
	}
	if isFormat5 && !t.hasFormat5() {
		t.editCluster().Map.CatalogFormat = 5
		t.startPositions(true)
		// After a restore the servers may have a record, which the leader then copies.
		if t.cluster.ClusterID == initialization.ClusterID {
			t.addFirstArbiters()
		}
	}
	if t.cluster.ClusterID != initialization.ClusterID {
		t.finishRestore(initialization)
	}
	if t.cluster.FormatVersion < initialization.FormatVersion {
		t.editCluster().FormatVersion = initialization.FormatVersion
	}
	t.assignRestoreEpoch()
	return nil
}

func (t *transaction) createCluster(initialization *Initialization, isFormat5 bool) error {
	config, err := identity.ParseSignedConfig(initialization.SignedConfig)
	if err != nil {
		return err
	}
	placements := topology.GeneratePlacements(config)
	t.cluster = &clusterRecord{FormatVersion: initialization.FormatVersion, ClusterID: initialization.ClusterID, Map: topology.Map{
		UploadEpoch: 1, FirstOpenEpoch: 1, Placements: placements, LastPlacementID: placements[len(placements)-1].ID, Voters: config.InitialVoters,
		Origin: topology.NewCatalogOrigin(t.counters.Time.ToTime(), false),
	}}
	if isFormat5 {
		t.cluster.Map.CatalogFormat = 5
		t.startPositions(false)
	}
	t.storeConfig(config, initialization.SignedConfig)
	if isFormat5 {
		t.addFirstArbiters()
	}
	return nil
}
