package scrub

import (
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/identity/identitytest"
	"github.com/tinmoor/coset/internal/topology"
)

func openProgressStore(fs vfs.FS) *progressStore {
	return loadProgressStore(fs, "/", slog.New(slog.DiscardHandler))
}

func TestProgressStoreSurvivesPowerLossAndIgnoresDamage(t *testing.T) {
	fs := vfs.NewCrashableMem()
	written := openProgressStore(fs)
	written.updateContents(func(contents *progressContents) {
		contents.addFinding(Finding{Segment: segment.ID{1}, Suspects: []topology.ServerID{{Group: 2, Slot: 3}}})
		contents.setPass(pass{Placement: 7, Cursor: 100, End: 200})
	})
	crashed := fs.CrashClone(vfs.CrashCloneCfg{})
	require.Equal(t, written.getContents(), openProgressStore(crashed).getContents())

	data, err := crashed.UnsafeGetFileDataBuffer("/" + progressFileName)
	require.NoError(t, err)
	for offset := range data {
		data[offset] ^= 1
		require.Zero(t, *openProgressStore(crashed).getContents(), "offset %d", offset)
		data[offset] ^= 1
	}
}

func newChecker(t *testing.T, self topology.ServerID) *CodewordChecker {
	credentials := identitytest.NewCluster(t, identitytest.NewConfig(5)).NewServerCredentials(self)
	return &CodewordChecker{options: Options{Credentials: credentials, Logger: slog.New(slog.DiscardHandler)}, self: self, progressStore: openProgressStore(vfs.NewMem()), dueTimes: map[segment.ID]time.Time{}}
}

func newFinding(number int, suspects ...topology.ServerID) Finding {
	descriptor := segment.Descriptor{Bucket: "genomes", UploadEpoch: uint64(number)}
	return Finding{Segment: descriptor.ComputeID(), Descriptor: descriptor, Suspects: suspects}
}

// receiveUpdate passes update to the handler of c, as a request of sender.
func receiveUpdate(t *testing.T, c *CodewordChecker, sender topology.ServerID, update progressUpdate) {
	_, err := c.handleUpdate(t.Context(), &identity.Peer{Kind: identity.Server, Server: sender}, &update)
	require.NoError(t, err)
}

func newReport(findings ...Finding) progressUpdate {
	return progressUpdate{progressContents: progressContents{Findings: findings}}
}

func addOwnFinding(c *CodewordChecker, finding Finding) {
	finding.IsOwn = true
	c.applyUpdate(c.self, new(newReport(finding)))
}

func TestLiarClearsFindingOnlyOnOtherMembersOfItsGroup(t *testing.T) {
	liar, author, finding := topology.ServerID{Group: 1, Slot: 1}, topology.ServerID{Group: 1, Slot: 2}, newFinding(1)
	for self, expectedCount := range map[topology.ServerID]int64{{Group: 1}: 0, author: 1, {Group: 2}: 1} {
		c := newChecker(t, self)
		if self == author {
			addOwnFinding(c, finding)
		}
		// It claims a complete pass, and then clears the finding.
		receiveUpdate(t, c, liar, progressUpdate{
			progressContents: progressContents{Findings: []Finding{finding}, Passes: []pass{{Placement: 1, CheckedAt: 1}}},
			Cleared:          []segment.ID{finding.Segment},
		})
		require.Equal(t, expectedCount, c.GetFindingCount(), self)
		require.Equal(t, self.Group == liar.Group, len(c.GetProgress().Passes) > 0, self)
	}
}

func TestFalseSuspectsDisplaceNoneOfAnOwnFinding(t *testing.T) {
	c, suspect := newChecker(t, topology.ServerID{}), topology.ServerID{Group: 1, Slot: 2}
	falseFinding := newFinding(1)
	for slot := range uint8(2 * maxSuspectCount) {
		falseFinding.Suspects = append(falseFinding.Suspects, topology.ServerID{Group: 99, Slot: slot})
	}
	receiveUpdate(t, c, topology.ServerID{Group: 3}, newReport(falseFinding))
	addOwnFinding(c, newFinding(1, suspect))
	receiveUpdate(t, c, topology.ServerID{Group: 3}, newReport(falseFinding))
	require.Len(t, c.progressStore.getContents().Findings[0].Suspects, maxSuspectCount)
	require.Contains(t, c.progressStore.getContents().Findings[0].Suspects, suspect)
}

func TestFalseFindingsDisplaceNoOwnFinding(t *testing.T) {
	c, liar, own := newChecker(t, topology.ServerID{}), topology.ServerID{Slot: 1}, newFinding(2*maxFindingCount)
	var cleared []segment.ID
	for first := 0; first < 2*maxFindingCount; first += maxFindingCount {
		var findings []Finding
		for number := range maxFindingCount {
			finding := newFinding(first + number)
			finding.IsOwn, finding.IsOfMovedShare = true, true
			findings, cleared = append(findings, finding), append(cleared, finding.Segment)
		}
		receiveUpdate(t, c, liar, newReport(findings...))
	}
	require.EqualValues(t, maxFindingCount, c.GetFindingCount())
	addOwnFinding(c, own)
	receiveUpdate(t, c, liar, progressUpdate{Cleared: cleared[:maxFindingCount]})
	require.EqualValues(t, 1, c.GetFindingCount())
	require.Equal(t, own.Segment, c.progressStore.getContents().Findings[0].Segment)
}

func TestFalseBucketHidesNoFinding(t *testing.T) {
	c, falseFinding := newChecker(t, topology.ServerID{}), newFinding(1)
	falseFinding.Descriptor.Bucket = "other"
	receiveUpdate(t, c, topology.ServerID{Group: 3}, newReport(falseFinding))
	receiveUpdate(t, c, topology.ServerID{Group: 4}, newReport(newFinding(1)))
	require.Equal(t, []Finding{newFinding(1)}, c.progressStore.getContents().Findings)
}
