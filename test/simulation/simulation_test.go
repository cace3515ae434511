package simulation

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/memdisk"
	"github.com/tinmoor/coset/internal/config"
	"github.com/tinmoor/coset/internal/server"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

// property is a class of promises. A violation is printed as "violation of PROPERTY: details".
type property string

const (
	safety         property = "safety"
	liveness       property = "liveness"
	statusAccuracy property = "status-accuracy"
)

// activePeriod is how long after a fault the clients and the monitor run at their high rates.
const activePeriod = 8 * time.Second

// simulation is one run of a scenario. Only the test's goroutine injects faults and uses random.
type simulation struct {
	*clustertest.Cluster
	test     *testing.T
	scenario scenario
	config   *topology.Config
	logger   *slog.Logger
	random   *rand.Rand
	workload *workload
	// destroyed holds the servers that have lost their disks and stay down until they are replaced.
	destroyed map[topology.ServerID]bool
	// episodeImages holds every disk at the start of the episode. It is nil after a restore, which forbids older catalogs.
	episodeImages map[topology.ServerID]memdisk.Image
	// spares is empty unless an episode needs them.
	spares []topology.ServerID
	// trigger is set while renewUntilStep waits. runRenewalRequests acts only while areRoundsEnabled is set.
	trigger          *atomic.Pointer[stepTrigger]
	areRoundsEnabled atomic.Bool

	// stepCount counts the injected faults and the operator's actions.
	stepCount atomic.Int64
	// isStopping is set while servers stop cleanly. They may still answer, but no snapshot counts them.
	isStopping atomic.Bool
	// liars is set from the first lie until the cluster has recovered from the last.
	liars atomic.Pointer[[]topology.ServerID]
	// hasHadLiars stays set, because a wrong share that liars have rebuilt outlasts them.
	hasHadLiars atomic.Bool
	// replaceableSegments holds the IDs of the segments that may have wrong shares.
	replaceableSegments sync.Map
	// mutex guards the fields below.
	mutex        sync.Mutex
	lastStepTime time.Time
	// nextStep is closed by the next step.
	nextStep chan struct{}
	// diskFaults holds the present faults of disks.
	diskFaults map[topology.ServerID]diskFault
	// diskChangeTimes holds when each server's disk was last wiped, rolled back or faulty.
	diskChangeTimes map[topology.ServerID]time.Time
	// faultyDiskServers holds the servers whose disks have ever had a fault.
	faultyDiskServers map[topology.ServerID]bool
	// outages holds the stopped servers that have their disks.
	outages map[topology.ServerID]outage
	// restoreCount counts the restores of the catalog, each of which starts a new history.
	restoreCount int
}

// runScenario runs scenario and returns its virtual duration and its number of checked operations. logger receives the steps and the servers' logs.
func runScenario(t *testing.T, scenario scenario, logger *slog.Logger, outputDirectory string) (summary string) {
	options := scenario.clusterOptions
	options.Logger = logger
	trigger := new(atomic.Pointer[stepTrigger])
	if scenario.renews {
		options.ConfigureServer = func(id topology.ServerID, settings *config.Server, serverOptions *server.Options) {
			scenario.clusterOptions.ConfigureServer(id, settings, serverOptions)
			serverOptions.Tap = func(event transport.TapEvent) { trigger.Load().observeMessage(event) }
		}
	}
	clustertest.Run(t, options, func(t *testing.T, cluster *clustertest.Cluster) {
		s := &simulation{
			Cluster: cluster, test: t, scenario: scenario, config: cluster.GetConfig(), logger: logger,
			random: rand.New(rand.NewPCG(scenario.seed, 1)), destroyed: map[topology.ServerID]bool{}, nextStep: make(chan struct{}),
			diskFaults: map[topology.ServerID]diskFault{}, diskChangeTimes: map[topology.ServerID]time.Time{},
			faultyDiskServers: map[topology.ServerID]bool{}, outages: map[topology.ServerID]outage{}, trigger: trigger,
			spares: slices.DeleteFunc(cluster.ResolveTargets(clustertest.AllServers), func(id topology.ServerID) bool { return !id.IsSpare() }),
		}
		startTime := time.Now()
		s.workload = newWorkload(s)
		defer func() {
			summary = fmt.Sprintf("virtual=%s operations=%d", time.Since(startTime).Round(time.Second), s.workload.operationCount.Load())
			if err := s.workload.history.Check(outputDirectory); err != nil {
				s.reportViolation(safety, "%v", err)
			}
		}()
		s.runWithClients(s.runEpisodes)
		s.checkReplicasEqual()
	})
	return summary
}

