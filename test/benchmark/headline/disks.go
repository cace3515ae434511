package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tinmoor/coset/internal/bench"
	"github.com/tinmoor/coset/internal/provision"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/test/benchmark/harddisk"
	"github.com/tinmoor/coset/test/benchmark/instrument"
	"github.com/tinmoor/coset/test/benchmark/modelbuild"
)

const (
	// The defaults of the AWS CLI.
	partSize, partConcurrency = 8 << 20, 10
	// The default cache holds cachedDataShare of a server's shares, and at least minCacheBytes.
	cachedDataShare, minCacheBytes = 0.1, 16 << 20
	// Without clients the cache cannot hide a read of theirs, and idleCacheBytes is less than a server of 8 GB has.
	idleCacheBytes = 1 << 30
	// calibrationLoad is the fraction of the disks' time at which the cost of a range read is measured.
	calibrationLoad = 0.3
)

// diskOptions are the flags of a run on modelled hard disks.
type diskOptions struct {
	isModelled               bool
	revision, writerRevision string
	hasDefaultCache          bool
	// slowdown divides the speed of disks and links once the files of an idle scenario are stored.
	slowdown        float64
	repairCoreCount float64
	parameters      harddisk.Parameters
	roundTrip       time.Duration
	// clientLoad is the fraction of the disks' time that the clients use.
	clientLoad    float64
	transferCount int
	// writerBuild is nil without a writerRevision.
	build, writerBuild *modelbuild.Build
}

// completeDiskOptions sets what -disks implies, and validates the result.
func (o *options) completeDiskOptions() error {
	if o.links.isLimited() || o.disks.clientLoad <= 0 || o.disks.transferCount <= 0 || o.disks.slowdown <= 0 {
		return errors.New("-disks needs a positive -disk-load, -transfers and -slowdown, and no -link-rate")
	}
	o.usesGateways, o.readsRanges = true, true
	serverBytes := float64(o.dataset.ObjectCount) * o.getMeanFileSize() * writeExpansion / float64(o.groupCount*topology.NewConfig(nil).Shape.GroupSize)
	o.disks.hasDefaultCache = o.disks.parameters.CacheBytes == 0
	o.disks.parameters.CacheBytes = cmp.Or(o.disks.parameters.CacheBytes, max(minCacheBytes, int64(cachedDataShare*serverBytes)))
	return o.disks.parameters.Validate()
}

