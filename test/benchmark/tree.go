//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/tinmoor/coset/internal/bench"
	"github.com/tinmoor/coset/internal/devcluster"
)

const filesPerDirectory = 1000

// measureTree times the recursive commands, and a server's restart, on a tree of files of 1 to 8 KB. It runs once.
func measureTree(ctx context.Context, e *environment) error {
	cluster, err := e.startCoset(ctx)
	if err != nil {
		return err
	}
	input, output, remote := filepath.Join(e.fileDirectory, "input"), filepath.Join(e.fileDirectory, "output"), devcluster.Bucket+"/tree"
	forEachFile := func(root string, visit func(string, bench.Content) error) (err error) {
		for index := 0; index < e.treeFileCount && err == nil; index++ {
			directory := filepath.Join(root, fmt.Sprint(index/filesPerDirectory))
			if index%filesPerDirectory == 0 {
				err = os.MkdirAll(directory, 0o700)
			}
			content := bench.Content{Seed: uint64(index) << 32, Size: 1000 + int64(index)*7919%7000}
			err = errors.Join(err, visit(filepath.Join(directory, fmt.Sprint(index)), content))
		}
		return err
	}
	if err := forEachFile(input, writeContentFile); err != nil {
		return err
	}
	runCommand := func(arguments ...string) func() error {
		return func() error { return cluster.runCommand(ctx, arguments...) }
	}
	for _, step := range []struct {
		name string
		run  func() error
	}{
		{"put -r", runCommand("put", "-r", input, remote)},
		{"ls", runCommand("ls", remote)},
		{"get -r", runCommand("get", "-r", remote, output)},
		{"admin wait-healthy", func() error { return cluster.waitUntilHealthy(ctx) }},
		{"restart of a server", func() error { return errors.Join(cluster.Kill(ctx, "g02s03"), cluster.Start(ctx)) }},
		{"rm -r", runCommand("rm", "-r", remote)},
	} {
		startTime := time.Now()
		if err := step.run(); err != nil {
			return err
		}
		e.record(fmt.Sprintf("%d files, %s", e.treeFileCount, step.name), milliseconds, "Coset CLI", time.Since(startTime).Seconds()*1000)
	}
	return forEachFile(output, checkAndRemoveFile)
}
