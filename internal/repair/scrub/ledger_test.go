package scrub

import (
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/identity/identitytest"
	"github.com/tinmoor/coset/internal/topology"
)

func openLedger(fs vfs.FS) *ledger { return loadLedger(fs, "/", slog.New(slog.DiscardHandler)) }

func TestLedgerSurvivesPowerLossAndIgnoresDamage(t *testing.T) {
	fs := vfs.NewCrashableMem()
	written := openLedger(fs)
	written.updateContents(func(contents *ledgerContents) {
		contents.addFinding(Finding{Segment: segment.ID{1}, Bucket: "genomes", Suspects: []topology.ServerID{{Group: 2, Slot: 3}}})
		contents.setPass(pass{Placement: 7, Cursor: 100, End: 200})
	})
	crashed := fs.CrashClone(vfs.CrashCloneCfg{})
	require.Equal(t, written.getContents(), openLedger(crashed).getContents())

	data, err := crashed.UnsafeGetFileDataBuffer("/" + ledgerFileName)
	require.NoError(t, err)
	for offset := range data {
		data[offset] ^= 1
		require.Zero(t, *openLedger(crashed).getContents(), "offset %d", offset)
		data[offset] ^= 1
	}
}

func newChecker(t *testing.T, self topology.ServerID) *CodewordChecker {
	credentials := identitytest.NewCluster(t, identitytest.NewConfig(5)).NewServerCredentials(self)
	return &CodewordChecker{options: Options{Credentials: credentials}, self: self, ledger: openLedger(vfs.NewMem()), dueTimes: map[segment.ID]time.Time{}}
}

func TestLiarClearsFindingOnlyOnOtherMembersOfItsGroup(t *testing.T) {
	liar, suspect := topology.ServerID{Group: 1, Slot: 1}, topology.ServerID{Group: 1, Slot: 2}
	finding := Finding{Segment: segment.ID{1}, Suspects: []topology.ServerID{suspect}}
	for self, expectedCount := range map[topology.ServerID]int64{{Group: 1}: 0, suspect: 1, {Group: 2}: 1} {
		c := newChecker(t, self)
		c.applyUpdate(topology.ServerID{Group: 3}, &ledgerUpdate{ledgerContents: ledgerContents{Findings: []Finding{finding}}})
		// It omits the suspect, claims a complete pass, and then clears the finding.
		c.applyUpdate(liar, &ledgerUpdate{
			ledgerContents: ledgerContents{Findings: []Finding{{Segment: finding.Segment}}, Passes: []pass{{Placement: 1, CheckedAt: 1}}},
			Cleared:        []segment.ID{finding.Segment},
		})
		require.Equal(t, expectedCount, c.GetFindingCount(), self)
		require.Equal(t, self == suspect, c.IsDisputed(segment.ID{2}), self)
		require.Equal(t, expectedCount == 1, c.IsDisputed(finding.Segment), self)
		require.Equal(t, self.Group == liar.Group, len(c.GetProgress().Passes) > 0, self)
	}
}

func TestFullSuspectListDoesNotDisplaceOwnEntry(t *testing.T) {
	self := topology.ServerID{Group: 1, Slot: 2}
	c := newChecker(t, self)
	var falseSuspects []topology.ServerID
	for slot := range uint8(maxSuspectCount) {
		falseSuspects = append(falseSuspects, topology.ServerID{Group: 99, Slot: slot})
	}
	for _, suspects := range [][]topology.ServerID{falseSuspects, {self}, falseSuspects} {
		findings := []Finding{{Segment: segment.ID{1}, Suspects: suspects}}
		c.applyUpdate(topology.ServerID{Group: 3}, &ledgerUpdate{ledgerContents: ledgerContents{Findings: findings}})
	}
	require.Len(t, c.ledger.getContents().Findings[0].Suspects, maxSuspectCount)
	c.applyUpdate(topology.ServerID{Group: self.Group}, &ledgerUpdate{Cleared: []segment.ID{{1}}})
	require.True(t, c.IsDisputed(segment.ID{255, 255}))
}

func TestFullLedgerDisputesEveryShare(t *testing.T) {
	c, update := newChecker(t, topology.ServerID{}), &ledgerUpdate{}
	for number := range maxFindingCount + 1 {
		update.Findings = append(update.Findings, Finding{Segment: segment.ID{byte(number), byte(number >> 8)}})
	}
	c.applyUpdate(topology.ServerID{Group: 3}, update)
	require.EqualValues(t, maxFindingCount, c.GetFindingCount())
	require.True(t, c.IsDisputed(segment.ID{255, 255}))
}
