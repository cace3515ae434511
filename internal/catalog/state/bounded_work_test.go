package state

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/objectlock"
	"github.com/tinmoor/coset/internal/catalog/state/commands"
	"github.com/tinmoor/coset/internal/catalog/state/queries"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/grant"
	"github.com/tinmoor/coset/internal/topology"
)

// These tests run commands and queries against 1,000 times the usual counts. Each bound is below what a scan of one such count reads.
const (
	largeCount = 6000
	// smallWork is the reads of a request on one record, and pageWork those of a page or a step of 1,000.
	smallWork = 100
	pageWork  = 5000
	// maxBytesPerRead bounds the decoded bytes. The cluster record is the only large one.
	maxBytesPerRead = 400
	clusterSize     = 20_000
)

func requireWorkBelow(t testing.TB, maxReadCount int, work queries.Work, description string) {
	t.Helper()
	require.Less(t, work.ReadCount, maxReadCount, description)
	require.Less(t, work.DecodedBytes, maxReadCount*maxBytesPerRead+clusterSize, description)
}

func (h *harness) requireBoundedCommand(maxReadCount int, command *commands.Command) *commands.Result {
	h.Helper()
	result := h.applyCommand(command)
	description := "a command of the leader"
	if command.Request != nil {
		description = fmt.Sprintf("%+v", command.Request.Mutation.DescribeAccess())
	}
	requireWorkBelow(h, maxReadCount, h.machine.lastWork, description)
	return result
}

func (h *harness) requireBoundedMutations(maxReadCount int, mutations ...catalog.Mutation) {
	h.Helper()
	for _, mutation := range mutations {
		require.NoError(h, h.requireBoundedCommand(maxReadCount, h.newCommand(mutation)).GetError())
	}
}

func (h *harness) requireBoundedTicks(maxReadCount int, elapsed time.Duration) {
	h.Helper()
	for h.requireBoundedCommand(maxReadCount, &commands.Command{Tick: &elapsed}).HasBacklog {
		elapsed = 0
	}
}

func (h *harness) requireBoundedQueries(maxReadCount int, queriesByName map[string]func(*queries.View) error) {
	h.Helper()
	for name, query := range queriesByName {
		view := &queries.View{Reader: h.database}
		require.NoError(h, query(view), name)
		require.NoError(h, view.Err, name)
		requireWorkBelow(h, maxReadCount, view.Work, name)
	}
}

// applyInBatch is faster than requireCode for each mutation. It checks only the last result.
func (h *harness) applyInBatch(count int, makeMutation func(index int) catalog.Mutation) {
	var log [][]byte
	for index := range count {
		command := h.newCommand(makeMutation(index))
		command.Time = catalog.Timestamp(len(h.log))
		command.ConfirmedTime = h.confirmedTime
		log = append(log, codec.Marshal(command))
	}
	require.NoError(h, h.applyBatch(log...).GetError())
}

// storeRecords adds count records without commands.
func (h *harness) storeRecords(count int, makeRecord func(index int) ([]byte, any)) {
	batch := h.database.NewBatch()
	for index := range count {
		key, record := makeRecord(index)
		require.NoError(h, batch.Set(key, codec.Marshal(record), nil))
	}
	require.NoError(h, batch.Commit(pebble.NoSync))
}

func discardValue[Value any](_ Value, err error) error { return err }

