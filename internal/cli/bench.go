package cli

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/tinmoor/coset/internal/bench"
	"github.com/tinmoor/coset/internal/cli/base"
	"github.com/tinmoor/coset/internal/config"
	"github.com/tinmoor/coset/internal/errcode"
)

const maxBenchClientCount = 10_000

// benchReport is the settings of coset bench and, after the run, its last line of output.
type benchReport struct {
	Bucket      string        `json:"bucket"`
	ClientCount int           `json:"client_count"`
	Dataset     bench.Dataset `json:"dataset"`
	Load        bench.Load    `json:"load"`
	Populate    *bench.Result `json:"populate"`
	*bench.Result

	// configPattern matches one configuration file for each client, and samplesPath receives every operation.
	configPattern, samplesPath string
	adoptsObjects              bool
}

func newBenchCommand(flags *base.Flags) *cobra.Command {
	var report benchReport
	var objectSizes, rangeSizes string
	command := &cobra.Command{
		Use:   "bench",
		Short: "Generate load, verify every byte and report latency and throughput",
		Long: `Writes --objects objects, then reads and overwrites them for --duration.
Every read is checked against the versions that it may return. A failed or refused operation counts
with the latency of --timeout. The last line of the output is JSON. The objects stay in the bucket.`,
		Example: "  coset bench --objects 5000 --size 1KB-40KB --rate 266 --zipf 1 --duration 30s",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := cmp.Or(parseSizeRange("size", objectSizes, &report.Dataset.MinSize, &report.Dataset.MaxSize),
				parseSizeRange("range-size", rangeSizes, &report.Load.MinRangeSize, &report.Load.MaxRangeSize)); err != nil {
				return err
			}
			if report.Load.MaxRangeSize > 0 && !command.Flags().Changed("read-share") {
				report.Load.ReadShare = 1
			}
			if report.ClientCount < 1 || report.ClientCount > maxBenchClientCount {
				return errcode.New(errcode.Invalid, "--clients is %d; expected 1 to %d", report.ClientCount, maxBenchClientCount)
			}
			if report.Load.OperationCount > 0 && !command.Flags().Changed("duration") {
				report.Load.Duration = 0
			}
			report.Dataset.Prefix = cmp.Or(report.Dataset.Prefix, "bench/"+rand.Text()[:8]+"/")
			report.Dataset.Timeout = flags.Timeout
			return runBench(command.Context(), flags, &report, command.OutOrStdout())
		},
	}
	options := command.Flags()
	options.StringVar(&report.Bucket, "bucket", "genomes", "bucket `NAME`")
	options.StringVar(&report.Dataset.Prefix, "prefix", "", "`PREFIX` of the keys (default bench/RANDOM/)")
	options.IntVar(&report.Dataset.ObjectCount, "objects", 1000, "number of objects")
	options.StringVar(&objectSizes, "size", "4KB", "object `SIZE`, or a range such as 1KB-40KB")
	options.StringVar(&rangeSizes, "range-size", "0", "only read, in ranges of this `SIZE`, or of log-uniform sizes such as 4KB-1MiB")
	options.Uint64Var(&report.Dataset.Seed, "seed", 1, "seed of the contents, sizes, keys and arrivals")
	options.Float64Var(&report.Load.ReadShare, "read-share", 0.87, "fraction of operations that are reads")
	options.Float64Var(&report.Load.ZipfExponent, "zipf", 1, "Zipf exponent of key popularity; 0 is uniform")
	options.BoolVar(&report.Load.ColdScan, "cold-scan", false, "read every object once before any is read again")
	options.Float64Var(&report.Load.Rate, "rate", 0, "operations per second in an open loop; 0 selects a closed loop")
	options.DurationVar(&report.Load.Ramp, "ramp", 0, "first part of --duration, in which the rate rises from a tenth of --rate")
	options.BoolVar(&report.Load.RefusesOverload, "refuse-overload", true, "with --rate, refuse what exceeds the capacity as the gateway does, instead of queueing it")
	options.IntVar(&report.Load.Concurrency, "concurrency", 16, "workers of the closed loop and of the initial writes")
	options.DurationVar(&report.Load.Duration, "duration", 10*time.Second, "length of the run; 0 runs until interrupted")
	options.IntVar(&report.Load.OperationCount, "operations", 0, "end the run after this many operations")
	options.IntVar(&report.ClientCount, "clients", 1, "number of independent clients, each with its own connections")
	options.StringVar(&report.configPattern, "client-configs", "", "run one client for each configuration file that the glob `PATTERN` matches")
	options.StringVar(&report.samplesPath, "samples", "", "write each operation's start time and latency to this CSV `FILE`")
	options.BoolVar(&report.adoptsObjects, "existing", false, "skip the initial writes: a read-only run with the same prefix, seed and sizes made them")
	command.MarkFlagsMutuallyExclusive("clients", "client-configs")
	return command
}

