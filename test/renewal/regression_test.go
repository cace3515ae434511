package renewal

import (
	"bytes"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/keyrenewal"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/renewal"
	"github.com/tinmoor/coset/internal/share/generation"
	"github.com/tinmoor/coset/internal/share/shareapi"
	"github.com/tinmoor/coset/internal/share/store"
	"github.com/tinmoor/coset/internal/share/store/keytable"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

func (f *fixture) findExtent() (extent catalog.IndexEntry) {
	for _, entries := range f.listEntries() {
		for _, entry := range entries {
			if entry.Descriptor.IsExtent && entry.ShareLength > extent.ShareLength {
				extent = entry
			}
		}
	}
	require.NotZero(f.t, extent.ShareLength)
	return extent
}

// A client of release 0.4.0 names no generation. It may have decoded the child, which this server has but does not serve yet.
func TestReportWithoutGenerationDropsNoShareWithChild(t *testing.T) {
	runFixture(t, clustertest.Options{}, keysOnly, func(f *fixture) {
		holder, id := topology.ServerID{Group: 2, Slot: 3}, f.ids[0]
		shares := f.GetServer(holder).Store
		child := keytable.Block{Generation: segment.Generation{Number: 1, KeyHash: segment.RunHash{1}}}
		require.NoError(f.t, generation.NewStore(shares).StoreChildren([]keyrenewal.Statement{{ID: id}}, []keytable.Block{child}))
		_, err := shareapi.ReportCorrupt.Call(f.t.Context(), f.Session.Transport, holder, &shareapi.ReportCorruptRequest{Segment: id})
		require.NoError(f.t, err)
		require.False(f.t, shares.IsQuarantined(id))
	})
}

// The server stays up and reports no loss, because no request of the round reaches it.
func TestSurveyFindsServerThatMissedItsDecisions(t *testing.T) {
	runFixture(t, clustertest.Options{}, keysOnly, func(f *fixture) {
		missed := topology.ServerID{Group: 2, Slot: 3}
		methods := []transport.Method{renewal.PrepareEndpoint.Method, renewal.AcknowledgeEndpoint.Method, renewal.EraseEndpoint.Method}
		f.setTap(func(event transport.TapEvent) {
			if event.Self.Server == missed && !event.IsOutgoing && !event.IsResponse && slices.Contains(methods, event.Method) {
				event.Header[0] = 0xff // No CBOR value starts with this byte.
			}
		})
		f.renewAll()
		index, _ := f.config.GetShareIndex(missed)
		f.WaitUntil(time.Minute, "repair has rebuilt the decided generation", func() bool {
			shares := f.readShares()
			return !slices.ContainsFunc(f.ids, func(id segment.ID) bool { return shares[id][index] == nil })
		})
	})
}

// A file system keeps the blocks of a removed file, as the open descriptor does here.
func TestRenewalOfRowsOverwritesKeyBlockOfRemovedFile(t *testing.T) {
	runFixture(t, clustertest.Options{}, allRows, func(f *fixture) {
		files, keySymbols := f.GetDisk(topology.ServerID{}).GetFiles(), f.readShares()[f.findExtent().ID][0][:16]
		var opened []io.ReaderAt
		for _, path := range listFilePaths(f.t, files, clustertest.DataDirectory) {
			if strings.HasPrefix(files.PathBase(path), "share-") {
				file, err := files.Open(path)
				require.NoError(f.t, err)
				defer file.Close()
				opened = append(opened, file)
			}
		}
		hasKeySymbols := func(file io.ReaderAt) bool {
			page := make([]byte, 4096)
			_, err := file.ReadAt(page, 0)
			require.NoError(f.t, err)
			return bytes.Contains(page, keySymbols)
		}
		require.True(f.t, slices.ContainsFunc(opened, hasKeySymbols))
		f.renewAll()
		require.False(f.t, slices.ContainsFunc(opened, hasKeySymbols))
	})
}

// appendUncommittedRow makes every share of the extent one row longer than the catalog knows.
func (f *fixture) appendUncommittedRow() {
	extent := f.findExtent()
	code, err := f.config.GetCode(extent.Descriptor.Dimension)
	require.NoError(f.t, err)
	for _, holder := range f.config.ListServers() {
		row := make([]byte, segment.BlockSize)
		index, _ := f.config.GetShareIndex(holder)
		require.NoError(f.t, segment.WriteFingerprints(code, extent.ID, index, extent.ShareLength, row))
		_, err := f.GetServer(holder).Store.WriteRepaired(extent.Descriptor, extent.ShareLength, row, extent.ShareLength+segment.BlockSize, store.Verified)
		require.NoError(f.t, err)
	}
}

// The groups that the extent leaves after the restore would have its further rows only in the original generation.
func TestRestoreProtectsTheKeyBlocksOfALongerExtent(t *testing.T) {
	runFixture(t, clustertest.Options{}, keysOnly, func(f *fixture) {
		extent := f.findExtent()
		restoreFile := f.backUpCatalog()
		f.appendUncommittedRow()
		countOriginalHolders := func() (count int) {
			for _, holder := range f.config.ListServers() {
				for _, held := range generation.NewStore(f.GetServer(holder).Store).ListGenerations(extent.ID).Held {
					if held.Generation.IsOriginal() {
						count++
					}
				}
			}
			return count
		}
		f.renewUntil(acceptStep)
		f.startRestoredCatalog(restoreFile)
		f.WaitUntil(waitTimeout, "the catalog has adopted the child", func() bool { return !f.findExtent().Decision.Generation.IsOriginal() })
		time.Sleep(20 * time.Second)
		require.Equal(f.t, f.config.CountShares(), countOriginalHolders())

		require.NoError(f.t, f.Session.Catalog.ReleaseLostShares(f.t.Context()))
		f.renewAll()
		require.Zero(f.t, countOriginalHolders())
		f.requireReadable()
	})
}

// The child lacks the extent's last row. The restored catalog cannot tell whether the lost history has committed that.
func TestAdoptionKeepsRowsThatRestoreProtects(t *testing.T) {
	skipUnlessLong(t)
	runFixture(t, clustertest.Options{}, allRows, func(f *fixture) {
		extent, restoreFile := f.findExtent(), f.backUpCatalog()
		f.appendUncommittedRow()
		countLongShares := func() (count int) {
			for _, holder := range f.config.ListServers() {
				if info, _ := f.GetServer(holder).Store.Stat(extent.ID); info.Length > extent.ShareLength {
					count++
				}
			}
			return count
		}
		f.renewUntil(acceptStep)
		f.startRestoredCatalog(restoreFile)
		f.WaitUntil(waitTimeout, "the catalog has adopted the child", func() bool { return !f.findExtent().Decision.Generation.IsOriginal() })
		time.Sleep(20 * time.Second)
		require.Equal(f.t, f.config.CountShares(), countLongShares())
		f.requireReadable()

		require.NoError(f.t, f.Session.Catalog.ReleaseLostShares(f.t.Context()))
		f.renewAll()
		require.Zero(f.t, countLongShares())
		f.requireReadable()
	})
}

// The backup's placements name two groups that the shares have left before their renewal, so no generation has rank k there.
func TestRestoreLocatesSharesThatMovedBeforeRenewal(t *testing.T) {
	t.Parallel()
	t.Run("the sources have the original generation", func(t *testing.T) { checkRestoreAfterMoves(t, true) })
	t.Run("the sources are empty", func(t *testing.T) {
		skipUnlessLong(t)
		checkRestoreAfterMoves(t, false)
	})
}

func checkRestoreAfterMoves(t *testing.T, rollsBackSources bool) {
	runFixture(t, clustertest.Options{GroupCount: 7}, keysOnly, func(f *fixture) {
		setStates := func(state topology.GroupState, groups ...topology.GroupID) {
			for _, group := range groups {
				require.NoError(f.t, f.Session.Catalog.SetGroupState(f.t.Context(), group, state))
			}
		}
		drainGroups := func(groups ...topology.GroupID) {
			setStates(topology.GroupDraining, groups...)
			f.WaitUntil(waitTimeout, "the groups have erased their shares", func() bool {
				return !slices.ContainsFunc(f.config.ListServers(), func(server topology.ServerID) bool {
					return slices.Contains(groups, server.Group) && f.GetServer(server).Store.GetUsage().ShareCount > 0
				})
			})
		}
		drainGroups(5, 6)
		setStates(topology.GroupActive, 5, 6)
		restoreFile, images := f.backUpCatalog(), f.CopyDisks("g00", "g01")
		drainGroups(0, 1)
		f.renewAll()
		if f.Kill(clustertest.AllServers); rollsBackSources {
			f.RollBackDisks(images)
		}
		f.restoreCatalog(restoreFile)
		f.WaitUntil(2*time.Minute, "each segment has all shares of its decided generation", func() bool {
			for _, shares := range f.readShares() {
				if slices.ContainsFunc(shares, func(share []byte) bool { return share == nil }) {
					return false
				}
			}
			return true
		})
		f.requireReadable()
	})
}
