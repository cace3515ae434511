package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"os"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tinmoor/coset/internal/bench"
	"github.com/tinmoor/coset/internal/devcluster"
	"github.com/tinmoor/coset/internal/gateway/gatewaytest"
	"github.com/tinmoor/coset/internal/wait"
)

const (
	wholeFileSize, wholeFileCount = 50_000_000, 4
	wholeFileReadShare            = 0.87
	writeConcurrency              = 4
	// detectionDuration is the time after a loss by which the cluster has noticed it.
	detectionDuration = 2 * time.Second
)

// clientRecord is what one client has measured. The samples' start times count from the loss.
type clientRecord struct {
	Ranges, Files []bench.Sample
	Failure       string
}

// runClient writes its files through a gateway, and reads them until the rebuild has ended.
func (o *options) runClient(ctx context.Context, hosts *hostList, zone int) error {
	if err := o.copyClientConfig(); err != nil {
		return err
	}
	if err := o.waitForBucket(ctx, zone); err != nil {
		return err
	}
	gateway, err := gatewaytest.StartProcess(o.executable, o.getClientConfigPath(), os.Stderr, "--no-cache", "--zone", strconv.Itoa(zone%shape.ZoneCount))
	if err != nil {
		return err
	}
	defer gateway.Kill()
	store, err := connectToGateway(gateway, 1)
	if err != nil {
		return err
	}
	store.OpenEndedShare = o.openEndedShare
	ranges, err := writeFiles(ctx, store, "ranges", zone, o.fileCount, int64(o.minSize), int64(o.maxSize))
	var files *bench.Workload
	if err == nil && o.fileRate > 0 {
		files, err = writeFiles(ctx, store, "files", zone, wholeFileCount, wholeFileSize, wholeFileSize)
	}
	if err != nil {
		return err
	}
	if err := cmp.Or(o.waitUntilHealthy(ctx), o.storeRecord(ctx, "ready", zone, time.Now())); err != nil {
		return err
	}
	lossTime, err := o.waitForLossTime(ctx, hosts)
	if err != nil {
		return err
	}
	record, rebuildDuration, err := o.measureLoss(ctx, zone, lossTime, ranges, files)
	if err = cmp.Or(err, o.storeRecord(ctx, "result", zone, record)); err != nil || zone > 0 {
		return err
	}
	records := make([]clientRecord, len(hosts.clients))
	for zone := range records {
		if err := o.waitForRecord(ctx, "result", zone, &records[zone]); err != nil {
			return err
		}
	}
	return json.NewEncoder(os.Stdout).Encode(o.buildReport(records, rebuildDuration))
}

func (o *options) waitUntilHealthy(ctx context.Context) error {
	_, err := o.runCoset(ctx, nil, "admin", "wait-healthy")
	return err
}

func (o *options) waitForBucket(ctx context.Context, zone int) error {
	if zone > 0 {
		return o.waitForRecord(ctx, "started", 0, new(time.Time))
	}
	if err := o.waitUntilHealthy(ctx); err != nil {
		return err
	}
	_, err := o.runCoset(ctx, nil, "bucket", "create", devcluster.Bucket)
	return cmp.Or(err, o.storeRecord(ctx, "started", zone, time.Now()))
}

func writeFiles(ctx context.Context, store bench.Store, name string, zone, count int, minSize, maxSize int64) (*bench.Workload, error) {
	workload, err := bench.NewWorkload(bench.Dataset{
		Prefix: fmt.Sprintf("%s%d/", name, zone), ObjectCount: count, MinSize: minSize, MaxSize: maxSize, Seed: uint64(zone + 1),
	}, store)
	if err != nil {
		return nil, err
	}
	result, err := workload.Populate(ctx, writeConcurrency)
	if err == nil {
		log.Printf("wrote %.0f MB in %.1f s", float64(result.Writes.Bytes)/1e6, result.DurationSeconds)
	}
	return workload, err
}

// measureLoss returns the samples, and in zone 0 the time from the loss, or from the end of the pause, until wait-healthy exits.
func (o *options) measureLoss(ctx context.Context, zone int, lossTime time.Time, ranges, files *bench.Workload) (
	record clientRecord, rebuildDuration time.Duration, err error) {
	loadContext, stopLoad := context.WithCancel(ctx)
	var loads errgroup.Group
	failures := make([]error, 2)
	startLoad := func(workload *bench.Workload, load bench.Load, samples *[]bench.Sample, failure *error) {
		loads.Go(func() error {
			result, err := workload.Run(loadContext, load)
			if err == nil {
				*samples, *failure = result.Samples, result.GetError()
				for index := range *samples {
					(*samples)[index].Start += result.StartTime.Sub(lossTime)
				}
			}
			return err
		})
	}
	startLoad(ranges, bench.Load{ReadShare: 1, ZipfExponent: 1, MinRangeSize: int64(o.minRange), MaxRangeSize: int64(o.maxRange), Rate: o.rangeRate},
		&record.Ranges, &failures[0])
	if files != nil {
		startLoad(files, bench.Load{ReadShare: wholeFileReadShare, Rate: o.fileRate}, &record.Files, &failures[1])
	}
	if zone == 0 {
		rebuildDuration, err = o.waitForRebuild(ctx, lossTime)
	} else if err = wait.Sleep(ctx, time.Until(lossTime)+o.pausedDuration+detectionDuration); err == nil {
		err = o.waitForRecord(ctx, "result", 0, new(clientRecord))
	}
	stopLoad()
	err = cmp.Or(err, loads.Wait())
	if failure := errors.Join(failures...); failure != nil {
		record.Failure = failure.Error()
	}
	return record, rebuildDuration, err
}

func (o *options) waitForRebuild(ctx context.Context, lossTime time.Time) (time.Duration, error) {
	startTime := lossTime.Add(o.pausedDuration)
	if o.pausedDuration > 0 {
		_, pauseErr := o.runCoset(ctx, nil, "admin", "repair", "pause")
		sleepErr := wait.Sleep(ctx, time.Until(startTime))
		_, err := o.runCoset(ctx, nil, "admin", "repair", "resume")
		if err = cmp.Or(pauseErr, sleepErr, err); err != nil {
			return 0, err
		}
	}
	if err := wait.Sleep(ctx, time.Until(lossTime)+detectionDuration); err != nil {
		return 0, err
	}
	log.Printf("the loss was at %s", lossTime.Format("15:04:05.0"))
	err := o.waitUntilHealthy(ctx)
	return time.Since(startTime), err
}
