package provision_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/provision"
	"github.com/tinmoor/coset/internal/topology"
)

// listZoneServers returns the servers of groupCounts[zone] groups in each zone, numbered from firstGroup.
func listZoneServers(firstGroup topology.GroupID, groupCounts ...int) (servers []provision.ServerEntry) {
	group := firstGroup
	for zone, groupCount := range groupCounts {
		for range groupCount {
			for slot := range uint8(15) {
				id := topology.ServerID{Group: group, Slot: slot}
				servers = append(servers, provision.ServerEntry{ID: id, Zone: zone, Address: fmt.Sprintf("%s.example:7000", id)})
			}
			group++
		}
	}
	return servers
}

func TestTrunkGuaranteeNeedsElevenGroupsOutsideEachZone(t *testing.T) {
	initCluster := func(groupCounts ...int) (*provision.Issuer, error) {
		return provision.InitCluster(t.TempDir(), provision.ClusterPlan{Servers: listZoneServers(0, groupCounts...)}, provision.Options{})
	}
	_, err := initCluster(3, 10, 3, 2, 2)
	require.ErrorContains(t, err, "only 10 of the 20 groups are outside zone 1")

	issuer, err := initCluster(11, 3, 3, 3, 2)
	require.NoError(t, err)
	removeGroup := func(group topology.GroupID) error {
		return issuer.RemoveGroup(group, provision.ComputeDrainReceipt(issuer.GetConfig(), group))
	}
	require.ErrorContains(t, removeGroup(11), "only 10 of the 21 groups are outside zone 0")
	require.NoError(t, removeGroup(0))

	issuer, err = initCluster(10, 3, 2, 2, 2)
	require.NoError(t, err, "19 groups have no trunk guarantee")
	require.ErrorContains(t, issuer.AddGroups(listZoneServers(19, 0, 1)), "only 10 of the 20 groups")
}