func (h *harness) requireBoundedKeyQueries(key string) {
	h.Helper()
	listing := catalog.ListRequest{Bucket: testBucket}
	purge := catalog.PurgeRequest{Bucket: testBucket, IsPrefix: true}
	h.requireBoundedQueries(smallWork, map[string]func(*queries.View) error{
		"lookup": func(v *queries.View) error {
			return discardValue(v.LookupVersion(&catalog.LookupRequest{Bucket: testBucket, Key: key, Purpose: catalog.WithKeyHistory | catalog.WithSources}))
		},
		"destroyed version": func(v *queries.View) error {
			return discardValue(v.HasDestroyedVersion(&catalog.DestroyedVersionQuery{Bucket: testBucket, Key: key, IsRecursive: true, Time: 1 << 40}))
		},
		"bucket": func(v *queries.View) error { return discardValue(v.GetBucket(testBucket)) },
		"buckets": func(v *queries.View) error {
			return discardValue(v.ListBuckets("", func(string) bool { return true }), nil)
		},
		"usage":  func(v *queries.View) error { return discardValue(v.ListUsage(""), nil) },
		"status": func(v *queries.View) error { return discardValue(v.GetStatus(), nil) },
	})
	h.requireBoundedQueries(pageWork, map[string]func(*queries.View) error{
		"keys":    func(v *queries.View) error { return discardValue(v.ListObjects(&listing)) },
		"reduced": func(v *queries.View) error { return discardValue(v.ListReducedObjects(&listing, h.config.Dimension)) },
		"versions": func(v *queries.View) error {
			return discardValue(v.ListVersions(&catalog.ListVersionsRequest{ListRequest: listing}))
		},
		"uploads": func(v *queries.View) error {
			return discardValue(v.ListUploads(&catalog.ListUploadsRequest{ListRequest: listing}))
		},
		"audit": func(v *queries.View) error {
			return discardValue(v.ListAuditRecords(&catalog.AuditQuery{Since: 1}), nil)
		},
		"dead log": func(v *queries.View) error { return discardValue(v.ListDeadSegments(&catalog.DeadLogRequest{}), nil) },
		"index": func(v *queries.View) error {
			return discardValue(v.ListPlacementSegments(&catalog.IndexRequest{Placement: h.listWritablePlacements()[0].ID}), nil)
		},
		"purged": func(v *queries.View) error {
			return discardValue(v.ListPurged(&catalog.ListPurgedRequest{Purge: purge, AcceptsShared: true}, true))
		},
		"retained former keys": func(v *queries.View) error {
			return discardValue(v.ListPurged(&catalog.ListPurgedRequest{Purge: purge, Kind: catalog.RetainedFormerKeys}, true))
		},
		"ended former keys": func(v *queries.View) error {
			return discardValue(v.ListPurged(&catalog.ListPurgedRequest{Purge: purge, Kind: catalog.EndedFormerKeys}, true))
		},
		"recent replacement": func(v *queries.View) error {
			return discardValue(v.HasRecentReplacement(&catalog.KeyReference{Bucket: testBucket, Key: key}, testRetention), nil)
		},
	})
}

func TestWorkIsBoundedWithManyVersionsAndMarkers(t *testing.T) {
	skipLargeStateIfShort(t)
	t.Parallel()
	h := newLockHarness(t)
	h.commitKey("key", 1)
	oldest := h.lockKey("key", lockTestDay)
	h.applyInBatch(largeCount, func(int) catalog.Mutation { return makeCommit("key", h.newSegment(1)) })
	h.addDeleteMarkers("key", 3*largeCount)
	newest := h.commitKey("key", 1)
	h.requireBoundedKeyQueries("key")
	h.requireBoundedQueries(2*largeCount, map[string]func(*queries.View) error{
		"references": func(v *queries.View) error {
			return discardValue(v.ListSegmentReferences(&catalog.ReferencesRequest{Bucket: testBucket}), nil)
		},
	})
	h.requireBoundedQueries(pageWork, map[string]func(*queries.View) error{
		"evidence": func(v *queries.View) error {
			return discardValue(v.IsInUse(segment.ID{1}, &newest, "key", testRetention, func(string) bool { return true }), nil)
		},
	})

	rewrite := makeCommit("key", h.newSegment(1))
	rewrite.Commit.Condition = catalog.Condition{IfMatch: new(catalog.GetTag(newest.Descriptor.ComputeID())), IsRewrite: true}
	h.requireBoundedMutations(smallWork,
		rewrite, makeCommit("key", h.newSegment(1)), h.prepareCompletion("key"), makeDelete("key"),
		catalog.Mutation{Undelete: &catalog.UndeleteRequest{Bucket: testBucket, Key: "key", Version: oldest}},
		catalog.Mutation{SetTags: &catalog.SetTagsRequest{Bucket: testBucket, Key: "key", Version: oldest}},
		makeSetLock("key", &oldest, objectlock.Change{HasLegalHold: new(false)}),
		makeVersionDelete("key", h.FindNewestHistoryEntry(testBucket, "key").GetSummary().ID),
	)
	h.requireBoundedMutations(smallWork, h.makeCopy("key", "copy", false), h.makeEncodedCopy(inTestBucket("key"), inTestBucket("moved"), true))
	h.requireBoundedMutations(smallWork, catalog.Mutation{ConfigureBucket: &catalog.ConfigureBucketRequest{Name: testBucket, VersionExpiry: new(time.Hour)}})
	purge := makePurge("key", false)
	purge.Purge.AcceptsLocks = true
	h.requireBoundedMutations(pageWork, purge)
	h.requireBoundedTicks(pageWork, 2*time.Hour)
}

