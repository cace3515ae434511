package library

import (
	"bytes"
	"context"
	"crypto/md5"
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/admin/filecheck"
	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/config"
	"github.com/tinmoor/coset/internal/share/store"
	"github.com/tinmoor/coset/internal/topology"
)

func lookUpHead(t *testing.T, cluster *clustertest.Cluster, key string) catalog.SegmentRecord {
	version, err := cluster.Session.Catalog.Lookup(t.Context(), bucket, key)
	require.NoError(t, err)
	return version.Head
}

func TestLossOfGroupPlusTwoServers(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		client, data := openClient(t, cluster, coset.Options{}), generateData(1_500_000, 1)
		putData(t, client, "before", data)
		cluster.WaitUntilHealthy()
		cluster.Stop("g01", "g00s03", "g00s04")
		requireObjectData(t, client, "before", data)
		// A short stream is replayed from memory, and a seekable input by seeking.
		_, err := client.Put(t.Context(), bucket, "stream", newStream(data[:100_000]), coset.PutOptions{})
		require.NoError(t, err)
		putData(t, openClient(t, cluster, coset.Options{}), "file", data)
		requireObjectData(t, client, "stream", data[:100_000])
		requireObjectData(t, client, "file", data)
		require.Equal(t, 39, lookUpHead(t, cluster, "file").Descriptor.Dimension)

		cluster.Stop("g00s05", "g02s00", "g02s01")
		shortTimeoutClient := openClient(t, cluster, coset.Options{Timeout: 2 * time.Second})
		_, err = shortTimeoutClient.Put(t.Context(), bucket, "file", strings.NewReader("refused"), coset.PutOptions{})
		require.ErrorIs(t, err, coset.ErrUnavailable)
		requireObjectData(t, client, "file", data)
		reader, err := shortTimeoutClient.Get(t.Context(), bucket, "before")
		require.NoError(t, err)
		defer reader.Close()
		count, err := reader.WriteTo(io.Discard)
		require.ErrorIs(t, err, coset.ErrUnavailable)
		require.Zero(t, count)
	})
}

func TestServerStopsWhenItsDirectoryIsEmptied(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		putData(t, openClient(t, cluster, coset.Options{}), "file", generateData(5000, 1))
		cluster.WaitUntilHealthy()
		id := cluster.ResolveTargets("g02s03")[0]
		require.NoError(t, cluster.GetDisk(id).GetFiles().RemoveAll(filepath.Join(clustertest.DataDirectory, config.ShareDirectoryName)))

		cluster.WaitUntil(time.Minute, "the server exits", func() bool { return cluster.GetFailure(id) != nil })
		require.ErrorContains(t, cluster.GetFailure(id), "was emptied")
		cluster.Start("g02s03")
		cluster.WaitUntilHealthy()
		require.EqualValues(t, 1, cluster.GetServer(id).Store.GetUsage().ShareCount)
	})
}

func TestSilentServers(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		client, data := openClient(t, cluster, coset.Options{MemoryLimit: 4 << 20}), generateData(16_000_000, 2)
		putData(t, client, "before", data[:2_000_000])
		cluster.WaitUntilHealthy()

		// One silent server per group, whose backlog passes the limit, costs neither a retry nor dimension.
		cluster.Partition("g00s01", "g01s02", "g02s03", "g03s04", "g04s05")
		putData(t, client, "slow-servers", data)
		require.Zero(t, client.GetStatistics().RetryCount)
		require.Equal(t, 54, lookUpHead(t, cluster, "slow-servers").Descriptor.Dimension)
		requireObjectData(t, client, "slow-servers", data)
		cluster.Heal()
		cluster.WaitUntilHealthy()

		// These clients learn of the silent group only by waiting for it.
		reader, writer := openClient(t, cluster, coset.Options{}), openClient(t, cluster, coset.Options{})
		putData(t, writer, "warm", nil)
		requireObjectData(t, reader, "warm", nil)
		hedgeCount := reader.GetStatistics().HedgeCount
		cluster.Partition("g03")
		requireObjectData(t, reader, "before", data[:2_000_000])
		require.Greater(t, reader.GetStatistics().HedgeCount, hedgeCount)
		putData(t, writer, "frozen", data[:100_000])
		require.Equal(t, 40, lookUpHead(t, cluster, "frozen").Descriptor.Dimension)
		requireObjectData(t, reader, "frozen", data[:100_000])
	})
}