func runOnModelledDisks(ctx context.Context, options *options) error {
	directory, err := os.MkdirTemp("", "coset-model-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	disks := &options.disks
	if disks.build, err = modelbuild.BuildRevision(ctx, directory, disks.revision); err != nil {
		return err
	}
	if disks.writerRevision != "" {
		writerDirectory := filepath.Join(directory, "writer")
		if err = os.Mkdir(writerDirectory, 0o755); err == nil {
			disks.writerBuild, err = modelbuild.BuildRevision(ctx, writerDirectory, disks.writerRevision)
		}
		if err != nil {
			return err
		}
	}
	results := diskResults{
		Revision: disks.revision, WriterRevision: disks.writerRevision, Slowdown: disks.slowdown,
		GroupCount: options.groupCount, Dataset: options.dataset, Disk: disks.parameters, RoundTripMs: disks.roundTrip.Seconds() * 1000,
	}
	if err = runEachScenario(ctx, options, func(report any) error {
		results.Scenarios = append(results.Scenarios, report)
		return nil
	}); err != nil {
		results.Error = err.Error()
	}
	return errors.Join(err, json.NewEncoder(os.Stdout).Encode(results))
}

func (o *options) getMeanFileSize() float64 { return float64(o.dataset.MinSize+o.dataset.MaxSize) / 2 }

func (t *testbed) getServerConfigPath(server topology.ServerID) string {
	return filepath.Join(t.cluster.GetServerDirectory(server), provision.ServerConfigFileName)
}

// getGatewayConfigPath returns one file per zone if the processes have models, because these are selected by that path.
func (t *testbed) getGatewayConfigPath(zone int) string {
	if !t.disks.isModelled {
		return t.cluster.GetClientConfigPath()
	}
	return filepath.Join(t.cluster.GetDirectory(), fmt.Sprintf("gateway-%d.toml", zone))
}

// writeModelSettings gives each server a disk, and each server and gateway the round trip to the other zones.
func (t *testbed) writeModelSettings() error {
	config, err := t.cluster.ReadConfig()
	if err != nil {
		return err
	}
	clientConfig, err := os.ReadFile(t.cluster.GetClientConfigPath())
	errs := []error{err}
	for zone := range config.Shape.ZoneCount {
		settings := instrument.Settings{Disk: t.disks.parameters, RoundTrip: t.disks.roundTrip}
		var localServers []topology.ServerID
		for _, server := range config.ListServers() {
			if config.FindGroup(server.Group).Zone == zone {
				localServers = append(localServers, server)
			} else if t.disks.roundTrip > 0 {
				address, _ := config.GetAddress(server)
				settings.RemoteAddresses = append(settings.RemoteAddresses, address)
			}
		}
		path := t.getGatewayConfigPath(zone)
		errs = append(errs, os.WriteFile(path, clientConfig, 0o644), instrument.WriteSettings(path, settings))
		for _, server := range localServers {
			settings.DataDirectory = t.cluster.GetDataDirectory(server)
			errs = append(errs, instrument.WriteSettings(t.getServerConfigPath(server), settings))
		}
	}
	return errors.Join(errs...)
}

// newWriter returns the workload that stores the files of a rebuild, through gateways of the writer's revision if there is one.
func (t *testbed) newWriter() (*bench.Workload, error) {
	if t.disks.writerBuild == nil {
		return t.workload, nil
	}
	stores := make([]bench.Store, zoneCount)
	for zone := range stores {
		var err error
		// For its MD5, 790e806 would read every part back.
		if stores[zone], err = t.startGatewayProgram(t.disks.writerBuild.GetExecutable(), zone, "--md5-size-limit", "1MB"); err != nil {
			return nil, err
		}
	}
	return bench.NewWorkload(t.dataset, stores...)
}

// applySlowdown slows the models of the running servers and of later ones. To them, the host then has faster cores.
func (t *testbed) applySlowdown() error {
	disks := &t.disks
	disks.parameters.SeeksPerSecond /= disks.slowdown
	disks.parameters.BytesPerSecond /= disks.slowdown
	disks.parameters.PageLifetime = time.Duration(float64(disks.parameters.PageLifetime) * disks.slowdown)
	disks.roundTrip = time.Duration(float64(disks.roundTrip) * disks.slowdown)
	errs := []error{t.writeModelSettings()}
	for _, server := range t.config.ListServers() {
		errs = append(errs, instrument.SetSpeed(t.getServerConfigPath(server), instrument.Settings{Disk: disks.parameters, RoundTrip: disks.roundTrip}))
	}
	return errors.Join(errs...)
}

func (t *testbed) dropCaches() error {
	var servers errgroup.Group
	for _, server := range t.config.ListServers() {
		servers.Go(func() error { return instrument.DropCache(t.getServerConfigPath(server)) })
	}
	return servers.Wait()
}

// calibrateDiskLoad returns load at the rate that takes the clients' share of the mean disk's time.
func (t *testbed) calibrateDiskLoad(ctx context.Context, load bench.Load) (bench.Load, error) {
	// A read costs each of at most 75 disks a seek or more, so the first run is below saturation. It opens the connections.
	load.Rate = calibrationLoad / 2 * t.disks.parameters.SeeksPerSecond * float64(t.groupCount) / zoneCount
	if err := t.dropCaches(); err != nil {
		return load, err
	}
	for range 3 {
		sample := load
		sample.Duration = calibrationDuration
		phase, err := t.measurePhase(ctx, "calibration", func() (*bench.Result, error) { return t.workload.Run(ctx, sample) })
		if err != nil {
			return load, err
		}
		busySeconds := phase.Consumption.Disks.Utilization * phase.Consumption.Seconds
		load.Rate = calibrationLoad * float64(phase.Reads.Count) / busySeconds
	}
	load.Rate *= t.disks.clientLoad / calibrationLoad
	log.Printf("%.0f ranges/s take %.0f%% of the disks' time", load.Rate, 100*t.disks.clientLoad)
	return load, nil
}
