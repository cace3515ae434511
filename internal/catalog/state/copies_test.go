package state

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
)

// listSources returns the segments that hold the bytes of the current version of key.
func (h *harness) listSources(key string) []segment.ID {
	return h.listVersionSources(h.FindObject(testBucket, key))
}

func (h *harness) listVersionSources(object *schema.ObjectRecord) []segment.ID {
	if object.PartList == 0 {
		return []segment.ID{object.Head}
	}
	return slices.Collect(h.ScanListedSegments(object.PartList))
}

func (h *harness) makeCopy(from, to string, isMoved bool) catalog.Mutation {
	return h.makeVersionCopy(from, h.FindObject(testBucket, from), to, isMoved)
}

func (h *harness) makeVersionCopy(from string, original *schema.ObjectRecord, to string, isMoved bool) catalog.Mutation {
	mutation := makeCommit(to, h.newSegment(0))
	request := mutation.Commit
	request.Head.Record.Descriptor.IsSigned, request.Head.Record.Descriptor.IsCopy = true, true
	request.Original = &catalog.Original{Key: from, Version: catalog.GetTag(original.Head), IsMoved: isMoved}
	request.Manifest = &catalog.ManifestSummary{Size: original.Size}
	for _, id := range h.listVersionSources(original) {
		request.Manifest.Sources = append(request.Manifest.Sources, catalog.SourceUse{ID: id})
	}
	return mutation
}

// commitKind stores 10 bytes as a plain version, a stream, or more stored parts than one tick may free.
func (h *harness) commitKind(key string, kind int) {
	switch kind {
	case 0:
		h.commitKey(key, 10)
	case 1:
		extent := h.newStream(key, 1)
		h.requireCode(errcode.OK, extent.makeExtension())
		h.requireCode(errcode.OK, h.makeStreamCommit(10, extent))
	default:
		request := &catalog.CompleteUploadRequest{Upload: h.createUpload(key), Head: h.newSegment(0)}
		for index := range map[int]int{2: 2, 3: tickBudget + 1}[kind] {
			part := h.newSegment(int64(max(0, 1-index) * 10))
			h.requireCode(errcode.OK, makeRegisterPart(request.Upload, index+1, &part))
			request.Parts = append(request.Parts, makePartReference(part.Record))
		}
		h.requireCode(errcode.OK, catalog.Mutation{CompleteUpload: request})
	}
}

// purgeKey returns the keys that keep the purge unconfirmed, and confirms the rest.
func (h *harness) purgeKey(key string) (holders []string) {
	selection := catalog.PurgeRequest{Bucket: testBucket, Key: key}
	h.requireCode(errcode.OK, catalog.Mutation{Purge: &selection})
	h.advanceClock(time.Nanosecond)
	for {
		page, err := h.ListPurged(&catalog.ListPurgedRequest{Purge: selection, AcceptsShared: true}, true)
		require.NoError(h, err)
		if len(page.Segments) == 0 {
			require.Nil(h, page.Next)
			for _, shared := range page.Shared {
				holders = append(holders, shared.Holder)
			}
			return slices.Compact(slices.Sorted(slices.Values(holders)))
		}
		for _, purged := range page.Segments {
			require.Nil(h, h.FindSegment(purged.ID))
		}
		h.requireCode(errcode.OK, catalog.Mutation{ConfirmErasure: &catalog.ConfirmErasureRequest{Bucket: testBucket, Segments: page.Segments}})
	}
}

