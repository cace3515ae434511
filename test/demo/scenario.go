package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"strconv"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/bench"
	"github.com/tinmoor/coset/internal/devcluster"
	"github.com/tinmoor/coset/internal/topology"
)

const (
	// exitRefused is the exit code of a request that is refused for now.
	exitRefused = 4
	// workloadObjectCount is the number of small files that are overwritten during the rebuild, for each group.
	workloadObjectCount = 20
)

var (
	firstLoss  = []string{"g01", "g02s03", "g04s00"}
	secondLoss = []string{"g03", "g01s05", "g01s06"}
)

// scenario is the state of one run. Each step returns a description of its result.
type scenario struct {
	commandLine
	groupCount, basePort int
	sizes                []int64
	files                []bench.Content
	client               *coset.Client
	workload             *bench.Workload
}

func runScenario(ctx context.Context, output io.Writer, executable string, groupCount int, sizes []int64) (err error) {
	directory, err := os.MkdirTemp("", "coset-demo-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	serverCount := groupCount * topology.NewConfig(nil).Shape.GroupSize
	basePort, releasePorts, err := devcluster.FindFreePorts(serverCount)
	if err != nil {
		return err
	}
	defer releasePorts()
	s := &scenario{commandLine: commandLine{executable, directory}, groupCount: groupCount, basePort: basePort, sizes: sizes}
	defer func() {
		if s.client != nil {
			_ = s.client.Close() // It only waits for the last shares of acknowledged writes.
		}
		err = errors.Join(err, s.runDevCommands(context.WithoutCancel(ctx), "stop"))
	}()
	for _, step := range []struct {
		title string
		run   func(context.Context) (string, error)
	}{
		{fmt.Sprintf("Start %d server processes in %d groups", serverCount, groupCount), s.startCluster},
		{"Write files and read them back", s.writeFiles},
		{"Restart every server", s.restartServers},
		{"Replace the disk of g00s07", s.repairOneServer},
		{fmt.Sprintf("Kill a group plus 2 servers %v, then read and write", firstLoss), s.loseServers},
		{"Give them empty disks and rebuild in secret, under overwrites", s.rebuildServers},
		{fmt.Sprintf("Kill another group plus 2 servers %v", secondLoss), s.loseOtherServers},
		{"Kill too many servers", s.loseTooManyServers},
	} {
		fmt.Fprintln(output, step.title)
		start := time.Now()
		result, err := step.run(ctx)
		if err != nil {
			return fmt.Errorf("%s: %w", step.title, err)
		}
		fmt.Fprintf(output, "  %s (%.1f s)\n", result, time.Since(start).Seconds())
	}
	return nil
}

func (s *scenario) startCluster(ctx context.Context) (result string, err error) {
	if err := s.runDevCommands(ctx, "start", "--groups", strconv.Itoa(s.groupCount), "--base-port", strconv.Itoa(s.basePort)); err != nil {
		return "", err
	}
	if s.client, err = coset.Open(ctx, s.getConfigPath(), coset.Options{}); err != nil {
		return "", err
	}
	s.workload, err = bench.NewWorkload(
		bench.Dataset{Prefix: "small/", ObjectCount: workloadObjectCount * s.groupCount, MinSize: 1000, MaxSize: 40_000, Seed: 1},
		bench.CosetStore{Client: s.client, Bucket: devcluster.Bucket})
	return "the cluster accepts writes", err
}

// addFiles writes one new file of each size, and then checks all files.
func (s *scenario) addFiles(ctx context.Context) (string, error) {
	for _, size := range s.sizes {
		content := bench.Content{Seed: uint64(len(s.files)), Size: size}
		if err := s.writeFile(ctx, content); err != nil {
			return "", err
		}
		s.files = append(s.files, content)
	}
	return s.checkFiles(ctx)
}

func (s *scenario) checkFiles(ctx context.Context) (string, error) {
	var totalSize int64
	for _, content := range s.files {
		if err := s.checkFile(ctx, content); err != nil {
			return "", err
		}
		totalSize += content.Size
	}
	small, err := s.workload.Verify(ctx, 16)
	if err != nil {
		return "", err
	}
	return fmt.Sprintf("%d files (%s) and %d small files read back exactly", len(s.files), humanize.Bytes(uint64(totalSize)), small.Reads.Count), small.GetError()
}

func (s *scenario) writeFiles(ctx context.Context) (string, error) {
	populated, err := s.workload.Populate(ctx, 16)
	if err != nil {
		return "", err
	}
	if err := populated.GetError(); err != nil {
		return "", err
	}
	result, err := s.addFiles(ctx)
	if err != nil {
		return "", err
	}
	status, err := s.waitUntilHealthy(ctx)
	return fmt.Sprintf("%s; %.3f stored bytes per file byte", result, float64(status.StoredBytes)/float64(status.LogicalBytes)), err
}

func (s *scenario) restartServers(ctx context.Context) (string, error) {
	if err := s.runDevCommands(ctx, "kill start", "all"); err != nil {
		return "", err
	}
	return s.checkFiles(ctx)
}

func (s *scenario) repairOneServer(ctx context.Context) (string, error) {
	before, err := s.waitUntilHealthy(ctx)
	if err != nil {
		return "", err
	}
	if err := s.runDevCommands(ctx, "kill wipe start", "g00s07"); err != nil {
		return "", err
	}
	after, err := s.waitUntilHealthy(ctx)
	if err != nil {
		return "", err
	}
	sentBytes, crossGroupBytes := after.Repair.SentBytes-before.Repair.SentBytes, after.Repair.CrossGroupBytes-before.Repair.CrossGroupBytes
	result := fmt.Sprintf("its group sent %s to rebuild it; %d repair bytes crossed groups", humanize.Bytes(uint64(sentBytes)), crossGroupBytes)
	if sentBytes <= 0 || crossGroupBytes != 0 {
		return "", fmt.Errorf("the repair was not local: %s", result)
	}
	return result, nil
}

func (s *scenario) loseServers(ctx context.Context) (string, error) {
	if err := s.runDevCommands(ctx, "kill", firstLoss...); err != nil {
		return "", err
	}
	return s.addFiles(ctx)
}

func (s *scenario) rebuildServers(ctx context.Context) (string, error) {
	if err := s.runDevCommands(ctx, "wipe start", firstLoss...); err != nil {
		return "", err
	}
	loadContext, stopLoad := context.WithCancel(ctx)
	rebuilt := make(chan error, 1)
	go func() {
		defer stopLoad()
		_, err := s.waitUntilHealthy(ctx)
		rebuilt <- err
	}()
	load, loadErr := s.workload.Run(loadContext, bench.Load{ReadShare: 0.7, ZipfExponent: 1, Rate: 30})
	if err := errors.Join(<-rebuilt, loadErr); err != nil {
		return "", err
	}
	if _, err := s.waitUntilHealthy(ctx); err != nil {
		return "", err
	}
	return fmt.Sprintf("every share is back; %d reads during %d overwrites returned the latest version", load.Reads.Count, load.Writes.Count), load.GetError()
}

func (s *scenario) loseOtherServers(ctx context.Context) (string, error) {
	if err := s.runDevCommands(ctx, "kill", secondLoss...); err != nil {
		return "", err
	}
	return s.checkFiles(ctx)
}

// loseTooManyServers kills 5 servers of every group, none of them an initial voter, so that no file has rank 54.
func (s *scenario) loseTooManyServers(ctx context.Context) (string, error) {
	var targets []string
	for group := range s.groupCount {
		for slot := range uint8(5) {
			targets = append(targets, topology.ServerID{Group: topology.GroupID(group), Slot: 7 + slot}.String())
		}
	}
	if err := s.runDevCommands(ctx, "kill", targets...); err != nil {
		return "", err
	}
	err := s.checkFile(ctx, s.files[0], "--timeout", "2s")
	if exit, isExit := errors.AsType[*exec.ExitError](err); !isExit || exit.ExitCode() != exitRefused {
		return "", errors.Join(fmt.Errorf("the read did not exit with code %d", exitRefused), err)
	}
	if _, err := os.Stat(s.getOutputPath()); !errors.Is(err, fs.ErrNotExist) {
		return "", errors.New("the refused read left an output file")
	}
	return fmt.Sprintf("the read is refused with exit code %d and leaves no file", exitRefused), nil
}
