package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/bench"
	"github.com/tinmoor/coset/internal/devcluster"
	"github.com/tinmoor/coset/internal/wait"
	"github.com/tinmoor/coset/test/benchmark/synthetic"
)

// Of all operations, writeShare overwrite a process's own files, and sharedReadShare read the files of all labs. The rest read own files.
const writeShare, sharedReadShare = 0.13, 0.25

// runLoad runs the open loops, and then reads each of ownFiles once. The histories of ownFiles detect a superseded version.
func (p *labProcess) runLoad(ctx context.Context, ownFiles, sharedFiles *bench.Workload) error {
	ownFiles.AdoptObjects()
	sharedFiles.AdoptObjects()
	ctx, cancel := context.WithTimeout(ctx, p.labs.duration)
	defer cancel()
	var loops errgroup.Group
	startLoop := func(name string, files *bench.Workload, rateShare, readShare float64) {
		loops.Go(func() error {
			result, err := files.Run(ctx, bench.Load{
				Rate: rateShare * p.labs.rate / float64(p.totalCount), ReadShare: readShare, ZipfExponent: 1, RefusesOverload: true,
				Seed: uint64(p.index), ObserveSample: logFailure,
			})
			if err != nil {
				return err
			}
			return p.writePhaseRecord(p.name+name, loadPhase, result, nil)
		})
	}
	startLoop(".own", ownFiles, 1-sharedReadShare, 1-writeShare/(1-sharedReadShare))
	startLoop(".shared", sharedFiles, sharedReadShare, 1)
	if p.labs.lookupRate > 0 && p.labs.seededCount > 0 {
		loops.Go(func() error { return p.lookUpSeededEntries(ctx) })
	}
	loadErr := loops.Wait()
	result, err := ownFiles.Verify(context.WithoutCancel(ctx), 1)
	return errors.Join(loadErr, p.writePhaseRecord(p.name, verifyPhase, result, err))
}

func logFailure(sample bench.Sample, err error) {
	if err != nil {
		log.Printf("is_read=%t: %.400v", sample.IsRead, err)
	}
}

// lookUpSeededEntries runs an open loop until ctx ends. Those entries have no shares, so it checks only their existence and size.
func (p *labProcess) lookUpSeededEntries(ctx context.Context) error {
	var mutex sync.Mutex
	var lookups sync.WaitGroup
	var firstErr error
	result := &bench.Result{StartTime: time.Now()}
	meanInterval := float64(time.Second) * float64(p.totalCount) / p.labs.lookupRate
	for offset := time.Duration(0); wait.Sleep(ctx, offset-time.Since(result.StartTime)) == nil; offset += time.Duration(rand.ExpFloat64() * meanInterval) {
		sample := bench.Sample{Start: offset, IsRead: true}
		lookups.Go(func() {
			err := p.lookUpEntry(context.WithoutCancel(ctx), rand.IntN(p.labs.seededCount))
			sample.Latency = time.Since(result.StartTime) - sample.Start
			logFailure(sample, err)
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil {
				sample.IsFailed = true
				sample.Latency = max(sample.Latency, coset.DefaultTimeout)
			}
			if errors.Is(err, bench.ErrMismatch) {
				result.MismatchCount++
			}
			if firstErr == nil {
				firstErr = err
			}
			result.Samples = append(result.Samples, sample)
		})
	}
	lookups.Wait()
	return p.writePhaseRecord(p.name, lookupPhase, result, firstErr)
}

func (p *labProcess) lookUpEntry(ctx context.Context, entry int) error {
	info, err := p.clients[rand.IntN(len(p.clients))].Stat(ctx, devcluster.Bucket, synthetic.GetKey(entry))
	switch {
	case errors.Is(err, coset.ErrNotFound):
		return fmt.Errorf("%w: seeded entry %d does not exist", bench.ErrMismatch, entry)
	case err != nil:
		return fmt.Errorf("seeded entry %d: %w", entry, err)
	case info.Size != synthetic.ObjectSize:
		return fmt.Errorf("%w: seeded entry %d has %d bytes; expected %d", bench.ErrMismatch, entry, info.Size, synthetic.ObjectSize)
	}
	return nil
}
