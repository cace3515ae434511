//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/share/shareapi"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

const connectionCount = 9000

// measureConnections records the memory of one server that holds 9,000 connections, after each has carried a
// small request and after each has carried a large one.
func measureConnections(ctx context.Context, e *environment) error {
	cluster, err := e.startCoset(ctx)
	if err != nil {
		return err
	}
	server := topology.ServerID{Group: 2, Slot: 3}
	session, sessionErr := cluster.OpenSession()
	processID, processErr := cluster.FindProcessID(server)
	if err := errors.Join(sessionErr, processErr); err != nil {
		return err
	}
	defer session.Close()
	clients := make([]*transport.Client, connectionCount)
	for index := range clients {
		clients[index] = transport.NewClient(transport.ClientOptions{Credentials: session.Credentials})
		defer clients[index].Close()
	}
	for _, step := range []struct {
		name     string
		bodySize int
	}{{"handshake and small request", 0}, {"256 KB request", 256_000}} {
		request := shareapi.Read.NewMessage(&shareapi.ReadRequest{}, make([]byte, step.bodySize))
		var group errgroup.Group
		group.SetLimit(32)
		initial, initialErr := readProcessStat(processID)
		for _, client := range clients {
			group.Go(func() error {
				if _, err := client.Call(ctx, server, request); !errors.Is(err, errcode.ErrNotFound) {
					return fmt.Errorf("a read of an absent share gave %w", err)
				}
				return nil
			})
		}
		err := group.Wait()
		final, finalErr := readProcessStat(processID)
		if err := errors.Join(err, initialErr, finalErr); err != nil {
			return err
		}
		name := fmt.Sprintf("%d connections, %s", connectionCount, step.name)
		e.record(name, cpuMillisecondsEach, "server", (final.CPUTime()-initial.CPUTime())*1000/connectionCount)
		e.record(name+", resident memory", megabytes, "server", float64(final.ResidentMemory())/1e6)
	}
	return nil
}