func TestListingOfVersionsRefusesAfterManyNewEntries(t *testing.T) {
	t.Parallel()
	h := newLockHarness(t)
	h.addDeleteMarkers("key", catalog.MaxDeleteCount)
	request := &catalog.ListVersionsRequest{ListRequest: catalog.ListRequest{Bucket: testBucket, Limit: 1}}
	page, err := h.ListVersions(request)
	require.NoError(t, err)
	request.StartAfter = page.NextStartAfter
	request.Position = page.NextPosition
	newest := h.FindNewestHistoryEntry(testBucket, "key")
	h.storeRecords(2*queries.MaxScannedRecordCount, func(int) ([]byte, any) {
		newest.Sequence++
		newest.Marker.ModifiedAt++
		return schema.MakeHistoryKey(testBucket, "key", newest.Sequence), newest
	})
	view := &queries.View{Reader: h.database}
	_, err = view.ListVersions(request)
	require.ErrorIs(t, err, errcode.ErrInvalid)
	requireWorkBelow(t, queries.MaxScannedRecordCount+smallWork, view.Work, "versions")
}

func TestWorkIsBoundedWithManyCopies(t *testing.T) {
	skipLargeStateIfShort(t)
	t.Parallel()
	h := newCopyHarness(t)
	h.commitKind("key", 3)
	source := h.FindSegment(h.listSources("key")[0]).Record
	h.applyInBatch(catalog.MaxReferenceCount-2, func(int) catalog.Mutation { return h.makeCopy("key", "shared", false) })
	h.applyInBatch(largeCount, func(index int) catalog.Mutation {
		return h.makeEncodedCopy(inTestBucket("key"), inOtherBucket(fmt.Sprint(index)), false)
	})
	h.commitKey("small", 1)
	h.requireBoundedKeyQueries("small")
	h.requireBoundedQueries(pageWork, map[string]func(*queries.View) error{
		"evidence": func(v *queries.View) error {
			return discardValue(v.IsInUse(segment.ID{1}, &source, "shared", testRetention, func(string) bool { return true }), nil)
		},
	})
	h.requireBoundedQueries(2*pageWork, map[string]func(*queries.View) error{
		"superseded": func(v *queries.View) error { return discardValue(v.ListSupersededSegments(), nil) },
	})
	h.requireBoundedMutations(pageWork, h.makeCopy("key", "moved", true))
	h.requireBoundedMutations(smallWork, h.makeEncodedCopy(inTestBucket("moved"), inTestBucket("encoded"), true))
	h.requireBoundedMutations(smallWork, h.copyParts("in-parts", inTestBucket("encoded")), makePurge("key", false))
	h.requireBoundedQueries(3*pageWork, map[string]func(*queries.View) error{
		"holders": func(v *queries.View) error {
			return discardValue(v.ListPurged(&catalog.ListPurgedRequest{Purge: *makePurge("key", false).Purge, AcceptsShared: true, AcceptsCopies: true}, true))
		},
	})
	// Each of the 1,000 retentions reads all references twice.
	h.requireBoundedTicks(5*pageWork, 2*testRetention)
}

