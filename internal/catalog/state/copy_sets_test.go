package state

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/clustertest/knownbug"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
)

const otherBucket = "archive"

func newCopyHarness(t *testing.T) *harness {
	h := newHarness(t)
	h.requireCode(errcode.OK, catalog.Mutation{CreateBucket: &catalog.CreateBucketRequest{Name: otherBucket}})
	return h
}

func inTestBucket(key string) catalog.KeyReference {
	return catalog.KeyReference{Bucket: testBucket, Key: key}
}

func inOtherBucket(key string) catalog.KeyReference {
	return catalog.KeyReference{Bucket: otherBucket, Key: key}
}

func (h *harness) describeSource(name catalog.KeyReference) *catalog.CopySource {
	object := h.FindObject(name.Bucket, name.Key)
	return &catalog.CopySource{Bucket: name.Bucket, Key: name.Key, Version: catalog.GetTag(object.Head), Size: object.Size}
}

func (h *harness) makeEncodedCopy(from, to catalog.KeyReference, isMoved bool) catalog.Mutation {
	source := h.describeSource(from)
	source.IsMoved = isMoved
	commit := makeCommit(to.Key, h.newSegment(source.Size))
	commit.Commit.Head.Record.Descriptor.Bucket = to.Bucket
	commit.Commit.Source = source
	return commit
}

// copyParts adds one part for each source to a new upload, and returns its completion.
func (h *harness) copyParts(key string, sources ...catalog.KeyReference) catalog.Mutation {
	request := &catalog.CompleteUploadRequest{Upload: h.createUpload(key), Head: h.newSegment(0)}
	for index, name := range sources {
		source := h.describeSource(name)
		h.requireCode(errcode.OK, catalog.Mutation{RecordPartSource: &catalog.PartSourceRequest{Upload: request.Upload, Source: *source}})
		part := h.newSegment(source.Size)
		h.requireCode(errcode.OK, makeRegisterPart(request.Upload, index+1, &part))
		request.Parts = append(request.Parts, makePartReference(part.Record))
	}
	return catalog.Mutation{CompleteUpload: request}
}

// purgeName is purgeKey for any bucket. It returns BUCKET/KEY of each holder.
func (h *harness) purgeName(name catalog.KeyReference) (holders []string) {
	selection := catalog.PurgeRequest{Bucket: name.Bucket, Key: name.Key}
	h.requireCode(errcode.OK, catalog.Mutation{Purge: &selection})
	// The sources die, then leave their sets, and then those lose their names.
	for range 3 {
		h.advanceClock(time.Nanosecond)
	}
	for {
		page, err := h.ListPurged(&catalog.ListPurgedRequest{Purge: selection, AcceptsShared: true, AcceptsCopies: true}, true)
		require.NoError(h, err)
		if len(page.Segments) > 0 {
			h.requireCode(errcode.OK, catalog.Mutation{ConfirmErasure: &catalog.ConfirmErasureRequest{Bucket: name.Bucket, Segments: page.Segments}})
			continue
		}
		require.Nil(h, page.Next)
		for _, shared := range page.Shared {
			holders = append(holders, name.Bucket+"/"+shared.Holder)
		}
		for _, holder := range page.Copies {
			holders = append(holders, holder.Bucket+"/"+holder.Shared.Holder)
		}
		return slices.Compact(slices.Sorted(slices.Values(holders)))
	}
}

func (h *harness) listFormerKeys() (keys []string) {
	selection := catalog.PurgeRequest{Bucket: testBucket, IsPrefix: true}
	page, err := h.ListPurged(&catalog.ListPurgedRequest{Purge: selection, Kind: catalog.EndedFormerKeys}, true)
	require.NoError(h, err)
	for _, former := range page.Segments {
		keys = append(keys, former.Key)
	}
	return slices.Compact(keys)
}

