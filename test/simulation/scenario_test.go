package simulation

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/memnet"
	"github.com/tinmoor/coset/internal/config"
	"github.com/tinmoor/coset/internal/server"
	"github.com/tinmoor/coset/internal/topology"
)

// episode is a family of fault sequences. It starts on a cluster with full redundancy and draws its own parameters.
type episode struct {
	run           func(*simulation)
	weight        int
	minGroupCount int
	// needsShortTiming is set if the episode waits for sweeps, scrubs or the retention.
	needsShortTiming bool
}

var episodes = map[string]episode{
	"rank-loss":        {(*simulation).runRankLoss, 4, 5, false},
	"move":             {(*simulation).runLossDuringMove, 4, 10, false},
	"replacement":      {(*simulation).runLossDuringReplacement, 2, 5, false},
	"zone-loss":        {(*simulation).runZoneLoss, 2, 5, false},
	"cold-start":       {(*simulation).runColdStart, 3, 5, false},
	"pending-commit":   {(*simulation).runRollbackDuringCommit, 3, 5, false},
	"restore":          {(*simulation).runRestore, 2, 5, false},
	"disk-faults":      {(*simulation).runDiskFaults, 3, 5, false},
	"transient-faults": {(*simulation).runTransientFaults, 3, 5, false},
	"partition":        {(*simulation).runPartition, 2, 5, false},
	"recovery-return":  {(*simulation).runReturnAfterRecovery, 2, 5, false},
	"restore-return":   {(*simulation).runReturnAfterRestore, 1, 5, false},
	"liars":            {(*simulation).runLiars, 4, 5, true},
	"forged-plans":     {(*simulation).runForgedPlans, 1, 10, true},
	"wrong-shares":     {(*simulation).runWrongKeyBlocks, 2, 5, true},
	"purge":            {(*simulation).runPurge, 2, 5, true},
	"late-requests":    {(*simulation).runLateRequests, 0, 5, false},
	// An episode of weight 0 runs only by name.
	"cold-start-delete":   {(*simulation).runColdStartAfterDelete, 0, 5, false},
	"sequential-shutdown": {(*simulation).runSequentialShutdown, 0, 5, false},
	"wrong-rows":          {(*simulation).runWrongRows, 0, 5, true},
	"renewal":             {(*simulation).runFaultsDuringRenewal, 0, 5, false},
	"takeover":            {(*simulation).runTakeoverDuringRenewal, 0, 5, true},
}

// renewalEpisodeNames holds the episodes that start their own rounds of renewal.
var renewalEpisodeNames = []string{"renewal", "takeover"}

// scenario is what a seed fixes before the run.
type scenario struct {
	seed           uint64
	clusterOptions clustertest.Options
	episodeNames   []string
	// startsWithoutZone destroys a zone before the first write. It returns after the first episode.
	startsWithoutZone bool
	// minOperationCount is the number of operations that the history must have.
	minOperationCount int64
	// renews starts each episode within a round of renewal, and starts further rounds after the faults.
	renews bool
}

// restartDelay is RestartSec of the systemd unit.
const restartDelay = 2 * time.Second

// shortTiming saves the CPU time of long waits, and lets sweeps, scrubs and the closing of upload epochs race with the
// faults. The time before a voter is replaced stays at its production value of one minute.
var shortTiming = topology.Timing{
	GracePeriod: time.Minute, Retention: 30 * time.Second, UploadWindow: time.Minute, SweepInterval: 20 * time.Second,
	ScrubInterval: 3 * time.Minute,
}

