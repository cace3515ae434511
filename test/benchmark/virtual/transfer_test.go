package main

import (
	"bytes"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/clustertest/memnet"
	"github.com/tinmoor/coset/internal/config"
	"github.com/tinmoor/coset/internal/gateway"
	"github.com/tinmoor/coset/internal/server"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/test/benchmark/harddisk"
)

var (
	fileBytes     = flag.Int("file-bytes", 500e6, "size of the files of TestTransfer")
	linkMegabits  = flag.Int64("link-rate", 10_000, "Mbit/s of the client's link in TestTransfer")
	transferCount = flag.Int("transfers", 1, "files that TestTransfer moves at a time")
	stolenTime    = flag.Duration("group-pause", 0, "pause of each server of one group in every 100 ms of TestTransfer")
)

// The defaults of the AWS CLI.
const partBytes, partConcurrency = 8 << 20, 10

// slowGroup holds shares of the information set, and is in another zone than the client.
const slowGroup = 2

// verifyingWriter fails unless it receives the start of expected, which it then drops.
type verifyingWriter struct{ expected []byte }

func (w *verifyingWriter) Write(data []byte) (int, error) {
	rest, isEqual := bytes.CutPrefix(w.expected, data)
	if w.expected = rest; !isEqual {
		return 0, fmt.Errorf("wrong data, %d bytes before the end", len(rest))
	}
	return len(data), nil
}

// visitParts calls visit for each part of the data, partConcurrency at a time.
func (b *testbed) visitParts(visit func(index int, part []byte) error) error {
	var parts errgroup.Group
	parts.SetLimit(partConcurrency)
	for index := 0; index*partBytes < len(b.data); index++ {
		parts.Go(func() error { return visit(index, b.data[index*partBytes:min((index+1)*partBytes, len(b.data))]) })
	}
	return parts.Wait()
}

func (b *testbed) writeParts(key string) error {
	ctx, parts := b.t.Context(), make([]coset.PartInfo, (len(b.data)+partBytes-1)/partBytes)
	upload, err := b.client.CreateUpload(ctx, clustertest.Bucket, key, nil)
	if err == nil {
		err = b.visitParts(func(index int, part []byte) (err error) {
			options := coset.PartOptions{SizeHint: int64(len(part)), MD5SizeLimit: math.MaxInt64}
			parts[index], err = b.client.PutPart(ctx, upload, index+1, bytes.NewReader(part), options)
			return err
		})
	}
	if err == nil {
		_, err = b.client.CompleteUpload(ctx, upload, parts, coset.CompleteOptions{})
	}
	return err
}

func (b *testbed) writeStream(key string) error {
	_, err := b.client.Put(b.t.Context(), clustertest.Bucket, key+".stream", bytes.NewReader(b.data), coset.PutOptions{})
	return err
}

func (b *testbed) verifyRange(key string, offset, length int64, expected []byte) error {
	reader, err := b.client.GetRange(b.t.Context(), clustertest.Bucket, key, offset, length)
	if err != nil {
		return err
	}
	defer reader.Close()
	count, err := io.Copy(&verifyingWriter{expected}, reader)
	if err == nil && count != int64(len(expected)) {
		return io.ErrUnexpectedEOF
	}
	return err
}

func (b *testbed) readParts(key string) error {
	return b.visitParts(func(index int, part []byte) error {
		return b.verifyRange(key, int64(index*partBytes), int64(len(part)), part)
	})
}

// measureTransfer logs the rate of transfer from cold caches, and the work of a disk without a voter.
func (b *testbed) measureTransfer(name string, transfer func(key string) error) {
	b.dropCaches(diskParameters)
	start, before := time.Now(), b.getDisk(target).GetCounters()
	var transfers errgroup.Group
	for index := range *transferCount {
		transfers.Go(func() error { return transfer(fmt.Sprint("key", index)) })
	}
	require.NoError(b.t, transfers.Wait())
	seconds, gigabytes, work := time.Since(start).Seconds(), float64(*transferCount*len(b.data))/1e9, b.getDisk(target).GetCounters().Subtract(before)
	b.t.Logf("%-16s %4.0f MB/s in %.2f s; per GB %.0f seeks and %.0f flushes; disk %.0f%% busy", name, 1000*gigabytes/seconds, seconds,
		float64(work.SeekCount)/gigabytes, float64(work.FlushCount)/gigabytes, 100*work.BusyTime.Seconds()/seconds)
}

// TestTransfer moves whole files through a client with the memory of a default gateway.
func TestTransfer(t *testing.T) {
	if !*isMeasured {
		t.Skip("run 'go run ./test/benchmark/virtual'")
	}
	b := &testbed{data: clienttest.GenerateData("data", *fileBytes)}
	clustertest.Run(t, clustertest.Options{
		Logger: slog.New(slog.DiscardHandler),
		ConfigureServer: func(id topology.ServerID, _ *config.Server, options *server.Options) {
			disk := harddisk.NewDisk(diskParameters)
			b.disks.Store(id, disk)
			options.FS = &modelledFS{FS: options.FS, disk: disk}
		},
	}, func(t *testing.T, cluster *clustertest.Cluster) {
		b.Cluster, b.t = cluster, t
		cluster.SetZoneLinks(memnet.Link{Delay: 10 * time.Millisecond})
		for _, id := range cluster.GetConfig().ListServers() {
			if id.Group == slowGroup {
				cluster.GetHost(id).SetStolenTime(*stolenTime)
			}
		}
		lab := cluster.NewLab(clustertest.LabOptions{Zone: new(1), Link: memnet.Link{BitsPerSecond: *linkMegabits * 1e6}})
		b.client = clienttest.OpenOnLab(t, lab, coset.Options{MemoryLimit: gateway.GetClientMemoryLimit(0)})
		b.measureTransfer("write parts", b.writeParts)
		b.measureTransfer("read open-ended", func(key string) error { return b.verifyRange(key, 0, -1, b.data) })
		b.measureTransfer("read parts", b.readParts)
		b.measureTransfer("read whole", func(key string) error { return b.verifyRange(key, 0, int64(len(b.data)), b.data) })
		b.measureTransfer("write parts", b.writeParts)
		b.measureTransfer("write stream", b.writeStream)
	})
}
