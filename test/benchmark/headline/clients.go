package main

import (
	"context"
	"io"
	"net"
	"strconv"
	"strings"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/bench"
	"github.com/tinmoor/coset/internal/devcluster"
	"github.com/tinmoor/coset/internal/gateway/gatewaytest"
	"github.com/tinmoor/coset/test/benchmark/s3client"
)

// openStores returns the library clients, or a client of a new gateway in each zone.
func (t *testbed) openStores(ctx context.Context) (stores []bench.Store, err error) {
	count, openStore := t.clientCount, t.openLibraryClient
	if t.usesGateways {
		count, openStore = t.config.Shape.ZoneCount, t.startGateway
	}
	for index := range count {
		store, err := openStore(ctx, index)
		if err != nil {
			return nil, err
		}
		stores = append(stores, store)
	}
	return stores, nil
}

func (t *testbed) openLibraryClient(ctx context.Context, _ int) (bench.Store, error) {
	client, err := coset.Open(ctx, t.cluster.GetClientConfigPath(), coset.Options{})
	if err == nil {
		t.closers = append(t.closers, client.Close)
	}
	return bench.CosetStore{Client: client, Bucket: devcluster.Bucket}, err
}

// startGateway starts a gateway without caches inside zone. The S3 requests reach it there, and cross no limited link.
func (t *testbed) startGateway(_ context.Context, zone int) (bench.Store, error) {
	return t.startGatewayProgram(t.cluster.GetExecutable(), zone)
}

func (t *testbed) startGatewayProgram(executable string, zone int, flags ...string) (bench.Store, error) {
	var process *gatewaytest.Process
	if err := t.enterZone(zone, func() (err error) {
		process, err = gatewaytest.StartProcess(executable, t.getGatewayConfigPath(zone), io.Discard,
			append(flags, "--no-cache", "--zone", strconv.Itoa(zone))...)
		return err
	}); err != nil {
		return nil, err
	}
	t.closers = append(t.closers, func() error { process.Kill(); return nil })
	t.gatewayProcessIDs = append(t.gatewayProcessIDs, process.PID)
	service := &s3client.Service{
		Addresses: []string{strings.TrimPrefix(process.URL, "http://")},
		AccessKey: process.Credentials.AccessKey, SecretKey: process.Credentials.SecretKey,
		Dial: func(ctx context.Context, protocol, address string) (conn net.Conn, err error) {
			err = t.enterZone(zone, func() (err error) {
				conn, err = new(net.Dialer).DialContext(ctx, protocol, address)
				return err
			})
			return conn, err
		},
	}
	if !t.disks.isModelled {
		return service.NewStore(1)
	}
	store, err := service.NewStore(partConcurrency)
	if err != nil {
		return nil, err
	}
	store.PartSize = partSize
	return s3client.RangedStore{Store: store}, nil
}

// enterZone calls run in the network namespace of zone, if it has one.
func (t *testbed) enterZone(zone int, run func() error) error {
	if t.network == nil {
		return run()
	}
	return enterNamespace(t.network.zones[zone], run)
}