func TestWorkIsBoundedWithManyLockedSources(t *testing.T) {
	skipLargeStateIfShort(t)
	t.Parallel()
	const keyCount = 150
	h := newLockHarness(t)
	h.commitKind("original", 3)
	h.configureBucket(catalog.ConfigureBucketRequest{DefaultRetention: &objectlock.DefaultRetention{Mode: objectlock.Compliance, DayCount: 1}})
	var keys []string
	h.applyInBatch(keyCount, func(index int) catalog.Mutation {
		keys = append(keys, fmt.Sprint(index))
		return h.makeCopy("original", keys[index], false)
	})
	firstSequence := h.GetLockLogState().LastSequence
	h.requireBoundedMutations(5*pageWork, makeDelete(keys...))
	h.requireBoundedTicks(5*pageWork, time.Nanosecond)
	require.EqualValues(t, keyCount, h.GetLockLogState().LastSequence-firstSequence)
}

func TestWorkIsBoundedWithManyPartsAndUploads(t *testing.T) {
	skipLargeStateIfShort(t)
	t.Parallel()
	h := newHarness(t)
	h.commitKey("key", 1)
	upload := h.createUpload("key")
	makePart := func(index int) catalog.Mutation {
		return makeRegisterPart(upload, 1+index%(largeCount/2), new(h.newSegment(1)))
	}
	h.applyInBatch(largeCount, makePart)
	h.applyInBatch(largeCount, func(int) catalog.Mutation {
		metadata := h.newSegment(0)
		metadata.Record.Upload = h.newNonce()
		return catalog.Mutation{CreateUpload: &catalog.CreateUploadRequest{Key: "key", Metadata: metadata}}
	})
	h.requireBoundedKeyQueries("key")
	h.requireBoundedQueries(pageWork, map[string]func(*queries.View) error{
		"parts": func(v *queries.View) error {
			return discardValue(v.ListParts(&catalog.ListPartsRequest{Upload: upload}))
		},
	})
	h.requireBoundedMutations(smallWork, makePart(0), h.prepareCompletion("key"), catalog.Mutation{AbortUpload: &upload}, makeDelete("key"))
	h.requireBoundedTicks(pageWork, 2*testRetention)
	require.Greater(t, h.deleteBucketInSteps(), 1)
	require.Zero(t, h.countRecords(schema.TableUpload))
	h.requireBoundedTicks(pageWork, 2*testRetention)
}

func (h *harness) deleteBucketInSteps() (stepCount int) {
	for {
		stepCount++
		result := h.requireBoundedCommand(pageWork, h.newCommand(catalog.Mutation{DeleteBucket: &catalog.BucketReference{Name: testBucket}}))
		if !result.IsUnfinished {
			require.NoError(h, result.GetError())
			return stepCount
		}
		require.Error(h, result.GetError(), "a client of release 0.5.0 must not take the bucket for deleted")
	}
}

// makeGrantCommand omits the leader's check of the signature.
func (h *harness) makeGrantCommand(recipient string) *commands.Command {
	created := grant.Grant{Bucket: testBucket, Recipient: recipient, Actions: grant.Read, ExpiresAt: 3600, Nonce: h.newNonce()}
	mutation := catalog.Mutation{CreateGrant: &catalog.CreateGrantRequest{Signed: grant.Signed{Grant: created}}}
	mutation.RequestID = catalog.RequestID{UploadEpoch: h.getMap().UploadEpoch, Nonce: h.newNonce()}
	return &commands.Command{Request: &commands.Request{Mutation: mutation, Caller: "admin"}}
}

