package fleet

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/identity/identitytest"
	"github.com/tinmoor/coset/internal/topology"
)

func TestUpgradeDoesNotEndWithAStandbyOfThePreviousRelease(t *testing.T) {
	outdated := topology.NewSpareID(1, 0)
	state := &clusterState{Status: &catalog.Status{Standbys: []catalog.StandbyStatus{
		{Machine: topology.NewSpareID(0, 0), Details: catalog.StandbyDetails{MaxCatalogFormat: topology.LatestCatalogFormat}},
		{Machine: outdated},
	}}}
	require.Equal(t, []topology.ServerID{outdated}, state.listOutdatedMachines(identitytest.NewConfig(5)))
}
