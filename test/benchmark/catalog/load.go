package main

import (
	"bytes"
	"context"
	"fmt"
	"log"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/tinmoor/coset/internal/bench"
	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/devcluster"
	"github.com/tinmoor/coset/internal/wait"
	"github.com/tinmoor/coset/test/benchmark/synthetic"
)

const (
	lookupShare = 0.87
	// operationTimeout is also the latency of an operation that fails or gives a wrong answer.
	operationTimeout = 10 * time.Second
)

func (c *cluster) measure(ctx context.Context, label string) bench.Percentiles {
	ctx, cancel := context.WithTimeout(ctx, *window)
	defer cancel()
	return c.runLoad(ctx, label)
}

// runLoad starts operations on uniformly random keys at a fixed rate until ctx ends, prints their
// latencies from the scheduled start, and returns those of the lookups.
func (c *cluster) runLoad(ctx context.Context, label string) bench.Percentiles {
	var mutex sync.Mutex
	var operations sync.WaitGroup
	latencies, failureCount := map[bool][]time.Duration{}, 0
	for dueAt := time.Now(); wait.Sleep(ctx, time.Until(dueAt)) == nil; dueAt = dueAt.Add(time.Second / time.Duration(*rate)) {
		operations.Go(func() {
			isLookup := rand.Float64() < lookupShare
			err := c.runOperation(isLookup, rand.IntN(c.entryCount))
			latency := time.Since(dueAt)
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil {
				log.Print(err)
				latency, failureCount = operationTimeout, failureCount+1
			}
			latencies[isLookup] = append(latencies[isLookup], latency)
		})
	}
	operations.Wait()
	lookups, commits := bench.ComputePercentiles(latencies[true]), bench.ComputePercentiles(latencies[false])
	fmt.Printf("%-9s %9d entries: %6d lookups p50 %6.2f p99 %7.2f ms; commits p50 %6.2f p99 %7.2f ms; %d failed\n",
		label, c.entryCount, len(latencies[true]), lookups.P50, lookups.P99, commits.P50, commits.P99, failureCount)
	return lookups
}

func (c *cluster) runOperation(isLookup bool, entry int) error {
	ctx, cancel := context.WithTimeout(context.Background(), operationTimeout)
	defer cancel()
	client := c.admin.Catalog
	if len(c.clients) > 0 {
		client = c.clients[c.operationCount.Add(1)%int64(len(c.clients))].Catalog
	}
	config, clusterMap := c.admin.Credentials.GetConfig(), c.admin.Catalog.GetCachedMap()
	head := catalog.WrittenSegment{Record: newHead(config, clusterMap, entry, rand.Uint64())}
	if isLookup {
		client.PrefetchMap()
		version, err := client.Lookup(ctx, devcluster.Bucket, synthetic.GetKey(entry))
		if err == nil && !bytes.HasPrefix(version.Head.Descriptor.Nonce[:], head.Record.Descriptor.Nonce[:8]) {
			return fmt.Errorf("the lookup of entry %d returned another entry", entry)
		}
		// An overwritten entry has no parts.
		if err == nil && version.Size != int64(len(version.Parts)+1)*synthetic.ObjectSize {
			return fmt.Errorf("the lookup of entry %d returned %d parts for %d bytes", entry, len(version.Parts), version.Size)
		}
		return err
	}
	for _, server := range clusterMap.Placements[0].ListServers(config) {
		head.Acknowledgements = append(head.Acknowledgements, getDiskID(server))
	}
	_, err := client.Commit(ctx, catalog.CommitRequest{Key: synthetic.GetKey(entry), Head: head})
	return err
}
