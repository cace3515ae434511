package main

import (
	"bytes"
	"context"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/tinmoor/coset/internal/bench"
	"github.com/tinmoor/coset/internal/gateway/gatewaytest"
	"github.com/tinmoor/coset/internal/wait"
	"github.com/tinmoor/coset/test/benchmark/s3client"
)

const (
	phaseSuffix = ".phase.json"
	// The defaults of the AWS CLI.
	partSize, partConcurrency = 8 << 20, 10
	fileConcurrency           = 2
)

// phaseRecord is one client's part of a phase.
type phaseRecord struct {
	Name, Host    string
	Start, End    time.Time
	Samples       []bench.Sample
	Failure       string
	MismatchCount int
}

// phases are what a client host can measure. client is its index in the hosts file.
var phases = map[string]func(o *options, ctx context.Context, client int) (*bench.Result, error){
	"write": func(o *options, ctx context.Context, client int) (*bench.Result, error) {
		return o.runOnFiles(client, func(files *bench.Workload) (*bench.Result, error) { return files.Populate(ctx, fileConcurrency) })
	},
	"read": func(o *options, ctx context.Context, client int) (*bench.Result, error) {
		return o.runOnFiles(client, func(files *bench.Workload) (*bench.Result, error) {
			files.AdoptObjects()
			return files.Verify(ctx, fileConcurrency)
		})
	},
	"ranges": func(o *options, ctx context.Context, client int) (*bench.Result, error) {
		return o.runOnFiles(client, func(files *bench.Workload) (*bench.Result, error) {
			files.AdoptObjects()
			return files.Run(ctx, bench.Load{
				ReadShare: 1, ZipfExponent: 1, MinRangeSize: int64(o.minRange), MaxRangeSize: int64(o.maxRange), Rate: o.rangeRate, Duration: o.healthyDuration,
			})
		})
	},
	"bench": (*options).runBench,
	"rebuild": func(o *options, ctx context.Context, client int) (*bench.Result, error) {
		result := &bench.Result{StartTime: time.Now()}
		if client > 0 {
			return nil, nil //nolint:nilnil // One client observes the rebuild.
		}
		return result, errors.Join(wait.Sleep(ctx, 2*detectionDuration), o.waitUntilHealthy(ctx))
	},
}

// runPhase performs this host's part of the phase of that kind, and stores a client's phaseRecord.
func (o *options) runPhase(ctx context.Context, hosts *hostList, kind string) error {
	client := slices.Index(hosts.clients, o.host)
	if client < 0 {
		return o.loseServers(ctx, hosts)
	}
	result, err := phases[kind](o, ctx, client)
	if result == nil {
		return err
	}
	return o.writePhaseRecord(o.host, kind, result, err)
}

// writePhaseRecord stores the result and the error of source, which is a host or one of its processes. It returns all errors.
func (o *options) writePhaseRecord(source, kind string, result *bench.Result, err error) error {
	record := phaseRecord{
		Name: strings.TrimSpace(kind + " " + o.label), Host: o.host, Start: result.StartTime, End: time.Now(), Samples: result.Samples, MismatchCount: result.MismatchCount,
	}
	if err = errors.Join(err, result.GetError()); err != nil {
		record.Failure = err.Error()
	}
	log.Printf("%s: %d operations in %.1f s. %s", record.Name, len(record.Samples), record.End.Sub(record.Start).Seconds(), record.Failure)
	text, encodingErr := json.Marshal(record)
	return errors.Join(err, encodingErr, os.WriteFile(filepath.Join(o.recordDirectory, fmt.Sprint(source, "-", record.Name, phaseSuffix)), text, 0o644))
}

