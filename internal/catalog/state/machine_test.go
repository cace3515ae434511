package state

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state/commands"
	"github.com/tinmoor/coset/internal/catalog/state/queries"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/catalog/state/transaction"
	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/topology"
)

func TestCommitCountsOnlyCurrentDisks(t *testing.T) {
	h := newHarness(t)
	placement := h.listWritablePlacements()[0]
	tolerated, refused := h.newSegment(1), h.newSegment(1)
	for _, group := range placement.Groups {
		h.replaceDisk(topology.ServerID{Group: group})
	}
	h.requireCode(errcode.OK, makeCommit("key", tolerated))
	h.replaceDisk(topology.ServerID{Group: placement.Groups[0], Slot: 1})
	require.False(t, h.requireCode(errcode.Stale, makeCommit("key", refused)).IsProvisional)
	require.Equal(t, catalog.ShareDead, h.classifyShare(placement.Groups[0], refused.Record).State)
}

func TestCommitWaitsForUnregisteredDisks(t *testing.T) {
	h := newHarness(t)
	early, group := h.newSegment(1), h.listWritablePlacements()[0].Groups[0]
	servers := slices.Clone(h.getMap().FindGroup(group).Servers)
	for slot := range servers {
		servers[slot].Disk += 1 << 40
		early.Acknowledgements[slot] = servers[slot].Disk
	}
	require.True(t, h.requireCode(errcode.Unavailable, makeCommit("key", early)).IsProvisional)
	require.Equal(t, catalog.ShareUnknown, h.classifyShare(group, early.Record).State)
	h.applyCommand(&commands.Command{UpdateServers: &commands.ServerUpdate{Groups: map[topology.GroupID][]topology.ServerStatus{group: servers}}})
	h.requireCode(errcode.OK, makeCommit("key", early))
}

func TestEpochStaysOpenForTheUploadWindowAndThenRefusesCommits(t *testing.T) {
	h := newHarness(t)
	h.advanceClock(testUploadWindow / epochsPerWindow)
	slow, abandoned := h.newSegment(1), h.newSegment(1)
	for range testUploadWindow / time.Minute {
		h.advanceClock(time.Minute)
	}
	require.Equal(t, catalog.ShareUnknown, h.classifyShare(0, abandoned.Record).State)
	h.requireCode(errcode.OK, makeCommit("slow", slow))
	h.closeOpenEpochs()
	require.Equal(t, catalog.ShareAbsent, h.classifyShare(0, abandoned.Record).State)
	h.requireCode(errcode.Stale, makeCommit("abandoned", abandoned))
	require.Equal(t, catalog.ShareLive, h.classifyShare(0, slow.Record).State)

	future := h.newSegment(1)
	future.Record.Descriptor.UploadEpoch++
	h.requireCode(errcode.Stale, makeCommit("future", future))
	require.Equal(t, catalog.ShareUnknown, h.classifyShare(0, future.Record).State)
}

func TestReadersExtendRetentionUpToTheLimit(t *testing.T) {
	h := newHarness(t)
	head := h.commitKey("key", 1)
	h.requireCode(errcode.OK, makeDelete("key"))
	extension := catalog.Mutation{ExtendRetention: &catalog.VersionReference{Head: head}}
	for range catalog.MaxRetention / (4 * time.Minute) {
		h.requireCode(errcode.OK, extension)
		h.advanceClock(4 * time.Minute)
	}
	h.requireCode(errcode.NotFound, extension)
	require.Equal(t, catalog.ShareAbsent, h.classifyShare(0, head).State)
}

func TestShareIsLiveOnceItsMoveBackIsRecorded(t *testing.T) {
	h := newHarness(t)
	head := h.commitKey("key", 1)
	id, away := head.Descriptor.ComputeID(), h.replacePlacement(head.Placement)
	require.Equal(t, catalog.ShareLive, h.classifyShare(away.Groups[0], head).State)
	short := h.makeMove(head.Placement, away, id)
	clear(short.Move.Acknowledgements[:2])
	require.Len(t, h.requireCode(errcode.OK, short).Move.Refused, 1)
	h.requireCode(errcode.OK, h.makeMove(head.Placement, away, id))
	require.Nil(t, h.getMap().FindPlacement(head.Placement))

	late := h.ListDeadSegments(&catalog.DeadLogRequest{Group: 0}).Statements[0]
	require.Equal(t, late, h.classifyShare(0, head))
	h.replacePlacement(away.ID)
	require.Equal(t, catalog.ShareLive, h.classifyShare(0, head).State)
}

