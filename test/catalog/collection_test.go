package catalog_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"slices"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/share/store"
	"github.com/tinmoor/coset/internal/topology"
)

func (f *fixture) createUpload(key string) coset.Upload {
	upload, err := f.client.CreateUpload(f.Context(), bucket, key, coset.Metadata{})
	require.NoError(f, err)
	return upload
}

func (f *fixture) putPart(upload coset.Upload, number int, contents []byte) coset.PartInfo {
	part, err := f.client.PutPart(f.Context(), upload, number, bytes.NewReader(contents), coset.PartOptions{})
	require.NoError(f, err)
	return part
}

// writeUnregisteredShare stores a share as a client does that dies before its commit.
func (f *fixture) writeUnregisteredShare(target string) {
	id, config := f.ResolveTargets(target)[0], f.Session.Credentials.GetConfig()
	clusterMap, err := f.Session.Catalog.RefreshMap(f.Context())
	require.NoError(f, err)
	code, err := config.GetCode(config.Dimension)
	require.NoError(f, err)
	descriptor := segment.Descriptor{Writer: "admin", Bucket: bucket, Dimension: config.Dimension, UploadEpoch: clusterMap.UploadEpoch}
	shareIndex, _ := config.GetShareIndex(id)
	share := make([]byte, segment.NewLayout(code, descriptor, 100).GetShareLength())
	require.NoError(f, segment.WriteFingerprints(code, descriptor.ComputeID(), shareIndex, 0, share))
	isStored, err := f.GetServer(id).Store.Write(descriptor, store.FromClient, 0, share, int64(len(share)))
	require.NoError(f, err)
	require.True(f, isStored)
}

func TestGarbageIsFreedOnEveryServerAndLiveSharesStay(t *testing.T) {
	runWithFixture(t, 5, topology.Timing{UploadWindow: 8 * time.Second, UploadExpiry: 8 * time.Second}, func(t *testing.T, f *fixture) {
		f.putObjects("kept", "overwritten", "deleted")
		f.WaitUntilHealthy()
		const awayServer = "g02s05"
		f.Stop(awayServer)

		f.putObjects("overwritten")
		f.deleteObject("deleted")
		_, err := f.client.Put(f.Context(), bucket, "kept", bytes.NewReader(makeContents()), coset.PutOptions{Conditions: coset.Conditions{IfNoneMatch: true}})
		require.Error(t, err)
		interrupted := io.MultiReader(io.LimitReader(rand.Reader, 6<<20), iotest.ErrReader(errors.New("the source failed")))
		_, err = f.client.Put(f.Context(), bucket, "interrupted", interrupted, coset.PutOptions{})
		require.Error(t, err)
		f.writeUnregisteredShare("g01s03")

		completed := f.createUpload("completed")
		f.contents["completed"] = makeContents()
		f.putPart(completed, 1, makeContents())
		f.putPart(completed, 2, makeContents())
		_, err = f.client.CompleteUpload(f.Context(), completed, []coset.PartInfo{f.putPart(completed, 1, f.contents["completed"])}, coset.CompleteOptions{})
		require.NoError(t, err)
		aborted := f.createUpload("aborted")
		f.putPart(aborted, 1, makeContents())
		require.NoError(t, f.client.AbortUpload(f.Context(), aborted))
		f.putPart(f.createUpload("expired"), 1, makeContents())

		f.waitUntilOnlyLiveSharesRemain()
		f.Start(awayServer)
		f.waitUntilOnlyLiveSharesRemain()

		// With repair paused, a share that a sweep deleted by mistake would stay missing.
		require.NoError(t, f.Session.Catalog.SetRepairLimits(f.Context(), topology.RepairLimits{Paused: true}))
		f.waitForSweeps()
		f.waitUntilOnlyLiveSharesRemain()
	})
}

func (f *fixture) waitForSweeps() {
	time.Sleep(3 * f.Session.Credentials.GetConfig().Timing.SweepInterval)
}

func TestReaderKeepsADeletedVersionBeyondTheRetention(t *testing.T) {
	runWithFixture(t, 5, topology.Timing{Retention: 3 * time.Second}, func(t *testing.T, f *fixture) {
		f.putObjects("pinned", "other")
		expected := f.contents["pinned"]
		object, err := f.client.OpenObject(f.Context(), bucket, "pinned")
		require.NoError(t, err)
		f.WaitUntilHealthy()
		f.deleteObject("pinned")
		f.deleteObject("other")
		server := f.ResolveTargets("g00s00")[0]
		f.waitUntil("the other version is freed", func() bool { return len(f.listStoredShares(server)) <= 1 })
		f.waitForSweeps()

		actual := make([]byte, len(expected))
		_, err = object.ReadAt(actual, 0)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
		require.NoError(t, object.Close())
		f.waitUntilOnlyLiveSharesRemain()
	})
}

func TestMovedSharesAreFreedAndSharesThatMoveBackStay(t *testing.T) {
	if testing.Short() {
		t.Skip("takes CPU-minutes under the race detector")
	}
	runWithFixture(t, 6, topology.Timing{GracePeriod: 2 * time.Second}, func(t *testing.T, f *fixture) {
		for index := range 24 {
			f.putObjects(fmt.Sprint("key", index))
		}
		f.WaitUntilHealthy()
		require.NotEmpty(t, f.listLiveSegments()[0])
		waitUntilUnused := func(group topology.GroupID) {
			f.waitUntil(fmt.Sprint(group, " is in no placement"), func() bool {
				clusterMap, err := f.Session.Catalog.RefreshMap(f.Context())
				return err == nil && !slices.ContainsFunc(clusterMap.Placements, func(placement topology.Placement) bool { return placement.HasGroup(group) })
			})
		}

		// Group 0 is away during its move, so it returns with old copies and unread statements while they move back.
		f.Stop("g00")
		waitUntilUnused(0)
		require.NoError(t, f.Session.Catalog.SetGroupState(f.Context(), 5, topology.GroupDraining))
		f.Start("g00")
		waitUntilUnused(5)
		require.NoError(t, f.Session.Catalog.SetRepairLimits(f.Context(), topology.RepairLimits{Paused: true}))
		f.waitForSweeps()
		// With repair paused and these servers down, a read needs the shares of group 0.
		f.Stop("g01", "g02s00", "g02s01")
		f.requireContents()
		f.Start("g01", "g02")

		require.NoError(t, f.Session.Catalog.SetRepairLimits(f.Context(), topology.RepairLimits{}))
		f.waitUntilOnlyLiveSharesRemain()
		require.Empty(t, f.listStoredShares(f.ResolveTargets("g05s00")[0]))
	})
}
