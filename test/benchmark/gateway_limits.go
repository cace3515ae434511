//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"github.com/tinmoor/coset/internal/bench"
	"github.com/tinmoor/coset/internal/devcluster"
)

const (
	parallelTransferCount = 100
	parallelTransferSize  = 20_000_000
	openConnectionCount   = 9000
	pagesPerTurn          = 100
)

var megabytes = unit{"MB", true}

// recordPeakMemory records the highest resident size that the gateway has had since its start.
func (e *environment) recordPeakMemory(name string, gateway *s3Gateway) error {
	process, err := procfs.NewProc(gateway.PID)
	if err != nil {
		return err
	}
	status, err := process.NewStatus()
	e.record(name+", peak resident memory", megabytes, gatewayName, float64(status.VmHWM)/1e6)
	return err
}

// measureGatewayMemory adds load to one gateway with the default budget, step by step.
func measureGatewayMemory(ctx context.Context, e *environment) error {
	_, gateway, system, err := e.startCosetWithGateway(ctx)
	if err != nil {
		return err
	}
	stores := slices.Repeat(system.stores, parallelTransferCount)
	files := e.newFileSet(parallelTransferCount, parallelTransferSize)
	readFiles := func() error { return files.read(ctx, stores) }
	if err := errors.Join(e.measureTransfer("100 parallel writes", system, files.size, func() error { return files.write(ctx, stores) }),
		e.measureTransfer("100 parallel reads", system, files.size, readFiles), e.recordPeakMemory("100 parallel transfers", gateway)); err != nil {
		return err
	}
	key, content := e.newContent(4000)
	if err := system.stores[0].Put(ctx, key, content.NewReader()); err != nil {
		return err
	}
	if err := e.readOnManyConnections(ctx, gateway, key, content); err != nil {
		return err
	}
	return errors.Join(e.recordPeakMemory("then 9,000 connections with a read each", gateway),
		e.measureTransfer("100 parallel reads beside 9,000 connections", system, files.size, readFiles),
		e.recordPeakMemory("then 100 parallel reads beside them", gateway))
}

// readOnManyConnections opens openConnectionCount connections, reads key on all at once, and leaves them open.
func (e *environment) readOnManyConnections(ctx context.Context, gateway *s3Gateway, key string, content bench.Content) error {
	var group errgroup.Group
	start := make(chan struct{})
	for range openConnectionCount {
		connection, err := net.Dial("tcp", gateway.service.Addresses[0])
		if err != nil {
			close(start)
			return err
		}
		e.addCleanup(func() error { _ = connection.Close(); return nil })
		endpoint := *gateway.Endpoint
		endpoint.HTTPClient = &http.Client{Transport: &http.Transport{
			DialContext: func(context.Context, string, string) (net.Conn, error) { return connection, nil }, TLSClientConfig: gateway.service.TLSConfig,
		}}
		group.Go(func() error {
			<-start
			response, err := endpoint.Call(ctx, http.MethodGet, "/"+devcluster.Bucket+"/"+key, nil)
			if err == nil && int64(len(response.Body)) != content.Size {
				err = fmt.Errorf("status %d: %.300s", response.Status, response.Body)
			}
			return errors.Join(err, content.CheckRange(response.Body, 0))
		})
	}
	close(start)
	return group.Wait()
}

func formatListedKey(index int) string { return fmt.Sprintf("sample-%08d.bam", index) }

// measureGatewayListing times pages of 1,000 keys while one bucket grows tenfold at each step.
// A second bucket keeps 1,000 keys, and takes turns with it.
func measureGatewayListing(ctx context.Context, e *environment) error {
	const pageSize, smallBucket = 1000, "small"
	cluster, gateway, _, err := e.startCosetWithGateway(ctx)
	if err != nil {
		return err
	}
	if err := cluster.runCommand(ctx, "bucket", "create", smallBucket); err != nil {
		return err
	}
	if err := putEmptyObjects(ctx, gateway, smallBucket, 0, pageSize); err != nil {
		return err
	}
	for storedCount, keyCount := 0, 10*pageSize; keyCount <= e.listedKeyCount; storedCount, keyCount = keyCount, keyCount*10 {
		log.Printf("writing keys %d to %d", storedCount, keyCount)
		if err := putEmptyObjects(ctx, gateway, devcluster.Bucket, storedCount, keyCount); err != nil {
			return err
		}
		name := fmt.Sprintf("page of %d keys out of %d, median", pageSize, keyCount)
		for range e.repeatCount {
			if err := errors.Join(e.measurePages(ctx, name, gateway, devcluster.Bucket, keyCount, pageSize),
				e.measurePages(ctx, name, gateway, smallBucket, pageSize, pageSize)); err != nil {
				return err
			}
		}
	}
	return nil
}

func putEmptyObjects(ctx context.Context, gateway *s3Gateway, bucket string, firstIndex, endIndex int) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(2 * smallConcurrency)
	for index := firstIndex; index < endIndex && ctx.Err() == nil; index++ {
		group.Go(func() error {
			response, err := gateway.Call(ctx, http.MethodPut, "/"+bucket+"/"+formatListedKey(index), nil)
			if err == nil && response.Status != http.StatusOK {
				err = fmt.Errorf("write key %d: status %d: %s", index, response.Status, response.Body)
			}
			return err
		})
	}
	return group.Wait()
}

// measurePages records the median time of full pages that start at random keys.
func (e *environment) measurePages(ctx context.Context, name string, gateway *s3Gateway, bucket string, keyCount, pageSize int) error {
	latencies := make([]time.Duration, pagesPerTurn)
	for i := range latencies {
		firstIndex := rand.IntN(keyCount - pageSize + 1)
		startTime := time.Now()
		response, err := gateway.Call(ctx, http.MethodGet, "/"+bucket+"?list-type=2&start-after="+formatListedKey(firstIndex-1), nil)
		latencies[i] = time.Since(startTime)
		if err != nil {
			return err
		}
		keys := response.ListElements("Key")
		if len(keys) != pageSize || keys[0] != formatListedKey(firstIndex) || keys[pageSize-1] != formatListedKey(firstIndex+pageSize-1) {
			return fmt.Errorf("%w: the page at key %d of bucket %s has %d keys", bench.ErrMismatch, firstIndex, bucket, len(keys))
		}
	}
	e.record(name, milliseconds, fmt.Sprintf("bucket of %d keys", keyCount), bench.ComputePercentiles(latencies).P50)
	return nil
}
