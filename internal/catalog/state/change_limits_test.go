package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state/commands"
	"github.com/tinmoor/coset/internal/catalog/state/objectrules"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/errcode"
)

func (h *harness) getPosition() catalog.Position { return h.machine.applied.Counters.Position }

// requireCodeSince applies mutation as a request that was signed and sent at position.
func (h *harness) requireCodeSince(expected errcode.Code, position catalog.Position, mutation catalog.Mutation) *commands.Result {
	h.Helper()
	mutation.Limits = catalog.ChangeLimits{UnchangedSince: position, UnpurgedSince: position}
	return h.requireCode(expected, mutation)
}

func (h *harness) getKeyHistory(key string) catalog.KeyHistory {
	version, err := h.LookupVersion(&catalog.LookupRequest{Bucket: testBucket, Key: key, Purpose: catalog.WithKeyHistory})
	require.NoError(h, err)
	return version.KeyHistory
}

func (h *harness) commitVersion(key string) catalog.Tag {
	return catalog.GetTag(h.commitKey(key, 1).Descriptor.ComputeID())
}

func (h *harness) prepareCompletion(key string) catalog.Mutation {
	upload, part, head := h.createUpload(key), h.newSegment(1), h.newSegment(0)
	h.requireCode(errcode.OK, makeRegisterPart(upload, 1, &part))
	head.Record.Upload = upload.ID
	parts := []catalog.PartReference{makePartReference(part.Record)}
	return catalog.Mutation{CompleteUpload: &catalog.CompleteUploadRequest{Upload: upload, Parts: parts, Head: head}}
}

func makeRewrite(key string, id catalog.Tag, head catalog.WrittenSegment) catalog.Mutation {
	mutation := makeCommit(key, head)
	mutation.Commit.Condition = catalog.Condition{IfMatch: &id, IsRewrite: true}
	return mutation
}

func TestEveryMutationIsLateAfterEveryChange(t *testing.T) {
	h := newHarness(t)
	h.configureBucket(catalog.ConfigureBucketRequest{Versioning: new(catalog.VersioningEnabled)})
	type versions struct{ oldest, kept, current catalog.Tag }
	changes := map[string]func(key string, v versions) catalog.Mutation{
		"put":        func(key string, _ versions) catalog.Mutation { return makeCommit(key, h.newSegment(1)) },
		"completion": func(key string, _ versions) catalog.Mutation { return h.prepareCompletion(key) },
		"delete":     func(key string, _ versions) catalog.Mutation { return makeDelete(key) },
		"promotion":  func(key string, v versions) catalog.Mutation { return makeVersionDelete(key, v.current) },
		"undelete":   func(key string, v versions) catalog.Mutation { return makeUndelete(key, v.kept) },
	}
	mutations := map[string]func(key string, v versions) catalog.Mutation{
		"put": changes["put"], "completion": changes["completion"], "delete": changes["delete"],
		"batch":   func(key string, _ versions) catalog.Mutation { return makeDelete("bystander", key) },
		"version": func(key string, v versions) catalog.Mutation { return makeVersionDelete(key, v.oldest) },
	}
	for changeName, makeChange := range changes {
		for mutationName, makeMutation := range mutations {
			key := changeName + "-" + mutationName
			v := versions{h.commitVersion(key), h.commitVersion(key), h.commitVersion(key)}
			h.commitKey("bystander", 1)
			sentAt := h.getPosition()
			h.requireCode(errcode.OK, makeChange(key, v))
			changedAt := h.getPosition()
			expected, _ := h.listAllVersions(catalog.ListRequest{})
			h.requireCodeSince(errcode.Late, sentAt, makeMutation(key, v))
			actual, _ := h.listAllVersions(catalog.ListRequest{})
			require.Equal(t, expected, actual, key)
			h.commitKey("other", 1)
			h.requireCodeSince(errcode.OK, changedAt, makeMutation(key, v))
		}
	}
}

