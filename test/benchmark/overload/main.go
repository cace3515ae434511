// Command overload offers lookups and commits without shares to the catalog of a running cluster of `coset dev`, at a series of rates.
// The caller confines the voters to few cores. test/benchmark/README.md has the steps.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tinmoor/coset/internal/catalog/catalogclient"
	"github.com/tinmoor/coset/internal/client/session"
	"github.com/tinmoor/coset/internal/clustertest/catalogload"
	"github.com/tinmoor/coset/internal/config"
	"github.com/tinmoor/coset/internal/devcluster"
	"github.com/tinmoor/coset/internal/provision"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

const setUpConcurrency = 32

var (
	directory   = flag.String("dir", "", "directory of the running cluster")
	clientCount = flag.Int("clients", 1500, "clients, each with its own connections")
	keyCount    = flag.Int("keys", 20000, "keys that the load reads and overwrites")
	storesKeys  = flag.Bool("store-keys", false, "commit the keys, and offer no load")
	rateList    = flag.String("rates", "500,1000,2000,500", "operations per second in each phase")
	duration    = flag.Duration("duration", 10*time.Second, "duration of each phase")
	isRefusing  = flag.Bool("refuse-overload", true, "refuse what exceeds the capacity as the gateway does, instead of queueing it")
	timeout     = flag.Duration("timeout", 30*time.Second, "timeout of each operation")
)

func main() {
	flag.Parse()
	if err := runBenchmark(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func runBenchmark(ctx context.Context) error {
	cluster, err := devcluster.Open(*directory, "")
	if err != nil {
		return err
	}
	if *storesKeys {
		return storeKeys(ctx, cluster)
	}
	var phases []*phase
	for text := range strings.SplitSeq(*rateList, ",") {
		rate, err := strconv.ParseFloat(text, 64)
		if err != nil {
			return err
		}
		phases = append(phases, &phase{rate: rate})
	}
	server, err := openServerClient(cluster)
	if err != nil {
		return err
	}
	labs, err := openLabs(ctx, cluster)
	if err != nil {
		return err
	}
	if err := startWatches(ctx, labs); err != nil {
		return err
	}
	(&load{labs: labs, server: server, phases: phases}).runPhases(ctx)
	for _, phase := range phases {
		fmt.Println(phase.formatResult())
	}
	return nil
}

func storeKeys(ctx context.Context, cluster *devcluster.Cluster) error {
	lab, err := cluster.OpenSession()
	if err != nil {
		return err
	}
	defer lab.Close()
	var commits errgroup.Group
	commits.SetLimit(setUpConcurrency)
	for index := range *keyCount {
		commits.Go(func() error { return catalogload.CommitKey(ctx, lab, index) })
	}
	return commits.Wait()
}

// openLabs returns clients that have the map and their connections to the voters.
func openLabs(ctx context.Context, cluster *devcluster.Cluster) ([]*session.Session, error) {
	labs := make([]*session.Session, *clientCount)
	var openings errgroup.Group
	openings.SetLimit(setUpConcurrency)
	for index := range labs {
		openings.Go(func() (err error) {
			if labs[index], err = cluster.OpenSession(); err != nil {
				return err
			}
			clusterMap, err := labs[index].Catalog.GetMap(ctx)
			if err != nil {
				return err
			}
			for _, voter := range clusterMap.Voters {
				_ = labs[index].Transport.Connect(ctx, voter, transport.Interactive) // The load dials again after a failure.
			}
			return nil
		})
	}
	return labs, openings.Wait()
}

// openServerClient returns a client with the certificate of a server, whose queries stand for those of repair.
func openServerClient(cluster *devcluster.Cluster) (*catalogclient.Client, error) {
	settings, err := config.LoadServer(filepath.Join(cluster.GetServerDirectory(topology.ServerID{Slot: 9}), provision.ServerConfigFileName))
	if err != nil {
		return nil, err
	}
	credentials, err := settings.LoadCredentials()
	if err != nil {
		return nil, err
	}
	return catalogclient.NewClient(transport.NewClient(transport.ClientOptions{Credentials: credentials}), credentials), nil
}
