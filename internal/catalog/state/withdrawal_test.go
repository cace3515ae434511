package state

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/objectlock"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
)

// withdrawKey stores key with a retention in governance mode, and purges it.
func (h *harness) withdrawKey(key string) catalog.Tag {
	h.commitKey(key, 1)
	id := h.requireCode(errcode.OK, makeSetLock(key, nil, h.makeRetention(objectlock.Governance, lockTestDay))).Version.ID
	h.purgeLockedKey(key)
	return id
}

func (h *harness) makeConditionalCommit(key string, condition catalog.Condition) catalog.Mutation {
	commit := makeCommit(key, h.newSegment(1))
	commit.Commit.Condition = condition
	return commit
}

func TestWithdrawnVersionIsAbsentForConditionsAndUndeletes(t *testing.T) {
	runInBothFormats(t, func(t *testing.T, h *harness, hasFormat6 bool) {
		selectCode := func(inFormat5, inFormat6 errcode.Code) errcode.Code {
			return map[bool]errcode.Code{false: inFormat5, true: inFormat6}[hasFormat6]
		}
		id := h.withdrawKey("appended")
		h.requireCode(selectCode(errcode.OK, errcode.NotFound), h.makeConditionalCommit("appended", catalog.Condition{IfMatch: &id}))

		id = h.withdrawKey("created")
		undelete := catalog.Mutation{Undelete: &catalog.UndeleteRequest{Bucket: testBucket, Key: "created", Version: id}}
		h.requireCode(selectCode(errcode.OK, errcode.NotFound), undelete)
		h.requireCode(selectCode(errcode.Precondition, errcode.OK), h.makeConditionalCommit("created", catalog.Condition{IfNoneMatch: true}))
		h.commitKey("created", 1)
		h.requireCode(selectCode(errcode.OK, errcode.NotFound), undelete)

		deletion := makeDelete("deleted")
		deletion.Delete.Targets[0].IfMatch = new(h.withdrawKey("deleted"))
		require.Equal(t, hasFormat6, h.requireCode(errcode.OK, deletion).Deletes[0] == catalog.DeleteKeyNotFound)
	})
}

func TestRepeatedPurgeOfWithdrawnKeyEndsItsExemption(t *testing.T) {
	h := newLockHarness(t)
	h.withdrawKey("run/key")
	condition := catalog.Condition{IfNotPurged: true, IgnoresPurgesUntil: h.GetCounters().Time}
	h.runPurgePass("run/", true)
	h.requireCode(errcode.Precondition, h.makeConditionalCommit("run/key", condition))
}

func TestEveryDestructionOfWithdrawnVersionIsPurge(t *testing.T) {
	for name, destroyVersion := range map[string]func(*harness, catalog.Tag){
		"bypass": func(h *harness, id catalog.Tag) {
			deletion := makeVersionDelete("key", id)
			deletion.Delete.Targets[0].BypassesGovernance = true
			h.requireCode(errcode.OK, deletion)
			require.Zero(h, h.countRecords(schema.TableLockEnd))
		},
		"delete before EndLocks": func(h *harness, id catalog.Tag) {
			h.confirmedTime += objectlock.Time(lockTestDay)
			h.requireCode(errcode.OK, makeVersionDelete("key", id))
		},
		"expiry before EndLocks": func(h *harness, _ catalog.Tag) {
			h.keepVersionsFor(time.Second)
			h.confirmedTime += objectlock.Time(lockTestDay)
			h.advanceClock(time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newLockHarness(t)
			id := h.withdrawKey("key")
			h.requireCode(errcode.OK, makeDelete("key"))
			destroyVersion(h, id)
			h.advanceClock(time.Nanosecond)
			require.Zero(t, h.countRecords(schema.TableSegment)+h.countRecords(schema.TableHistory))
			records := h.ListAuditRecords(&catalog.AuditQuery{Action: catalog.AuditPurge}).Records
			require.True(t, slices.ContainsFunc(records, func(record catalog.AuditRecord) bool { return record.Detail == fmt.Sprintf("%x", id) }))
		})
	}
}