func TestOtherRefusalsAndHarmlessRequestsPrecedeLateness(t *testing.T) {
	h := newHarness(t)
	sentAt, completion := h.getPosition(), h.prepareCompletion("parts")
	h.requireCode(errcode.OK, completion)
	upload := completion.CompleteUpload.Upload
	completion.CompleteUpload.Head = h.newSegment(0)
	completion.CompleteUpload.Head.Record.Upload = upload.ID
	h.requireCodeSince(errcode.OK, sentAt, completion)

	exclusive := makeCommit("parts", h.newSegment(1))
	exclusive.Commit.Condition.IfNoneMatch = true
	h.requireCodeSince(errcode.Precondition, sentAt, exclusive)

	h.requireCode(errcode.OK, makeDelete("parts", "absent"))
	h.requireCodeSince(errcode.OK, sentAt, makeDelete("parts"))
	h.requireCodeSince(errcode.Late, sentAt, makeCommit("absent", h.newSegment(1)))

	id := h.commitVersion("rewritten")
	sentAt = h.getPosition()
	h.requireCode(errcode.OK, makeRewrite("rewritten", id, h.newSegment(1)))
	h.requireCodeSince(errcode.OK, sentAt, makeDelete("rewritten", "rewritten"))
}

func TestPurgeMakesWritesOfItsKeysLate(t *testing.T) {
	h := newHarness(t)
	signedAt := h.getPosition()
	for _, purge := range []catalog.Mutation{makePurge("p1/", true), makePurge("p2/a", false), makePurge("p3/long/", true)} {
		h.requireCode(errcode.OK, purge)
	}
	h.commitKey("p1/written", 1)
	for key, expected := range map[string]errcode.Code{
		"p1/": errcode.Late, "p1/new": errcode.Late, "p1/written": errcode.Late, "p2/a": errcode.Late, "p3/long/a/b": errcode.Late,
		"p1": errcode.OK, "p2/": errcode.OK, "p2/ab": errcode.OK, "p3/lone/a": errcode.OK,
	} {
		commit := makeCommit(key, h.newSegment(1))
		commit.Limits = catalog.ChangeLimits{UnchangedSince: h.getPosition(), UnpurgedSince: signedAt}
		h.requireCode(expected, commit)
		h.requireCodeSince(errcode.OK, h.getPosition(), makeCommit(key, h.newSegment(1)))
	}
	signedAt = h.getPosition()
	h.requireCode(errcode.OK, makePurge("", true))
	h.requireCodeSince(errcode.Late, signedAt, makeCommit("new", h.newSegment(1)))
}

func TestRequestsForADeletedBucketAreLateInItsSuccessor(t *testing.T) {
	h := newHarness(t)
	creation := catalog.Mutation{CreateBucket: &catalog.CreateBucketRequest{Name: testBucket}}
	deletion := catalog.Mutation{DeleteBucket: &catalog.BucketReference{Name: testBucket}}
	suspension := catalog.Mutation{ConfigureBucket: &catalog.ConfigureBucketRequest{Name: testBucket, Versioning: new(catalog.VersioningSuspended)}}
	// The first creation is no change of a key, so a client with a slow clock can use a new bucket.
	h.requireCodeSince(errcode.OK, 1, makeCommit("key", h.newSegment(1)))
	h.requireCode(errcode.OK, makeDelete("key"))
	sentAt := h.getPosition()
	h.requireCode(errcode.OK, deletion)
	deletedAt := h.getPosition()
	h.requireCodeSince(errcode.Late, sentAt, creation)
	h.requireCodeSince(errcode.OK, deletedAt, creation)
	h.requireCodeSince(errcode.Late, deletedAt, deletion)
	h.requireCodeSince(errcode.Late, sentAt, suspension)
	h.requireCodeSince(errcode.Late, sentAt, makeCommit("new", h.newSegment(1)))
	h.requireCodeSince(errcode.OK, deletedAt, makeCommit("key", h.newSegment(1)))
	require.True(t, h.getKeyHistory("key").HasPredecessor)

	sentAt = h.getPosition()
	h.configureBucket(catalog.ConfigureBucketRequest{Versioning: new(catalog.VersioningEnabled)})
	h.requireCodeSince(errcode.Late, sentAt, suspension)
	h.requireCodeSince(errcode.OK, sentAt, catalog.Mutation{ConfigureBucket: &catalog.ConfigureBucketRequest{Name: testBucket, VersionExpiry: new(time.Hour)}})
}

