package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state/commands"
	"github.com/tinmoor/coset/internal/catalog/state/queries"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity/identitytest"
	"github.com/tinmoor/coset/internal/topology"
)

func (h *harness) completeSurvey(buckets ...string) {
	h.applyCommand(&commands.Command{RecordLostCommits: &commands.LostCommitSurvey{RestoreEpoch: h.getMap().RestoreEpoch, Buckets: buckets, IsComplete: true}})
}

func (h *harness) setGroups(groups []topology.Group) {
	signed := h.identities.UpdateConfig(func(config *topology.Config) { config.Groups = groups })
	h.requireCode(errcode.OK, catalog.Mutation{ApplyConfig: &catalog.ApplyConfigRequest{Signed: signed}})
}

func (h *harness) keepVersionsFor(expiry time.Duration) {
	request := &catalog.ConfigureBucketRequest{Name: testBucket, Versioning: new(catalog.VersioningEnabled), VersionExpiry: &expiry}
	h.requireCode(errcode.OK, catalog.Mutation{ConfigureBucket: request})
}

func TestBlockedBucketRefusesMutationsThatDependOnLostCommits(t *testing.T) {
	h := newHarness(t)
	upload := h.createUpload("upload")
	h.restoreState()
	require.ErrorIs(t, h.CheckNotBlocked("other"), errcode.ErrUnavailable)
	h.completeSurvey(testBucket)
	require.NoError(t, h.CheckNotBlocked("other"))
	h.commitKey("unconditional", 1)
	conditional := makeCommit("created-after-the-backup", h.newSegment(1))
	conditional.Commit.Condition.IfNoneMatch = true
	mutations := []catalog.Mutation{conditional, makeRegisterPart(upload, 1, new(h.newSegment(1))), {AbortUpload: &upload}}
	for _, mutation := range mutations {
		h.requireCode(errcode.Unavailable, mutation)
	}
	h.requireCode(errcode.OK, catalog.Mutation{AcceptLostCommits: &catalog.Empty{}})
	h.completeSurvey(testBucket)
	for _, mutation := range mutations {
		h.requireCode(errcode.OK, mutation)
	}
}

func TestVersionedBucketIsBlockedWithoutLostShares(t *testing.T) {
	h := newHarness(t)
	h.keepVersionsFor(0)
	h.commitKey("deleted-after-the-backup", 1)
	h.restoreState()
	h.completeSurvey()
	require.Equal(t, []string{testBucket}, h.GetStatus().BlockedBuckets)
	h.requireCode(errcode.OK, catalog.Mutation{ReleaseLostShares: &catalog.Empty{}})
	require.NoError(t, h.CheckNotBlocked(testBucket))
}

func TestNothingExpiresBetweenRestoreAndRelease(t *testing.T) {
	h := newHarness(t)
	h.keepVersionsFor(time.Hour)
	h.commitKey("key", 1)
	h.commitKey("key", 1)
	h.createUpload("upload")
	h.restoreState()
	for _, expectedCount := range []int64{1, 0} {
		h.advanceClock(testUploadExpiry + time.Hour)
		h.advanceClock(testUploadExpiry + time.Hour)
		bucket, err := h.GetBucketRecord(testBucket)
		require.NoError(t, err)
		require.Equal(t, []int64{expectedCount, expectedCount}, []int64{bucket.KeptCount, bucket.UploadCount})
		h.requireCode(errcode.OK, catalog.Mutation{ReleaseLostShares: &catalog.Empty{}})
	}
}

func TestDeathOfRestoredSegmentReachesEveryGroup(t *testing.T) {
	h := newHarness(t)
	id := h.commitKey("key", 1).Descriptor.ComputeID()
	h.restoreState()
	h.releaseLostShares()
	h.requireCode(errcode.OK, makeDelete("key"))
	h.advanceClock(testRetention + 1)
	for _, group := range h.config.Groups {
		require.Equal(t, []catalog.Statement{{ID: id, State: catalog.ShareDead}}, h.ListDeadSegments(&catalog.DeadLogRequest{Group: group.ID}).Statements)
	}
}

func TestOnlyAPurgeErasesARestoredSegmentBeforeTheRelease(t *testing.T) {
	h := newHarness(t)
	deleted := h.commitKey("deleted", 1)
	overwritten := h.commitKey("overwritten", 1)
	purged := h.commitKey("purged", 1)
	upload := h.createUpload("aborted")
	part := h.newSegment(1)
	h.requireCode(errcode.OK, makeRegisterPart(upload, 1, &part))
	for range epochsPerWindow + 1 {
		h.advanceClock(testUploadWindow/epochsPerWindow + 1)
	}
	// A release marks all closed epochs, which must not override the protection of a later restore.
	h.releaseLostShares()
	h.restoreState()
	h.requireCode(errcode.OK, catalog.Mutation{AcceptLostCommits: new(catalog.Empty)})
	recent := h.commitKey("overwritten", 1)
	h.requireCode(errcode.OK, makeDelete("deleted", "overwritten"))
	h.requireCode(errcode.OK, catalog.Mutation{AbortUpload: &upload})
	h.requireCode(errcode.OK, makePurge("purged", false))
	h.advanceClock(testRetention + 1)

	group := h.getMap().FindPlacement(recent.Placement).Groups[0]
	states := map[segment.ID]catalog.ShareState{}
	for _, statement := range h.ListDeadSegments(&catalog.DeadLogRequest{Group: group}).Statements {
		states[statement.ID] = statement.State
	}
	require.Equal(t, catalog.ShareDead, states[purged.Descriptor.ComputeID()])
	require.Equal(t, catalog.ShareDead, states[recent.Descriptor.ComputeID()])
	protected := []catalog.SegmentRecord{deleted, overwritten, part.Record}
	for _, record := range protected {
		require.Nil(t, h.FindSegment(record.Descriptor.ComputeID()))
		require.Contains(t, states, record.Descriptor.ComputeID())
		require.Equal(t, catalog.ShareUnknown, states[record.Descriptor.ComputeID()])
		require.Equal(t, catalog.ShareUnknown, h.classifyShare(group, record).State)
	}
	h.releaseLostShares()
	for _, record := range protected {
		require.Equal(t, catalog.ShareDead, h.classifyShare(group, record).State)
	}
}

