package main

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/devcluster"
)

const (
	rangeKey                       = "ranges"
	rangeFileSize                  = 2 << 20
	minRangeLength, maxRangeLength = 4 << 10, 256 << 10
	// rangesPerMegabit is the ranges per second for each Mbit/s of the link. They use about a twentieth of it.
	rangesPerMegabit = 0.1
)

// newColleagueClient is newCommandClient, while another client in the lab reads ranges. It logs their p99.
func newColleagueClient(l *lab) (labClient, error) {
	ctx, data := context.Background(), l.data[:min(len(l.data), rangeFileSize)]
	reader, err := l.openLibraryClient()
	if err != nil {
		return labClient{}, err
	}
	readRangesDuring := func(name string, run func(context.Context, string) error) func(context.Context, string) error {
		return func(ctx context.Context, key string) error {
			return l.readRangesDuring(ctx, name, reader, data, func() error { return run(ctx, key) })
		}
	}
	client, _ := newCommandClient(l) // It never fails.
	client.put, client.verify = readRangesDuring("upload", client.put), readRangesDuring("download", client.verify)
	client.close = func() { _ = reader.Close() } // It never fails.
	if _, err = reader.Put(ctx, devcluster.Bucket, rangeKey, bytes.NewReader(data), coset.PutOptions{}); err == nil {
		err = l.readRangesDuring(ctx, "idle link", reader, data, func() error { time.Sleep(l.labs.duration); return nil })
	}
	return client, err
}

// readRangesDuring reads ranges of data at a fixed rate until run returns.
func (l *lab) readRangesDuring(ctx context.Context, name string, client *coset.Client, data []byte, run func() error) error {
	ticker, result := time.NewTicker(time.Duration(float64(time.Second)/rangesPerMegabit/l.links.megabitsPerSecond)), make(chan error)
	defer ticker.Stop()
	go func() { result <- run() }()
	var reads errgroup.Group
	var mutex sync.Mutex
	var latencies []time.Duration
	for {
		select {
		case err := <-result:
			if err = errors.Join(err, reads.Wait()); err == nil && len(latencies) > 0 {
				slices.Sort(latencies)
				log.Printf("%d ranges, %s: median %v, p99 %v", len(latencies), name, latencies[len(latencies)/2], latencies[len(latencies)*99/100])
			}
			return err
		case startTime := <-ticker.C:
			reads.Go(func() error {
				err := readRandomRange(ctx, client, data)
				mutex.Lock()
				defer mutex.Unlock()
				latencies = append(latencies, time.Since(startTime))
				return err
			})
		}
	}
}

func readRandomRange(ctx context.Context, client *coset.Client, data []byte) error {
	length := min(len(data), int(minRangeLength*math.Pow(maxRangeLength/minRangeLength, rand.Float64())))
	offset := rand.IntN(len(data) - length + 1)
	reader, err := client.GetRange(ctx, devcluster.Bucket, rangeKey, int64(offset), int64(length))
	if err != nil {
		return err
	}
	defer reader.Close()
	_, err = io.Copy(&comparingWriter{data[offset:][:length]}, reader)
	return err
}
