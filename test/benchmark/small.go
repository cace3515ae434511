//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/tinmoor/coset/internal/bench"
	"github.com/tinmoor/coset/internal/devcluster"
)

const (
	smallObjectCount = 2000
	smallConcurrency = 256
	coldGetCount     = 15
)

func measureSmallFiles(ctx context.Context, e *environment) error {
	cluster, service, err := e.startBoth(ctx)
	if err != nil {
		return err
	}
	contenders, err := listContenders(ctx, cluster, service, 1, 1)
	if err != nil {
		return err
	}
	if err := e.compareSmallFiles(ctx, "4 KB", contenders, 4000, 1, smallConcurrency); err != nil {
		return err
	}
	if err := e.compareSmallFiles(ctx, "64 KB", contenders, 64_000, smallConcurrency); err != nil {
		return err
	}
	return e.measureColdGet(ctx, cluster)
}

func (e *environment) newPopulatedWorkload(ctx context.Context, system contender, size int64) (*bench.Workload, error) {
	prefix, content := e.newContent(0)
	dataset := bench.Dataset{Prefix: prefix + "/", ObjectCount: smallObjectCount, MinSize: size, MaxSize: size, Seed: content.Seed}
	workload, err := bench.NewWorkload(dataset, system.stores...)
	if err == nil {
		_, err = workload.Populate(ctx, smallConcurrency)
	}
	return workload, err
}

// compareSmallFiles lets the contenders take turns at reading and overwriting uniformly chosen objects.
// Zipf keys would mostly measure MinIO's per-key write lock.
func (e *environment) compareSmallFiles(ctx context.Context, name string, contenders []contender, size int64, concurrencies ...int) (err error) {
	workloads := make([]*bench.Workload, len(contenders))
	for index, system := range contenders {
		if workloads[index], err = e.newPopulatedWorkload(ctx, system, size); err != nil {
			return err
		}
	}
	for readShare, operation := range []string{"write", "read"} {
		for _, concurrency := range concurrencies {
			load := bench.Load{ReadShare: float64(readShare), Concurrency: concurrency, Duration: e.duration}
			for turn := range e.repeatCount * len(contenders) {
				index := turn % len(contenders)
				if err := e.measureLoad(ctx, fmt.Sprintf("%s, %d concurrent, %s", name, concurrency, operation), contenders[index], workloads[index], load); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// measureLoad records the median latency of a load with one worker, and otherwise its rate and CPU cost.
func (e *environment) measureLoad(ctx context.Context, name string, system contender, workload *bench.Workload, load bench.Load) error {
	var result *bench.Result
	_, cpuSeconds, err := measureUsage(system.processIDs, func() (err error) {
		if result, err = workload.Run(ctx, load); err != nil {
			return err
		}
		return errors.Join(result.GetError(), ctx.Err())
	})
	if err != nil {
		return fmt.Errorf("%s, %s: %w", name, system.name, err)
	}
	operations := result.Writes
	if load.ReadShare > 0 {
		operations = result.Reads
	}
	if load.Concurrency == 1 {
		e.record(name+", median", milliseconds, system.name, operations.Latency.P50)
		return nil
	}
	e.record(name, operationsPerSecond, system.name, operations.PerSecond)
	e.record(name, cpuMillisecondsEach, system.name, cpuSeconds*1000/float64(operations.Count))
	return nil
}

func (e *environment) measureColdGet(ctx context.Context, cluster *cosetCluster) error {
	key, content := e.newContent(4000)
	path, object := filepath.Join(e.fileDirectory, key), devcluster.Bucket+"/"+key
	err := errors.Join(writeContentFile(path, content), cluster.runCommand(ctx, "put", path, object), checkAndRemoveFile(path, content))
	for count := 0; count < coldGetCount && err == nil; count++ {
		wallSeconds, _, getErr := measureUsage(nil, func() error { return cluster.runCommand(ctx, "get", object, path) })
		e.record("4 KB, coset get from a new process", milliseconds, "Coset CLI", wallSeconds*1000)
		err = errors.Join(getErr, checkAndRemoveFile(path, content))
	}
	return err
}
