package maintenance

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/clustertest/memdisk"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity/identitytest"
	"github.com/tinmoor/coset/internal/share/store"
	"github.com/tinmoor/coset/internal/topology"
)

func TestScrubDropsTheSharesOfARemovedLog(t *testing.T) {
	credentials, directory := identitytest.NewCluster(t, identitytest.NewConfig(5)).NewServerCredentials(topology.ServerID{}), t.TempDir()
	shares := openStoreWithShare(t, vfs.Default, directory)
	scrubber := NewDiskScrubber(credentials, shares, slog.New(slog.DiscardHandler))
	require.NoError(t, scrubber.runPass(t.Context(), new(scrubState), time.Millisecond))
	require.EqualValues(t, 1, shares.GetUsage().ShareCount)

	logPaths, err := filepath.Glob(filepath.Join(directory, "log-*"))
	require.NoError(t, err)
	require.Len(t, logPaths, 1)
	require.NoError(t, os.Remove(logPaths[0]))
	require.NoError(t, scrubber.runPass(t.Context(), new(scrubState), time.Millisecond))
	require.Equal(t, store.Usage{DamageCount: 1}, shares.GetUsage())
}

func TestScrubThatCannotReadReportsNoFreshTime(t *testing.T) {
	credentials := identitytest.NewCluster(t, identitytest.NewConfig(5)).NewServerCredentials(topology.ServerID{})
	interval := credentials.GetConfig().Timing.ScrubInterval
	synctest.Test(t, func(t *testing.T) {
		device := memdisk.New()
		shares := openStoreWithShare(t, device.GetFS(), "/data/shares")
		runScrubber := func(duration time.Duration) time.Time {
			scrubber := NewDiskScrubber(credentials, shares, slog.New(slog.DiscardHandler))
			ctx, cancel := context.WithTimeout(t.Context(), duration)
			defer cancel()
			scrubber.Run(ctx)
			return scrubber.GetScrubTime()
		}
		start := time.Now()
		require.WithinDuration(t, start, runScrubber(interval*9/10), 0)
		require.WithinDuration(t, start, runScrubber(time.Second), 0, "a restart keeps the time")

		time.Sleep(interval / 10)
		time.AfterFunc(time.Second, func() { device.SetFault(memdisk.Fault{Operations: memdisk.Reads, Err: syscall.EIO}) })
		require.WithinDuration(t, start, runScrubber(interval), 0)
		require.EqualValues(t, 1, shares.GetUsage().ShareCount, "a failed disk loses no share")
	})
}

func TestScrubOfASmallStoreEndsDespiteDailyRestarts(t *testing.T) {
	credentials := identitytest.NewCluster(t, identitytest.NewConfig(5)).NewServerCredentials(topology.ServerID{})
	synctest.Test(t, func(t *testing.T) {
		shares, start := openStoreWithShare(t, memdisk.New().GetFS(), "/data/shares"), time.Now()
		var scrubber *DiskScrubber
		for range 7 {
			scrubber = NewDiskScrubber(credentials, shares, slog.New(slog.DiscardHandler))
			ctx, cancel := context.WithTimeout(t.Context(), 24*time.Hour)
			scrubber.Run(ctx)
			cancel()
		}
		require.WithinDuration(t, start, scrubber.GetScrubTime(), 0)
	})
}

func TestScrubOfManyDamagedSharesNeedsFewSyncs(t *testing.T) {
	const shareCount, passDuration, syncDelay = 300, 4 * time.Second, 500 * time.Millisecond
	credentials := identitytest.NewCluster(t, identitytest.NewConfig(5)).NewServerCredentials(topology.ServerID{})
	synctest.Test(t, func(t *testing.T) {
		device, logger := memdisk.New(), slog.New(slog.DiscardHandler)
		var verifyErr error
		shares, err := store.Open(store.Options{FS: device.GetFS(), Directory: "/data/shares", Logger: logger,
			VerifyBlocks: func(segment.ID, int, int64, []byte) error { return verifyErr }})
		require.NoError(t, err)
		defer shares.Close()
		writeSmallShares(t, shares, shareCount)
		verifyErr = errcode.ErrCorrupt
		device.SetFault(memdisk.Fault{Operations: memdisk.Syncs, Delay: syncDelay})
		start := time.Now()
		time.AfterFunc(time.Second, func() {
			assert.Positive(t, shares.GetUsage().DamageCount, "a drop must not wait for the end of the log")
		})
		require.NoError(t, NewDiskScrubber(credentials, shares, logger).runPass(t.Context(), new(scrubState), passDuration))
		require.Equal(t, store.Usage{DamageCount: shareCount}, shares.GetUsage())
		require.Less(t, time.Since(start), passDuration+30*syncDelay)
	})
}

func TestScrubOfABusyDiskEndsWithinItsInterval(t *testing.T) {
	// Without lateness, each share would wait for half a second.
	const shareCount, interval = 400, 100 * time.Second
	credentials := identitytest.NewCluster(t, identitytest.NewConfig(5)).NewServerCredentials(topology.ServerID{})
	synctest.Test(t, func(t *testing.T) {
		logger := slog.New(slog.DiscardHandler)
		shares, err := store.Open(store.Options{FS: vfs.NewMem(), Directory: "/data/shares", Logger: logger,
			VerifyBlocks: func(segment.ID, int, int64, []byte) error { return nil }})
		require.NoError(t, err)
		defer shares.Close()
		writeSmallShares(t, shares, shareCount)
		defer shares.GetQueue().Bypass()()
		start := time.Now()
		require.NoError(t, NewDiskScrubber(credentials, shares, logger).runPass(t.Context(), &scrubState{StartedAt: start}, interval/2))
		require.Less(t, time.Since(start), interval)
	})
}

func writeSmallShares(t *testing.T, shares *store.Store, shareCount uint64) {
	for index := range shareCount {
		written := descriptor
		written.UploadEpoch = 1 + index
		_, err := shares.Write(written, store.FromClient, 0, make([]byte, segment.KeyBlockSize), segment.KeyBlockSize)
		require.NoError(t, err)
	}
}
