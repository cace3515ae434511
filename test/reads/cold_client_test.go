package reads

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/clustertest/memnet"
	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/config"
	"github.com/tinmoor/coset/internal/topology"
)

// countingClient counts the connections that it opens.
type countingClient struct {
	*coset.Client
	dialCount atomic.Int64
}

func openCountingClient(t *testing.T, lab *clustertest.Lab) *countingClient {
	c := new(countingClient)
	var err error
	c.Client, err = coset.Open(t.Context(), lab.ConfigPath, coset.Options{DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
		c.dialCount.Add(1)
		return lab.DialContext(ctx, network, address)
	}})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, c.Close()) })
	return c
}

// measureOperation returns the whole round trips that operation takes, and the connections that it opens.
func (c *countingClient) measureOperation(t *testing.T, name string, operation func()) (roundTripCount, dialCount int) {
	c.dialCount.Store(0)
	startTime := time.Now()
	operation()
	duration := time.Since(startTime)
	time.Sleep(time.Second)
	t.Logf("%s: %s, %d connections", name, duration, c.dialCount.Load())
	return cost{duration: duration}.countRoundTrips(), int(c.dialCount.Load())
}

func TestRoundTripsAndConnectionsOfNewClients(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{GroupCount: 10}, func(t *testing.T, cluster *clustertest.Cluster) {
		cluster.WaitUntilHealthy()
		time.Sleep(2 * time.Second) // Every voter serves by then.
		data := clienttest.GenerateData("small", 20_000)
		// commitRoundTrips is what a commit takes between the voters.
		checkClients := func(options clustertest.LabOptions, commitRoundTrips int) {
			lab := cluster.NewLab(options)
			writer, reader := openCountingClient(t, lab), openCountingClient(t, lab)
			for index, maxRoundTrips := range [][2]int{{5, 4}, {4, 3}, {4, 3}} {
				key := fmt.Sprint(lab.Name, "/", index)
				roundTripCount, dialCount := writer.measureOperation(t, "put "+key, func() { clienttest.PutData(t, writer.Client, key, data) })
				assert.LessOrEqual(t, roundTripCount, maxRoundTrips[0]+commitRoundTrips)
				assert.LessOrEqual(t, dialCount, 75+10)
				roundTripCount, dialCount = reader.measureOperation(t, "get "+key, func() { clienttest.RequireData(t, reader.Client, key, data) })
				assert.LessOrEqual(t, roundTripCount, maxRoundTrips[1])
				assert.LessOrEqual(t, dialCount, 57+8)
			}
			assert.Zero(t, reader.GetStatistics().HedgeCount, "a dial is not a late answer")
		}
		checkClients(clustertest.LabOptions{Name: "outside", Link: memnet.Link{Delay: roundTrip / 2}}, 0)
		cluster.SetZoneLinks(memnet.Link{Delay: roundTrip / 2})
		time.Sleep(2 * time.Second)
		checkClients(clustertest.LabOptions{Name: "inside", Zone: new(2)}, 1)
	})
}

func TestRoundTripsOfMultipartUpload(t *testing.T) {
	runWithLab(t, clustertest.Options{}, func(lab *distantLab, _ *coset.Client, _ *clustertest.Cluster) {
		data := clienttest.GenerateData("part", 100_000)
		upload, err := lab.CreateUpload(lab.Context(), bucket, "key", nil)
		require.NoError(lab, err)
		parts := make([]coset.PartInfo, 2)
		for index := range parts {
			assert.Equal(lab, 2, lab.measureCost(func() {
				parts[index], err = lab.PutPart(lab.Context(), upload, index+1, bytes.NewReader(data), coset.PartOptions{MD5SizeLimit: 1 << 30})
			}).countRoundTrips(), "part %d", index+1)
			require.NoError(lab, err)
		}
		assert.Equal(lab, 2, lab.measureCost(func() {
			_, err = lab.ComputeUploadMD5(lab.Context(), upload, parts)
			require.NoError(lab, err)
			_, err = lab.CompleteUpload(lab.Context(), upload, parts, coset.CompleteOptions{})
		}).countRoundTrips(), "the completion")
		require.NoError(lab, err)
	})
}

func TestWrongPlacementHintsAreReplaced(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{GroupCount: 10}, func(t *testing.T, cluster *clustertest.Cluster) {
		cluster.WaitUntilHealthy()
		time.Sleep(2 * time.Second) // Every voter serves by then.
		data, lab := clienttest.GenerateData("small", 20_000), cluster.NewLab(clustertest.LabOptions{Link: memnet.Link{Delay: roundTrip / 2}})
		clienttest.PutData(t, clienttest.Open(t, cluster, coset.Options{}), "key", data)
		path := filepath.Join(filepath.Dir(lab.ConfigPath), config.SignedConfigFileName+".placements")
		require.NoError(t, os.WriteFile(path, codec.Marshal([]topology.Placement{{ID: 1, Groups: []topology.GroupID{99}}}), 0o600))
		for _, expectedRoundTrips := range []int{6, 4} {
			reader := openCountingClient(t, lab)
			roundTripCount, _ := reader.measureOperation(t, "get", func() { clienttest.RequireData(t, reader.Client, "key", data) })
			assert.Equal(t, expectedRoundTrips, roundTripCount)
			require.NoError(t, reader.Close())
		}
	})
}

func TestFirstReadFetchesBeforeTheQuorumHasAnswered(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		cluster.WaitUntilHealthy()
		objects := clienttest.PutObjects(t, clienttest.Open(t, cluster, coset.Options{}), "key", 4, 20_000)
		cluster.SetZoneLinks(memnet.Link{Delay: roundTrip / 2})
		time.Sleep(2 * time.Second)
		reader := openCountingClient(t, cluster.NewLab(clustertest.LabOptions{Zone: new(2)}))
		for index := range len(objects) {
			key := fmt.Sprint("key", index)
			roundTripCount, _ := reader.measureOperation(t, "get "+key, func() { clienttest.RequireData(t, reader.Client, key, objects[key]) })
			if index > 0 {
				assert.Equal(t, 1, roundTripCount, "with open connections")
			}
		}
	})
}

func TestPlacementByDirectoryNeedsTheConnectionsOfOnePlacement(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{GroupCount: 10}, func(t *testing.T, cluster *clustertest.Cluster) {
		cluster.WaitUntilHealthy()
		countDials := func(placesByDirectory bool, getKey func(index int) string) int {
			lab := cluster.NewLab(clustertest.LabOptions{})
			require.NoError(t, os.WriteFile(lab.ConfigPath, fmt.Appendf(nil, "place_by_directory = %t\n", placesByDirectory), 0o600))
			client, data := openCountingClient(t, lab), clienttest.GenerateData("small", 100)
			for index := range 8 {
				clienttest.PutData(t, client.Client, getKey(index), data)
				clienttest.RequireData(t, client.Client, getKey(index), data)
			}
			return int(client.dialCount.Load())
		}
		const placementDialCount = 75 + 10
		assert.LessOrEqual(t, countDials(true, func(index int) string { return fmt.Sprint("cohort/sample/", index) }), placementDialCount)
		assert.Greater(t, countDials(true, func(index int) string { return fmt.Sprint("cohort/", index, "/file") }), placementDialCount)
		assert.Greater(t, countDials(false, func(index int) string { return fmt.Sprint("cohort/other/", index) }), placementDialCount)
	})
}
