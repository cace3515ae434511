package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/bench"
	"github.com/tinmoor/coset/internal/devcluster"
	"github.com/tinmoor/coset/test/benchmark/instrument"
	"github.com/tinmoor/coset/test/benchmark/synthetic"
)

// The phases of the labs. The command load records the last three.
const populatePhase, loadPhase, lookupPhase, verifyPhase = "populate", "load", "lookups", "verify"

const (
	minSmallFileSize, maxSmallFileSize = 1000, 40_000
	// sharedFileCount files are read by all labs.
	sharedFileCount, sharedWriteConcurrency = 1000, 32
	// entriesPerDataset is the distance between the synthetic keys of two datasets, and so the limit of -files.
	entriesPerDataset = 1 << 20
	// datasetsPerSeed is the limit of the lab processes of all hosts.
	datasetsPerSeed = 1 << 16
)

// labOptions describe the small files' load.
type labOptions struct {
	labCount, seededCount, seed, process int
	rate, lookupRate                     float64
	duration                             time.Duration
}

func (l *labOptions) addFlags() {
	flag.IntVar(&l.labCount, "labs", 15, "labs of each process, each with its own certificate and connections")
	flag.IntVar(&l.seededCount, "seeded", 0, "entries with which test/benchmark/catalog has seeded the voters")
	flag.IntVar(&l.seed, "seed", 0, "selects the keys and contents of populate and load; a second load needs another")
	flag.IntVar(&l.process, "process", -1, "internal: run the labs of the process with this index")
	flag.Float64Var(&l.rate, "rate", 266, "reads and writes of small files per second, of all hosts together")
	flag.Float64Var(&l.lookupRate, "lookup-rate", 0, "further lookups of uniformly random -seeded entries per second, of all hosts together")
	flag.DurationVar(&l.duration, "duration", 10*time.Minute, "length of the load; SIGTERM ends it earlier")
}

func getLabName(client, index int) string { return fmt.Sprintf("lab-%d-%d", client, index) }

// enrolLabs issues the certificates of this host's labs, with its copy of the CA.
func (o *options) enrolLabs(ctx context.Context, hosts *hostList) error {
	client := slices.Index(hosts.clients, o.host)
	if client < 0 {
		return nil
	}
	inventory := []byte("name,grants\n")
	for index := range o.processCount * o.labs.labCount {
		inventory = fmt.Appendf(inventory, "%s,%s:read+write\n", getLabName(client, index), devcluster.Bucket)
	}
	path := filepath.Join(o.clusterDirectory, "labs.csv")
	if err := os.WriteFile(path, inventory, 0o600); err != nil {
		return err
	}
	_, err := o.runCoset(ctx, nil, "cluster", "enrol", "--dir", o.clusterDirectory, "--inventory", path)
	return err
}

// runLabs performs this host's part of the phase populate or load, in -processes copies of this command.
func (o *options) runLabs(ctx context.Context, hosts *hostList, phase string) error {
	client := slices.Index(hosts.clients, o.host)
	if client < 0 {
		return nil
	}
	if o.labs.process >= 0 {
		return o.runLabProcess(ctx, hosts, client, phase)
	}
	var processes errgroup.Group
	for process := range o.processCount {
		command := exec.CommandContext(ctx, os.Args[0], append([]string{"-process", strconv.Itoa(process)}, os.Args[1:]...)...)
		command.Stderr = os.Stderr
		command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
		processes.Go(command.Run)
	}
	return processes.Wait()
}

// labProcess holds the labs of one process.
type labProcess struct {
	*options
	// name is that of the process's records, and index counts the processes of all hosts.
	name              string
	index, totalCount int
	clients           []*coset.Client
}

func (o *options) runLabProcess(ctx context.Context, hosts *hostList, client int, phase string) error {
	process := &labProcess{
		options: o, name: fmt.Sprint(o.host, ".", o.labs.process), index: client*o.processCount + o.labs.process, totalCount: len(hosts.clients) * o.processCount,
	}
	if o.labs.process == 0 {
		if err := o.registerForUsage(); err != nil {
			return err
		}
	}
	for lab := range o.labs.labCount {
		path := filepath.Join(o.clusterDirectory, "clients", getLabName(client, o.labs.process*o.labs.labCount+lab), "client.toml")
		opened, err := coset.Open(ctx, path, coset.Options{Zone: new(client % shape.ZoneCount)})
		if err != nil {
			return err
		}
		defer opened.Close()
		process.clients = append(process.clients, opened)
	}
	ownFiles, ownErr := process.newWorkload(process.index+1, o.fileCount)
	sharedFiles, sharedErr := process.newWorkload(0, sharedFileCount)
	if err := errors.Join(ownErr, sharedErr); err != nil {
		return err
	}
	if phase == loadPhase {
		return process.runLoad(ctx, ownFiles, sharedFiles)
	}
	if process.index == 0 {
		if _, err := sharedFiles.Populate(ctx, sharedWriteConcurrency); err != nil {
			return err
		}
	}
	result, err := ownFiles.Populate(ctx, 1)
	return o.writePhaseRecord(process.name, populatePhase, result, err)
}

// registerForUsage makes this process the one that the host's usage records describe, in place of a gateway.
func (o *options) registerForUsage() error {
	if err := o.writeModelSettings(gatewayName); err != nil {
		return err
	}
	return errors.Join(instrument.StartModels([]string{"--config", o.getProcessConfigPath(gatewayName)}), o.writeProcessID(gatewayName, os.Getpid()))
}

// newWorkload returns the files of the dataset with that index, which the process's labs access in turn.
func (p *labProcess) newWorkload(datasetIndex, fileCount int) (*bench.Workload, error) {
	seed := (p.labs.seed+1)*datasetsPerSeed + datasetIndex
	var stores []bench.Store
	for _, client := range p.clients {
		stores = append(stores, scatteredStore{bench.CosetStore{Client: client, Bucket: devcluster.Bucket}, seed * entriesPerDataset})
	}
	return bench.NewWorkload(bench.Dataset{ObjectCount: fileCount, MinSize: minSmallFileSize, MaxSize: maxSmallFileSize, Seed: uint64(seed)}, stores...)
}

// scatteredStore gives the objects of a Workload without a prefix keys between those of the seeded entries. So they share no table block.
type scatteredStore struct {
	bench.CosetStore
	firstEntry int
}

func (s scatteredStore) convertKey(key string) string {
	object, _ := strconv.Atoi(key) // Without a prefix, a Workload's keys are decimal numbers.
	return synthetic.GetKey(s.firstEntry + object)
}

func (s scatteredStore) Put(ctx context.Context, key string, data *io.SectionReader) error {
	return s.CosetStore.Put(ctx, s.convertKey(key), data)
}

func (s scatteredStore) Get(ctx context.Context, key string) (io.ReadCloser, error) {
	return s.CosetStore.Get(ctx, s.convertKey(key))
}
