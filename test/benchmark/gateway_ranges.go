//go:build linux

package main

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/tinmoor/coset/internal/bench"
	"github.com/tinmoor/coset/internal/devcluster"
	"github.com/tinmoor/coset/internal/wait"
	"github.com/tinmoor/coset/test/benchmark/s3client"
)

const (
	rangeSize       = 64_000
	rangesPerTurn   = 200
	abandonedCount  = 15
	quiescenceDelay = 300 * time.Millisecond
)

var kilobytes = unit{"KB", true}

// rangeFile is one 2 GB object that every contender holds.
type rangeFile struct {
	key     string
	content bench.Content
	random  *rand.Rand
}

// readRange verifies rangeSize bytes at a random offset and returns the time to the first byte.
// With isOpenEnded it asks for the rest of the file and then drops the connection, as htslib does.
func (f *rangeFile) readRange(ctx context.Context, system contender, isOpenEnded bool) (time.Duration, error) {
	offset := 1 + f.random.Int64N(f.content.Size*9/10)
	last := offset + rangeSize - 1
	if isOpenEnded {
		last = 0
	}
	var options minio.GetObjectOptions
	if err := options.SetRange(offset, last); err != nil {
		return 0, err
	}
	startTime := time.Now()
	body, _, _, err := system.stores[0].(*s3client.Store).SelectClient().GetObject(ctx, devcluster.Bucket, f.key, options)
	if err != nil {
		return 0, err
	}
	defer body.Close()
	err = readAndCheck(body, f.content, offset, 1)
	firstByteTime := time.Since(startTime)
	if err = errors.Join(err, readAndCheck(body, f.content, offset+1, rangeSize-1)); err == nil && !isOpenEnded {
		_, err = io.Copy(io.Discard, body)
	}
	return firstByteTime, err
}

func measureGatewayRanges(ctx context.Context, e *environment) error {
	gateway, contenders, err := e.startGatewayAndMinIO(ctx)
	if err != nil {
		return err
	}
	file := &rangeFile{random: rand.New(rand.NewPCG(1, 1))}
	file.key, file.content = e.newContent(2 * gigabyte)
	for _, system := range contenders {
		if err := system.stores[0].Put(ctx, file.key, file.content.NewReader()); err != nil {
			return err
		}
	}
	for turn := range e.repeatCount * len(contenders) {
		system := contenders[turn%len(contenders)]
		latencies := make([]time.Duration, rangesPerTurn)
		for i := range latencies {
			if latencies[i], err = file.readRange(ctx, system, false); err != nil {
				return err
			}
		}
		percentiles := bench.ComputePercentiles(latencies)
		e.record("64 KB of a 2 GB file, median first byte", milliseconds, system.name, percentiles.P50)
		e.record("64 KB of a 2 GB file, p99 first byte", milliseconds, system.name, percentiles.P99)
	}
	for range abandonedCount {
		if err := errors.Join(e.measureFetchedBytes(ctx, "64 KB of a 2 GB file", gateway, contenders[0], file, false),
			e.measureFetchedBytes(ctx, "open-ended range dropped after 64 KB", gateway, contenders[0], file, true)); err != nil {
			return err
		}
	}
	return nil
}

// measureFetchedBytes records the share bytes of one range request, and for an open-ended one how long its transfers outlast it.
func (e *environment) measureFetchedBytes(ctx context.Context, name string, gateway *s3Gateway, system contender, file *rangeFile, isOpenEnded bool) error {
	initialBytes, _, err := gateway.readTransferMetrics()
	if err == nil {
		_, err = file.readRange(ctx, system, isOpenEnded)
	}
	endTime := time.Now()
	for bufferedBytes := 1.0; bufferedBytes > 0 && err == nil; {
		_, bufferedBytes, err = gateway.readTransferMetrics()
	}
	if err != nil {
		return err
	}
	if isOpenEnded {
		e.record(name+", until its transfers have ended", milliseconds, system.name, time.Since(endTime).Seconds()*1000)
	}
	if err := wait.Sleep(ctx, quiescenceDelay); err != nil {
		return err
	}
	finalBytes, _, err := gateway.readTransferMetrics()
	e.record(name+", fetched from servers", kilobytes, system.name, (finalBytes-initialBytes)/1000)
	return err
}
