package durability

import (
	"context"
	"log/slog"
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

const (
	bucket          = clustertest.Bucket
	writeOnceBucket = "write-once"
	writeOnlyGrants = bucket + ":write," + writeOnceBucket + ":write"
	// With smallMemoryLimit, an input of largeSize bytes has several pieces, and so is a stream.
	smallMemoryLimit = 4 << 20
	largeSize        = 2 << 20
	smallSize        = 5000
	clientTimeout    = 20 * time.Second
)

// fixture is a cluster of 5 groups whose repair is paused.
type fixture struct {
	*clustertest.Cluster
	t *testing.T
	// reader has every grant.
	reader *coset.Client
	// sharedClients holds the clients of the small writes, by their grants.
	sharedClients map[string]*coset.Client
}

func runWithFixture(t *testing.T, options clustertest.Options, test func(*fixture)) {
	clustertest.Run(t, options, func(t *testing.T, cluster *clustertest.Cluster) {
		f := &fixture{Cluster: cluster, t: t, reader: clienttest.Open(t, cluster, coset.Options{Timeout: time.Minute})}
		f.sharedClients = map[string]*coset.Client{}
		require.NoError(t, f.reader.CreateBucket(t.Context(), writeOnceBucket, coset.BucketOptions{WriteOnce: true}))
		f.setRepairPaused(true)
		test(f)
	})
}

func (f *fixture) setRepairPaused(isPaused bool) {
	require.NoError(f.t, f.Session.Catalog.SetRepairLimits(f.t.Context(), topology.RepairLimits{Paused: isPaused}))
}

// openClient returns a client with grants, or with every grant if that is empty.
func (f *fixture) openClient(grants string) *coset.Client {
	lab := f.NewLab(clustertest.LabOptions{Grants: grants})
	return clienttest.OpenOnLab(f.t, lab, coset.Options{Timeout: clientTimeout, MemoryLimit: smallMemoryLimit})
}

// startGateway serves client on the cluster's simulated network until the test ends.
func (f *fixture) startGateway(client *coset.Client) *gatewaytest.Endpoint {
	handler, err := gateway.New(client, gateway.Options{Credentials: gatewaytest.Credentials, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(f.t, err)
	listener, err := f.NewLab(clustertest.LabOptions{}).NewEndpoint().Listen(9000)
	require.NoError(f.t, err)
	serveErrors := make(chan error, 1)
	go func() { serveErrors <- handler.Serve(f.t.Context(), listener) }()
	f.t.Cleanup(func() { require.NoError(f.t, <-serveErrors) })
	lab := f.NewLab(clustertest.LabOptions{})
	endpoint := gatewaytest.NewEndpoint("http://localhost")
	endpoint.HTTPClient.Transport = &http.Transport{DisableKeepAlives: true, DialContext: func(ctx context.Context, network, _ string) (net.Conn, error) {
		return lab.DialContext(ctx, network, listener.Addr().String())
	}}
	return endpoint
}