func TestLongStreamSurvivesLossOfGroup(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		// The memory limit is too small to keep a copy of the stream, and the lab cannot read it back.
		lab, reader := cluster.NewLab(clustertest.LabOptions{Grants: bucket + ":write"}), openClient(t, cluster, coset.Options{})
		client, data := clienttest.OpenOnLab(t, lab, coset.Options{MemoryLimit: 2 << 20}), generateData(6_000_000, 3)
		// So the commit waits for the return of the group, without which the first extent violates the write rule.
		var restart sync.WaitGroup
		restartGroup := callbackReader(func() {
			restart.Go(func() {
				time.Sleep(10 * time.Second)
				_, err := reader.Stat(t.Context(), bucket, "stream")
				assert.ErrorIs(t, err, coset.ErrNotFound)
				cluster.Start("g02")
			})
		})
		input := io.MultiReader(newStream(data[:3_000_000]), callbackReader(func() { cluster.Stop("g02") }), newStream(data[3_000_000:]), restartGroup)
		_, err := client.Put(t.Context(), bucket, "stream", input, coset.PutOptions{Metadata: coset.Metadata{"name": "value"}})
		restart.Wait()
		require.NoError(t, err)
		require.Positive(t, client.GetStatistics().RetryCount)
		require.Equal(t, []int{54, 40}, listSourceDimensions(t, cluster, "stream"))
		requireObjectData(t, reader, "stream", data)

		input = io.MultiReader(newStream(data[:3_000_000]), callbackReader(func() { cluster.Stop("g01", "g02", "g03") }), newStream(data[3_000_000:]))
		_, err = client.Put(t.Context(), bucket, "stream", input, coset.PutOptions{})
		require.ErrorIs(t, err, coset.ErrUnavailable)
		require.ErrorContains(t, err, "nothing was stored")
		requireBudgetReleased(t, client)
	})
}

func TestStreamThatIsStoredAgainIsHashedOnce(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		client, data, state := openClient(t, cluster, coset.Options{MemoryLimit: 2 << 20}), generateData(6_000_000, 3), md5.New()
		input := io.MultiReader(newStream(data[:3_000_000]), callbackReader(func() { cluster.Stop("g02") }), newStream(data[3_000_000:]))
		_, err := client.Put(t.Context(), bucket, "stream", input, coset.PutOptions{Hash: state})
		require.NoError(t, err)
		require.Equal(t, []int{40}, listSourceDimensions(t, cluster, "stream"))
		require.Equal(t, md5.Sum(data), [md5.Size]byte(state.Sum(nil)))
	})
}

func TestWriteAvoidsLostGroupAndReadFollowsMove(t *testing.T) {
	t.Parallel()
	timing := topology.Timing{Retention: 8 * time.Second}
	clustertest.Run(t, clustertest.Options{GroupCount: 6, Timing: timing}, func(t *testing.T, cluster *clustertest.Cluster) {
		client, data := openClient(t, cluster, coset.Options{}), generateData(100_000, 4)
		cluster.Stop("g05")
		for index := range 8 {
			putData(t, client, fmt.Sprint("key", index), data)
		}
		require.Zero(t, client.GetStatistics().DegradedCount)
		cluster.Start("g05")

		object, err := client.OpenObject(t.Context(), bucket, "key0")
		require.NoError(t, err)
		defer object.Close()
		head := lookUpHead(t, cluster, "key0")
		unpinnedID := lookUpHead(t, cluster, "key1").Descriptor.ComputeID()
		putData(t, client, "key0", []byte("newer"))
		putData(t, client, "key1", []byte("newer"))
		// The pinned version outlives one that was superseded later, and then moves from g00 to g05.
		require.Eventually(t, func() bool {
			placements, err := cluster.Session.Catalog.GetSegments(t.Context(), []segment.ID{unpinnedID})
			return err == nil && placements[0] == 0
		}, time.Minute, 50*time.Millisecond)
		_, err = object.ReadAt(make([]byte, 1), 0)
		require.NoError(t, err)
		require.NoError(t, cluster.Session.Catalog.SetGroupState(t.Context(), 0, topology.GroupDraining))
		require.Eventually(t, func() bool {
			placements, err := cluster.Session.Catalog.GetSegments(t.Context(), []segment.ID{head.Descriptor.ComputeID()})
			return err == nil && placements[0] > head.Placement
		}, time.Minute, 50*time.Millisecond)
		cluster.WaitUntilHealthy()
		cluster.Stop("g00", "g01")
		requireReaderData(t, io.NewSectionReader(object, 0, int64(len(data))), data)
	})
}

