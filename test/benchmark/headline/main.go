// Command headline measures what a lab sees while a cluster loses a group plus 2 servers and rebuilds them.
// For each selected scenario it starts a local cluster of real server processes and prints one JSON line.
// With -disks, the servers have modelled hard disks, and one last line holds all scenarios. See docs/benchmarks.md.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"maps"
	"math/rand/v2"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/tinmoor/coset/internal/bench"
	"github.com/tinmoor/coset/internal/config"
)

type options struct {
	executable, directory, outputDirectory string
	groupCount, basePort, clientCount      int
	lossCount                              int
	dataset                                bench.Dataset
	rate, readShare                        float64
	gracePeriod, healthyDuration           time.Duration
	usesGateways, readsRanges              bool
	setsRepairCores                        bool
	links                                  linkOptions
	labs                                   labOptions
	disks                                  diskOptions
	timeout, crashInterval                 time.Duration
	scenarioNames                          []string
}

func parseOptions() (*options, error) {
	o := &options{dataset: bench.Dataset{Prefix: "headline/"}}
	minSize, maxSize := config.ByteSize(1000), config.ByteSize(40_000)
	flag.StringVar(&o.executable, "executable", "bin/coset", "the coset binary")
	flag.StringVar(&o.directory, "dir", os.TempDir(), "parent directory of the cluster, which is removed afterwards")
	flag.StringVar(&o.outputDirectory, "output", "", "directory for one SVG plot per scenario")
	flag.IntVar(&o.groupCount, "groups", 40, "number of groups")
	flag.IntVar(&o.basePort, "base-port", 0, "port of the first server (default: free ports)")
	flag.IntVar(&o.clientCount, "clients", 1, "number of independent clients")
	flag.IntVar(&o.lossCount, "losses", 1, "repetitions of each loss on one cluster; later ones find buffers and connections, as most of a long rebuild does")
	flag.IntVar(&o.dataset.ObjectCount, "files", 50_000, "number of files")
	flag.Var(&minSize, "min-size", "smallest file")
	flag.Var(&maxSize, "max-size", "largest file")
	flag.Uint64Var(&o.dataset.Seed, "seed", 1, "seed of the contents and the load")
	flag.Float64Var(&o.rate, "rate", 266, "files per second")
	flag.Float64Var(&o.readShare, "read-share", 0.87, "fraction of operations that are reads")
	flag.DurationVar(&o.gracePeriod, "grace-period", 5*time.Second, "time from the detection of a loss to the start of its rebuild")
	flag.DurationVar(&o.healthyDuration, "healthy-duration", 20*time.Second, "length of the measurement before the loss")
	flag.BoolVar(&o.usesGateways, "gateways", false, "send the load through one S3 gateway per zone; -link-rate implies it")
	flag.BoolVar(&o.readsRanges, "ranges", false, "only read, in ranges of 4 KB to 1 MiB; -link-rate implies it")
	flag.DurationVar(&o.timeout, "timeout", 10*time.Minute, "limit of every wait for the cluster to reach a state")
	flag.DurationVar(&o.crashInterval, "crash-interval", time.Second, "time between two crashes in the scenarios crashes and idle-crashes")
	flag.Float64Var(&o.links.megabitsPerSecond, "link-rate", 0, "Mbit/s of each zone's link in each direction; needs ip and tc (default: loopback)")
	flag.DurationVar(&o.links.queueDuration, "link-queue", 100*time.Millisecond, "length of a link's queue")
	flag.Float64Var(&o.links.readerShare, "link-load", 0.1, "fraction of each link that the readers use, in place of -rate")
	flag.BoolVar(&o.links.hasPriorityQueue, "link-priority", false, "set repair_dscp, and serve that class last on the links")
	flag.StringVar(&o.links.congestionControl, "congestion-control", "cubic", "TCP congestion control on the links")
	flag.DurationVar(&o.labs.duration, "lab-duration", time.Minute, "time for which the writes of each lab case need the whole link")
	flag.StringVar(&o.labs.casePattern, "lab-cases", "", "regular expression that selects lab cases by name")
	flag.IntVar(&o.labs.parallelCount, "lab-parallel", len(labCases), "number of lab cases that run at once, each behind its own link")
	flag.BoolVar(&o.disks.isModelled, "disks", false, "model hard disks and the delay between zones, and send S3 parts; builds its own -executable")
	flag.StringVar(&o.disks.revision, "revision", "", "with -disks, the commit whose servers and gateways run (default: the working tree)")
	flag.StringVar(&o.disks.writerRevision, "writer-revision", "", "with -disks, the commit whose gateways store the files of a rebuild; 790e806 writes a segment per part")
	flag.Float64Var(&o.disks.repairCoreCount, "repair-cores", 1, "repair_cpu_share; 0 selects the limit of a shared host, which is the default without -disks")
	flag.Float64Var(&o.disks.slowdown, "slowdown", 1, "with -disks, the factor by which an idle scenario slows disks and links before its loss, so that the cores are no limit")
	flag.Float64Var(&o.disks.parameters.SeeksPerSecond, "disk-seeks", 150, "seeks per second of each disk")
	diskRate, cacheSize := config.ByteSize(200e6), config.ByteSize(0)
	flag.Var(&diskRate, "disk-rate", "bytes per second of each disk")
	flag.Var(&cacheSize, "disk-cache", "each server's page cache (default: 1GiB in the idle scenarios; otherwise a tenth of its shares, and at least 16MiB)")
	flag.DurationVar(&o.disks.parameters.PageLifetime, "disk-page-lifetime", 10*time.Second, "time after which an unused page leaves the cache")
	flag.Float64Var(&o.disks.clientLoad, "disk-load", 0.3, "fraction of the disks' time that the clients use, in place of -rate")
	flag.DurationVar(&o.disks.roundTrip, "round-trip", 20*time.Millisecond, "with -disks, the round trip between zones; 0 removes the relay that adds it and counts its bytes")
	flag.IntVar(&o.disks.transferCount, "transfers", 1, "files that the scenario main writes, and then reads, at a time")
	known := strings.Join(append(slices.Sorted(maps.Keys(scenarios)), labScenario), ", ") + "; with -disks also " + strings.Join(slices.Sorted(maps.Keys(diskJobs)), ", ")
	names := flag.String("scenarios", "zipf", "comma-separated list of "+known)
	flag.Parse()
	o.setsRepairCores = o.disks.isModelled
	flag.Visit(func(set *flag.Flag) { o.setsRepairCores = o.setsRepairCores || set.Name == "repair-cores" })
	o.dataset.MinSize, o.dataset.MaxSize, o.scenarioNames = int64(minSize), int64(maxSize), strings.Split(*names, ",")
	if o.links.isLimited() {
		o.usesGateways, o.readsRanges, o.rate = true, true, o.links.getReadRate()
	}
	if o.disks.isModelled {
		o.disks.parameters.BytesPerSecond, o.disks.parameters.CacheBytes = float64(diskRate), int64(cacheSize)
		if err := o.completeDiskOptions(); err != nil {
			return nil, err
		}
	}
	for _, name := range o.scenarioNames {
		if _, isKnown := scenarios[name]; !isKnown && name != labScenario && (diskJobs[name] == nil || !o.disks.isModelled) {
			return nil, fmt.Errorf("scenario %q is not one of %s", name, known)
		}
	}
	return o, o.dataset.Validate()
}