func TestPurgeNamesEveryEncodedCopy(t *testing.T) {
	h := newCopyHarness(t)
	patient := inTestBucket("patient")
	h.commitKind("patient", 2)
	h.commitKey("other-patient", 10)
	h.requireCode(errcode.OK, h.makeCopy("patient", "rewritten", false))
	rewrite := makeCommit("rewritten", h.newSegment(10))
	rewrite.Commit.Condition = catalog.Condition{IfMatch: &h.describeSource(inTestBucket("rewritten")).Version, IsRewrite: true}
	h.requireCode(errcode.OK, rewrite)
	h.requireCode(errcode.OK, h.makeEncodedCopy(patient, inOtherBucket("first"), false))
	h.requireCode(errcode.OK, h.makeEncodedCopy(inOtherBucket("first"), inOtherBucket("second"), true))
	h.requireCode(errcode.OK, h.copyParts("cohort", patient, inTestBucket("other-patient")))
	unfinished := h.copyParts("unfinished", patient)
	h.requireCode(errcode.OK, h.makeCopy("patient", "renamed", true))
	h.advanceClock(2 * testRetention)
	require.Equal(t, []string{"patient", "rewritten"}, h.listFormerKeys())

	expected := []string{"archive/second", "genomes/cohort", "genomes/rewritten", "genomes/unfinished"}
	require.Equal(t, expected, h.purgeName(inTestBucket("renamed")))
	require.Equal(t, expected, h.purgeName(patient))
	require.Empty(t, h.purgeName(inTestBucket("cohort")), "the other patient's file is no copy of the cohort")
	require.Empty(t, h.purgeName(inOtherBucket("second")), "a lab can confirm the erasure of its own copy")
	require.Empty(t, h.purgeName(inTestBucket("other-patient")))
	h.requireCode(errcode.OK, unfinished)
	require.Equal(t, []string{"genomes/unfinished"}, h.purgeName(inTestBucket("rewritten")))
	require.Empty(t, h.purgeName(inTestBucket("unfinished")))
	require.Empty(t, h.purgeName(patient))
}

func TestCopyAndDeleteByOneLabIsMove(t *testing.T) {
	for deleter, expected := range map[string][]string{"lab": {"archive/earlier"}, "other-lab": nil} {
		h := newCopyHarness(t)
		h.commitKind("inbox", 2)
		for _, key := range []string{"earlier", "patient"} {
			h.requireCode(errcode.OK, h.makeEncodedCopy(inTestBucket("inbox"), inOtherBucket(key), false))
		}
		deletion := h.newCommand(makeDelete("inbox"))
		deletion.Request.Caller = deleter
		require.NoError(t, h.applyCommand(deletion).GetError())
		h.advanceClock(2 * testRetention)
		require.Equal(t, expected, h.purgeName(inOtherBucket("patient")), deleter)
	}
}

func TestCopyAndDeleteIsMoveDespiteOtherCopies(t *testing.T) {
	for name, expected := range map[string][]string{
		"copy by another lab":  {"archive/between", "archive/earlier"},
		"copy of a sharer":     {"archive/between", "archive/earlier", "genomes/sharer"},
		"delete by version ID": {"archive/earlier"},
	} {
		t.Run(name, func(t *testing.T) {
			h := newCopyHarness(t)
			h.commitKind("inbox", 2)
			for _, key := range []string{"earlier", "patient"} {
				h.requireCode(errcode.OK, h.makeEncodedCopy(inTestBucket("inbox"), inOtherBucket(key), false))
			}
			deletion := makeDelete("inbox")
			switch name {
			case "copy by another lab":
				command := h.newCommand(h.makeEncodedCopy(inTestBucket("inbox"), inOtherBucket("between"), false))
				command.Request.Caller = "other-lab"
				require.NoError(t, h.applyCommand(command).GetError())
			case "copy of a sharer":
				h.requireCode(errcode.OK, h.makeCopy("inbox", "sharer", false))
				h.requireCode(errcode.OK, h.makeEncodedCopy(inTestBucket("sharer"), inOtherBucket("between"), false))
			default:
				deletion = makeVersionDelete("inbox", h.describeSource(inTestBucket("inbox")).Version)
			}
			command := h.newCommand(deletion)
			command.Request.Caller = "lab"
			require.NoError(t, h.applyCommand(command).GetError())
			h.advanceClock(2 * testRetention)
			require.Equal(t, expected, h.purgeName(inOtherBucket("patient")))
		})
	}
}

