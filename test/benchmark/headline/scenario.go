package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tinmoor/coset/internal/bench"
	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/wait"
)

const (
	zipfExponent               = 0.99
	minRangeSize, maxRangeSize = 4000, 1 << 20
	// lateReturnDelay is the time from the start of the moves to the return of their group.
	lateReturnDelay = 5 * time.Second
	// warmUpDuration of load precedes the healthy period, which the aftermath of the initial writes would otherwise slow.
	warmUpDuration = 8 * time.Second
	// saturationDuration is the length of the closed loop that measures the highest rate.
	saturationDuration = 8 * time.Second
	// processorSearchTimeout is enough to ask about 200 servers, of which 1 in 15 is a processing node while jobs run.
	processorSearchTimeout = 600 * time.Millisecond
)

// scenario describes one loss and the load during it.
type scenario struct {
	// losesGroup loses a whole group, and serverCount servers of other groups. These return with empty disks when the group's move is due.
	losesGroup  bool
	serverCount int
	// losesLeader selects the group of the catalog leader. Otherwise the leader survives.
	losesLeader bool
	// isFrozen stops the group's processes and leaves their connections open.
	isFrozen bool
	// isInPlace returns the group at once with empty disks, so that nothing moves. It always applies to a zone with one group.
	isInPlace bool
	// returnsLate returns the group with empty disks as well, once its moves have begun.
	returnsLate bool
	// isUnrepaired pauses repair for a window as long as the healthy period, which shows what the loss alone costs a read.
	isUnrepaired bool
	// killsProcessors kills and restarts a processing node every crashInterval of the rebuild.
	killsProcessors bool

	isIdle, isColdScan bool
	// doublesLoad halves the rate from the loss until half of the group is rebuilt. The window is the time after that.
	doublesLoad bool
	// saturationShare, if not zero, sets the rate to this fraction of the measured highest rate.
	saturationShare float64
}

var scenarios = map[string]scenario{
	"zipf":        {losesGroup: true, serverCount: 2},
	"cold":        {losesGroup: true, serverCount: 2, isColdScan: true},
	"saturation":  {losesGroup: true, serverCount: 2, saturationShare: 0.7},
	"leader":      {losesGroup: true, serverCount: 2, losesLeader: true},
	"frozen":      {losesGroup: true, serverCount: 2, isFrozen: true},
	"crashes":     {losesGroup: true, serverCount: 2, killsProcessors: true},
	"in-place":    {losesGroup: true, serverCount: 2, isInPlace: true},
	"late-return": {losesGroup: true, serverCount: 2, returnsLate: true},
	"doubling":    {losesGroup: true, serverCount: 2, doublesLoad: true},
	"unrepaired":  {losesGroup: true, serverCount: 2, isUnrepaired: true},
	"idle-group":  {losesGroup: true, isIdle: true},
	"idle-server": {serverCount: 1, isIdle: true},
	"server":      {serverCount: 1},

	"idle-crashes":      {losesGroup: true, isIdle: true, killsProcessors: true},
	"idle-group-plus-2": {losesGroup: true, serverCount: 2, isIdle: true},
}

// trial is one run of a scenario.
type trial struct {
	*testbed
	scenario
	group        topology.GroupID
	servers      []topology.ServerID
	lostAt       time.Time
	timeline     timeline
	isLoadHalved atomic.Bool
	// processorCrashCount counts those of crashCount that ended a job of a processing node.
	crashCount, processorCrashCount int
}

