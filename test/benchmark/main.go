//go:build linux

// Command benchmark measures Coset on 75 servers side by side with MinIO on 16, at the same storage
// overhead, with TLS and encryption at rest. It verifies every byte that it reads. It needs Linux.
// docs/benchmarks.md describes the method.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"time"
)

// settings holds the command line.
type settings struct {
	cosetExecutable, minioExecutable string
	diskDirectory, memoryDirectory   string
	repeatCount, listedKeyCount      int
	duration                         time.Duration
	treeFileCount                    int
	toolFileSize                     int64
	skipsGateway                     bool
}

// suite is a group of measurements that share freshly started clusters.
type suite struct {
	name       string
	isInMemory bool
	run        func(context.Context, *environment) error
}

var suites = []suite{
	{"large-tmpfs", true, measureLargeFiles},
	{"large-disk", false, measureLargeFiles},
	{"medium-tmpfs", true, measureMediumFiles},
	{"small-disk", false, measureSmallFiles},
	{"small-tmpfs", true, measureSmallFiles},
	{"tree-disk", false, measureTree},
	{"connections", true, measureConnections},
	{"degraded-tmpfs", true, measureDegradedReads},
	{"repair-tmpfs", true, measureRepair},
	{"mount-reads-tmpfs", true, measureMountReads},
	{"mount-listing-tmpfs", true, measureMountListing},
	{"gateway-stream-tmpfs", true, measureGatewayStream},
	{"gateway-parts-tmpfs", true, measureGatewayParts},
	{"gateway-parts-disk", false, measureGatewayParts},
	{"gateway-mix-disk", false, measureGatewayMix},
	{"gateway-overhead-tmpfs", true, measureGatewayOverhead},
	{"gateway-tools-tmpfs", true, measureTools},
	{"gateway-ranges-tmpfs", true, measureGatewayRanges},
	{"gateway-small-disk", false, measureGatewaySmallFiles},
	{"gateway-memory-tmpfs", true, measureGatewayMemory},
	{"gateway-listing-disk", false, measureGatewayListing},
}

func main() {
	var options settings
	flag.StringVar(&options.cosetExecutable, "coset", "bin/coset", "the coset binary")
	flag.StringVar(&options.minioExecutable, "minio", "minio", "the MinIO binary; empty measures Coset alone")
	flag.StringVar(&options.diskDirectory, "disk", os.TempDir(), "a directory on the disk under test")
	flag.StringVar(&options.memoryDirectory, "tmpfs", "/dev/shm", "a directory on tmpfs")
	flag.IntVar(&options.repeatCount, "repeats", 3, "alternating runs of each measurement")
	flag.IntVar(&options.treeFileCount, "files", 100_000, "number of files in the suites tree-disk and mount-listing-tmpfs")
	flag.DurationVar(&options.duration, "duration", 3*time.Second, "length of each run with small files")
	flag.IntVar(&options.listedKeyCount, "keys", 1_000_000, "size of the largest bucket whose listing is measured")
	flag.Int64Var(&options.toolFileSize, "tool-bytes", gigabyte, "size of a file in the suites gateway-tools-tmpfs and mount-reads-tmpfs")
	flag.BoolVar(&options.skipsGateway, "skip-gateway", false, "leave out the suites of the S3 gateway")
	pattern := flag.String("suites", "", "regular expression that selects suites by name")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := runSuites(ctx, options, *pattern)
	stop()
	if err != nil {
		log.Fatal(err)
	}
}

func runSuites(ctx context.Context, options settings, pattern string) (err error) {
	selector, err := regexp.Compile(pattern)
	if err != nil {
		return err
	}
	if options.cosetExecutable, err = filepath.Abs(options.cosetExecutable); err != nil {
		return err
	}
	if _, err := exec.LookPath(options.minioExecutable); err != nil && options.minioExecutable != "" {
		log.Printf("measuring Coset alone: %v; for the comparison, install the conda-forge package minio-server", err)
		options.minioExecutable = ""
	}
	results := new(report)
	defer results.print(os.Stdout)
	for _, suite := range suites {
		if !selector.MatchString(suite.name) || options.skipsGateway && strings.HasPrefix(suite.name, "gateway-") {
			continue
		}
		log.Printf("running %s", suite.name)
		environment, err := newEnvironment(options, suite, results)
		if err != nil {
			return err
		}
		if err := errors.Join(suite.run(ctx, environment), environment.close()); err != nil {
			return fmt.Errorf("suite %s: %w", suite.name, err)
		}
	}
	return nil
}