func TestListingOmitsDirectoriesOfWithdrawnVersions(t *testing.T) {
	h := newLockHarness(t)
	for _, key := range []string{"a/withdrawn", "b/a", "c", "e/withdrawn"} {
		h.withdrawKey(key)
	}
	h.commitKey("b/readable", 1)
	h.commitKey("d", 1)
	request := &catalog.ListRequest{Bucket: testBucket, Delimiter: "/", Limit: 2}
	page, err := h.ListObjects(request)
	require.NoError(t, err)
	require.Equal(t, []string{"b/"}, page.CommonPrefixes)
	require.Len(t, page.Objects, 1)
	require.Equal(t, "d", page.Objects[0].Key)

	withdrawn := codec.Marshal(h.FindObject(testBucket, "c"))
	for index := range 2 * catalog.MaxPartCount {
		require.NoError(t, h.database.Set(schema.MakeObjectKey(testBucket, fmt.Sprint("a/", index)), withdrawn, nil))
	}
	firstReadCount := h.Work.ReadCount
	page, err = h.ListObjects(request)
	require.NoError(t, err)
	require.Less(t, h.Work.ReadCount-firstReadCount, catalog.MaxPartCount+catalog.MaxListLimit)
	require.Equal(t, []string{"a/", "b/"}, page.UnverifiedPrefixes)
}

func TestUnmatchedPurgeIsAudited(t *testing.T) {
	runInBothFormats(t, func(t *testing.T, h *harness, hasFormat6 bool) {
		for _, key := range []string{"key", "prefix/"} {
			h.requireCode(errcode.OK, makePurge(key, strings.HasSuffix(key, "/")))
			records := h.ListAuditRecords(&catalog.AuditQuery{Action: catalog.AuditPurge, KeyPrefix: key}).Records
			require.Equal(t, hasFormat6, len(records) == 1)
		}
	})
}

// withdrawalModel extends lockModel by every use of the versions that a purge has withdrawn.
type withdrawalModel struct {
	*lockModel
	// withdrawn holds the key and the segments of each such version that still exists.
	withdrawn map[catalog.Tag]*lockedVersion
	useCount  int
}

// findWithdrawnVersions also checks the versions that the last step has destroyed.
func (m *withdrawalModel) findWithdrawnVersions() (ids []catalog.Tag) {
	for id, version := range m.withdrawn {
		if object := m.findVersionRecord(version.key, id); object != nil {
			require.True(m, object.Lock.IsWithdrawn)
			continue
		}
		require.True(m, m.IsPurged(testBucket, version.key, version.segments[0]), "version %x was destroyed with a retention", id)
		delete(m.withdrawn, id)
	}
	versions, _ := m.listAllVersions(catalog.ListRequest{Bucket: testBucket})
	for _, version := range versions {
		if version.Lock.IsWithdrawn {
			ids = append(ids, version.ID)
			m.withdrawn[version.ID] = &lockedVersion{key: version.Key, segments: []segment.ID{m.findVersionRecord(version.Key, version.ID).Head}}
		}
	}
	return ids
}