func TestRetargetedMoveRefusesTheOldTargetAndNeedsNoJobForTheSameGroups(t *testing.T) {
	h := newHarness(t)
	head := h.commitKey("key", 1)
	away := h.replacePlacement(head.Placement)
	late := h.newCommand(h.makeMove(head.Placement, away, head.Descriptor.ComputeID()))
	back := h.replacePlacement(away.ID)
	require.Equal(t, errcode.Stale, h.applyCommand(late).Code)
	h.advanceClock(time.Second)
	version, err := h.GetVersion(testBucket, "key")
	require.NoError(t, err)
	require.Equal(t, back.ID, version.Head.Placement)
	require.Len(t, h.getMap().Placements, len(h.listWritablePlacements()))
}

func TestUploadOfTheMostPartsCompletesRepeatedlyAndIsFreedInSteps(t *testing.T) {
	h := newHarness(t)
	upload := h.createUpload("key")
	var parts []catalog.PartReference
	for number := 1; number <= catalog.MaxPartCount; number++ {
		part := h.newSegment(5)
		h.requireCode(errcode.OK, makeRegisterPart(upload, number, &part))
		parts = append(parts, makePartReference(part.Record))
	}
	page, err := h.ListParts(&catalog.ListPartsRequest{Upload: upload, AfterPartNumber: 8999})
	require.NoError(t, err)
	require.True(t, page.IsTruncated)
	require.Equal(t, parts[8999], makePartReference(page.Parts[0].Segment))
	makeCompletion := func(parts []catalog.PartReference) catalog.Mutation {
		return catalog.Mutation{CompleteUpload: &catalog.CompleteUploadRequest{Upload: upload, Head: h.newSegment(0), Parts: parts}}
	}
	version := h.requireCode(errcode.OK, makeCompletion(parts)).Version
	require.EqualValues(t, 5*catalog.MaxPartCount, version.Size)

	newer := h.commitKey("key", 1)
	require.Equal(t, version, h.requireCode(errcode.OK, makeCompletion(parts)).Version)
	h.requireCode(errcode.UploadNotFound, makeCompletion(parts[1:]))
	current, err := h.GetVersion(testBucket, "key")
	require.NoError(t, err)
	require.Equal(t, catalog.GetTag(newer.Descriptor.ComputeID()), current.ID)

	require.True(t, h.applyCommand(&commands.Command{Tick: new(testRetention)}).HasBacklog)
	h.advanceClock(0)
	require.EqualValues(t, 1, h.GetPlacementTotals(newer.Placement).SegmentCount)
}

func TestWriteOnceBucketRefusesOverwritesAndDeletesByLabs(t *testing.T) {
	h := newHarness(t)
	h.requireCode(errcode.OK, catalog.Mutation{DeleteBucket: &catalog.BucketReference{Name: testBucket}})
	h.requireCode(errcode.BucketNotFound, makeCommit("key", h.newSegment(1)))
	h.requireCode(errcode.OK, catalog.Mutation{CreateBucket: &catalog.CreateBucketRequest{Name: testBucket, IsWriteOnce: true}})
	h.commitKey("key", 1)
	h.requireCode(errcode.WriteOnce, makeCommit("key", h.newSegment(2)))
	h.requireCode(errcode.NotEmpty, catalog.Mutation{DeleteBucket: &catalog.BucketReference{Name: testBucket}})
	labDelete := h.newCommand(makeDelete("key"))
	labDelete.Request.IsBucketAdministrator = false
	require.Equal(t, errcode.WriteOnce, h.applyCommand(labDelete).Code)
	h.requireCode(errcode.OK, makeDelete("key"))
}

