package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"math"

	"golang.org/x/sync/errgroup"

	"github.com/tinmoor/coset/internal/bench"
)

// diskJobs are the scenarios without a loss, which need -disks. Each starts on an empty cluster.
var diskJobs = map[string]func(*diskJob, context.Context) error{"main": (*diskJob).runMainJob, "overload": (*diskJob).runOverload}

// diskJob is one run of an entry of diskJobs, and its report.
type diskJob struct {
	*testbed `json:"-"`
	Scenario string   `json:"scenario"`
	Phases   []*phase `json:"phases"`
}

// runPhase measures run, from empty caches.
func (j *diskJob) runPhase(ctx context.Context, name string, run func() (*bench.Result, error)) (*phase, error) {
	if err := j.dropCaches(); err != nil {
		return nil, err
	}
	measured, err := j.measurePhase(ctx, name, run)
	if measured != nil {
		log.Print(measured.formatSummary())
		j.Phases = append(j.Phases, measured)
	}
	return measured, err
}

// runMainJob writes every file, reads every file, reads ranges, and then mixes whole reads with writes of new files.
func (j *diskJob) runMainJob(ctx context.Context) error {
	write, err := j.runPhase(ctx, "write", func() (*bench.Result, error) { return j.workload.Populate(ctx, j.disks.transferCount) })
	if err != nil {
		return err
	}
	read, err := j.runPhase(ctx, "read", func() (*bench.Result, error) { return j.workload.Verify(ctx, j.disks.transferCount) })
	if err != nil {
		return err
	}
	ranges, err := j.calibrateDiskLoad(ctx, j.newRangeLoad(zipfExponent))
	if err != nil {
		return err
	}
	ranges.Duration = j.healthyDuration
	if _, err := j.runPhase(ctx, "ranges", func() (*bench.Result, error) { return j.workload.Run(ctx, ranges) }); err != nil {
		return err
	}
	// The rate is that of one placement's disks, because the cores of one machine cannot keep 40 groups that busy.
	secondsPerGigabyte := j.readShare*read.DiskSecondsPerGigabyte + (1-j.readShare)*write.DiskSecondsPerGigabyte
	return j.runMix(ctx, j.disks.clientLoad/secondsPerGigabyte*1e9/j.getMeanFileSize())
}

// runMix transfers fileRate whole files per second. The reads are an open loop. The writes run beside it, one at a time.
func (j *diskJob) runMix(ctx context.Context, fileRate float64) error {
	newFiles := j.dataset
	newFiles.Prefix, newFiles.Seed = "new/", ^j.dataset.Seed
	newFiles.ObjectCount = max(1, int(math.Round((1-j.readShare)*fileRate*j.healthyDuration.Seconds())))
	writer, err := bench.NewWorkload(newFiles, j.stores...)
	if err != nil {
		return err
	}
	if _, err := j.runPhase(ctx, "mix", func() (*bench.Result, error) {
		var written *bench.Result
		var writing errgroup.Group
		writing.Go(func() (err error) { written, err = writer.Populate(ctx, 1); return err })
		result, err := j.workload.Run(ctx, bench.Load{ReadShare: 1, ZipfExponent: zipfExponent, Rate: j.readShare * fileRate, Duration: j.healthyDuration})
		if err := errors.Join(err, writing.Wait()); err != nil {
			return nil, err
		}
		result.Writes = written.Writes
		return result, nil
	}); err != nil {
		return err
	}
	_, err = writer.Verify(ctx, j.getConcurrency())
	return err
}

// runOverload reads ranges of uniformly chosen files at rates up to twice the disks' capacity, and then at the first rate
// again. A refused read is in the report, and no error.
func (j *diskJob) runOverload(ctx context.Context) error {
	if err := j.populateCluster(ctx); err != nil {
		return err
	}
	calibrated, err := j.calibrateDiskLoad(ctx, j.newRangeLoad(0))
	if err != nil {
		return err
	}
	for _, diskLoad := range []float64{j.disks.clientLoad, 1, 2, j.disks.clientLoad} {
		load := calibrated
		load.Rate, load.Duration = calibrated.Rate*diskLoad/j.disks.clientLoad, j.healthyDuration
		name := fmt.Sprintf("%.0f ranges/s, %.0f%% of the disks' time", load.Rate, 100*diskLoad)
		measured, err := j.runPhase(ctx, name, func() (*bench.Result, error) { return j.workload.Run(ctx, load) })
		if measured == nil || errors.Is(err, bench.ErrMismatch) {
			return err
		}
	}
	return nil
}

func (*diskJob) newRangeLoad(zipfExponent float64) bench.Load {
	return bench.Load{ReadShare: 1, ZipfExponent: zipfExponent, MinRangeSize: minRangeSize, MaxRangeSize: maxRangeSize}
}
