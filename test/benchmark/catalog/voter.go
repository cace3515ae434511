package main

import (
	"cmp"
	"context"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tinmoor/coset/internal/catalog/catalogclient"
	"github.com/tinmoor/coset/internal/catalog/service"
	"github.com/tinmoor/coset/internal/config"
	"github.com/tinmoor/coset/internal/consensus"
	"github.com/tinmoor/coset/internal/transport"
)

// voter is a server with only the catalog service.
type voter struct {
	settings config.Server
	server   *transport.Server
	client   *transport.Client
	service  *service.Service
}

func openVoter(configPath string) (*voter, error) {
	settings, err := config.LoadServer(configPath)
	if err != nil {
		return nil, err
	}
	credentials, err := settings.LoadCredentials()
	if err != nil {
		return nil, err
	}
	v := &voter{
		settings: settings,
		server:   transport.NewServer(transport.ServerOptions{Credentials: credentials}),
		client:   transport.NewClient(transport.ClientOptions{Credentials: credentials, Dial: dialWithDelay}),
	}
	v.service, err = service.New(service.Options{
		Credentials: credentials, Server: v.server, Client: v.client, Catalog: catalogclient.NewClient(v.client, credentials), DataDirectory: settings.DataDirectory,
		Logger: slog.Default(),
	})
	return v, err
}

// runVoter serves until its standard input ends, which happens at the latest when the benchmark does.
func runVoter(context.Context) error {
	v, err := openVoter(*voterConfig)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", v.settings.ListenAddress)
	if err != nil {
		return err
	}
	go func() { _ = v.server.Serve(listener) }()
	_, err = io.Copy(io.Discard, os.Stdin)
	return err
}

// seedVoter bootstraps a voter while no other runs, and then moves its Raft records into a checkpoint of seed.
func seedVoter(configPath, dataDirectory string, seed *pebble.DB) error {
	if err := os.WriteFile(filepath.Join(dataDirectory, consensus.BootstrapFileName), nil, 0o600); err != nil {
		return err
	}
	v, err := openVoter(configPath)
	if err != nil {
		return err
	}
	defer v.client.Close()
	defer v.server.Close()
	path := filepath.Join(dataDirectory, consensus.DatabaseDirectoryName)
	if err := cmp.Or(v.service.Close(), os.Rename(path, path+".empty"), seed.Checkpoint(path)); err != nil {
		return err
	}
	source, err := openDatabase(path + ".empty")
	if err != nil {
		return err
	}
	defer source.Close()
	destination, err := openDatabase(path)
	if err != nil {
		return err
	}
	defer destination.Close()
	records, err := source.NewIter(nil)
	if err != nil {
		return err
	}
	for records.First(); records.Valid() && err == nil; records.Next() {
		err = destination.Set(records.Key(), records.Value(), pebble.Sync)
	}
	return cmp.Or(err, records.Close())
}