func TestDeadLogKeepsItsStatementsAcrossRestores(t *testing.T) {
	h := newHarness(t)
	var expected []catalog.Statement
	var lostCursor uint64
	for range 2 {
		head := h.commitKey("key", 1)
		h.requireCode(errcode.OK, makeDelete("key"))
		h.advanceClock(2 * testRetention)
		expected = append(expected, catalog.Statement{ID: head.Descriptor.ComputeID(), State: catalog.ShareDead})
		lostCursor = h.GetDeadLogCursor(0) + 5
		h.restoreState()
	}
	end := h.GetDeadLogCursor(0)
	for cursor, expectedPage := range map[uint64]catalog.DeadLogPage{
		0:              {Statements: expected[:1], NextCursor: 1, IsTruncated: true},
		1:              {Statements: expected[1:], NextCursor: lostCursor - 5, IsTruncated: true, WasTrimmed: true},
		lostCursor - 5: {NextCursor: end, WasTrimmed: true},
		lostCursor:     {NextCursor: end, WasTrimmed: true},
		end:            {NextCursor: end},
		end + 1:        {NextCursor: end, WasTrimmed: true},
	} {
		require.Equal(t, &expectedPage, h.ListDeadSegments(&catalog.DeadLogRequest{Group: 0, Cursor: cursor}), "cursor %d", cursor)
	}
}

func TestRestoreProtectsSharesOfLostCommits(t *testing.T) {
	h := newHarness(t)
	abandoned := h.newSegment(1)
	h.closeOpenEpochs()
	kept, lost := h.commitKey("kept", 1), h.newSegment(1)
	lost.Record.Descriptor.UploadEpoch += 1000
	before := h.getMap()
	h.restoreState()
	require.Greater(t, h.getMap().Version, before.Version+1<<30)
	require.Greater(t, h.getMap().LastPlacementID, before.LastPlacementID+1<<16)
	require.True(t, h.ListDeadSegments(&catalog.DeadLogRequest{Group: 0, Cursor: 12345}).WasTrimmed)
	h.requireCode(errcode.Stale, makeCommit("lost", lost))
	h.closeOpenEpochs()
	require.Equal(t, catalog.ShareLive, h.classifyShare(0, kept).State)
	require.Equal(t, catalog.ShareUnknown, h.classifyShare(0, abandoned.Record).State, "a backup of another history may have this segment")
	require.Equal(t, catalog.ShareUnknown, h.classifyShare(0, lost.Record).State)
	require.Equal(t, catalog.ShareUnknown, h.classifyShare(5, kept).State, "a lost move may have filled this group")
	h.requireCode(errcode.OK, catalog.Mutation{ReleaseLostShares: &catalog.Empty{}})
	require.Equal(t, catalog.ShareUnknown, h.classifyShare(5, kept).State, "the segment has not been located")
	require.Equal(t, catalog.ShareDead, h.classifyShare(0, lost.Record).State)
	require.Equal(t, catalog.ShareDead, h.classifyShare(0, abandoned.Record).State)
}

func TestDamagedRecordIsAnErrorAndNeverAStatement(t *testing.T) {
	h := newHarness(t)
	id := h.commitKey("key", 1).Descriptor.ComputeID()
	h.closeOpenEpochs()
	require.NoError(t, h.database.Set(schema.MakeSegmentKey(id), []byte{0xff}, pebble.NoSync))
	statements, err := queries.Read(h.database, func(view *queries.View) (*[]catalog.Statement, error) {
		return new(view.ClassifyShares(&catalog.ClassifyRequest{Shares: []catalog.ShareReference{{ID: id, UploadEpoch: 1}}})), nil
	})
	require.Equal(t, errcode.Internal, errcode.GetCode(err))
	require.Nil(t, statements)
}

func TestLoadRefusesANewerFormat(t *testing.T) {
	h := newHarness(t)
	require.NoError(t, h.database.Set(schema.ClusterKey, codec.Marshal(schema.ClusterRecord{FormatVersion: schema.FormatVersion + 1}), pebble.NoSync))
	require.ErrorIs(t, new(Machine).Load(h.database), errcode.ErrConfig)
}

