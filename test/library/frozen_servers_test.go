package library

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/topology"
)

// The shares for the 5 silent servers alone exceed the memory limit.
func TestCallsToSilentServersDoNotExhaustMemoryLimit(t *testing.T) {
	for size, putCount := range map[int]int{100_000: 160, 750_000: 28} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			runOnCluster(t, 5, func(t *testing.T, cluster *clustertest.Cluster) {
				lab, data := cluster.NewLab(clustertest.LabOptions{}), clienttest.GenerateData("data", size)
				client := clienttest.OpenOnLab(t, lab, coset.Options{MemoryLimit: 2 << 20})
				clienttest.PutData(t, client, "key", nil)
				slot := (cluster.WaitForLeader().Slot + 1) % 15
				for group := range topology.GroupID(5) {
					cluster.DropTraffic([]string{lab.Name}, []string{topology.ServerID{Group: group, Slot: slot}.String()})
				}
				const writerCount = 4
				duration := runConcurrently(t, writerCount, func(index int) (err error) {
					for count := 0; count < putCount/writerCount && err == nil; count++ {
						err = putStream(t, client, fmt.Sprint(index), newStream(data))
					}
					return err
				})
				t.Log(duration)
				require.Less(t, duration, 4*time.Second, "the transport closes a silent connection only after 8 s")
				clienttest.RequireData(t, client, "0", data)
				require.Equal(t, cluster.GetConfig().Dimension, getDimension(t, cluster, "0"))
			})
		})
	}
}
