package grants

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/catalog/catalogclient"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/clustertest/memnet"
	"github.com/tinmoor/coset/internal/grant"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

var (
	labCount   = flag.Int("labs", 9000, "labs of BenchmarkLookup, each of which signs and receives grants")
	grantCount = flag.Int("grants", 100_000, "grants of BenchmarkLookup")
)

const (
	keyCount = 2000
	// readerCount labs make the lookups. As recipients, they have the grants for all keys.
	readerCount = 8
	roundCount  = 9
)

func formatLab(index int) string { return fmt.Sprintf("lab-%04d", index) }

func formatKey(index int) string { return fmt.Sprintf("cohorts/%d/sample/aligned.cram", index) }

// openCatalog returns a client for a new certificate, and the function that closes it.
func openCatalog(cluster *clustertest.Cluster, host *clustertest.Lab, name, grants string) (*catalogclient.Client, func(grant.Grant) grant.Signed, func()) {
	credentials := cluster.Identity.NewClientCredentials(name, grants)
	connections := transport.NewClient(transport.ClientOptions{
		Credentials: credentials,
		Dial: func(ctx context.Context, _ topology.ServerID, address string) (net.Conn, error) {
			return host.DialContext(ctx, "tcp", address)
		},
	})
	return catalogclient.NewClient(connections, credentials), func(unsigned grant.Grant) grant.Signed { return grant.Sign(credentials, unsigned) }, connections.Close
}

// createGrants gives the first keyCount grants to the readers, and spreads the others over all labs.
func createGrants(b *testing.B, cluster *clustertest.Cluster) {
	var labs errgroup.Group
	labs.SetLimit(128)
	for signer := range *labCount {
		labs.Go(func() error {
			client, sign, closeClient := openCatalog(cluster, cluster.Administrator, formatLab(signer), bucket+":admin")
			defer closeClient()
			for index := signer; index < *grantCount; index += *labCount {
				created := grant.Grant{
					Bucket: bucket, Prefix: fmt.Sprint("cohorts/", index), Recipient: formatLab(index * 7 % *labCount),
					Actions: grant.Read, ExpiresAt: time.Now().Add(24 * time.Hour).Unix(),
				}
				if index < keyCount {
					created.Recipient = fmt.Sprint("recipient-", index%readerCount)
				}
				if err := client.CreateGrant(b.Context(), sign(created)); err != nil {
					return err
				}
			}
			return nil
		})
	}
	require.NoError(b, labs.Wait())
}

// BenchmarkLookup compares the median latency of sequential lookups, in alternating rounds. The disks and the network are in memory,
// so without a round trip only processor time counts.
//
//	go test ./test/grants -run '^$' -bench Lookup -benchtime 1x -timeout 30m
func BenchmarkLookup(b *testing.B) {
	plain, granted := clustertest.Start(b, clustertest.Options{}), clustertest.Start(b, clustertest.Options{})
	for _, cluster := range []*clustertest.Cluster{plain, granted} {
		client := clienttest.Open(b, cluster, coset.Options{})
		var puts errgroup.Group
		puts.SetLimit(16)
		for index := range keyCount {
			puts.Go(func() error {
				_, err := client.Put(b.Context(), bucket, formatKey(index), strings.NewReader("ACGT"), coset.PutOptions{})
				return err
			})
		}
		require.NoError(b, puts.Wait())
	}
	createGrants(b, granted)
	// Without a restart, only the smaller catalog would still be in its memtable.
	for _, cluster := range []*clustertest.Cluster{plain, granted} {
		cluster.Stop(clustertest.AllServers)
		cluster.Start(clustertest.AllServers)
	}
	compareLookups(b, plain, granted, 20*time.Millisecond, 100)
	compareLookups(b, plain, granted, 0, 1000)
}

func compareLookups(b *testing.B, plain, granted *clustertest.Cluster, roundTrip time.Duration, lookupsPerRound int) {
	cases := []struct {
		cluster      *clustertest.Cluster
		name, grants string
		readers      []*catalogclient.Client
		ratios       []float64
	}{{cluster: plain, name: "baseline", grants: bucket + ":read"}, {cluster: granted, name: "holder", grants: bucket + ":read"}, {cluster: granted, name: "recipient", grants: "home:read"}}
	for index := range cases {
		c := &cases[index]
		host := c.cluster.NewLab(clustertest.LabOptions{Link: memnet.Link{Delay: roundTrip / 2}})
		for reader := range readerCount {
			client, _, closeClient := openCatalog(c.cluster, host, fmt.Sprint(c.name, "-", reader), c.grants)
			b.Cleanup(closeClient)
			c.readers = append(c.readers, client)
		}
	}
	for round := range roundCount {
		latencies := make([][]time.Duration, len(cases))
		for range lookupsPerRound {
			key := rand.IntN(keyCount)
			for _, index := range rand.Perm(len(cases)) {
				startTime := time.Now()
				_, err := cases[index].readers[key%readerCount].Lookup(b.Context(), bucket, formatKey(key))
				require.NoError(b, err)
				latencies[index] = append(latencies[index], time.Since(startTime))
			}
		}
		medians := make([]time.Duration, len(cases))
		for index := range cases {
			medians[index] = slices.Sorted(slices.Values(latencies[index]))[lookupsPerRound/2]
			cases[index].ratios = append(cases[index].ratios, float64(medians[index])/float64(medians[0]))
		}
		fmt.Printf("round trip %v, round %d: baseline %v, holder %v, recipient %v\n", roundTrip, round+1, medians[0], medians[1], medians[2])
	}
	for _, c := range cases[1:] {
		slices.Sort(c.ratios)
		b.ReportMetric(c.ratios[roundCount/2], fmt.Sprint(c.name, "-median-ratio-", roundTrip))
		b.ReportMetric(c.ratios[roundCount-1], fmt.Sprint(c.name, "-worst-ratio-", roundTrip))
	}
}