func TestWorkIsBoundedWithManyGrantsAndPurgedKeys(t *testing.T) {
	skipLargeStateIfShort(t)
	t.Parallel()
	h := newHarness(t)
	var log [][]byte
	for index := range largeCount {
		log = append(log, codec.Marshal(h.makeGrantCommand(fmt.Sprint("lab", index))))
		log = append(log, codec.Marshal(h.newCommand(makePurge(fmt.Sprint("key", index), false))))
	}
	require.NoError(t, h.applyBatch(log...).GetError())
	h.requireBoundedMutations(smallWork, h.makeConditionalCommit("key", catalog.Condition{IfNotPurged: true}), makeDelete("key"))

	deletion := catalog.Mutation{DeleteBucket: &catalog.BucketReference{Name: testBucket}}
	for range largeCount/catalog.MaxDeleteCount - 1 {
		require.True(t, h.requireBoundedCommand(pageWork, h.newCommand(deletion)).IsUnfinished)
	}
	for index := range 10 {
		require.NoError(t, h.requireBoundedCommand(smallWork, h.makeGrantCommand(fmt.Sprint("late", index))).GetError())
	}
	h.deleteBucketInSteps()
	require.Zero(t, h.countRecords(schema.TableRecipientGrant), "a grant that was created between two steps must be revoked too")
	h.requireBoundedQueries(pageWork, map[string]func(*queries.View) error{
		"revocations": func(v *queries.View) error { return discardValue(v.ListRevocations(0), nil) },
	})

	h.requireBoundedMutations(smallWork, makePurge("after-deletion", false), catalog.Mutation{CreateBucket: &catalog.CreateBucketRequest{Name: testBucket}})
	bucket, err := h.GetBucket(testBucket)
	require.NoError(t, err)
	require.EqualValues(t, largeCount+1, bucket.PurgedKeyCount)

	h.storeRecords(2*grant.MaxRecipientRecordCount, func(int) ([]byte, any) {
		expired := &grant.Signed{Grant: grant.Grant{Bucket: testBucket, Recipient: "lab", Nonce: h.newNonce()}}
		return schema.MakeRecipientGrantKey(&expired.Grant), expired
	})
	require.Equal(t, errcode.Quota, h.requireBoundedCommand(grant.MaxRecipientRecordCount+smallWork, h.makeGrantCommand("lab")).Code)
}

func TestWorkIsBoundedWithManyRetiredDisks(t *testing.T) {
	skipLargeStateIfShort(t)
	t.Parallel()
	const diskCount, firstID = 3 * largeCount, 1 << 32
	h := newHarness(t)
	h.storeRecords(diskCount, func(index int) ([]byte, any) {
		return schema.MakeKey(schema.TableRetiredDisk, uint64(firstID+index)), true
	})
	request := &catalog.RetiredDisksRequest{IsPaged: true}
	var disks []catalog.RetiredDisk
	for len(disks) == 0 || request.FirstID != 0 {
		view := &queries.View{Reader: h.database}
		page := view.ListRetiredDiskPage(request)
		requireWorkBelow(t, 2*pageWork, view.Work, "retired disks")
		disks = append(disks, page.Disks...)
		request.FirstID = page.NextID
	}
	require.Equal(t, h.ListRetiredDisks().Disks, disks)
	h.requireBoundedMutations(2*smallWork, catalog.Mutation{ConfirmDisksDestroyed: &[]topology.DiskID{firstID}})
}

func TestDeletesOfNewestVersionsRequestCompaction(t *testing.T) {
	t.Parallel()
	h := newLockHarness(t)
	h.addDeleteMarkers("key", 3*catalog.MaxDeleteCount)
	var sparse *queries.KeyRange
	h.machine.OnSparseRange = func(reported *queries.KeyRange) { sparse = reported }
	versions, _ := h.listAllVersions(catalog.ListRequest{Bucket: testBucket})
	for batch := range slices.Chunk(versions[:2*catalog.MaxDeleteCount], catalog.MaxDeleteCount) {
		deletion := makeDelete()
		for _, version := range batch {
			deletion.Delete.Targets = append(deletion.Delete.Targets, catalog.DeleteTarget{Key: "key", Version: &version.ID})
		}
		h.requireCode(errcode.OK, deletion)
	}
	require.NotNil(t, sparse)
	require.EqualValues(t, schema.TableHistory, sparse.Start[0])
}

func skipLargeStateIfShort(t *testing.T) {
	if testing.Short() {
		t.Skip("has one goroutine, and takes over ten minutes under the race detector")
	}
}