func (t *testbed) runScenario(ctx context.Context, name string) (*report, error) {
	trial := &trial{testbed: t, scenario: scenarios[name]}
	if trial.isIdle && (t.network != nil || t.disks.isModelled) {
		t.healthyDuration = 0
	}
	if t.disks.isModelled {
		if err := t.dropCaches(); err != nil {
			return nil, err
		}
	}
	if t.disks.isModelled && trial.isIdle {
		if err := t.applySlowdown(); err != nil {
			return nil, err
		}
	}
	load, err := trial.selectLoad(ctx)
	if err != nil {
		return nil, err
	}
	loadContext, stopLoad := context.WithCancel(ctx)
	var result *bench.Result
	var loadErr error
	var loading sync.WaitGroup
	defer loading.Wait()
	defer stopLoad()
	if !trial.isIdle {
		loading.Go(func() { result, loadErr = t.workload.Run(loadContext, load) })
	}
	report := &report{Scenario: name, ServerCount: t.config.CountServers(), Dataset: t.dataset, Rate: load.Rate}
	if err := trial.measureLoss(ctx, report); err != nil {
		return nil, err
	}
	stopLoad()
	loading.Wait()
	if loadErr != nil {
		return nil, loadErr
	}
	report.addLatencies(result, trial)
	if trial.isUnrepaired {
		return report, nil
	}
	// The end of the window comes from the groups' reports, so the servers themselves must confirm it.
	start := time.Now()
	if err := t.waitUntilHealthy(ctx); err != nil {
		return nil, err
	}
	report.ConfirmationSeconds = time.Since(start).Seconds()
	return report, writePlot(t.outputDirectory, report, result, trial)
}

func (t *trial) selectLoad(ctx context.Context) (bench.Load, error) {
	load := bench.Load{ReadShare: t.readShare, ZipfExponent: zipfExponent, ColdScan: t.isColdScan, Rate: t.rate}
	if t.isIdle {
		return bench.Load{}, nil
	}
	if t.readsRanges {
		load.ReadShare, load.MinRangeSize, load.MaxRangeSize = 1, minRangeSize, maxRangeSize
	}
	load.GetRateFactor = func() float64 {
		if t.isLoadHalved.Load() {
			return 0.5
		}
		return 1
	}
	if t.network != nil {
		return t.calibrateLinkLoad(ctx, load)
	}
	if t.disks.isModelled {
		return t.calibrateDiskLoad(ctx, load)
	}
	if t.saturationShare == 0 {
		return load, nil
	}
	closedLoop := load
	closedLoop.Rate, closedLoop.Concurrency, closedLoop.Duration = 0, t.getConcurrency(), saturationDuration
	result, err := t.workload.Run(ctx, closedLoop)
	if err != nil {
		return load, err
	}
	highestRate := result.Reads.PerSecond + result.Writes.PerSecond
	log.Printf("saturation is %.0f files/s", highestRate)
	load.Rate = t.saturationShare * highestRate
	return load, result.GetError()
}

// measureLoss waits out the healthy period, causes the loss, and returns at full redundancy.
func (t *trial) measureLoss(ctx context.Context, report *report) error {
	start := t.readUsage(ctx)
	var healthy *catalog.Status
	if err := t.watchStatus(ctx, func(status *catalog.Status) bool {
		healthy = status
		return time.Since(start.time) >= warmUpDuration+t.healthyDuration
	}); err != nil {
		return err
	}
	t.selectServersToFail(healthy)
	if t.isUnrepaired {
		if err := t.runAdminCommand(ctx, "repair", "pause"); err != nil {
			return err
		}
	}
	before := t.readUsage(ctx)
	if err := t.injectLoss(ctx); err != nil {
		return err
	}
	faultContext, stopFaults := context.WithCancel(ctx)
	var replaceErr, crashErr error
	var faults sync.WaitGroup
	faults.Go(func() { replaceErr = t.replaceServers(ctx) })
	if t.killsProcessors {
		faults.Go(func() { crashErr = t.crashProcessors(faultContext, healthy.Map) })
	}
	var series [][]diskSample
	if t.disks.isModelled {
		faults.Go(func() { series = t.sampleTargets(faultContext) })
	}
	err := t.followRebuild(ctx, healthy)
	stopFaults()
	faults.Wait()
	if err := errors.Join(err, replaceErr, crashErr); err != nil {
		return err
	}
	repairingGroups := map[topology.GroupID]bool{}
	for _, server := range t.servers {
		repairingGroups[server.Group] = true
	}
	after := t.readUsage(ctx)
	report.Healthy, report.Window = computeConsumption(start, before, nil), computeConsumption(before, after, repairingGroups)
	if t.network != nil {
		report.Links = t.computeLinkReport(start, before, after)
	}
	report.addRebuild(t)
	for _, server := range after.servers {
		report.PeakResidentBytes = max(report.PeakResidentBytes, server.peakResidentBytes)
	}
	if t.disks.isModelled {
		report.Disks = t.computeDiskRebuildReport(report, series, listWork(start, before), listWork(before, after))
	}
	return nil
}

