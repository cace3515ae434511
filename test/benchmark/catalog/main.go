// Command catalog compares lookups on a small and a large catalog, and replaces a voter of the large
// one under load. docs/benchmarks.md describes the method.
//
// Each catalog has 75 processes, 10 of them voters, that run the catalog service and no share store. Its entries are
// written once, as sorted tables, and the voters start from hard links to that database.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
)

var (
	directory   = flag.String("dir", "", "keep the generated catalogs in this directory and reuse them (default: a temporary one)")
	smallCount  = flag.Int("small", 1_000_000, "entries of the small catalog")
	largeCount  = flag.Int("large", 50_000_000, "entries of the large catalog")
	partCount   = flag.Int("parts", 0, "parts of each entry; a lookup returns them all")
	rate        = flag.Int("rate", 1000, "operations per second, of which 87% are lookups")
	window      = flag.Duration("window", 10*time.Second, "duration of one measurement")
	roundCount  = flag.Int("rounds", 5, "measurements of each catalog, in alternation")
	isReplacing = flag.Bool("replace", true, "end with the replacement of a voter of the large catalog")
	clientCount = flag.Int("clients", 0, "measure instead a burst of this many new clients, on the large catalog with modelled hard disks")
	basePort    = flag.Int("base-port", 18000, "first of 150 ports")
	seedConfig  = flag.String("seed-server", "", "only store the large catalog in the empty data directory of the initial voter with this server configuration")
	seedTime    = flag.Int64("seed-time", 0, "with -seed-server: the entries' Unix time in seconds, which must be equal on all voters")
	voterConfig = flag.String("config", "", "internal: run the voter with this server configuration")
)

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	run := runBenchmark
	if *voterConfig != "" {
		run = runVoter
	}
	if *seedConfig != "" {
		run = seedServer
	}
	err := run(ctx)
	stop()
	if err != nil {
		log.Fatal(err)
	}
}

func runBenchmark(ctx context.Context) (err error) {
	if *directory == "" {
		if *directory, err = os.MkdirTemp("", "coset-catalog-"); err != nil {
			return err
		}
		defer os.RemoveAll(*directory)
	}
	if *clientCount > 0 {
		return runBurst(ctx)
	}
	var clusters []*cluster
	var generation errgroup.Group
	for index, entryCount := range []int{*smallCount, *largeCount} {
		c := &cluster{entryCount: entryCount, directory: filepath.Join(*directory, fmt.Sprintf("%d-%d", entryCount, *partCount))}
		clusters = append(clusters, c)
		generation.Go(func() error { return c.generate(ctx, *basePort+75*index) })
	}
	if err := generation.Wait(); err != nil {
		return err
	}
	for _, c := range clusters {
		defer c.stop()
		if err := c.start(ctx); err != nil {
			return err
		}
		c.measure(ctx, "warm-up")
	}
	var ratios []float64
	for round := range *roundCount {
		label := fmt.Sprint("round ", round+1)
		small := clusters[0].measure(ctx, label)
		ratios = append(ratios, clusters[1].measure(ctx, label).P99/small.P99)
	}
	fmt.Printf("lookup p99, large over small, sorted: %.2f\n", slices.Sorted(slices.Values(ratios)))
	if *isReplacing {
		if err := clusters[1].replaceVoter(ctx); err != nil {
			return err
		}
	}
	for _, c := range clusters {
		if err := c.printMemory(); err != nil {
			return err
		}
	}
	return ctx.Err()
}