func main() {
	log.SetFlags(log.Ltime)
	if err := runScenarios(); err != nil {
		log.Fatal(err)
	}
}

func runScenarios() error {
	options, err := parseOptions()
	if err != nil {
		return err
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if options.links.isLimited() && !isInOwnNetwork() {
		return runInOwnNetwork(ctx)
	}
	if options.disks.isModelled {
		return runOnModelledDisks(ctx, options)
	}
	return runEachScenario(ctx, options, json.NewEncoder(os.Stdout).Encode)
}

// runEachScenario logs the error of a scenario, and continues with the next.
func runEachScenario(ctx context.Context, options *options, writeReport func(any) error) error {
	var failedNames []string
	for _, name := range options.scenarioNames {
		if err := runOnNewCluster(ctx, *options, name, writeReport); err != nil {
			log.Printf("scenario %s: %v", name, err)
			failedNames = append(failedNames, name)
		}
		if ctx.Err() != nil {
			break
		}
	}
	if failedNames != nil {
		return fmt.Errorf("the scenarios %v have failed", failedNames)
	}
	return nil
}

// runOnNewCluster gives each scenario balanced placements and no connections left from an earlier rebuild.
func runOnNewCluster(ctx context.Context, options options, name string, writeReport func(any) error) (err error) {
	if options.disks.hasDefaultCache && scenarios[name].isIdle {
		options.disks.parameters.CacheBytes = idleCacheBytes
	}
	testbed := &testbed{options: &options, lossSeed: rand.Uint64()}
	defer func() { err = errors.Join(err, testbed.close()) }()
	if testbed.hasLabs = name == labScenario; testbed.hasLabs {
		return testbed.runLabScenario(ctx)
	}
	if err := testbed.start(ctx); err != nil {
		return err
	}
	if runJob := diskJobs[name]; runJob != nil {
		job := &diskJob{testbed: testbed, Scenario: name}
		return errors.Join(runJob(job, ctx), writeReport(job))
	}
	if err := testbed.populateCluster(ctx); err != nil {
		return err
	}
	for range max(1, options.lossCount) {
		report, err := testbed.runScenario(ctx, name)
		if err != nil {
			return err
		}
		log.Print(report.formatSummary())
		if err := errors.Join(report.failure, writeReport(report)); err != nil {
			return err
		}
	}
	return nil
}
