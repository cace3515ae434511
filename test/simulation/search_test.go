package simulation

import (
	"bytes"
	"cmp"
	"context"
	"flag"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

var (
	seedsFlag  = flag.String("seeds", "", "the seeds of TestSearch: 7, 1-2000, or several of those with commas")
	jobsFlag   = flag.Int("jobs", runtime.GOMAXPROCS(0), "the number of seeds that run at once, each on one core and in up to 4 GB")
	outputFlag = flag.String("output", "",
		"the directory for the logs of failed seeds (default: coset-simulation in the temporary directory)")
	failFastFlag = flag.Bool("stop", false, "stop the search at the first failed seed")
	groupsFlag   = flag.Int("groups", 0, "replaces each seed's number of groups")
	episodesFlag = flag.String("episodes", "", "replaces each seed's episodes: names with commas")
	ignoreFlag   = flag.String("ignore", "", "a property whose violations fail no seed, so that they hide no others: honesty")
	seedFlag     = flag.Uint64("seed", 0, "the seed of TestSeed, which prints the whole log")
)

// seedTimeout is the real time after which a seed counts as hung.
const seedTimeout = 40 * time.Minute

func generateScenarioWithFlags(t *testing.T, seed uint64) scenario {
	var names []string
	for name := range strings.FieldsFuncSeq(*episodesFlag, func(character rune) bool { return character == ',' }) {
		require.Contains(t, episodes, name)
		names = append(names, name)
	}
	return generateScenario(seed, *groupsFlag, names)
}

func getOutputDirectory(t *testing.T) string {
	directory := cmp.Or(*outputFlag, filepath.Join(os.TempDir(), "coset-simulation"))
	require.NoError(t, os.MkdirAll(directory, 0o755))
	return directory
}

// TestSeed runs one seed in this process.
func TestSeed(t *testing.T) {
	if *seedFlag == 0 {
		t.Skip("needs -seed")
	}
	logger := slog.New(slog.NewTextHandler(os.Stdout, &slog.HandlerOptions{ReplaceAttr: shortenTime}))
	duration := runScenario(t, generateScenarioWithFlags(t, *seedFlag), logger, getOutputDirectory(t))
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	fmt.Printf("virtual=%s memory=%dMB\n", duration.Round(time.Second), memory.Sys/1e6)
}

func shortenTime(_ []string, attribute slog.Attr) slog.Attr {
	if attribute.Key == slog.TimeKey && attribute.Value.Kind() == slog.KindTime {
		return slog.String(slog.TimeKey, attribute.Value.Time().Format("15:04:05.000"))
	}
	return attribute
}

// TestSearch runs each seed in a process of its own, so that a panic ends only that seed, and prints one line for each.
func TestSearch(t *testing.T) {
	if *seedsFlag == "" {
		t.Skip("needs -seeds; run make simulate")
	}
	seeds, err := parseSeeds(*seedsFlag)
	require.NoError(t, err)
	var runs errgroup.Group
	var failureCount atomic.Int64
	coverage := &coverageCounts{seedCounts: map[string]int{}}
	defer coverage.printCounts()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	runs.SetLimit(*jobsFlag)
	for _, seed := range seeds {
		scenario, directory := generateScenarioWithFlags(t, seed), getOutputDirectory(t)
		runs.Go(func() error {
			hasFailed, err := runSeedProcess(ctx, scenario, directory, coverage)
			if hasFailed && failureCount.Add(1) > 0 && *failFastFlag {
				stop()
			}
			return err
		})
	}
	require.NoError(t, runs.Wait())
	require.Zero(t, failureCount.Load(), "the number of failed seeds, of %d", len(seeds))
}

var (
	failurePattern  = regexp.MustCompile(`(?m)^ +\w+\.go:\d+: (violation of .*)|^((?:panic|fatal error): .*)|^\s+Error:\s+(.*)`)
	durationPattern = regexp.MustCompile(`virtual=\S+ memory=\S+`)
)

// runSeedProcess prints the result of scenario, unless ctx ends first. It keeps the log of a failure in outputDirectory.
func runSeedProcess(ctx context.Context, scenario scenario, outputDirectory string, coverage *coverageCounts) (hasFailed bool, err error) {
	command := exec.CommandContext(ctx, os.Args[0], "-test.run=^TestSeed$", "-test.timeout="+seedTimeout.String(), "-output="+outputDirectory,
		fmt.Sprint("-seed=", scenario.seed), fmt.Sprint("-groups=", *groupsFlag), "-episodes="+*episodesFlag, "-ignore="+*ignoreFlag)
	// Virtual time advances only when every goroutine is blocked, so more threads would mostly spin.
	command.Env = append(os.Environ(), "GOMAXPROCS=1", "GOGC=300", "GOMEMLIMIT=3500MiB")
	output, err := command.CombinedOutput()
	if ctx.Err() != nil {
		return false, nil
	}
	if command.ProcessState == nil {
		return false, err
	}
	coverage.addLog(output)
	cpuTime := (command.ProcessState.UserTime() + command.ProcessState.SystemTime()).Round(time.Second)
	if err == nil {
		fmt.Printf("ok   %s %s cpu=%s\n", scenario, durationPattern.Find(output), cpuTime)
		return false, nil
	}
	cause, logPath := err.Error(), filepath.Join(outputDirectory, fmt.Sprintf("seed-%d.log", scenario.seed))
	if match := failurePattern.FindSubmatch(output); match != nil {
		cause = string(bytes.Join(match[1:], nil))
	}
	fmt.Printf("FAIL %s cpu=%s log=%s: %s\n", scenario, cpuTime, logPath, cause)
	return true, os.WriteFile(logPath, output, 0o644)
}

func parseSeeds(text string) (seeds []uint64, err error) {
	for part := range strings.SplitSeq(text, ",") {
		firstText, lastText, _ := strings.Cut(part, "-")
		first, firstErr := strconv.ParseUint(firstText, 10, 32)
		last, lastErr := strconv.ParseUint(cmp.Or(lastText, firstText), 10, 32)
		if firstErr != nil || lastErr != nil || first == 0 || last < first || last-first >= 1e6 {
			return nil, fmt.Errorf("%q is neither a positive seed nor a range of at most a million, such as 1-2000", part)
		}
		for seed := first; seed <= last; seed++ {
			seeds = append(seeds, seed)
		}
	}
	return seeds, nil
}