// runOnFiles calls run with this client's large files, behind a new gateway.
func (o *options) runOnFiles(client int, run func(*bench.Workload) (*bench.Result, error)) (*bench.Result, error) {
	configPath := o.getProcessConfigPath(gatewayName)
	config, err := os.ReadFile(o.getClientConfigPath())
	if err = errors.Join(err, os.WriteFile(configPath, config, 0o644), o.writeModelSettings(gatewayName)); err != nil {
		return nil, err
	}
	gateway, err := gatewaytest.StartProcess(o.executable, configPath, os.Stderr, "--no-cache", "--zone", strconv.Itoa(client%shape.ZoneCount))
	if err != nil {
		return nil, err
	}
	defer gateway.Kill()
	store, err := connectToGateway(gateway, partConcurrency)
	if err = errors.Join(err, o.writeProcessID(gatewayName, gateway.PID)); err != nil {
		return nil, err
	}
	store.PartSize = partSize
	files, err := bench.NewWorkload(bench.Dataset{
		Prefix: fmt.Sprintf("files%d/", client), ObjectCount: o.fileCount, MinSize: int64(o.minSize), MaxSize: int64(o.maxSize), Seed: uint64(client + 1),
	}, store)
	if err != nil {
		return nil, err
	}
	return run(files)
}

func connectToGateway(gateway *gatewaytest.Process, partCount int) (*s3client.Store, error) {
	service := &s3client.Service{
		Addresses: []string{strings.TrimPrefix(gateway.URL, "http://")}, AccessKey: gateway.Credentials.AccessKey, SecretKey: gateway.Credentials.SecretKey,
	}
	return service.NewStore(partCount)
}

// runBench runs -processes instances of coset bench with the remaining arguments, in which {} stands for the instance's index.
func (o *options) runBench(ctx context.Context, client int) (*bench.Result, error) {
	results, errs := make([]*bench.Result, o.processCount), make([]error, o.processCount)
	var processes sync.WaitGroup
	for process := range o.processCount {
		processes.Go(func() {
			path := filepath.Join(o.dataDirectory, fmt.Sprint("samples-", process))
			arguments := []string{"bench", "--samples", path, "--zone", strconv.Itoa(client % shape.ZoneCount), "--seed", strconv.Itoa(client*o.processCount + process + 1)}
			for _, argument := range o.benchArguments {
				arguments = append(arguments, strings.ReplaceAll(argument, "{}", strconv.Itoa(process)))
			}
			_, benchErr := o.runCoset(ctx, nil, arguments...)
			results[process], errs[process] = readSamples(path)
			errs[process] = errors.Join(benchErr, errs[process], os.Remove(path))
		})
	}
	processes.Wait()
	results = slices.DeleteFunc(results, func(result *bench.Result) bool { return result == nil })
	if len(results) == 0 {
		return nil, errors.Join(errs...)
	}
	merged := &bench.Result{StartTime: slices.MinFunc(results, func(a, b *bench.Result) int { return a.StartTime.Compare(b.StartTime) }).StartTime}
	for _, result := range results {
		for _, sample := range result.Samples {
			sample.Start += result.StartTime.Sub(merged.StartTime)
			merged.Samples = append(merged.Samples, sample)
		}
	}
	return merged, errors.Join(errs...)
}

// readSamples parses the output of bench.Result.FormatSamples.
func readSamples(path string) (*bench.Result, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	rows, err := csv.NewReader(bytes.NewReader(text)).ReadAll()
	result := new(bench.Result)
	for _, row := range rows[1:] {
		var sample bench.Sample
		var start, firstByte, latency float64
		_, scanErr := fmt.Sscan(strings.Join(row, " "), &start, &sample.IsRead, &sample.IsFailed, &sample.Size, &firstByte, &latency)
		startTime := time.UnixMilli(int64(start * 1000))
		if result.StartTime.IsZero() {
			result.StartTime = startTime
		}
		sample.Start, sample.Latency = startTime.Sub(result.StartTime), time.Duration(latency*float64(time.Millisecond))
		result.Samples, err = append(result.Samples, sample), errors.Join(err, scanErr)
	}
	return result, err
}