func TestOnlyOldTombstonesBeyondTheCountExpire(t *testing.T) {
	defer func(count int64) { objectrules.RetainedTombstoneCount = count }(objectrules.RetainedTombstoneCount)
	objectrules.RetainedTombstoneCount = 1
	h := newHarness(t)
	h.commitKey("first", 1)
	h.commitKey("second", 1)
	sentAt := h.getPosition()
	h.requireCode(errcode.OK, makeDelete("first"))
	firstDeletedAt := h.getPosition()
	h.requireCode(errcode.OK, makeDelete("second"))
	h.applyCommand(&commands.Command{Tick: new(time.Second), Position: sentAt.Add(objectrules.MinTombstoneLifetime - time.Second)})
	require.EqualValues(t, 3, h.machine.applied.Counters.TombstoneCount)
	h.applyCommand(&commands.Command{Tick: new(time.Second), Position: sentAt.Add(objectrules.MinTombstoneLifetime + time.Second)})
	recordCounts := map[byte]int{}
	for key := range h.dumpRecords() {
		recordCounts[key[0]]++
	}
	require.Equal(t, []int{1, 1}, []int{recordCounts[schema.TableTombstone], recordCounts[schema.TableTombstoneQueue]})

	h.requireCodeSince(errcode.Late, sentAt, makeCommit("first", h.newSegment(1)))
	h.requireCodeSince(errcode.Late, firstDeletedAt, makeCommit("second", h.newSegment(1)))
	h.requireCodeSince(errcode.OK, firstDeletedAt, makeCommit("first", h.newSegment(1)))
	require.Equal(t, catalog.KeyHistory{OtherVersionUntil: firstDeletedAt}, h.getKeyHistory("first"))
}

func TestPositionsOfALostHistoryAreRefused(t *testing.T) {
	h := newHarness(t)
	h.commitKey("key", 1)
	lostPosition := h.getPosition().Add(time.Hour)
	h.requireCodeSince(errcode.Late, lostPosition, makeDelete("key"))
	h.restoreStateAt(catalog.Timestamp(2 * time.Hour))
	h.requireCode(errcode.OK, catalog.Mutation{AcceptLostCommits: new(catalog.Empty)})
	history := h.getKeyHistory("key")
	require.Greater(t, history.OtherVersionUntil, lostPosition)
	require.False(t, history.HasPredecessor)
	h.requireCodeSince(errcode.Late, lostPosition, makeDelete("key"))
	h.requireCodeSince(errcode.OK, h.getPosition(), makeDelete("key"))
}

func TestKeyHistory(t *testing.T) {
	h := newHarness(t)
	h.configureBucket(catalog.ConfigureBucketRequest{Versioning: new(catalog.VersioningEnabled)})
	h.requireCode(errcode.OK, makeDelete("key"))
	first := h.commitVersion("key")
	h.requireCode(errcode.OK, makeDelete("key"))
	h.requireCode(errcode.OK, makeUndelete("key", first))
	require.Zero(t, h.getKeyHistory("key"))

	second := h.commitVersion("key")
	expected := catalog.KeyHistory{OtherVersionUntil: h.getPosition(), HasPredecessor: true}
	second = h.requireCode(errcode.OK, makeRewrite("key", second, h.newSegment(1))).Version.ID
	require.Equal(t, expected, h.getKeyHistory("key"))

	h.requireCode(errcode.OK, makeVersionDelete("key", second))
	require.Equal(t, catalog.KeyHistory{OtherVersionUntil: h.getPosition(), HasPredecessor: true}, h.getKeyHistory("key"))

	h.requireCode(errcode.OK, makePurge("key", false))
	expected.OtherVersionUntil = h.getPosition()
	h.requireCode(errcode.OK, makeDelete("key"))
	h.commitKey("key", 1)
	require.Equal(t, expected, h.getKeyHistory("key"))
}

func TestRestoreEndsTheWritersClaim(t *testing.T) {
	h := newHarness(t)
	commit := func(condition catalog.Condition) *catalog.Tag {
		mutation := makeCommit("key", h.newSegment(1))
		mutation.Commit.Condition = condition
		return &h.requireCode(errcode.OK, mutation).Version.ID
	}
	version := commit(catalog.Condition{IfMatch: commit(catalog.Condition{WriterSession: 7}), KeepsContents: true, WriterSession: 8})
	require.Equal(t, catalog.KeyHistory{WriterSession: 7}, h.getKeyHistory("key"))
	h.restoreStateAt(catalog.Timestamp(time.Hour))
	h.requireCode(errcode.OK, catalog.Mutation{AcceptLostCommits: new(catalog.Empty)})
	restored := h.getKeyHistory("key")
	require.Zero(t, restored.WriterSession)
	commit(catalog.Condition{IfMatch: version, KeepsContents: true})
	require.Equal(t, restored, h.getKeyHistory("key"))
}
