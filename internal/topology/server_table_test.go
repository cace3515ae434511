package topology_test

import (
	"math"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/topology"
)

func TestServerTableKeepsConcurrentInsertions(t *testing.T) {
	servers := []topology.ServerID{{}, {Slot: 14}, {Group: 3, Slot: math.MaxUint8}, {Group: 39, Slot: 1}, {Group: math.MaxUint16}}
	var table topology.ServerTable[topology.ServerID]
	require.Nil(t, table.Find(servers[0]))
	var insertions sync.WaitGroup
	var expected []*topology.ServerID
	for _, server := range servers {
		expected = append(expected, &server)
		insertions.Go(func() { table.GetEntry(server).Store(&server) })
	}
	insertions.Wait()
	require.Equal(t, expected, slices.Collect(table.Values()))
	for index, server := range servers {
		require.Same(t, expected[index], table.Find(server))
	}
	require.Nil(t, table.Find(topology.ServerID{Group: 3}))
	require.Nil(t, table.Find(topology.ServerID{Group: 4}))
}
