package histories

import (
	"context"
	"flag"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/clustertest/memnet"
	"github.com/tinmoor/coset/internal/gateway"
	"github.com/tinmoor/coset/internal/gateway/gatewaytest"
	"github.com/tinmoor/coset/internal/repair/repairtest"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/wait"
)

var (
	isLong    = flag.Bool("long", false, "run the clusters")
	firstSeed = flag.Uint64("first-seed", 1, "the first seed")
	seedCount = flag.Uint64("seed-count", 8, "the number of seeds")
)

const (
	clientTimeout = 3 * time.Second
	zoneDelay     = 5 * time.Millisecond
	// operationInterval is the mean pause of a client between two operations.
	operationInterval = 300 * time.Millisecond
	// defaultCodeInterval selects the seeds with 75 servers. The others have 25.
	defaultCodeInterval = 4
)

// requiredCounts lists what each run must have recorded, so that no feature passes by being refused.
var requiredCounts = []string{
	"put small succeeded", "put multipart succeeded", "put stream succeeded", "put s3 succeeded", "move library succeeded", "copy library succeeded",
	"set-tag library succeeded", "set-hold library succeeded", "delete-version library succeeded", "undelete library succeeded",
	"put recipient succeeded", "read recipient succeeded", "read recipient denied", "read range-with-token succeeded", "read range-with-token denied",
}

func TestHistoriesUnderFaults(t *testing.T) {
	if !*isLong {
		t.Skip("needs -long")
	}
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			var recorded *record
			clustertest.Run(t, makeClusterOptions(seed), func(t *testing.T, cluster *clustertest.Cluster) { recorded = recordRun(t, cluster, seed, 2, nil) })
			// The check's timeout needs real time.
			checkRecord(t, recorded, requiredCounts)
		})
	}
}

func makeClusterOptions(seed uint64) clustertest.Options {
	options := clustertest.Options{
		Network: memnet.Options{Seed: seed, LocalDelay: time.Millisecond, ZoneDelay: zoneDelay, Jitter: 4 * time.Millisecond},
		Timing:  topology.Timing{GracePeriod: time.Minute, Retention: 20 * time.Second}, RestartDelay: time.Second,
	}
	if seed%defaultCodeInterval != 0 {
		options.ConfigureCluster = repairtest.SelectSmallCode
	}
	return options
}

// recordRun injects each fault roundCount times. openOtherClients, unless nil, returns a function for each further client that runs one operation.
func recordRun(t *testing.T, cluster *clustertest.Cluster, seed uint64, roundCount int, openOtherClients func(*record) []func(context.Context)) *record {
	r := &record{t: t, counts: map[string]int{}}
	inspector := &libraryClient{record: r, Client: clienttest.Open(t, cluster, coset.Options{Timeout: time.Minute})}
	for _, bucket := range buckets {
		require.NoError(t, inspector.CreateBucket(t.Context(), bucket, coset.BucketOptions{}))
		if bucket != plainBucket {
			require.NoError(t, inspector.ConfigureBucket(t.Context(), bucket, coset.BucketSettings{Versioning: new(coset.VersioningEnabled)}))
		}
	}
	var otherClients []func(context.Context)
	if openOtherClients != nil {
		otherClients = openOtherClients(r)
	}
	stopClients := startClients(t, cluster, r, seed, otherClients)
	defer stopClients()
	faults := &injector{Cluster: cluster, t: t, random: rand.New(rand.NewPCG(seed, 0))}
	all := slices.Repeat(faults.listFaults(), roundCount)
	for _, index := range faults.random.Perm(len(all)) {
		faults.holdFault()
		t.Logf("%d: %s", r.clock.Load(), all[index].name)
		all[index].inject()
	}
	faults.holdFault()
	stopClients()
	cluster.WaitUntilHealthy()
	faults.waitForRenewal()
	inspector.readAllVersions()
	return r
}

