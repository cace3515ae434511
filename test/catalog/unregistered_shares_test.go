package catalog_test

import (
	"bytes"
	"crypto/rand"
	"io"
	"path"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/config"
	"github.com/tinmoor/coset/internal/server"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/vfsfile"
)

// readShareSamples returns the first bytes of every stored share, which are random.
func (f *fixture) readShareSamples() map[topology.ServerID][][]byte {
	samples := map[topology.ServerID][][]byte{}
	for _, holder := range f.GetConfig().ListServers() {
		for id := range f.listStoredShares(holder) {
			sample := make([]byte, segment.KeyBlockSize)
			require.NoError(f, f.GetServer(holder).Store.ReadAt(id, sample, 0))
			samples[holder] = append(samples[holder], sample)
		}
	}
	return samples
}

// countSamplesOnDisks counts the occurrences of samples in the files of their servers' stores.
func (f *fixture) countSamplesOnDisks(samples map[topology.ServerID][][]byte) (count int) {
	directory := path.Join(clustertest.DataDirectory, config.ShareDirectoryName)
	for holder, ownSamples := range samples {
		files := f.GetDisk(holder).GetFiles()
		names, err := files.List(directory)
		require.NoError(f, err)
		for _, name := range names {
			contents, _ := vfsfile.Read(files, path.Join(directory, name)) // A directory or a removed file holds no share.
			for _, sample := range ownSamples {
				count += bytes.Count(contents, sample)
			}
		}
	}
	return count
}

func TestPurgeWaitsForFailedUploadButNotForRunningOne(t *testing.T) {
	runWithFixture(t, 5, topology.Timing{}, func(t *testing.T, f *fixture) {
		lab := f.NewLab(clustertest.LabOptions{})
		client := clienttest.OpenOnLab(t, lab, coset.Options{})
		reader, writer := io.Pipe()
		done := make(chan error, 1)
		go func() {
			_, err := client.Put(f.Context(), bucket, "patient", io.MultiReader(io.LimitReader(rand.Reader, 40<<20), reader), coset.PutOptions{})
			done <- err
		}()
		defer func() {
			writer.CloseWithError(io.ErrClosedPipe)
			require.Error(t, <-done)
		}()
		f.waitUntil("the servers have incomplete shares", func() bool { return f.countHeldShares(clustertest.AllServers) > 0 })
		time.Sleep(time.Second)
		f.runCommand(3, "rm", "--purge", bucket+"/other")
		require.NotZero(t, f.countHeldShares(clustertest.AllServers))
		lab.Crash()
		// The catalog knows the stream's extent, so the purge ends it.
		require.Contains(t, f.runCommand(0, "rm", "--purge", bucket+"/patient"), "1 unfinished uploads")
		require.Zero(t, f.countHeldShares(clustertest.AllServers))
	})
}

func TestPurgeOutlastsItsTimeoutForAFailedUpload(t *testing.T) {
	runWithFixture(t, 5, topology.Timing{Retention: time.Minute, SweepInterval: time.Hour}, func(t *testing.T, f *fixture) {
		f.writeUnregisteredShare("g01s01")
		require.Contains(t, f.runCommand(4, "rm", "--purge", "--timeout", "1s", bucket+"/patient"), "idle or failed upload")
		f.runCommand(3, "rm", "--purge", "--timeout", "5s", bucket+"/patient")
		require.Zero(t, f.countHeldShares("g01s01"))
	})
}

// slowListingFS delays each listing of the share directory, like that of a large store.
type slowListingFS struct {
	vfs.FS
	delay *atomic.Int64
}

func (f slowListingFS) List(directory string) ([]string, error) {
	if f.PathBase(directory) == "shares" {
		time.Sleep(time.Duration(f.delay.Load()))
	}
	return f.FS.List(directory)
}

func TestPurgeOutlastsItsTimeoutForASearchOfTheShareDirectory(t *testing.T) {
	var delay atomic.Int64
	slowDownListings := func(id topology.ServerID, _ *config.Server, options *server.Options) {
		if id == (topology.ServerID{Group: 1, Slot: 1}) {
			options.FS = slowListingFS{options.FS, &delay}
		}
	}
	runWithOptions(t, clustertest.Options{Timing: topology.Timing{SweepInterval: time.Hour}, ConfigureServer: slowDownListings}, func(t *testing.T, f *fixture) {
		const listingDuration = 15 * time.Second
		f.runCommand(3, "rm", "--purge", bucket+"/first")
		delay.Store(int64(listingDuration))
		startTime := time.Now()
		f.runCommand(3, "rm", "--purge", "--timeout", "6s", bucket+"/patient")
		require.Greater(t, time.Since(startTime), listingDuration)
	})
}

func TestPurgeWaitsForUncommittedAndQuarantinedShares(t *testing.T) {
	for name, uploadWindow := range map[string]time.Duration{"uncommitted": time.Hour, "quarantined": 3 * time.Second} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, 5, topology.Timing{UploadWindow: uploadWindow, SweepInterval: time.Hour}, func(t *testing.T, f *fixture) {
				f.runCommand(0, "bucket", "create", "other")
				f.writeUnregisteredShare("g01s01")
				f.runCommand(3, "rm", "--purge", "other/key")
				require.EqualValues(t, 1, f.countHeldShares("g01s01"))
				if name == "quarantined" {
					shares := f.GetServer(f.ResolveTargets("g01s01")[0]).Store
					f.waitUntil("the share is quarantined", func() bool { return shares.GetUsage().QuarantinedCount == 1 })
					require.Contains(t, f.runCommand(4, "rm", "--purge", "--timeout", "3s", bucket+"/patient"), "release-lost-shares")
					f.runCommand(3, "rm", "--purge", "other/key")
					f.runCommand(0, "admin", "release-lost-shares", "--confirm")
				}
				f.runCommand(3, "rm", "--purge", bucket+"/patient")
				require.Zero(t, f.countHeldShares("g01s01"))
			})
		})
	}
}
