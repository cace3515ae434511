//go:build linux

package main

import (
	"context"
	"errors"

	"github.com/tinmoor/coset/internal/bench"
)

// waitUntilHealthy starts the stopped servers and waits until no share is missing.
func (c *cosetCluster) waitUntilHealthy(ctx context.Context) error {
	if err := c.Start(ctx); err != nil {
		return err
	}
	return c.runCommand(ctx, "admin", "wait-healthy", "--timeout", "5m")
}

// measureDegradedReads alternates between reads with a group plus 2 servers killed and with all servers up.
func measureDegradedReads(ctx context.Context, e *environment) error {
	cluster, err := e.startCoset(ctx)
	if err != nil {
		return err
	}
	stores, err := cluster.openStores(ctx, 8)
	if err != nil {
		return err
	}
	files := e.newFileSet(2*mediumFileCount, mediumSize)
	workload, err := e.newPopulatedWorkload(ctx, contender{stores: stores[:1]}, 4000)
	if err := errors.Join(err, files.write(ctx, stores)); err != nil {
		return err
	}
	measureReads := func(name string) error {
		system := contender{name: name, processIDs: cluster.listProcessIDs()}
		return errors.Join(
			e.measureTransfer("50 MB, 8 clients, read", system, files.size, func() error { return files.read(ctx, stores) }),
			e.measureLoad(ctx, "4 KB, 256 concurrent, read", system, workload, bench.Load{ReadShare: 1, Concurrency: smallConcurrency, Duration: e.duration}))
	}
	for range e.repeatCount {
		if err := errors.Join(cluster.waitUntilHealthy(ctx), files.read(ctx, stores), cluster.Kill(ctx, "g01", "g02s03", "g03s05"), measureReads("17 servers down"),
			cluster.waitUntilHealthy(ctx), files.read(ctx, stores), measureReads("healthy")); err != nil {
			return err
		}
	}
	return nil
}

// measureRepair wipes a server or a group, and records the cost of the time until the cluster is healthy.
func measureRepair(ctx context.Context, e *environment) error {
	// A share holds 1/42 of a file, and a fingerprint for every 127 symbols.
	const shareFraction = 1.0 / 42 * 128 / 127
	cluster, err := e.startCoset(ctx)
	if err != nil {
		return err
	}
	stores, err := cluster.openStores(ctx, 8)
	if err != nil {
		return err
	}
	files := e.newFileSet(4*mediumFileCount, mediumSize)
	if err := errors.Join(files.write(ctx, stores), cluster.waitUntilHealthy(ctx)); err != nil {
		return err
	}
	for range e.repeatCount {
		for _, loss := range []struct {
			name, target string
			serverCount  float64
		}{{"one server", "g02s03", 1}, {"one group", "g01", 15}} {
			if err := errors.Join(cluster.Kill(ctx, loss.target), cluster.Wipe(loss.target), cluster.Start(ctx)); err != nil {
				return err
			}
			system := contender{name: "Coset", processIDs: cluster.listProcessIDs()}
			rebuiltSize := int64(float64(files.size) * shareFraction * loss.serverCount)
			if err := e.measureTransfer("rebuilt bytes of "+loss.name, system, rebuiltSize, func() error { return cluster.waitUntilHealthy(ctx) }); err != nil {
				return err
			}
		}
	}
	return files.read(ctx, stores)
}
