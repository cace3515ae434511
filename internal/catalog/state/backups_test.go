package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state/commands"
	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/errcode"
)

func TestVersionDatedAfterTheBackupThatHasItCountsAsBackedUp(t *testing.T) {
	h := newHarness(t)
	commit := h.newCommand(makeCommit("key", h.newSegment(1)))
	commit.Time = 1_000_000
	h.applyBatch(codec.Marshal(commit))
	records := []catalog.AuditRecord{{Action: catalog.AuditBackup}, {Action: catalog.AuditBackupSnapshot}}
	report := catalog.Mutation{RequestID: catalog.NewRequestID(h.getMap()), RecordReads: &records}
	require.NoError(t, h.applyCommand(&commands.Command{Request: &commands.Request{Mutation: report, Server: &h.getMap().Voters[0]}}).GetError())
	require.False(t, h.requireCode(errcode.OK, makeDelete("key")).KeepsBackedUpVersions)
}

func TestCompletionWaitsUntilRestoredPartsAreConfirmed(t *testing.T) {
	h := newHarness(t)
	upload, part := h.createUpload("key"), h.newSegment(1)
	h.requireCode(errcode.OK, makeRegisterPart(upload, 1, &part))
	h.restoreState()
	h.requireCode(errcode.OK, catalog.Mutation{AcceptLostCommits: &catalog.Empty{}})
	completion := catalog.Mutation{CompleteUpload: &catalog.CompleteUploadRequest{
		Upload: upload, Head: h.newSegment(0), Parts: []catalog.PartReference{makePartReference(part.Record)},
	}}
	h.requireCode(errcode.Unavailable, completion)
	placement, sequence := h.listWritablePlacements()[0], h.getSegment(part.Record).Sequence
	h.updateLocations(placement, sequence, commands.SegmentLocation{Sequence: sequence})
	h.requireCode(errcode.Unavailable, completion)
	h.updateLocations(placement, sequence, commands.SegmentLocation{Sequence: sequence, IsConfirmed: true})
	h.requireCode(errcode.OK, completion)
}

func TestBlockedBucketRefusesDeleteOfAbsentVersion(t *testing.T) {
	h := newHarness(t)
	present := catalog.GetTag(h.commitKey("key", 1).Descriptor.ComputeID())
	h.restoreStateAt(1_000_000)
	deletion := makeDelete("key")
	deletion.Delete.Targets[0].Version = &catalog.Tag{1}
	h.requireCode(errcode.Unavailable, deletion)
	deletion.Delete.Targets[0].Version = &present
	h.requireCode(errcode.OK, deletion)
}
