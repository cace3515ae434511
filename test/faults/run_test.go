//go:build unix

package faults

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var (
	longFlag         = flag.Bool("long", false, "run the campaign, the sweeps and the mutation checks")
	seedsFlag        = flag.String("seeds", "", "comma-separated seeds of TestCampaign (default 1 to 20)")
	durationFlag     = flag.Duration("duration", 0, "time that each seed injects faults (default: until it has 50 faults and 50,000 checked operations)")
	noClockJumpsFlag = flag.Bool("no-clock-jumps", false, "omit clock jumps, which need a rebuild of the standard library")
	binariesFlag     = flag.String("binaries", "", "directory that keeps the built binaries between runs")
	groupsFlag       = flag.Int("groups", 0, "number of groups in TestCampaign (default: 5 or 10, by seed)")
	renewalsFlag     = flag.Bool("renewals", false, "renew all shares continually during the faults")
	faultsFlag       = flag.String("faults", "", "comma-separated faults that TestCampaign injects in place of random ones")
)

const (
	defaultSeedCount      = 20
	faultCountPerSeed     = 50
	operationCountPerSeed = 50_000
)

func skipIfShort(t *testing.T) {
	if testing.Short() {
		t.Skip("starts 75 processes")
	}
}

func requireLongRun(t *testing.T) {
	if !*longFlag {
		t.Skip("needs -long; see make faults")
	}
}

// getVariant spreads the seeds over the server binaries, the aggregation shapes and the cluster sizes.
func getVariant(seed uint64) variant {
	groupCount := 5
	if seed/4%3 == 1 {
		groupCount = 10
	}
	return variant{HasHooks: seed%2 == 1, IsPaced: seed%5 == 0 && groupCount == 5, GroupCount: cmp.Or(*groupsFlag, groupCount)}
}

func parseSeeds(t *testing.T) (seeds []uint64) {
	for text := range strings.FieldsFuncSeq(*seedsFlag, func(character rune) bool { return character == ',' || character == ' ' }) {
		seed, err := strconv.ParseUint(text, 10, 64)
		require.NoError(t, err, "-seeds")
		seeds = append(seeds, seed)
	}
	for seed := uint64(1); *seedsFlag == "" && seed <= defaultSeedCount; seed++ {
		seeds = append(seeds, seed)
	}
	return seeds
}

// sortSeedsByDuration puts the longest seeds first, so that few cores are idle while the last ones end. Hooks add kinds of fault.
func sortSeedsByDuration(seeds []uint64) []uint64 {
	estimateDuration := func(seed uint64) int {
		if getVariant(seed).HasHooks {
			return getVariant(seed).GroupCount + 1
		}
		return getVariant(seed).GroupCount
	}
	return slices.SortedStableFunc(slices.Values(seeds), func(a, b uint64) int { return estimateDuration(b) - estimateDuration(a) })
}

// TestShortCampaign is the seeded run of every `go test`.
func TestShortCampaign(t *testing.T) {
	skipIfShort(t)
	c := startCampaign(t, buildExecutables(t, false), variant{GroupCount: 5, HasHooks: true}, 1)
	c.runNamedFaults("partition:leader", "power-loss:all", "rollback:leader", "crash-at-repair-step:group+2", "pause:leader-group+2")
	c.finish()
}

func TestCampaign(t *testing.T) {
	requireLongRun(t)
	t.Parallel()
	built := buildExecutables(t, !*noClockJumpsFlag)
	var mutex sync.Mutex
	totals := map[string]int64{}
	t.Cleanup(func() {
		for _, name := range slices.Sorted(maps.Keys(totals)) {
			fmt.Fprintf(t.Output(), "%-50s %d\n", name, totals[name])
		}
	})
	var subtests []clusterTest
	for _, seed := range sortSeedsByDuration(parseSeeds(t)) {
		runSeed := func(t *testing.T) {
			c := startCampaign(t, built, getVariant(seed), seed)
			if startTime := time.Now(); *faultsFlag != "" {
				c.runNamedFaults(strings.Split(*faultsFlag, ",")...)
			} else if *durationFlag > 0 {
				c.runRandomFaults(func() bool { return time.Since(startTime) > *durationFlag })
			} else {
				c.runRandomFaults(func() bool {
					return c.countFaults() >= max(faultCountPerSeed, len(c.listFaults())) && c.checkedCount.Load() >= operationCountPerSeed
				})
			}
			c.finish()
			c.checkGarbageCollection()
			c.logEvent("%d faults, %d acknowledged changes, %d unknown outcomes", c.countFaults(), c.acknowledgedCount.Load(), c.unknownCount.Load())
			mutex.Lock()
			defer mutex.Unlock()
			for name, count := range c.faultCounts {
				totals["fault "+strings.Split(name, ":")[0]] += int64(count)
			}
			for name, count := range map[string]int64{
				"seeds completed": 1, "faults": int64(c.countFaults()), "checked operations": c.checkedCount.Load(),
				"acknowledged changes": c.acknowledgedCount.Load(), "unknown outcomes": c.unknownCount.Load(),
				"refusals": c.refusedCount.Load(), "verified bytes": c.verifiedBytes.Load(),
			} {
				totals["total "+name] += count
			}
		}
		subtests = append(subtests, clusterTest{fmt.Sprint("seed=", seed), getVariant(seed).GroupCount, runSeed})
	}
	runClusterTests(t, subtests)
}

// TestSweeps crashes at every step in turn, where the campaign draws steps at random.
func TestSweeps(t *testing.T) {
	requireLongRun(t)
	t.Parallel()
	built := buildExecutables(t, false)
	var subtests []clusterTest
	for name, sweep := range map[string]func(*campaign){
		"disk-operations": func(c *campaign) {
			// A recovery, a vote and a few writes take fewer operations than this on every server.
			for number := int64(1); number <= 60; number++ {
				c.logEvent("power loss of all servers at disk operation %d", number)
				c.crashAtDiskOperation(c.config.ListServers(), number)
				c.waitForAcknowledgement()
			}
		},
		"repair-steps": func(c *campaign) {
			for _, step := range listRepairSteps() {
				c.waitBeforeDataLoss()
				c.crashAtRepairStep(groupPlusTwo.selectTargets(c.faultCluster), step)
			}
		},
		"client-messages": func(c *campaign) {
			// The number of messages varies with the file's size, so the sweep ends after several complete puts.
			number := 1
			for completeCount := 0; completeCount < 10; number++ {
				if c.crashClientAtMessage(number) {
					completeCount++
				}
			}
			c.logEvent("crashed the client at messages 1 to %d", number-1)
		},
	} {
		subtests = append(subtests, clusterTest{name, 5, func(t *testing.T) {
			c := startCampaign(t, built, variant{GroupCount: 5, HasHooks: true}, 1)
			sweep(c)
			c.finish()
			c.checkGarbageCollection()
		}})
	}
	runClusterTests(t, subtests)
}
