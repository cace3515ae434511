package main

import (
	"context"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/wait"
)

// runServers runs this host's servers until ctx ends. They log to standard error.
func (o *options) runServers(ctx context.Context, hosts *hostList) error {
	if err := o.copyClientConfig(); err != nil {
		return err
	}
	servers, ctx := errgroup.WithContext(ctx)
	getLossTime := sync.OnceValues(func() (time.Time, error) { return o.waitForLossTime(ctx, hosts) })
	// All hosts draw the same order of restarts.
	restarted := slices.DeleteFunc(hosts.listServers(), func(server topology.ServerID) bool { return !matchesTargets(o.restarted, server.String()) })
	rand.New(rand.NewPCG(1, 1)).Shuffle(len(restarted), func(a, b int) { restarted[a], restarted[b] = restarted[b], restarted[a] })
	for server, host := range hosts.servers {
		if host == o.host {
			servers.Go(func() error { return o.runServer(ctx, server.String(), slices.Index(restarted, server), getLossTime) })
		}
	}
	return servers.Wait()
}

// runServer runs one server through its fault. restartPosition is its turn among the restarts, or -1.
func (o *options) runServer(ctx context.Context, server string, restartPosition int, getLossTime func() (time.Time, error)) error {
	directory := filepath.Join(o.dataDirectory, server)
	if err := os.CopyFS(directory, os.DirFS(filepath.Join(o.clusterDirectory, "servers", server))); err != nil {
		return err
	}
	run := func(ctx context.Context) error {
		command := exec.CommandContext(ctx, o.executable, "server", "--config", filepath.Join(directory, "server.toml"))
		command.Stderr = os.Stderr
		if err := command.Run(); ctx.Err() == nil {
			return err
		}
		return nil
	}
	isKilled, isWiped := matchesTargets(o.killed, server), matchesTargets(o.wiped, server)
	faultDelay := time.Duration(restartPosition+1) * o.restartInterval
	if !isKilled && !isWiped && (restartPosition < 0 || faultDelay > o.timeout) {
		return run(ctx)
	}
	untilFault, kill := context.WithCancel(ctx)
	defer kill()
	go func() {
		if lossTime, err := getLossTime(); err == nil && wait.Sleep(untilFault, time.Until(lossTime)+faultDelay) == nil {
			kill()
		}
	}()
	if err := run(untilFault); err != nil || isKilled {
		return err
	}
	if isWiped {
		if err := os.RemoveAll(filepath.Join(directory, "data")); err != nil {
			return err
		}
	}
	return run(ctx)
}