func TestExpiredVersionIsNotReportedAsAMissingKey(t *testing.T) {
	t.Parallel()
	timing := topology.Timing{Retention: time.Second}
	clustertest.Run(t, clustertest.Options{Timing: timing}, func(t *testing.T, cluster *clustertest.Cluster) {
		client := openClient(t, cluster, coset.Options{})
		putData(t, client, "key", []byte("older"))
		ctx, stopRenewal := context.WithCancel(t.Context())
		object, err := client.OpenObject(ctx, bucket, "key")
		stopRenewal()
		require.NoError(t, err)
		defer object.Close()
		putData(t, client, "key", []byte("newer"))

		require.Eventually(t, func() bool {
			var reader *coset.Reader
			if reader, err = object.NewRangeReader(t.Context(), 0, -1); err == nil {
				defer reader.Close()
				_, err = io.ReadAll(reader)
			}
			return err != nil
		}, time.Minute, 100*time.Millisecond)
		require.ErrorIs(t, err, coset.ErrUnavailable)
		require.NotErrorIs(t, err, coset.ErrNotFound)
		require.ErrorIs(t, err, coset.ErrVersionExpired)
		require.ErrorContains(t, err, "retention has ended; read the key again")
		requireObjectData(t, client, "key", []byte("newer"))
	})
}

func TestVersionSurvivesTwoFailedRenewals(t *testing.T) {
	t.Parallel()
	timing := topology.Timing{Retention: 36 * time.Second}
	const timeout = 2 * time.Second
	clustertest.Run(t, clustertest.Options{Timing: timing}, func(t *testing.T, cluster *clustertest.Cluster) {
		writer, reader := openClient(t, cluster, coset.Options{}), openClient(t, cluster, coset.Options{Zone: new(3), Timeout: timeout})
		putData(t, writer, "key", []byte("older"))
		object, err := reader.OpenObject(t.Context(), bucket, "key")
		require.NoError(t, err)
		defer object.Close()
		putData(t, writer, "key", []byte("newer"))

		cluster.Partition("z3")
		time.Sleep(2*(timing.Retention/3+timeout) + time.Second/2)
		cluster.Heal()
		time.Sleep(timing.Retention / 2)
		requireReaderData(t, io.NewSectionReader(object, 0, object.GetInfo().Size), []byte("older"))
	})
}

func TestWrongSharesAreRecoveredAndReported(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		data := generateData(1_300_000, 5)
		// The offsets lie in the key block, the first row, a later batch and the last row.
		examples := []struct{ offset, liarCount int }{{3, 1}, {3, 3}, {100, 3}, {20_000, 3}, {31_000, 3}}
		if testing.Short() {
			examples = examples[:3]
		}
		for position, example := range examples {
			client, key, offset := openClient(t, cluster, coset.Options{}), fmt.Sprint("key", position), example.offset
			putData(t, client, key, data)
			cluster.WaitUntilHealthy()
			descriptor := lookUpHead(t, cluster, key).Descriptor
			id := descriptor.ComputeID()
			code, err := cluster.Session.Credentials.GetConfig().GetCode(descriptor.Dimension)
			require.NoError(t, err)
			originals := map[*store.Store][]byte{}
			for _, server := range cluster.ResolveTargets("g00s00", "g01s05", "g02s07")[:example.liarCount] {
				shares := cluster.GetServer(server).Store
				info, _ := shares.Stat(id)
				share := make([]byte, info.Length)
				require.NoError(t, shares.ReadAt(id, share, 0))
				originals[shares] = bytes.Clone(share)
				share[offset] ^= 1
				require.NoError(t, segment.WriteFingerprints(code, id, int(server.Group)*15+int(server.Slot), 0, share))
				require.NoError(t, shares.Delete(id))
				_, err = shares.Write(descriptor, store.FromClient, 0, share, info.Length)
				require.NoError(t, err)
			}
			requireObjectData(t, client, key, data)
			require.Positive(t, client.GetStatistics().RecoveryCount)
			if offset < segment.KeyBlockSize && example.liarCount > 1 {
				// Several wrong key blocks cannot be identified, so only a rewrite replaces them.
				report, err := filecheck.CheckFile(t.Context(), cluster.Session, bucket, key, time.Minute)
				require.NoError(t, err)
				require.True(t, report.NeedsRewrite)
				require.Empty(t, report.Segments[0].Lacking)
				continue
			}
			for shares, original := range originals {
				require.Eventually(t, func() bool {
					share := make([]byte, len(original))
					return shares.ReadAt(id, share, 0) == nil && bytes.Equal(original, share)
				}, time.Minute, 50*time.Millisecond, "a wrong share was not repaired")
			}
		}
	})
}