func TestCopyOfPurgedSourceIsRefused(t *testing.T) {
	h := newCopyHarness(t)
	h.commitKey("key", 10)
	ofRetained := h.makeEncodedCopy(inTestBucket("key"), inOtherBucket("retained"), false)
	ofPurged := h.makeEncodedCopy(inTestBucket("key"), inOtherBucket("purged"), false)
	lateMove := h.makeEncodedCopy(inTestBucket("key"), inTestBucket("moved"), true)
	lateMoveToOtherBucket := h.makeEncodedCopy(inTestBucket("key"), inOtherBucket("moved"), true)
	h.commitKey("key", 10)
	h.requireCode(errcode.Precondition, lateMove)
	h.requireCode(errcode.Precondition, lateMoveToOtherBucket)
	h.requireCode(errcode.OK, ofRetained)
	h.requireCode(errcode.OK, makePurge("key", false))
	h.requireCode(errcode.NotFound, ofPurged)
}

func TestRunningPurgeFindsLaterCopyOfItsSharer(t *testing.T) {
	for _, tickCount := range []int{0, 1} {
		h := newCopyHarness(t)
		h.commitKind("key", 1)
		h.requireCode(errcode.OK, h.makeCopy("key", "sharer", false))
		purge := makePurge("key", false)
		h.requireCode(errcode.OK, purge)
		for range tickCount {
			h.advanceClock(time.Nanosecond)
		}
		h.requireCode(errcode.OK, h.makeEncodedCopy(inTestBucket("sharer"), inOtherBucket("copy"), false))
		h.purgeName(inTestBucket("sharer"))
		page, err := h.ListPurged(&catalog.ListPurgedRequest{Purge: *purge.Purge, AcceptsShared: true, AcceptsCopies: true}, true)
		require.NoError(t, err)
		require.Len(t, page.Copies, 1, "after %d ticks", tickCount)
	}
}

func TestEncodedMoveWithinBucketIsOneCommit(t *testing.T) {
	h := newHarness(t)
	h.commitKey("key", 10)
	command := h.newCommand(h.makeEncodedCopy(inTestBucket("key"), inTestBucket("moved"), true))
	require.ElementsMatch(t, []string{"genomes/key", "genomes/moved"}, command.ConflictKeys)
	require.NoError(t, h.applyCommand(command).GetError())
	completion := h.copyParts("in-parts", inTestBucket("moved"))
	completion.CompleteUpload.Source = h.describeSource(inTestBucket("moved"))
	completion.CompleteUpload.Source.IsMoved = true
	h.requireCode(errcode.OK, completion)
	require.Equal(t, 1, h.countRecords(schema.TableObject))
	require.EqualValues(t, 10, h.GetUsage("lab").ObjectBytes)
}

func TestPurgeHidesCopiesInUnreadableBuckets(t *testing.T) {
	h := newCopyHarness(t)
	h.commitKey("key", 10)
	for _, key := range []string{"first", "second"} {
		h.requireCode(errcode.OK, h.makeEncodedCopy(inTestBucket("key"), inOtherBucket(key), false))
	}
	h.requireCode(errcode.OK, makeDelete("key"))
	h.requireCode(errcode.OK, catalog.Mutation{DeleteBucket: &catalog.BucketReference{Name: testBucket}})
	h.advanceClock(2 * testRetention)
	require.Len(t, h.purgeName(inTestBucket("key")), 2, "the bucket's deletion must not hide the copies")

	request := &catalog.ListPurgedRequest{Purge: catalog.PurgeRequest{Bucket: testBucket, Key: "key"}, AcceptsShared: true}
	page, err := h.ListPurged(request, true)
	require.NoError(t, err)
	require.Equal(t, []catalog.SharedSegment{{Key: "key"}}, page.Shared, "a client of release 0.5.0 must not take the purge for confirmed")
	request.AcceptsCopies = true
	page, err = h.ListPurged(request, true)
	require.NoError(t, err)
	page.HideHolders(new(identity.NewClientPeer("lab", identity.Grants{testBucket: identity.Admin, otherBucket: identity.Write})), testBucket)
	require.Equal(t, []catalog.CopyHolder{{Shared: catalog.SharedSegment{Key: "key"}}}, page.Copies)
}