// selectServersToFail picks the servers from groups that share a placement with the lost group.
func (t *trial) selectServersToFail(status *catalog.Status) {
	random := rand.New(rand.NewPCG(t.lossSeed, 0))
	placement := status.Map.Placements[random.IntN(len(status.Map.Placements))]
	groups := slices.DeleteFunc(slices.Clone(placement.Groups), func(group topology.GroupID) bool { return group == status.Leader.Group })
	t.group = groups[0]
	if t.losesLeader {
		t.group = status.Leader.Group
		groups = slices.DeleteFunc(groups, func(group topology.GroupID) bool {
			return t.config.FindGroup(group).Zone == t.config.FindGroup(t.group).Zone
		})
	}
	t.isInPlace = t.isInPlace || len(t.config.ListZoneGroups(t.config.FindGroup(t.group).Zone)) == 1
	for _, group := range groups[1:][:t.serverCount] {
		t.servers = append(t.servers, topology.ServerID{Group: group, Slot: uint8(random.IntN(t.config.Shape.GroupSize))})
	}
}

func (t *trial) listServerNames() []string {
	var names []string
	for _, server := range t.servers {
		names = append(names, server.String())
	}
	return names
}

func (t *trial) injectLoss(ctx context.Context) error {
	targets := t.listServerNames()
	if t.losesGroup && !t.isFrozen {
		targets = append(targets, t.group.String())
	}
	log.Printf("killing %v", targets)
	t.lostAt = time.Now()
	t.isLoadHalved.Store(t.doublesLoad)
	if t.isFrozen {
		log.Printf("freezing %s", t.group)
		if err := t.cluster.Pause(ctx, t.group.String()); err != nil {
			return err
		}
	}
	return t.cluster.Kill(ctx, targets...)
}

// replaceServers starts the lost servers, and a group that is rebuilt in place, with empty disks.
func (t *trial) replaceServers(ctx context.Context) error {
	targets, delay := t.listServerNames(), catalog.GroupReportTimeout+t.gracePeriod
	if t.losesGroup && t.isInPlace {
		targets, delay = append(targets, t.group.String()), 0
	}
	if t.returnsLate && !t.isInPlace {
		targets, delay = append(targets, t.group.String()), delay+lateReturnDelay
	}
	if len(targets) == 0 {
		return nil
	}
	if err := errors.Join(t.cluster.Kill(ctx, targets...), t.cluster.Wipe(targets...), wait.Sleep(ctx, delay)); err != nil {
		return err
	}
	return t.cluster.Start(ctx, targets...)
}

// crashProcessors kills one server per crashInterval of the rebuild, and starts it again, until ctx ends. The server is the
// processing node of a job or, if processorSearchTimeout finds none, any server that the jobs may use.
func (t *trial) crashProcessors(ctx context.Context, clusterMap *topology.Map) error {
	var candidates []topology.ServerID
	for _, placement := range clusterMap.Placements {
		if placement.HasGroup(t.group) {
			candidates = append(candidates, placement.ListServers(t.config)...)
		}
	}
	candidates = slices.DeleteFunc(candidates, func(server topology.ServerID) bool {
		return server.Group == t.group || slices.Contains(t.servers, server)
	})
	_ = wait.Sleep(ctx, catalog.GroupReportTimeout+t.gracePeriod)
	for searchStart := time.Now(); wait.Sleep(ctx, 2*time.Millisecond) == nil; {
		server := candidates[rand.N(len(candidates))]
		statistics, err := t.fetchStatistics(ctx, server)
		if err != nil || statistics.ProcessingJobCount == 0 && time.Since(searchStart) < processorSearchTimeout {
			continue
		}
		restartContext := context.WithoutCancel(ctx)
		if err := errors.Join(t.cluster.Kill(restartContext, server.String()), t.cluster.Start(restartContext, server.String())); err != nil {
			return fmt.Errorf("restart the processing node %s: %w", server, err)
		}
		t.crashCount++
		t.processorCrashCount += min(1, statistics.ProcessingJobCount)
		_ = wait.Sleep(ctx, t.crashInterval-time.Since(searchStart))
		searchStart = time.Now()
	}
	return nil
}
