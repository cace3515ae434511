//go:build unix

package main

import (
	"context"
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"github.com/tinmoor/coset/internal/bench"
	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/catalogclient"
	"github.com/tinmoor/coset/internal/client/session"
	"github.com/tinmoor/coset/internal/client/transfer"
	"github.com/tinmoor/coset/internal/client/upload"
	"github.com/tinmoor/coset/internal/coding/entropy"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/config"
	"github.com/tinmoor/coset/internal/transport"
	"github.com/tinmoor/coset/test/faults/hook"
)

// runPut writes one object, and exits without any cleanup when it sends or receives the message with the given number.
func runPut(configPath, bucket, key string, numbers []string) error {
	var content bench.Content
	var crashNumber int64
	if _, err := fmt.Sscan(strings.Join(numbers, " "), &content.Seed, &content.Size, &crashNumber); err != nil {
		return err
	}
	settings, err := config.LoadClient(configPath)
	if err != nil {
		return err
	}
	credentials, err := settings.LoadCredentials()
	if err != nil {
		return err
	}
	var messageCount atomic.Int64
	connections := transport.NewClient(transport.ClientOptions{Credentials: credentials, Tap: func(transport.TapEvent) {
		if messageCount.Add(1) == crashNumber {
			os.Exit(hook.CrashExitCode)
		}
	}})
	cluster := &session.Session{Credentials: credentials, Transport: connections, Catalog: catalogclient.NewClient(connections, credentials)}
	engine := transfer.NewEngine(transfer.Options{Transport: connections, Timeout: 30 * time.Second, MemoryLimit: 64 << 20})
	uploader := upload.NewUploader(engine, cluster, entropy.New(nil))
	return uploader.WriteSegment(context.Background(), upload.WriteRequest{
		Bucket: bucket, Binding: segment.Binding{Key: key, Role: segment.RoleObject}, Input: content.NewReader(),
		GetTrailer: func() (transfer.Trailer, error) { return transfer.Trailer{}, nil },
		Commit: func(ctx context.Context, written catalog.WrittenSegment) error {
			_, err := cluster.Catalog.Commit(ctx, catalog.CommitRequest{Key: key, Head: written})
			return err
		},
	})
}