// generateScenario returns the scenario of seed. groupCount and episodeNames, if not zero, override the seed's choice.
// renews adds renewal to the episodes.
func generateScenario(seed uint64, groupCount int, episodeNames []string, renews bool) scenario {
	random := rand.New(rand.NewPCG(seed, 0))
	options := clustertest.Options{
		GroupCount:   drawWeighted(random, map[int]int{5: 46, 10: 46, 20: 6, 40: 2}),
		RestartDelay: restartDelay,
		ConfigureServer: func(id topology.ServerID, settings *config.Server, options *server.Options) {
			// Small objects then have shares in files of their own as well as in logs.
			if id.Slot%2 == 0 {
				options.InlineLength = 8 << 10
			}
		},
		Network: memnet.Options{
			Seed:      seed,
			ZoneDelay: drawDuration(random, 200*time.Microsecond, 20*time.Millisecond),
			Jitter:    drawDuration(random, 50*time.Microsecond, 3*time.Millisecond),
		},
	}
	if groupCount != 0 {
		options.GroupCount = groupCount
	}
	// The CPU time of a production grace period grows with the cluster.
	hasShortTiming := random.IntN(options.GroupCount/2) != 0
	if episodeNames == nil {
		episodeNames = drawEpisodeNames(random, options.GroupCount, renews)
	}
	if slices.Contains(episodeNames, "takeover") {
		options.SpareCount = 1
	}
	renews = renews || slices.ContainsFunc(episodeNames, func(name string) bool { return slices.Contains(renewalEpisodeNames, name) })
	// After a repair from rank k, a renewal waits for one scrub interval.
	if hasShortTiming || renews || slices.ContainsFunc(episodeNames, func(name string) bool { return episodes[name].needsShortTiming }) {
		options.Timing = shortTiming
	}
	toleratesLostZone := slices.Contains(
		[]string{"rank-loss", "replacement", "cold-start", "pending-commit", "transient-faults", "partition"}, episodeNames[0])
	return scenario{seed, options, episodeNames, random.IntN(5) == 0 && toleratesLostZone, 500, renews}
}

func drawEpisodeNames(random *rand.Rand, groupCount int, renews bool) (names []string) {
	weights := map[string]int{}
	for name, episode := range episodes {
		// The episodes that need short timing compare shares with copies, which a renewal makes obsolete.
		if groupCount >= episode.minGroupCount && (!renews || !episode.needsShortTiming) {
			weights[name] = episode.weight
		}
	}
	if renews {
		weights["renewal"] = 10
	}
	for range 1 + random.IntN(max(1, 15/groupCount)) {
		names = append(names, drawWeighted(random, weights))
	}
	return names
}

func (s scenario) String() string {
	timing := "production"
	if s.clusterOptions.Timing == shortTiming {
		timing = "short"
	}
	episodes := strings.Join(s.episodeNames, ",")
	if s.startsWithoutZone {
		episodes += " without-zone"
	}
	if s.renews {
		episodes += " with-renewals"
	}
	return fmt.Sprintf("seed=%d groups=%d timing=%s episodes=%s", s.seed, s.clusterOptions.GroupCount, timing, episodes)
}

// drawWeighted returns a key of weights with a probability proportional to its value.
func drawWeighted[Key int | string](random *rand.Rand, weights map[Key]int) Key {
	var keys []Key
	for _, key := range slices.Sorted(maps.Keys(weights)) {
		keys = append(keys, slices.Repeat([]Key{key}, weights[key])...)
	}
	return drawElement(random, keys)
}

func drawElement[Element any](random *rand.Rand, elements []Element) Element {
	return elements[random.IntN(len(elements))]
}

// drawSubset returns up to count distinct elements, in random order.
func drawSubset[Element any](random *rand.Rand, elements []Element, count int) []Element {
	shuffled := slices.Clone(elements)
	random.Shuffle(len(shuffled), func(a, b int) { shuffled[a], shuffled[b] = shuffled[b], shuffled[a] })
	return shuffled[:max(0, min(count, len(shuffled)))]
}

// drawDuration returns a duration whose logarithm is uniform, so that every order of magnitude is equally likely.
func drawDuration(random *rand.Rand, lowest, highest time.Duration) time.Duration {
	return time.Duration(float64(lowest) * math.Pow(float64(highest)/float64(lowest), random.Float64()))
}

func (s *simulation) drawChance(percent int) bool { return s.random.IntN(100) < percent }

func (s *simulation) sleepBetween(lowest, highest time.Duration) {
	time.Sleep(drawDuration(s.random, lowest, highest))
}
