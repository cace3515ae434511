package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/tinmoor/coset/internal/bench"
	"github.com/tinmoor/coset/internal/catalog/catalogclient"
	"github.com/tinmoor/coset/internal/client/session"
	"github.com/tinmoor/coset/internal/clustertest/catalogload"
)

const (
	lookupShare         = 0.87
	serverQueryInterval = 200 * time.Millisecond
)

// load is an open loop: a phase starts on time, whatever remains of the previous one.
type load struct {
	labs       []*session.Session
	server     *catalogclient.Client
	phases     []*phase
	startTime  time.Time
	operations sync.WaitGroup
	// mutex guards the phases.
	mutex sync.Mutex
}

// phase holds the latencies and failures of the operations that started in it, and counts the successes that ended in it.
type phase struct {
	rate                     float64
	lookups, commits, server series
}

type series struct {
	latencies                  []time.Duration
	failureCount, successCount int
}

func (l *load) runPhases(ctx context.Context) {
	l.startTime = time.Now()
	dueTime := l.startTime
	queryTime := l.startTime
	for current := l.findPhase(dueTime); current != nil; current = l.findPhase(dueTime) {
		time.Sleep(time.Until(dueTime))
		lab := l.labs[rand.IntN(len(l.labs))]
		keyIndex := rand.IntN(*keyCount)
		if rand.Float64() < lookupShare {
			l.startOperation(ctx, dueTime, func(p *phase) *series { return &p.lookups }, func(ctx context.Context) error {
				return runOperation(ctx, lab, keyIndex, catalogload.LookUpKey)
			})
		} else {
			l.startOperation(ctx, dueTime, func(p *phase) *series { return &p.commits }, func(ctx context.Context) error {
				return runOperation(ctx, lab, keyIndex, catalogload.CommitKey)
			})
		}
		if dueTime.After(queryTime) {
			queryTime = dueTime.Add(serverQueryInterval)
			l.startOperation(ctx, dueTime, func(p *phase) *series { return &p.server }, func(ctx context.Context) error {
				_, err := l.server.ListPlacementSegments(ctx, 1, 0, 1)
				return err
			})
		}
		dueTime = dueTime.Add(time.Duration(rand.ExpFloat64() * float64(time.Second) / current.rate))
	}
	l.operations.Wait()
}

func runOperation(ctx context.Context, lab *session.Session, keyIndex int, operation catalogload.Operation) error {
	if *isRefusing {
		operation = catalogload.WithAdmission(operation)
	}
	return operation(ctx, lab, keyIndex)
}

// findPhase returns nil after the last phase.
func (l *load) findPhase(moment time.Time) *phase {
	index := int(moment.Sub(l.startTime) / *duration)
	if index >= len(l.phases) {
		return nil
	}
	return l.phases[index]
}

// startOperation records the latency of a success only.
func (l *load) startOperation(ctx context.Context, dueTime time.Time, selectSeries func(*phase) *series, run func(context.Context) error) {
	l.operations.Go(func() {
		ctx, cancel := context.WithDeadline(ctx, dueTime.Add(*timeout))
		defer cancel()
		err := run(ctx)
		if errors.Is(err, catalogload.ErrWrongVersion) {
			log.Fatal(err)
		}
		endTime := time.Now()
		l.mutex.Lock()
		defer l.mutex.Unlock()
		started := selectSeries(l.findPhase(dueTime))
		if err != nil {
			started.failureCount++
			return
		}
		started.latencies = append(started.latencies, endTime.Sub(dueTime))
		if last := l.findPhase(endTime); last != nil {
			selectSeries(last).successCount++
		}
	})
}

func (p *phase) formatResult() string {
	return fmt.Sprintf("%5.0f/s offered; lookups %s; commits %s; server %s", p.rate, p.lookups.formatResult(), p.commits.formatResult(), p.server.formatResult())
}

func (s *series) formatResult() string {
	percentiles := bench.ComputePercentiles(s.latencies)
	goodput := float64(s.successCount) / duration.Seconds()
	return fmt.Sprintf("%4.0f/s, p50 %5.0f p99 %5.0f ms, %d failed", goodput, percentiles.P50, percentiles.P99, s.failureCount)
}
