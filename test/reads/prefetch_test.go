package reads

import (
	"bytes"
	"context"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/gateway"
	"github.com/tinmoor/coset/internal/gateway/gatewaytest"
	"github.com/tinmoor/coset/internal/topology"
)

const fileSize = 2 << 20

func TestSeenVersionTakesOneRoundTripAndOnlyItsRows(t *testing.T) {
	runWithLab(t, clustertest.Options{}, func(lab *distantLab, writer *coset.Client, _ *clustertest.Cluster) {
		data := clienttest.GenerateData("file", fileSize)
		clienttest.PutData(lab, writer, "file", data)
		require.Equal(lab, 2, lab.measureRange("file", data, 0, 4096, 4096).countRoundTrips())
		fetchedBytes := lab.GetStatistics().FetchedBytes
		require.Equal(lab, 1, lab.measureRange("file", data, 500_000, 4096, 4096).countRoundTrips())
		const shareCount, blockSize = 54 + 3, 1024
		require.EqualValues(lab, shareCount*blockSize, lab.GetStatistics().FetchedBytes-fetchedBytes, "one row, without key block or trailer")
		require.Equal(lab, 1, lab.measureRange("file", data, 1<<20, 500_000, 500_000).countRoundTrips())
		require.Equal(lab, 1, lab.measureRange("file", data, 700_000, -1, 250_000).countRoundTrips())
	})
}

func TestPrefetchNeverDeliversOldVersion(t *testing.T) {
	runWithLab(t, clustertest.Options{}, func(lab *distantLab, writer *coset.Client, cluster *clustertest.Cluster) {
		// The versions have equal sizes, and the shares of the old ones are still there.
		for _, label := range []string{"first", "second", "third"} {
			data := clienttest.GenerateData(label, 100_000)
			clienttest.PutData(lab, writer, "file", data)
			for range 3 {
				lab.measureRange("file", data, 50_000, 100, 100)
			}
			require.Equal(lab, 1, lab.measureRange("file", data, 50_000, 100, 100).countRoundTrips())
		}

		// Every share but the voters' is reachable, which is enough to decode and not enough to confirm.
		voters := clustertest.FormatTargets(cluster.Session.Catalog.GetCachedMap().Voters...)
		cluster.DropTraffic([]string{lab.lab.Name}, voters)
		fetchedBytes := lab.GetStatistics().FetchedBytes
		_, err := lab.GetRange(lab.Context(), bucket, "file", 50_000, 100)
		require.ErrorIs(lab, err, coset.ErrUnavailable)
		require.Greater(lab, lab.GetStatistics().FetchedBytes, fetchedBytes)
		cluster.Heal()

		require.NoError(lab, writer.Delete(lab.Context(), bucket, "file"))
		_, err = lab.GetRange(lab.Context(), bucket, "file", 50_000, 100)
		require.ErrorIs(lab, err, coset.ErrNotFound)
		require.Zero(lab, lab.GetStatistics().BufferedBytes)
	})
}

func TestSeenVersionFollowsItsMove(t *testing.T) {
	options := clustertest.Options{GroupCount: 6, Timing: topology.Timing{Retention: time.Second, SweepInterval: 5 * time.Second}}
	runWithLab(t, options, func(lab *distantLab, writer *coset.Client, cluster *clustertest.Cluster) {
		data := clienttest.GenerateData("file", 100_000)
		clienttest.PutData(lab, writer, "file", data)
		lab.measureRange("file", data, 0, 100, 100)
		getGroup := func() topology.GroupID {
			version, err := cluster.Session.Catalog.Lookup(lab.Context(), bucket, "file")
			require.NoError(lab, err)
			placement, err := cluster.Session.Catalog.GetPlacement(lab.Context(), version.Head.Placement)
			require.NoError(lab, err)
			return placement.Groups[0]
		}
		group := getGroup()
		require.NoError(lab, cluster.Session.Catalog.SetGroupState(lab.Context(), group, topology.GroupDraining))
		cluster.WaitUntil(2*time.Minute, "the file has moved", func() bool { return getGroup() != group })
		// Without the new group, these losses leave a rank below k.
		cluster.Kill(group.String(), "g01s03", "g01s04", "g01s05", "g01s06")
		for range 2 {
			lab.measureRange("file", data, 0, 100, 100)
		}
		require.Equal(lab, 1, lab.measureRange("file", data, 0, 100, 100).countRoundTrips())
	})
}

// startGateway serves the lab's client on a host of its own, so that S3 requests do not cross the lab's link.
func startGateway(lab *distantLab, cluster *clustertest.Cluster) *gatewaytest.Endpoint {
	handler, err := gateway.New(lab.Client, gateway.Options{Credentials: gatewaytest.Credentials})
	require.NoError(lab, err)
	host := cluster.Network.AddHost("localhost", 0).NewEndpoint()
	listener, err := host.Listen(9000)
	require.NoError(lab, err)
	go func() { _ = handler.Serve(lab.Context(), listener) }()
	endpoint := gatewaytest.NewEndpoint("http://localhost:9000")
	endpoint.HTTPClient.Transport = &http.Transport{DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
		return host.Dial(ctx, address)
	}}
	return endpoint
}

func TestGatewayTakesOneRoundTripForSeenVersion(t *testing.T) {
	runWithLab(t, clustertest.Options{}, func(lab *distantLab, writer *coset.Client, cluster *clustertest.Cluster) {
		endpoint := startGateway(lab, cluster)
		var validator []string
		countRoundTrips := func(rangeText string, expected []byte) int {
			return lab.measureCost(func() {
				response, err := endpoint.Call(lab.Context(), http.MethodGet, "/"+bucket+"/file", nil, append(validator, "Range", rangeText)...)
				require.NoError(lab, err)
				require.Equal(lab, http.StatusPartialContent, response.Status, "%.300s", response.Body)
				require.True(lab, bytes.Equal(expected, response.Body), rangeText)
			}).countRoundTrips()
		}
		for _, label := range []string{"first", "second"} {
			data := clienttest.GenerateData(label, fileSize)
			clienttest.PutData(lab, writer, "file", data)
			if label == "second" {
				refused, err := endpoint.Call(lab.Context(), http.MethodGet, "/"+bucket+"/file", nil, "Range", "bytes=0-299999")
				require.NoError(lab, err)
				require.Equal(lab, http.StatusPreconditionFailed, refused.Status, "the range may continue the read of the first version")
				unseen, err := writer.Put(lab.Context(), bucket, "file", bytes.NewReader(data), coset.PutOptions{})
				require.NoError(lab, err)
				validator = []string{"If-Match", unseen.Version.String() + "-1"}
			}
			require.Equal(lab, 2, countRoundTrips("bytes=0-299999", data[:300_000]))
			require.Equal(lab, 1, countRoundTrips("bytes=0-65535", data[:65536]), "a cached first block")
			require.Equal(lab, 1, countRoundTrips("bytes=0-299999", data[:300_000]), "a cached first block and more")
			require.Equal(lab, 1, countRoundTrips("bytes=1000000-1004095", data[1_000_000:][:4096]))
			require.Equal(lab, 1, countRoundTrips("bytes=-28", data[fileSize-28:]))
			require.Equal(lab, 1, countRoundTrips("bytes=1800000-", data[1_800_000:]))
		}
	})
}