// requireRefusedMutations sends each mutation that names a version, as the bucket's administrator.
func (m *withdrawalModel) requireRefusedMutations(key string, id catalog.Tag) {
	object := m.findVersionRecord(key, id)
	rewrite := makeCommit(key, m.newSegment(object.Size))
	rewrite.Commit.Condition = catalog.Condition{IfMatch: &id, IsRewrite: true}
	completion := m.prepareCompletion(key)
	completion.CompleteUpload.Condition.IfMatch = &id
	encodedCopy := makeCommit("copy", m.newSegment(object.Size))
	encodedCopy.Commit.Source = &catalog.CopySource{Bucket: testBucket, Key: key, Version: id}
	mutations := []catalog.Mutation{
		rewrite, completion,
		m.makeConditionalCommit(key, catalog.Condition{IfMatch: &id}),
		m.makeConditionalCommit(key, catalog.Condition{IfMatch: &id, KeepsContents: true}),
		m.makeConditionalCommit(key, catalog.Condition{IfMatch: &id, IsAppend: true}),
		encodedCopy,
		{RecordPartSource: &catalog.PartSourceRequest{Upload: completion.CompleteUpload.Upload, Source: *encodedCopy.Commit.Source}},
		{SetFileTime: &catalog.SetFileTimeRequest{Bucket: testBucket, Key: key, Version: id, FileTime: 1}},
		m.makeVersionCopy(key, object, "copy", false),
		m.makeVersionCopy(key, object, "copy", true),
		{Undelete: &catalog.UndeleteRequest{Bucket: testBucket, Key: key, Version: id}},
	}
	for _, mutation := range mutations {
		require.NotEqual(m, errcode.OK, m.applyCommand(m.newCommand(mutation)).Code, "%+v", mutation.DescribeAccess())
	}
	m.requireCode(errcode.OK, catalog.Mutation{AbortUpload: &completion.CompleteUpload.Upload})
	deletion := makeDelete(key)
	deletion.Delete.Targets[0].IfMatch = &id
	require.NotEqual(m, catalog.DeleteSucceeded, m.requireCode(errcode.OK, deletion).Deletes[0])

	tagging := catalog.Mutation{SetTags: &catalog.SetTagsRequest{Bucket: testBucket, Key: key, Version: id, MayBeKept: true}}
	require.Equal(m, errcode.Permission, m.applyAsWriter(tagging).Code)
	changeCount := len(m.listChangedKeys())
	m.requireCode(errcode.OK, tagging)
	require.Len(m, m.listChangedKeys(), changeCount, "a watcher must not learn the key")
}

func (m *withdrawalModel) requireRefusedReads(key string, id catalog.Tag) {
	head := m.withdrawn[id].segments[0]
	_, err := m.LookupVersionAs(&catalog.LookupRequest{Bucket: testBucket, Key: key, Version: &id}, false)
	require.ErrorIs(m, err, errcode.ErrPermission)
	// A copy that the key has got since may use the same segment.
	if len(m.ListReferences(head)) == 0 {
		require.False(m, m.IsInUse(head, &m.FindSegment(head).Record, key, testRetention, func(string) bool { return true }))
	}
	if current := m.FindObject(testBucket, key); current == nil || current.Head != head {
		return
	}
	for _, delimiter := range []string{"", key[len(key)-1:]} {
		page, err := m.ListObjects(&catalog.ListRequest{Bucket: testBucket, Prefix: key[:len(key)-1], Delimiter: delimiter})
		require.NoError(m, err)
		require.NotContains(m, page.CommonPrefixes, key)
		require.False(m, slices.ContainsFunc(page.Objects, func(object catalog.ListedObject) bool { return object.Key == key }))
	}
}

// restoreEarlierState requires that each withdrawn version that exists after the restore of a recent backup is still withdrawn.
func (m *withdrawalModel) restoreEarlierState(copied copiedLockLog) {
	m.findWithdrawnVersions()
	m.restoreLog(m.log[:len(m.log)-m.random.IntN(40)])
	m.mergeLocks(copied)
	m.copyLockLog(copied)
	m.releaseLostShares()
	clear(m.versions)
	maps.DeleteFunc(m.withdrawn, func(id catalog.Tag, version *lockedVersion) bool { return m.findVersionRecord(version.key, id) == nil })
}

func TestNoRequestUsesWithdrawnVersion(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			locks := &lockModel{newLockHarness(t), rand.New(rand.NewPCG(seed, 1)), map[catalog.Tag]*lockedVersion{}}
			m := &withdrawalModel{lockModel: locks, withdrawn: map[catalog.Tag]*lockedVersion{}}
			m.configureBucket(catalog.ConfigureBucketRequest{DefaultRetention: &objectlock.DefaultRetention{Mode: objectlock.Governance, DayCount: 2}})
			copied := copiedLockLog{}
			for step := range 300 {
				m.runStep()
				m.copyLockLog(copied)
				if step%100 == 50 {
					m.restoreEarlierState(copied)
				}
				ids := m.findWithdrawnVersions()
				if len(ids) == 0 {
					continue
				}
				id := ids[m.random.IntN(len(ids))]
				m.requireRefusedReads(m.withdrawn[id].key, id)
				m.requireRefusedMutations(m.withdrawn[id].key, id)
				m.useCount++
			}
			require.Greater(t, m.useCount, 50)
		})
	}
}