func TestInvalidMutationsAreRefusedBeforeTheLog(t *testing.T) {
	h := newHarness(t)
	peer := identity.NewClientPeer("lab", identity.Grants{identity.AllBuckets: identity.Admin})
	changeHead := func(change func(*catalog.WrittenSegment)) catalog.Mutation {
		head := h.newSegment(1)
		change(&head)
		return makeCommit("key", head)
	}
	for name, mutation := range map[string]catalog.Mutation{
		"no operation":    {},
		"two operations":  {Delete: makeDelete().Delete, SetQuota: &catalog.QuotaRequest{Lab: "lab"}},
		"empty key":       makeCommit("", h.newSegment(1)),
		"long key":        makeCommit(strings.Repeat("k", catalog.MaxKeyLength+1), h.newSegment(1)),
		"key not UTF-8":   makeDelete("\xff\xff"),
		"too many keys":   makeDelete(slices.Repeat([]string{"k"}, catalog.MaxDeleteCount+1)...),
		"audit record":    {RecordReads: &[]catalog.AuditRecord{{Detail: strings.Repeat("d", 2000)}}},
		"dimension":       changeHead(func(head *catalog.WrittenSegment) { head.Record.Descriptor.Dimension = 13 }),
		"negative length": changeHead(func(head *catalog.WrittenSegment) { head.Record.DataLength = -1 }),
		"bucket name":     changeHead(func(head *catalog.WrittenSegment) { head.Record.Descriptor.Bucket = "a/b" }),
		"too many disks":  changeHead(func(head *catalog.WrittenSegment) { head.Acknowledgements = make([]topology.DiskID, 76) }),
		"part number":     makeRegisterPart(catalog.UploadReference{Key: "key"}, catalog.MaxPartCount+1, new(h.newSegment(1))),
	} {
		_, err := commands.NewRequestCommand(h.config, &peer, &mutation)
		require.ErrorIs(t, err, errcode.ErrInvalid, name)
	}
	h.commitKey(strings.Repeat("é", catalog.MaxKeyLength/2), 1)
}

// FuzzMutation requires that no mutation that the leader accepts can stop the voters.
func FuzzMutation(f *testing.F) {
	h := newHarness(f)
	head, upload := h.commitKey("key", 1), h.createUpload("key")
	part := h.newSegment(1)
	h.requireCode(errcode.OK, makeRegisterPart(upload, 1, &part))
	successor := h.replacePlacement(head.Placement)
	for _, mutation := range []catalog.Mutation{
		makeCommit("key", h.newSegment(1)), makeDelete("key"), makeRegisterPart(upload, 1, new(h.newSegment(1))), {AbortUpload: &upload},
		{CompleteUpload: &catalog.CompleteUploadRequest{Upload: upload, Head: h.newSegment(0), Parts: []catalog.PartReference{makePartReference(part.Record)}}},
		h.makeMove(head.Placement, successor, head.Descriptor.ComputeID()), {ExtendRetention: &catalog.VersionReference{Head: head}},
		{SetGroupState: &catalog.GroupStateRequest{State: topology.GroupDraining}}, {ApplyConfig: &catalog.ApplyConfigRequest{Signed: []byte{0xa0}}},
		{RecordReads: &[]catalog.AuditRecord{{Action: catalog.AuditRead}}}, {DeleteBucket: &catalog.BucketReference{Name: testBucket}},
	} {
		mutation.RequestID.UploadEpoch = 1
		f.Add(codec.Marshal(mutation))
	}
	peers := []identity.Peer{identity.NewClientPeer("lab", identity.Grants{identity.AllBuckets: identity.Admin}), identity.NewServerPeer(topology.ServerID{Group: 5, Slot: 13}, 0)}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var mutation catalog.Mutation
		if codec.Unmarshal(encoded, &mutation) != nil {
			return
		}
		for _, peer := range peers {
			command, err := commands.NewRequestCommand(h.config, &peer, &mutation)
			if err != nil {
				continue
			}
			machine, batch := &Machine{applied: transaction.AppliedState{Cluster: h.machine.applied.Cluster, Config: h.machine.applied.Config, Counters: h.machine.applied.Counters}}, h.database.NewIndexedBatch()
			for _, command := range []*commands.Command{command, {Tick: new(testUploadExpiry)}, {Tick: new(testRetention)}} {
				_, err := machine.Apply(batch, 0, codec.Marshal(command))
				require.NoError(t, err)
			}
			require.NoError(t, batch.Close())
		}
	})
}

func TestStatusCountsAuditRecordsAfterTheConfirmedExport(t *testing.T) {
	h := newHarness(t)
	h.commitKey("key", 1)
	page := h.ListAuditRecords(new(catalog.AuditQuery))
	require.EqualValues(t, len(page.Records), h.GetStatus().UnexportedAuditCount)
	h.requireCode(errcode.Invalid, catalog.Mutation{ConfirmAuditExport: new(page.NextAfterSequence + 1)})
	h.requireCode(errcode.OK, catalog.Mutation{ConfirmAuditExport: &page.NextAfterSequence})
	require.EqualValues(t, 1, h.GetStatus().UnexportedAuditCount, "the confirmation is itself a record")
}