func startClients(t *testing.T, cluster *clustertest.Cluster, r *record, seed uint64, otherClients []func(context.Context)) (stop func()) {
	stopContext, cancel := context.WithCancel(t.Context())
	var clients sync.WaitGroup
	var streamCount uint64
	newRandom := func() *rand.Rand { streamCount++; return rand.New(rand.NewPCG(seed, streamCount)) }
	startClient := func(runOperation func(context.Context)) {
		random := newRandom()
		clients.Go(func() {
			for wait.Sleep(stopContext, time.Duration(random.ExpFloat64()*float64(operationInterval))) == nil {
				runOperation(t.Context())
			}
		})
	}
	openClient := func(lab clustertest.LabOptions) *libraryClient {
		options := coset.Options{Zone: lab.Zone, Timeout: clientTimeout, MemoryLimit: clientMemoryLimit}
		return &libraryClient{r, clienttest.OpenOnLab(t, cluster.NewLab(lab), options), newRandom()}
	}
	for zone := range cluster.GetConfig().Shape.ZoneCount {
		startClient(openClient(clustertest.LabOptions{Zone: &zone}).runRandomOperation)
	}
	startClient(openClient(clustertest.LabOptions{}).grantAndRevoke)
	startClient(openClient(clustertest.LabOptions{Name: recipientName, Grants: "home:admin"}).runRecipientOperation)
	gateways := []*gatewaytest.Endpoint{startGateway(t, cluster, 0), startGateway(t, cluster, 1)}
	startClient((&s3Client{record: r, gateways: gateways, random: newRandom()}).changeKey)
	startClient((&s3Client{record: r, gateways: gateways, random: newRandom(), pinnedSizes: map[download]int64{}}).readRange)
	for _, runOperation := range otherClients {
		startClient(runOperation)
	}
	return func() {
		cancel()
		clients.Wait()
	}
}

// startGateway serves on the cluster's simulated network until the test ends.
func startGateway(t *testing.T, cluster *clustertest.Cluster, zone int) *gatewaytest.Endpoint {
	client := clienttest.Open(t, cluster, coset.Options{Zone: &zone, Timeout: clientTimeout})
	handler, err := gateway.New(client, gateway.Options{Credentials: gatewaytest.Credentials, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	listener, err := cluster.NewLab(clustertest.LabOptions{}).NewEndpoint().Listen(9000)
	require.NoError(t, err)
	serveErrors := make(chan error, 1)
	go func() { serveErrors <- handler.Serve(t.Context(), listener) }()
	t.Cleanup(func() { require.NoError(t, <-serveErrors) })
	endpoint, lab := gatewaytest.NewEndpoint("http://localhost"), cluster.NewLab(clustertest.LabOptions{})
	// With a new connection for each request, net/http repeats none.
	endpoint.HTTPClient.Transport = &http.Transport{DisableKeepAlives: true, DialContext: func(ctx context.Context, network, _ string) (net.Conn, error) {
		return lab.DialContext(ctx, network, listener.Addr().String())
	}}
	return endpoint
}

// readAllVersions records a read of everything that the cluster stores, of which none may be refused.
func (c *libraryClient) readAllVersions() {
	for _, p := range c.pairs {
		listing, result := c.listPair(c.t.Context(), p, p.bucket != plainBucket)
		require.Equal(c.t, succeeded, result)
		for keyIndex, entries := range listing.listed {
			for _, e := range entries {
				if read := (&operation{keyIndex: keyIndex, version: e.id, variant: "final"}); e.size != markerSize {
					assert.Equal(c.t, succeeded, c.readObject(c.t.Context(), p, read, nil), "%s under %s", read, p.prefix)
				}
			}
		}
	}
}

func checkRecord(t *testing.T, r *record, expectedCounts []string) {
	if r == nil {
		return // The run has failed, or has happened in a child process.
	}
	operationCount := 0
	for _, p := range r.pairs {
		operationCount += len(p.operations)
		assert.NoError(t, checkPair(p.bucket != plainBucket, p.operations), "%s/%s", p.bucket, p.prefix)
	}
	for _, name := range slices.Sorted(maps.Keys(r.counts)) {
		t.Logf("%s: %d", name, r.counts[name])
	}
	t.Logf("%d operations are checked", operationCount)
	assert.Subset(t, slices.Collect(maps.Keys(r.counts)), expectedCounts)
}
