package simulation

import (
	"bytes"
	"cmp"
	"context"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/cryptotest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

var (
	seedsFlag  = flag.String("seeds", "", "the seeds of TestSearch and TestReplay: 7, 1-2000, or several of those with commas")
	jobsFlag   = flag.Int("jobs", runtime.GOMAXPROCS(0), "the number of seeds that run at once, each on one core and in up to 4 GB")
	outputFlag = flag.String("output", "",
		"the directory for the logs of failed seeds (default: coset-simulation in the temporary directory)")
	failFastFlag = flag.Bool("stop", false, "stop the search at the first failed seed")
	groupsFlag   = flag.Int("groups", 0, "replaces each seed's number of groups")
	episodesFlag = flag.String("episodes", "", "replaces each seed's episodes: names with commas")
	renewalsFlag = flag.Bool("renewals", false, "renew keys and rows during the episodes")
	ignoreFlag   = flag.String("ignore", "", "a property whose violations fail no seed, so that they hide no others: status-accuracy")
	seedFlag     = flag.Uint64("seed", 0, "the seed of TestSeed, which prints the whole log")
)

const (
	// seedTimeout is the real time after which a seed counts as hung.
	seedTimeout = 40 * time.Minute
	// childVariable is set in the process of a seed.
	childVariable = "COSET_SIMULATION_CHILD"
)

// search runs seeds, each in a process of its own, so that a panic ends only that seed.
type search struct {
	// executable comes from buildExecutable.
	executable string
	// groupCount and episodeNames, if not zero, replace the choices of each seed.
	groupCount      int
	episodeNames    []string
	outputDirectory string
	// stopPattern, if set, ends the search at the first seed whose causes match it.
	stopPattern *regexp.Regexp
	coverage    coverageCounts
}

func newSearch(t *testing.T, executable string) *search {
	s := &search{executable: executable, groupCount: *groupsFlag, outputDirectory: getOutputDirectory(t)}
	if *failFastFlag {
		s.stopPattern = regexp.MustCompile(".")
	}
	for name := range strings.FieldsFuncSeq(*episodesFlag, func(character rune) bool { return character == ',' }) {
		require.Contains(t, episodes, name)
		s.episodeNames = append(s.episodeNames, name)
	}
	return s
}

func getOutputDirectory(t *testing.T) string {
	directory := cmp.Or(*outputFlag, filepath.Join(os.TempDir(), "coset-simulation"))
	require.NoError(t, os.MkdirAll(directory, 0o755))
	return directory
}

// TestSeed runs one seed and prints its log.
func TestSeed(t *testing.T) {
	if *seedFlag == 0 {
		t.Skip("needs -seed")
	}
	if os.Getenv(childVariable) == "" {
		_, err := newSearch(t, buildExecutable(t)).runProcess(t.Context(), *seedFlag, os.Stdout)
		require.NoError(t, err)
		return
	}
	cryptotest.SetGlobalRandom(t, *seedFlag)
	s, logger := newSearch(t, ""), slog.New(slog.NewTextHandler(os.Stdout, &slog.HandlerOptions{ReplaceAttr: shortenTime}))
	summary := runScenario(t, generateScenario(*seedFlag, s.groupCount, s.episodeNames, *renewalsFlag), logger, s.outputDirectory)
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	fmt.Printf("%s memory=%dMB\n", summary, memory.Sys/1e6)
}

func shortenTime(_ []string, attribute slog.Attr) slog.Attr {
	if attribute.Key == slog.TimeKey && attribute.Value.Kind() == slog.KindTime {
		return slog.String(slog.TimeKey, attribute.Value.Time().Format("15:04:05.000"))
	}
	return attribute
}

// TestSearch prints one line for each seed.
func TestSearch(t *testing.T) {
	seeds := parseSeedsFlag(t)
	s := newSearch(t, buildExecutable(t))
	defer s.coverage.printCounts()
	require.Zero(t, len(s.runSeeds(t, seeds)), "the number of failed seeds, of %d", len(seeds))
}

var logLinePattern = regexp.MustCompile(`(?m)^time=.*`)

func TestReplay(t *testing.T) {
	seeds := parseSeedsFlag(t)
	newSearch(t, buildExecutable(t)).requireReplays(t, seeds)
}

// TestShortReplay is TestReplay on one seed with the smallest cluster and one episode.
func TestShortReplay(t *testing.T) {
	if testing.Short() {
		t.Skip("builds the simulation with its own runtime")
	}
	t.Parallel()
	s := newSearch(t, buildExecutable(t))
	s.groupCount, s.episodeNames = 5, []string{"partition"}
	s.requireReplays(t, []uint64{1})
}

// requireReplays requires two runs of each seed to log the same lines at the same virtual times.
func (s *search) requireReplays(t *testing.T, seeds []uint64) {
	var runs errgroup.Group
	runs.SetLimit(*jobsFlag)
	for _, seed := range seeds {
		runs.Go(func() error {
			var logs [2][]string
			for index := range logs {
				var output strings.Builder
				_, _ = s.runProcess(t.Context(), seed, &output) // A failed seed must replay too.
				logs[index] = append(logLinePattern.FindAllString(output.String(), -1), "the end of the log")
			}
			for index, line := range logs[0] {
				if line != logs[1][index] {
					t.Errorf("line %d of seed %d differs:\n%s\n%s", index+1, seed, line, logs[1][index])
					return nil
				}
			}
			fmt.Printf("seed %d replays its %d lines\n", seed, len(logs[0]))
			if len(logs[0]) == 1 {
				return fmt.Errorf("seed %d has logged nothing", seed)
			}
			return nil
		})
	}
	require.NoError(t, runs.Wait())
}

// seedFailure is the result of a failed seed.
type seedFailure struct {
	seed uint64
	// causes has one line for each violation or error.
	causes string
}

// runSeeds returns the failures in the order in which they occurred.
func (s *search) runSeeds(t *testing.T, seeds []uint64) (failures []seedFailure) {
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	var runs errgroup.Group
	var mutex sync.Mutex
	runs.SetLimit(*jobsFlag)
	for _, seed := range seeds {
		runs.Go(func() error {
			causes, err := s.runSeed(ctx, seed)
			if causes != "" {
				mutex.Lock()
				defer mutex.Unlock()
				if failures = append(failures, seedFailure{seed, causes}); s.stopPattern != nil && s.stopPattern.MatchString(causes) {
					stop()
				}
			}
			return err
		})
	}
	require.NoError(t, runs.Wait())
	return failures
}

var (
	failurePattern = regexp.MustCompile(`(?m)^ +\w+\.go:\d+: (violation of .*)|^((?:panic|fatal error): .*)|^\s+Error:\s+(.*)`)
	summaryPattern = regexp.MustCompile(`(?m)^virtual=.*`)
)

// runSeed prints the result of seed, unless ctx ends first. It keeps the log of a failure in the output directory.
func (s *search) runSeed(ctx context.Context, seed uint64) (causes string, _ error) {
	var output bytes.Buffer
	state, err := s.runProcess(ctx, seed, &output)
	if ctx.Err() != nil {
		return "", nil
	}
	if state == nil {
		return "", err
	}
	s.coverage.addLog(output.Bytes())
	scenario, cpuTime := generateScenario(seed, s.groupCount, s.episodeNames, *renewalsFlag), (state.UserTime() + state.SystemTime()).Round(time.Second)
	if err == nil {
		fmt.Printf("ok   %s %s cpu=%s\n", scenario, summaryPattern.Find(output.Bytes()), cpuTime)
		return "", nil
	}
	var lines []string
	for _, match := range failurePattern.FindAllStringSubmatch(output.String(), -1) {
		lines = append(lines, strings.Join(match[1:], ""))
	}
	lines = append(lines, err.Error())
	logPath := filepath.Join(s.outputDirectory, fmt.Sprintf("seed-%d.log", seed))
	fmt.Printf("FAIL %s cpu=%s log=%s: %s\n", scenario, cpuTime, logPath, lines[0])
	return strings.Join(lines, "\n"), os.WriteFile(logPath, output.Bytes(), 0o644)
}

// runProcess returns a nil state if the process did not start.
func (s *search) runProcess(ctx context.Context, seed uint64, output io.Writer) (*os.ProcessState, error) {
	// Every process draws the same names for its temporary files.
	directory, err := os.MkdirTemp("", "coset-seed")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(directory)
	ctx, cancel := context.WithTimeout(ctx, seedTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, s.executable, "-test.run=^TestSeed$", "-output="+s.outputDirectory, fmt.Sprint("-seed=", seed),
		fmt.Sprint("-groups=", s.groupCount), "-episodes="+strings.Join(s.episodeNames, ","), "-ignore="+*ignoreFlag,
		fmt.Sprint("-renewals=", *renewalsFlag))
	command.Env = slices.Concat(os.Environ(), deterministicEnvironment, []string{childVariable + "=1", "TMPDIR=" + directory})
	command.Stdout, command.Stderr = output, output
	err = command.Run()
	return command.ProcessState, err
}

func parseSeedsFlag(t *testing.T) []uint64 {
	if *seedsFlag == "" {
		t.Skip("needs -seeds; run make simulate")
	}
	return parseSeeds(t, *seedsFlag)
}

func parseSeeds(t *testing.T, text string) (seeds []uint64) {
	for part := range strings.SplitSeq(text, ",") {
		firstText, lastText, _ := strings.Cut(part, "-")
		first, firstErr := strconv.ParseUint(firstText, 10, 32)
		last, lastErr := strconv.ParseUint(cmp.Or(lastText, firstText), 10, 32)
		if firstErr != nil || lastErr != nil || first == 0 || last < first || last-first >= 1e6 {
			t.Fatalf("%q is neither a positive seed nor a range of at most a million, such as 1-2000", part)
		}
		for seed := first; seed <= last; seed++ {
			seeds = append(seeds, seed)
		}
	}
	return seeds
}
