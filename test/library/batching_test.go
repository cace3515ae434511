package library

import (
	"bytes"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/clustertest/memdisk"
	"github.com/tinmoor/coset/internal/config"
	"github.com/tinmoor/coset/internal/server"
	"github.com/tinmoor/coset/internal/share/shareapi"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

func TestManyLargeTransfersKeepTheirMessagesLarge(t *testing.T) {
	t.Parallel()
	const transferCount, rowCount, memoryLimit = 16, 44, 8 << 20
	var writeCount, readCount atomic.Int64
	countRequest := func(event transport.TapEvent) {
		if (event.Method == shareapi.Write.Method || event.Method == shareapi.Append.Method) && !event.IsResponse {
			writeCount.Add(1)
		} else if event.Method == shareapi.Read.Method && !event.IsResponse {
			readCount.Add(1)
		}
	}
	options := clustertest.Options{GroupCount: 5, ConfigureServer: func(_ topology.ServerID, _ *config.Server, options *server.Options) {
		options.Tap = countRequest
	}}
	clustertest.Run(t, options, func(t *testing.T, cluster *clustertest.Cluster) {
		client := openClient(t, cluster, coset.Options{MemoryLimit: memoryLimit})
		data := clienttest.GenerateData("data", rowCount*rowSize)
		runConcurrently(t, transferCount, func(index int) error { return putStream(t, client, fmt.Sprint(index), bytes.NewReader(data)) })
		runConcurrently(t, transferCount, func(index int) error { return compareData(t, client, fmt.Sprint(index), data) })
		// An equal part of the memory holds 6 rows of a write and 5 of a read, which gives 8 and 9 messages for each share.
		require.LessOrEqual(t, writeCount.Load(), int64(6*75*transferCount))
		require.LessOrEqual(t, readCount.Load(), int64(6*54*transferCount))
	})
}

func TestConcurrentSmallWritesShareTheirPlacement(t *testing.T) {
	runOnCluster(t, 10, func(t *testing.T, cluster *clustertest.Cluster) {
		const putCount, interval = 160, 500 * time.Microsecond
		client, data := openClient(t, cluster, coset.Options{}), clienttest.GenerateData("data", 1000)
		cluster.SetDiskFault(memdisk.Fault{Delay: 10 * time.Millisecond}, "all")
		// The first round shows the client its latency.
		for range 2 {
			runConcurrently(t, putCount, func(index int) error {
				time.Sleep(time.Duration(index) * interval)
				return putStream(t, client, fmt.Sprint(index), bytes.NewReader(data))
			})
		}
		cluster.SetDiskFault(memdisk.Fault{}, "all")
		placements := make([]topology.PlacementID, putCount)
		runConcurrently(t, putCount, func(index int) error {
			version, err := cluster.Session.Catalog.Lookup(t.Context(), bucket, fmt.Sprint(index))
			if err != nil {
				return err
			}
			placements[index] = version.Head.Placement
			return compareData(t, client, fmt.Sprint(index), data)
		})
		require.Less(t, len(slices.Compact(placements)), putCount/4)
	})
}