// runWithClients calls run while the clients and the monitor work.
func (s *simulation) runWithClients(run func()) {
	ctx, cancel := context.WithCancel(s.test.Context())
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer cancel()
	for index := range s.workload.clients {
		tasks.Go(func() { s.workload.runClient(ctx, index) })
		tasks.Go(func() { s.workload.runObserver(ctx, index) })
	}
	tasks.Go(func() { newMonitor(s).run(ctx) })
	if s.scenario.renews {
		tasks.Go(func() { s.runRenewalRequests(ctx) })
	}
	run()
}

func (s *simulation) runEpisodes() {
	s.recordStep("start %s", s.scenario)
	if s.scenario.startsWithoutZone {
		s.destroyServers(s.listZoneServers(s.random.IntN(s.config.Shape.ZoneCount)))
		s.requireWithin(failoverTimeout, s.workload.putArchiveObject)
		s.recordCoverage("every write has a reduced dimension")
	}
	if s.drawChance(25) {
		s.stealCPUTime()
	}
	s.writeArchive(s.getBatchSize())
	for index, name := range s.scenario.episodeNames {
		// The number of draws depends on the interleaving of goroutines, which must not change the later episodes.
		s.random = rand.New(rand.NewPCG(s.scenario.seed, uint64(2+index)))
		s.recordStep("episode %s", name)
		s.episodeImages = s.CopyDisks(clustertest.AllServers)
		if s.areRoundsEnabled.Store(true); s.scenario.renews && !slices.Contains(renewalEpisodeNames, name) {
			s.renewUntilStep()
		}
		episodes[name].run(s)
		s.endTransientFaults()
		s.interruptRecovery()
		s.requireRecovery()
		if len(s.destroyed) > 0 {
			s.replaceDestroyedServers()
			s.interruptRecovery()
			s.requireRecovery()
		}
	}
	// A short episode leaves too few operations to check, so transient faults follow it.
	for s.workload.operationCount.Load() < s.scenario.minOperationCount {
		s.injectTransientFault()
		s.endTransientFaults()
		s.requireRecovery()
	}
	if s.scenario.renews {
		s.requireCompleteRenewal()
	}
	s.requireHealthyReport()
	s.requireKeptVersions()
	s.requireReadsWithoutZone()
}

// recordStep logs a fault or an operator's action, and raises the rates of the clients and the monitor. It ends the
// run if a violation has been reported.
func (s *simulation) recordStep(format string, arguments ...any) {
	s.stopAfterViolation()
	s.logger.Warn("STEP " + fmt.Sprintf(format, arguments...))
	s.stepCount.Add(1)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	close(s.nextStep)
	s.lastStepTime, s.nextStep = time.Now(), make(chan struct{})
}

// recordCoverage logs that the run has reached a boundary that the generator aims at. TestSearch counts the seeds of each.
func (s *simulation) recordCoverage(boundary string) { s.logger.Warn(coveragePrefix + boundary) }

func (s *simulation) stopAfterViolation() {
	if s.test.Failed() {
		s.test.FailNow()
	}
}

// sleepBetweenOperations sleeps for activeDelay shortly after a step, and otherwise for idleDelay or until the next
// step. It returns false once ctx has ended.
func (s *simulation) sleepBetweenOperations(ctx context.Context, activeDelay, idleDelay time.Duration) bool {
	s.mutex.Lock()
	delay, nextStep := idleDelay, s.nextStep
	if time.Since(s.lastStepTime) < activePeriod {
		delay = activeDelay
	}
	s.mutex.Unlock()
	select {
	case <-ctx.Done():
	case <-nextStep:
	case <-time.After(delay):
	}
	return ctx.Err() == nil
}

// reportViolation fails the test. Any goroutine may call it.
func (s *simulation) reportViolation(violated property, format string, arguments ...any) {
	message := fmt.Sprintf("violation of %s: %s", violated, fmt.Sprintf(format, arguments...))
	s.logger.Error(message)
	if violated != property(*ignoreFlag) {
		s.test.Error(message)
	}
}

// requireWithin reports a violation of liveness and ends the run unless check returns nil within timeout.
func (s *simulation) requireWithin(timeout time.Duration, check func() error) {
	deadline := time.Now().Add(timeout)
	for interval := 100 * time.Millisecond; ; interval = min(2*interval, 4*time.Second) {
		err := check()
		if err != nil && time.Now().After(deadline) {
			s.reportViolation(liveness, "after %s: %v", timeout, err)
		}
		if s.stopAfterViolation(); err == nil {
			return
		}
		time.Sleep(interval)
	}
}

// callCatalog repeats an administrator's request until it succeeds.
func (s *simulation) callCatalog(call func(context.Context) error) {
	s.requireWithin(time.Minute, func() error {
		ctx, cancel := context.WithTimeout(s.test.Context(), 10*time.Second)
		defer cancel()
		return call(ctx)
	})
}

func (s *simulation) requireNoError(err error) {
	s.test.Helper()
	require.NoError(s.test, err)
}