func parseSizeRange(flagName, text string, minSize, maxSize *int64) error {
	minimum, maximum, isRange := strings.Cut(text, "-")
	if !isRange {
		maximum = minimum
	}
	if err := cmp.Or((*config.ByteSize)(minSize).Set(minimum), (*config.ByteSize)(maxSize).Set(maximum)); err != nil {
		return errcode.New(errcode.Invalid, "--%s: %v", flagName, err)
	}
	return nil
}

func runBench(ctx context.Context, flags *base.Flags, report *benchReport, output io.Writer) error {
	if err := cmp.Or(report.Dataset.Validate(), report.Load.Validate()); err != nil {
		return err
	}
	configPaths := slices.Repeat([]string{flags.ConfigPath}, report.ClientCount)
	if report.configPattern != "" {
		configPaths, _ = filepath.Glob(report.configPattern) // A malformed pattern matches nothing.
		if report.ClientCount = len(configPaths); len(configPaths) < 1 || len(configPaths) > maxBenchClientCount {
			return errcode.New(errcode.Invalid, "--client-configs matches %d files; expected 1 to %d", len(configPaths), maxBenchClientCount)
		}
	}
	var stores []bench.Store
	for _, path := range configPaths {
		clientFlags := *flags
		clientFlags.ConfigPath = path
		client, err := clientFlags.OpenClient(ctx)
		if err != nil {
			return err
		}
		defer client.Close()
		stores = append(stores, bench.CosetStore{Client: client, Bucket: report.Bucket})
	}
	workload, err := bench.NewWorkload(report.Dataset, stores...)
	if err != nil {
		return err
	}
	if report.adoptsObjects {
		workload.AdoptObjects()
	} else {
		if report.Populate, err = workload.Populate(ctx, report.Load.Concurrency); err != nil {
			return err
		}
		printOperations(output, "initial writes", report.Populate.Writes)
	}
	if report.Result, err = workload.Run(ctx, report.Load); err != nil {
		return err
	}
	printOperations(output, "reads", report.Reads)
	printOperations(output, "writes", report.Writes)
	if report.samplesPath != "" {
		if err := os.WriteFile(report.samplesPath, report.FormatSamples(), 0o644); err != nil {
			return err
		}
	}
	return cmp.Or(json.NewEncoder(output).Encode(report), report.GetError())
}

func printOperations(output io.Writer, name string, operations bench.Operations) {
	if operations.Count == 0 {
		return
	}
	fmt.Fprintf(output, "%-14s %8d operations, %d failed, %.0f/s, %s/s, p50 %.1f ms, p99 %.1f ms, max %.1f ms\n",
		name, operations.Count, operations.FailureCount, operations.PerSecond, humanize.Bytes(uint64(operations.MegabytesPerSecond*1e6)),
		operations.Latency.P50, operations.Latency.P99, operations.Latency.Max)
	if operations.RefusalCount > 0 {
		fmt.Fprintf(output, "%-14s %8d of the failures were refusals; without them p50 %.1f ms, p99 %.1f ms\n",
			"", operations.RefusalCount, operations.AdmittedLatency.P50, operations.AdmittedLatency.P99)
	}
}
