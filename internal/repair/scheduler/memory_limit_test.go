package scheduler

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/identity/identitytest"
	"github.com/tinmoor/coset/internal/repair"
	"github.com/tinmoor/coset/internal/topology"
)

func TestOnlyAClusterOnOneHostHasSmallerWindows(t *testing.T) {
	const configuredLimit = 1 << 30
	for hostCount, expectedLimit := range map[int]int{1: singleHostMemoryLimit, 5: repair.DefaultMemoryLimit} {
		config := identitytest.NewConfig(5)
		for position, id := range config.ListServers() {
			config.FindGroup(id.Group).Addresses[id.Slot] = fmt.Sprintf("host%d..invalid:%d", int(id.Group)%hostCount, position+1)
		}
		require.Equal(t, expectedLimit, selectMemoryLimit(config, topology.ServerID{}, 0), "%d hosts", hostCount)
		require.Equal(t, configuredLimit, selectMemoryLimit(config, topology.ServerID{}, configuredLimit), "%d hosts", hostCount)
	}
}