// TestPurgeNamesEveryDescendant compares random copies of every kind with a model, in which a key has the names that its bytes have had.
func TestPurgeNamesEveryDescendant(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			h := newCopyHarness(t)
			random := rand.New(rand.NewPCG(seed, 0))
			names := []catalog.KeyReference{inTestBucket("a"), inTestBucket("b"), inTestBucket("c"), inTestBucket("d"), inOtherBucket("a"), inOtherBucket("b")}
			formerNames := map[catalog.KeyReference]map[catalog.KeyReference]bool{}
			copyInModel := func(to catalog.KeyReference, isMoved bool, sources ...catalog.KeyReference) {
				inherited := map[catalog.KeyReference]bool{}
				for _, from := range sources {
					maps.Copy(inherited, formerNames[from])
					inherited[from] = true
				}
				formerNames[to] = inherited
				if isMoved {
					delete(formerNames, sources[0])
				}
			}
			namedCount := 0
			for range 250 {
				from := names[random.IntN(len(names))]
				to := names[random.IntN(len(names))]
				isMoved := random.IntN(3) == 0 && from != to && from.Bucket == to.Bucket
				switch step := random.IntN(9); {
				case step == 0:
					holders := h.purgeName(from)
					delete(formerNames, from)
					for name, inherited := range formerNames {
						if inherited[from] {
							require.Contains(t, holders, name.Bucket+"/"+name.Key)
							namedCount++
						}
					}
				case step == 1:
					h.advanceClock(testRetention / 2)
				case formerNames[from] == nil:
					if from.Bucket == testBucket {
						h.commitKind(from.Key, random.IntN(3))
						copyInModel(from, false)
					}
				case step == 2:
					deletion := makeDelete(from.Key)
					deletion.Delete.Bucket = from.Bucket
					command := h.newCommand(deletion)
					command.Request.Caller = "lab" // It has made every copy, so the delete may end a move.
					require.NoError(t, h.applyCommand(command).GetError())
					delete(formerNames, from)
				case step < 5 && from.Bucket == testBucket && to.Bucket == testBucket:
					h.requireCode(errcode.OK, h.makeCopy(from.Key, to.Key, isMoved))
					copyInModel(to, isMoved, from)
				case step == 5 && to.Bucket == testBucket && formerNames[to] != nil && h.describeSource(to).Size < 1000:
					h.requireCode(errcode.OK, h.copyParts(to.Key, from, to))
					copyInModel(to, false, from, to)
				default:
					h.requireCode(errcode.OK, h.makeEncodedCopy(from, to, isMoved))
					copyInModel(to, isMoved, from)
				}
			}
			require.Greater(t, namedCount, 10)
			for _, name := range names {
				h.purgeName(name)
			}
			for _, name := range names {
				require.Empty(t, h.purgeName(name))
			}
			for _, table := range []byte{
				schema.TableCopyMember, schema.TableMembersOf, schema.TableSetsOf, schema.TableCopySetName, schema.TableFormerKey, schema.TablePurged,
				schema.TableLastCopy,
			} {
				require.Zero(t, h.countRecords(table), "table %d", table)
			}
		})
	}
}

func TestKnownBugPurgeMissesCopyThatOverlapsAMoveByTheSameLab(t *testing.T) {
	h := newCopyHarness(t)
	h.commitKind("inbox", 2)
	for _, key := range []string{"patient", "between"} {
		h.requireCode(errcode.OK, h.makeEncodedCopy(inTestBucket("inbox"), inOtherBucket(key), false))
	}
	deletion := h.newCommand(makeDelete("inbox"))
	deletion.Request.Caller = "lab"
	require.NoError(t, h.applyCommand(deletion).GetError())
	h.advanceClock(2 * testRetention)
	holders := h.purgeName(inOtherBucket("patient"))
	knownbug.ExpectFailure(t, func(t assert.TestingT) { assert.Contains(t, holders, "archive/between") })
}
