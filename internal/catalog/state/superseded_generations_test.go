package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/keyrenewal"
	"github.com/tinmoor/coset/internal/catalog/state/commands"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/topology"
)

// renewedFile is a catalog with one file.
type renewedFile struct{ *diskModel }

func newRenewedFile(t *testing.T) renewedFile {
	f := renewedFile{&diskModel{harness: newHarness(t), files: map[string]catalog.SegmentRecord{}}}
	f.files["key"] = f.commitKey("key", 1)
	return f
}

func (f renewedFile) getServer(shareIndex int) topology.ServerID {
	return f.getMap().FindPlacement(f.files["key"].Placement).GetServer(f.config, shareIndex)
}

// replaceDisks replaces the disks of the share indexes from start to end, and returns the old ones.
func (f renewedFile) replaceDisks(start, end int) (disks []topology.DiskID) {
	for shareIndex := start; shareIndex < end; shareIndex++ {
		disks = append(disks, f.getMap().GetServer(f.getServer(shareIndex)).Disk)
		f.replaceDisk(f.getServer(shareIndex))
	}
	return disks
}

// runRound requests a round, and decides for a new generation of the file.
func (f renewedFile) runRound(renewsRows bool) {
	f.requireCode(errcode.OK, catalog.Mutation{RequestRenewal: &keyrenewal.RoundRequest{RenewsRows: renewsRows}})
	require.True(f, f.getMap().IsRenewalRunning())
	record := f.files["key"]
	ids := []segment.ID{record.Descriptor.ComputeID()}
	statements, sequences := f.GetDecisions(ids)
	child := statements[0].Decision.Generation
	child.Number = f.getMap().RenewalRound + 1
	if renewsRows {
		child.RowHash[0]++
	}
	group, _ := keyrenewal.SelectGroup(f.getMap(), f.getMap().FindPlacement(record.Placement))
	command, err := commands.NewRequestCommand(f.config, new(identity.NewServerPeer(topology.ServerID{Group: group}, 0)), &catalog.Mutation{
		RequestID:         catalog.RequestID{UploadEpoch: f.getMap().UploadEpoch, Nonce: f.newNonce()},
		DecideGenerations: &keyrenewal.DecideRequest{Placement: record.Placement, Segments: ids},
	})
	require.NoError(f, err)
	command.Request.Mutation.DecideGenerations.Choices = []keyrenewal.Choice{{Sequence: sequences[0], DecisionNumber: statements[0].Decision.Number, Generation: child}}
	require.NoError(f, f.applyCommand(command).GetError())
	f.advanceClock(time.Second)
	require.False(f, f.getMap().IsRenewalRunning())
}

func (f renewedFile) requireCounts(expectedCount, expectedFreeBlockCount int) {
	f.Helper()
	list, status := f.ListRetiredDisks(), f.GetStatus()
	require.Equal(f, []int{expectedCount, expectedFreeBlockCount}, []int{list.ExposedIndexCount, list.FreeBlockIndexCount})
	require.Equal(f, []int{expectedCount, expectedFreeBlockCount}, []int{status.ExposedIndexCount, status.FreeBlockIndexCount})
}

func TestRenewalClearsOnlyACountWithinTheBound(t *testing.T) {
	f := newRenewedFile(t)
	f.replaceDisks(0, 12)
	f.requireCounts(12, 12)
	f.runRound(true)
	f.requireCounts(0, 12)

	disks := f.replaceDisks(12, 25)
	f.requireCounts(13, 25)
	f.runRound(true)
	f.runRound(true)
	f.moveAway(f.getServer(0).Group)
	f.requireCounts(13, 25)
	require.Empty(t, f.GetStatus().Renewal.DecodingGroups)
	f.requireCode(errcode.OK, catalog.Mutation{ConfirmDisksDestroyed: new(disks[:1])})
	f.requireCounts(0, 24)

	f.requireCode(errcode.OK, makeDelete("key"))
	f.advanceClock(2 * testRetention)
	f.requireCounts(0, 0)
}

func TestDisksThatDecodeAKeyStillExposeItAfterARenewal(t *testing.T) {
	for _, renewsRows := range []bool{false, true} {
		f := newRenewedFile(t)
		f.replaceDisks(0, 60)
		f.advanceClock(time.Second)
		f.runRound(renewsRows)
		f.requireCounts(60, 60)
		require.Equal(t, 60, f.ListRetiredDisks().ExposedKeyIndexCount)
		require.Len(t, f.GetStatus().Renewal.DecodingGroups, 4)
	}
}

func TestServersThatMissedARenewalCountInTheOldGeneration(t *testing.T) {
	for _, returns := range []bool{false, true} {
		f := newRenewedFile(t)
		f.replaceDisks(0, 11)
		f.setUp(f.getServer(20), false)
		f.setUp(f.getServer(40), false)
		f.runRound(true)
		f.requireCounts(0, 11)
		f.setUp(f.getServer(40), returns)
		f.replaceDisks(20, 21)
		f.replaceDisks(40, 41)
		if returns {
			f.requireCounts(2, 13)
		} else {
			f.requireCounts(13, 13)
		}
	}
}

func TestFormerGroupThatIsDownKeepsTheOldGeneration(t *testing.T) {
	f := newRenewedFile(t)
	former := f.config.ListGroupServers(f.getServer(0).Group)
	for _, server := range former {
		f.setUp(server, false)
	}
	f.moveAway(former[0].Group)
	f.replaceDisks(15, 60)
	f.runRound(true)
	require.Contains(t, f.GetStatus().Renewal.DecodingGroups, former[0].Group)
	f.requireCounts(45, 45)
	for _, server := range former[:5] {
		f.setUp(server, true)
	}
	require.Empty(t, f.GetStatus().Renewal.DecodingGroups)
	for _, server := range former {
		f.replaceDisk(server)
	}
	f.requireCounts(55, 55)
}

func TestStandbyCorrectsTheRecordOfItsDisk(t *testing.T) {
	f := newRenewedFile(t)
	disks := f.replaceDisks(0, 13)
	update := commands.StandbyDiskUpdate{Server: f.getServer(0), Disk: disks[0]}
	applyUpdate := func() error { return f.applyCommand(&commands.Command{UpdateStandbyDisk: new(update)}).GetError() }
	f.runRound(true)
	f.requireCode(errcode.OK, catalog.Mutation{ConfirmDisksDestroyed: new(disks[:1])})
	f.requireCounts(0, 12)
	require.NoError(t, applyUpdate())
	f.requireCounts(13, 13)

	f.runRound(true)
	update.ErasedRound = f.getMap().EndedRenewalRound
	update.Disk = disks[1]
	require.ErrorIs(t, applyUpdate(), errcode.ErrStale, "the disk is of another server")
	update.Disk = disks[0]
	require.NoError(t, applyUpdate())
	f.requireCounts(0, 13)
}