// TestSourcesLiveAsLongAsAnyUser compares random copies, moves, deletes and purges with a model, in which a file is its sources.
func TestSourcesLiveAsLongAsAnyUser(t *testing.T) {
	type use struct {
		key     string
		sources []segment.ID
		// endsAt is the end of the retention, or 0 for a current version.
		endsAt time.Duration
	}
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			h, random, keys := newHarness(t), rand.New(rand.NewPCG(seed, 0)), []string{"a", "b", "c", "d"}
			var uses []*use
			current, sharedPurgeCount := map[string]*use{}, 0
			isLive := func(u *use) bool { return u.endsAt == 0 || u.endsAt > h.GetCounters().Clock }
			replace := func(key string, exists bool) {
				if current[key] != nil {
					current[key].endsAt = h.GetCounters().Clock + testRetention
				}
				if delete(current, key); exists {
					current[key] = &use{key: key, sources: h.listSources(key)}
					uses = append(uses, current[key])
				}
			}
			listUsers := func(of *use) (users []string) {
				for _, other := range uses {
					if isLive(other) && other.sources[0] == of.sources[0] {
						users = append(users, other.key)
					}
				}
				return users
			}
			for range 150 {
				from, to := keys[random.IntN(len(keys))], keys[random.IntN(len(keys))]
				switch step := random.IntN(8); {
				case current[from] == nil && step < 3:
					h.commitKind(from, random.IntN(16)/5)
					replace(from, true)
				case current[from] != nil && step < 4:
					isMoved := step < 2 && from != to
					h.requireCode(errcode.OK, h.makeCopy(from, to, isMoved))
					if replace(to, true); isMoved {
						replace(from, false)
					}
				case step == 4:
					h.requireCode(errcode.OK, makeDelete(from))
					replace(from, false)
				case step == 5:
					holders := h.purgeKey(from)
					delete(current, from)
					var expected []string
					for _, u := range uses {
						if u.key == from {
							u.endsAt = 1
						}
					}
					for _, u := range uses {
						if u.key == from {
							expected = append(expected, listUsers(u)...)
						}
					}
					require.Equal(t, slices.Compact(slices.Sorted(slices.Values(expected))), holders)
					sharedPurgeCount += len(holders)
				default:
					h.advanceClock(testRetention / 2)
				}
				for _, u := range uses {
					for _, id := range u.sources {
						require.Equal(t, len(listUsers(u)) > 0, h.FindSegment(id) != nil)
					}
				}
				uses = slices.DeleteFunc(uses, func(u *use) bool { return len(listUsers(u)) == 0 })
				require.EqualValues(t, 10*len(current), h.GetUsage("lab").ObjectBytes)
			}
			require.Positive(t, sharedPurgeCount)
			h.requireCode(errcode.OK, makeDelete(slices.Collect(maps.Keys(current))...))
			h.requireNoSegments()
			for _, key := range keys {
				require.Empty(t, h.purgeKey(key))
			}
			for _, table := range []byte{schema.TableReference, schema.TableFormerKey, schema.TablePurged} {
				require.Zero(t, h.countRecords(table), "table %c", table)
			}
		})
	}
}

func TestCopyChecksItsOriginal(t *testing.T) {
	h := newHarness(t)
	h.commitKind("other", 1)
	h.commitKind("key", 1)
	foreign := h.makeCopy("key", "copy", false)
	foreign.Commit.Manifest.Sources[0].ID = h.listSources("other")[0]
	h.requireCode(errcode.Invalid, foreign)
	h.requireCode(errcode.OK, catalog.Mutation{SetQuota: &catalog.QuotaRequest{Lab: "lab", QuotaBytes: 20}})
	h.requireCode(errcode.Quota, h.makeCopy("key", "copy", false))
	lateCopy, lateMove := h.makeCopy("key", "copy", false), h.makeCopy("key", "copy", true)
	h.requireCode(errcode.OK, h.makeCopy("key", "moved", true))
	h.requireCode(errcode.InvalidPart, lateCopy)
	h.requireCode(errcode.Precondition, lateMove)
	require.Nil(t, h.FindObject(testBucket, "copy"))

	h.requireCode(errcode.OK, catalog.Mutation{SetQuota: &catalog.QuotaRequest{Lab: "lab"}})
	h.keepVersionsFor(time.Hour)
	ofKept := h.makeCopy("moved", "copy", false)
	h.requireCode(errcode.OK, h.makeCopy("moved", "key", true))
	require.NotNil(t, h.FindNewestHistoryEntry(testBucket, "moved").Marker)
	h.requireCode(errcode.OK, ofKept)
	require.Equal(t, []string{"copy", "moved"}, h.purgeKey("key"))
	page, err := h.ListPurged(&catalog.ListPurgedRequest{Purge: catalog.PurgeRequest{Bucket: testBucket, Key: "key"}}, true)
	require.NoError(t, err)
	require.NotNil(t, page.Next, "a client of release 0.4.0 must not take the purge for confirmed")
	require.Len(t, h.ListSupersededSegments().Tags, 0)

	h.restoreState()
	h.requireCode(errcode.Unavailable, h.makeCopy("copy", "key", false))
	h.requireCode(errcode.OK, catalog.Mutation{AcceptLostCommits: &catalog.Empty{}})
	h.requireCode(errcode.Unavailable, h.makeCopy("copy", "key", false))
}

// TestMovedHeadsLiveAsLongAsTheirSources covers what the restore of a backup from before any of the moves needs.
func TestMovedHeadsLiveAsLongAsTheirSources(t *testing.T) {
	for kind := range 3 {
		for _, isPurged := range []bool{false, true} {
			h := newHarness(t)
			h.commitKind("0", kind)
			var heads []segment.ID
			for index := range 3 {
				heads = append(heads, h.FindObject(testBucket, fmt.Sprint(index)).Head)
				h.requireCode(errcode.OK, h.makeCopy(fmt.Sprint(index), fmt.Sprint(index+1), true))
				h.advanceClock(2 * testRetention)
			}
			for _, head := range heads {
				require.NotNil(t, h.FindSegment(head), "kind %d", kind)
			}
			if isPurged {
				require.Equal(t, []string{"3"}, h.purgeKey("1"))
				require.Empty(t, h.purgeKey("3"))
				require.Empty(t, h.purgeKey("1"))
				require.Nil(t, h.FindSegment(heads[1]))
			} else {
				h.requireCode(errcode.OK, makeDelete("3"))
			}
			h.requireNoSegments()
		}
	}
}
