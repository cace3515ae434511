// Command fleet measures the headline on separate machines. "fleet init" creates a cluster from a list of hosts. "fleet run", with
// the same flags on every host, then performs that host's part, and the client of zone 0 prints one JSON line. See docs/benchmarks.md.
//
// The other commands show where the time of the main job goes, one phase at a time, on modelled hard disks. See README.md.
package main

import (
	"context"
	"errors"
	"flag"
	"log"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/tinmoor/coset/internal/config"
	"github.com/tinmoor/coset/test/benchmark/instrument"
	"github.com/tinmoor/coset/test/benchmark/modelbuild"
)

type options struct {
	executable, hostsPath, clusterDirectory, dataDirectory, host string
	killed, wiped, restarted                                     string
	recordDirectory, label, revision                             string
	benchArguments                                               []string
	fileCount, processCount                                      int
	minSize, maxSize, minRange, maxRange                         config.ByteSize
	rangeRate, openEndedShare, fileRate                          float64
	healthyDuration, pausedDuration, restartInterval, timeout    time.Duration
	gracePeriod, roundTrip                                       time.Duration
	periods                                                      string
	labs                                                         labOptions
}

func main() {
	log.SetFlags(log.Ltime)
	if err := runCommand(); err != nil {
		log.Fatal(err)
	}
}

func runCommand() error {
	o := &options{minSize: 50e6, maxSize: 500e6, minRange: 4000, maxRange: 1 << 20}
	flag.StringVar(&o.executable, "coset", "bin/coset", "the coset binary")
	flag.StringVar(&o.hostsPath, "hosts", "hosts.txt", `file of "HOST TARGET" lines: a server (g03s07), a group (g03), or a zone (z1) for its client`)
	flag.StringVar(&o.clusterDirectory, "cluster", "cluster", "directory that init creates, and of which each host needs a copy")
	flag.StringVar(&o.dataDirectory, "data", os.TempDir(), "parent directory of this host's state, which is removed afterwards")
	flag.StringVar(&o.host, "host", "", "this host's name in the hosts file")
	flag.StringVar(&o.killed, "kill", "", "comma-separated servers and groups that are lost for good")
	flag.StringVar(&o.wiped, "wipe", "", "comma-separated servers and groups that restart with empty disks")
	flag.StringVar(&o.restarted, "restart", "", "comma-separated servers and groups: run restarts one server in each -restart-interval, and a phase starts them all after their -kill")
	flag.DurationVar(&o.restartInterval, "restart-interval", 5*time.Second, "time between two restarts after the loss")
	flag.IntVar(&o.fileCount, "files", 12, "files that each client writes and then reads in ranges")
	flag.Var(&o.minSize, "min-size", "smallest file")
	flag.Var(&o.maxSize, "max-size", "largest file")
	flag.Var(&o.minRange, "min-range", "smallest range")
	flag.Var(&o.maxRange, "max-range", "largest range")
	flag.Float64Var(&o.rangeRate, "range-rate", 60, "range reads per second and client")
	flag.Float64Var(&o.openEndedShare, "open-ended-share", 0.2, "fraction of the ranges that are requested without an end")
	flag.Float64Var(&o.fileRate, "file-rate", 0, "whole files of 50 MB per second and client, 13% of them writes")
	flag.DurationVar(&o.healthyDuration, "healthy-duration", 30*time.Second, "length of the measurement before the loss")
	flag.DurationVar(&o.pausedDuration, "paused-duration", 0, "time after the loss for which repair is paused")
	flag.DurationVar(&o.timeout, "timeout", 10*time.Minute, "limit of every wait for the cluster to reach a state")
	flag.StringVar(&o.recordDirectory, "records", ".", "directory of the usage and phase records")
	flag.StringVar(&o.label, "label", "", "distinguishes the phases of one kind")
	flag.StringVar(&o.revision, "revision", "", "commit that build compiles (default the working tree)")
	flag.IntVar(&o.processCount, "processes", 1, "instances of coset bench, or processes of labs, on each client host")
	flag.DurationVar(&o.gracePeriod, "grace-period", 5*time.Second, "grace period of the cluster that init creates")
	flag.StringVar(&o.periods, "periods", "", "comma-separated NAME=OFFSET, such as healthy=30s,loss=3m: breakdown splits the load at these times after its start")
	flag.DurationVar(&o.roundTrip, "round-trip", 0, "delay that servers add to their connections to other zones, for a network without one")
	o.labs.addFlags()
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	switch flag.Arg(0) {
	case "build":
		directory, err := filepath.Abs(filepath.Dir(o.executable))
		if err == nil {
			_, err = modelbuild.BuildRevision(ctx, directory, o.revision)
		}
		return err
	case "breakdown":
		return printBreakdown(o.recordDirectory, o.periods)
	case "profile":
		return instrument.WriteProfiles(o.getProcessConfigPath(flag.Arg(1)), filepath.Join(o.recordDirectory, flag.Arg(1)+"-"+o.label))
	}
	hosts, err := readHosts(o.hostsPath)
	if err != nil {
		return err
	}
	if phases[flag.Arg(0)] != nil {
		o.benchArguments = flag.Args()[1:]
		return o.runPhase(ctx, hosts, flag.Arg(0))
	}
	switch flag.Arg(0) {
	case "enrol":
		return o.enrolLabs(ctx, hosts)
	case populatePhase, loadPhase:
		return o.runLabs(ctx, hosts, flag.Arg(0))
	case "start":
		return o.startHost(ctx, hosts)
	case "init":
		return o.createCluster(ctx, hosts)
	case "run":
		if o.dataDirectory, err = os.MkdirTemp(o.dataDirectory, "coset-fleet-"); err != nil {
			return err
		}
		defer os.RemoveAll(o.dataDirectory)
		if zone := slices.Index(hosts.clients, o.host); zone >= 0 {
			return o.runClient(ctx, hosts, zone)
		}
		return o.runServers(ctx, hosts)
	}
	return errors.New("expected init, run, build, start, write, read, ranges, bench, rebuild, enrol, populate, load, profile or breakdown after the flags")
}

// matchesTargets reports whether the comma-separated targets name server or its group.
func matchesTargets(targets, server string) bool {
	group, _, _ := strings.Cut(server, "s")
	return slices.ContainsFunc(strings.Split(targets, ","), func(target string) bool { return target == server || target == group })
}