func TestDeadLogOfGroupThatTheBackupLacksHasAGap(t *testing.T) {
	h := newHarness(t)
	h.commitKey("a", 1)
	h.commitKey("b", 1)
	h.restoreState()
	h.setGroups(identitytest.NewConfig(11).Groups)
	h.requireCode(errcode.OK, catalog.Mutation{Purge: &catalog.PurgeRequest{Bucket: testBucket, IsPrefix: true}})
	h.advanceClock(1)
	page := h.ListDeadSegments(&catalog.DeadLogRequest{Group: 10, Cursor: 1})
	require.True(t, page.WasTrimmed)
	require.Len(t, page.Statements, 2)
}

func TestRestoreSkipsAuditSequenceAndCertificateEpoch(t *testing.T) {
	h := newHarness(t)
	h.commitKey("key", 1)
	recordCount := h.GetCounters().AuditSequence
	restoreTime := catalog.Timestamp(time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC).UnixNano())
	h.restoreStateAt(restoreTime)
	require.Greater(t, h.getMap().CertificateEpoch, uint64(1<<30))
	for _, query := range []catalog.AuditQuery{{AfterSequence: recordCount + 1000}, {Since: restoreTime}} {
		records := h.ListAuditRecords(&query).Records
		require.Len(t, records, 1)
		require.Equal(t, catalog.AuditRestore, records[0].Action)
		require.Less(t, records[0].Sequence, uint64(1<<53))
	}
	require.Len(t, h.ListAuditRecords(&catalog.AuditQuery{Since: 1}).Records, int(recordCount+1))
	require.EqualValues(t, recordCount+1, h.GetStatus().UnexportedAuditCount)
	require.Equal(t, recordCount-1, h.GetCluster().SubtractAuditRecords(h.GetCounters().AuditSequence, 2))

	h.machine.applied.Counters.AuditSequence += queries.AuditTrimInterval - h.machine.applied.Counters.AuditSequence%queries.AuditTrimInterval - 1
	h.commitKey("trims-the-log", 1)
	require.Len(t, h.ListAuditRecords(&catalog.AuditQuery{}).Records, int(recordCount+2))
}

func (h *harness) restoreStateAt(now catalog.Timestamp) {
	command := commands.NewInitializeCommand(&commands.Initialization{ClusterID: h.machine.GetSummary().ClusterID + 1, FormatVersion: schema.FormatVersion})
	command.Time = now
	h.applyBatch(codec.Marshal(command))
	survey := &commands.LockSurvey{RestoreEpoch: h.getMap().RestoreEpoch, IsComplete: true}
	h.applyBatch(codec.Marshal(&commands.Command{Time: now, MergeLocks: survey}))
}

func TestLaterRestoreOfOlderBackupHasHigherEpochs(t *testing.T) {
	start := catalog.Timestamp(time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC).UnixNano())
	newer, older := newHarness(t), newHarness(t)
	newer.restoreStateAt(start)
	newer.restoreStateAt(start + catalog.Timestamp(time.Minute))
	older.restoreStateAt(start + catalog.Timestamp(2*time.Minute))
	require.Greater(t, older.getMap().UploadEpoch, newer.getMap().UploadEpoch)
	require.Greater(t, older.getMap().LastPlacementID, newer.getMap().LastPlacementID)
}

func TestReleaseWithoutRestoreLeavesNoGapInDeadLogs(t *testing.T) {
	h := newHarness(t)
	h.requireCode(errcode.OK, catalog.Mutation{ReleaseLostShares: &catalog.Empty{}})
	h.applyCommand(commands.NewInitializeCommand(&commands.Initialization{ClusterID: 1, FormatVersion: schema.FormatVersion}))
	require.Zero(t, h.getMap().RestoreEpoch)
	require.False(t, h.ListDeadSegments(&catalog.DeadLogRequest{}).WasTrimmed)
}

func TestRestoredCatalogAcceptsAConfigurationThatReusesTheAddressOfASpare(t *testing.T) {
	const address = "spare:7000"
	makeConfig := func(serial uint64, spare topology.ServerID) *topology.Config {
		config := identitytest.NewConfig(5)
		config.Serial = serial
		config.Groups[0].Spares = []topology.Spare{{ID: spare, Address: address}}
		return config
	}
	bound := topology.NewSpareID(0, 0)
	restored := &topology.Map{CatalogFormat: schema.FormatVersion, Groups: []topology.GroupStatus{{Spares: []topology.SpareStatus{{ID: bound}}}}}
	current := makeConfig(1, bound)
	next := makeConfig(3, topology.NewSpareID(0, 1))
	require.ErrorContains(t, restored.CheckConfigChange(current, next, false), "two share indexes")
	require.NoError(t, restored.CheckConfigChange(current, next, true))
}
