package liars

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/coding/gf64"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/repair/repairtest"
	"github.com/tinmoor/coset/internal/topology"
)

// openUpload is a multipart upload whose extent stays open between its parts.
type openUpload struct {
	*fixture
	upload coset.Upload
	parts  []coset.PartInfo
	data   []byte
}

func (f *fixture) startUpload() *openUpload {
	upload, err := f.client.CreateUpload(f.t.Context(), clustertest.Bucket, "parts", nil)
	require.NoError(f.t, err)
	return &openUpload{fixture: f, upload: upload}
}

func (u *openUpload) putPart() {
	data := clienttest.GenerateData(string(rune('a'+len(u.parts))), 5<<20)
	part, err := u.client.PutPart(u.t.Context(), u.upload, len(u.parts)+1, bytes.NewReader(data), coset.PartOptions{})
	require.NoError(u.t, err)
	u.parts, u.data = append(u.parts, part), append(u.data, data...)
}

func (u *openUpload) completeUpload() {
	_, err := u.client.CompleteUpload(u.t.Context(), u.upload, u.parts, coset.CompleteOptions{})
	require.NoError(u.t, err)
	u.objects["parts"] = u.data
}

// getExtent returns the index entry of the only extent.
func (f *fixture) getExtent() catalog.IndexEntry {
	var extents []catalog.IndexEntry
	for _, placement := range f.fetchMap().Placements {
		extents = append(extents, slices.DeleteFunc(f.listEntries(placement.ID), func(entry catalog.IndexEntry) bool { return !entry.Descriptor.IsExtent })...)
	}
	require.Len(f.t, extents, 1)
	return extents[0]
}

func TestOpenExtentMovesDuringItsUpload(t *testing.T) {
	runFixtureWithFiles(t, selectCode, false, func(f *fixture) {
		upload := f.startUpload()
		upload.putPart()
		extent := f.getExtent()
		info, _ := f.GetServer(getServer(0, 1)).Store.Stat(extent.ID)
		require.True(f.t, info.IsOpen)
		f.startDrain(0)
		f.waitUntilUnused(0)
		f.WaitUntil(waitTimeout, "the sources have compared and erased their shares", func() bool {
			time.Sleep(time.Second)
			return !slices.ContainsFunc(f.config.ListGroupServers(0), func(source topology.ServerID) bool {
				return f.GetServer(source).Store.GetUsage().ShareCount > 0
			})
		})
		upload.putPart()
		upload.completeUpload()
		f.WaitUntilHealthy()
		f.Stop("g01")
		clienttest.RequireObjects(f.t, f.client, f.objects)
	})
}

func TestScrubReplacesOnlyTheRebuiltRowsOfAnExtent(t *testing.T) {
	runFixtureWithFiles(t, selectCode, false, func(f *fixture) {
		upload, target, liar := f.startUpload(), getServer(2, 3), getServer(2, 1)
		upload.putPart()
		firstLength := f.getExtent().ShareLength
		f.WaitUntilHealthy()
		f.setRepairPaused(true)
		f.Stop(target.String())
		upload.putPart()
		extent := f.getExtent()
		readShare := func(server topology.ServerID) []byte {
			share := make([]byte, extent.ShareLength)
			require.NoError(f.t, f.GetServer(server).Store.ReadAt(extent.ID, share, 0))
			return share
		}
		// The shares of a group sum to zero.
		time.Sleep(5 * time.Second)
		expected := make([]byte, extent.ShareLength)
		for _, server := range f.config.ListGroupServers(2) {
			if server != target {
				gf64.Add(expected, readShare(server))
			}
		}
		repairtest.PlantWrongShare(f.t, f.GetServer(liar).Store, extent.ID, extent.ShareLength-segment.BlockSize)
		f.Start(target.String())
		f.setRepairPaused(false)
		getLengths := func() [2]int64 {
			time.Sleep(time.Second)
			info, _ := f.GetServer(target).Store.Stat(extent.ID)
			return [2]int64{info.Length, info.VerifiedLength}
		}
		f.WaitUntil(waitTimeout, "repair has extended the share", func() bool { return getLengths() == [2]int64{extent.ShareLength, firstLength} })
		require.False(f.t, bytes.Equal(expected, readShare(target)))

		f.startScrub()
		f.WaitUntil(waitTimeout, "the share is verified", func() bool { return getLengths()[1] == extent.ShareLength })
		require.True(f.t, bytes.Equal(expected, readShare(target)))
		f.waitForFindings(1)
		upload.completeUpload()
		clienttest.RequireObjects(f.t, f.client, f.objects)
	})
}

func TestLargeLocalRebuildIsVerifiedOrReplacedAtOnce(t *testing.T) {
	skipIfShort(t)
	runFixtureWithFiles(t, selectCode, false, func(f *fixture) {
		// The share length is the same in both codes: 52 MB over the 12 data symbols of the small code.
		objectSize := 52_000_000 * (f.config.Dimension - f.config.RandomCount) / 12
		clienttest.PutData(f.t, f.client, "large", clienttest.GenerateData("large", objectSize))
		f.WaitUntilHealthy()
		extent, target := f.getExtent(), getServer(2, 3)
		require.GreaterOrEqual(f.t, extent.ShareLength, int64(4<<20), "only a local rebuild of at least 4 MiB is verified at once")
		f.entries = []catalog.IndexEntry{extent}
		expected, _ := f.readShare(target, 0)
		for _, hasWrongHelper := range []bool{false, true} {
			if hasWrongHelper {
				repairtest.PlantWrongShare(f.t, f.GetServer(getServer(2, 1)).Store, extent.ID, segment.KeyBlockSize)
			}
			f.rebuildServers(target.String())
			f.WaitUntil(time.Minute, "the share is verified", func() bool {
				time.Sleep(time.Second)
				info, _ := f.GetServer(target).Store.Stat(extent.ID)
				return info.VerifiedLength == extent.ShareLength
			})
			share, _ := f.readShare(target, 0)
			require.True(f.t, bytes.Equal(expected, share))
		}
		f.waitForFindings(1)
	})
}
