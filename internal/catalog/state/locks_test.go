package state

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/objectlock"
	"github.com/tinmoor/coset/internal/catalog/state/commands"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
)

const lockTestDay = 24 * time.Hour

func newLockHarness(t *testing.T) *harness {
	h := newHarness(t)
	h.confirmedTime = objectlock.NewTime(time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC))
	h.configureBucket(catalog.ConfigureBucketRequest{Versioning: new(catalog.VersioningEnabled)})
	return h
}

func (h *harness) makeRetention(mode objectlock.Mode, period time.Duration) objectlock.Change {
	return objectlock.Change{Retention: &objectlock.Retention{Mode: mode, Until: h.confirmedTime + objectlock.Time(period)}}
}

func makeSetLock(key string, id *catalog.Tag, change objectlock.Change) catalog.Mutation {
	return catalog.Mutation{SetLock: &catalog.SetLockRequest{Bucket: testBucket, Key: key, Version: id, Change: change}}
}

func (h *harness) setLegalHold(key string, id *catalog.Tag, hasLegalHold bool) {
	h.requireCode(errcode.OK, makeSetLock(key, id, objectlock.Change{HasLegalHold: &hasLegalHold}))
}

func (h *harness) lockKey(key string, period time.Duration) catalog.Tag {
	return h.requireCode(errcode.OK, makeSetLock(key, nil, h.makeRetention(objectlock.Compliance, period))).Version.ID
}

// advanceTimes advances the confirmed time and the catalog's, and does the leader's work.
func (h *harness) advanceTimes(elapsed time.Duration) {
	h.confirmedTime += objectlock.Time(elapsed)
	h.advanceClock(elapsed)
	h.applyCommand(commands.NewEndLocksCommand(h.ListDueLockEnds(h.confirmedTime, catalog.MaxListLimit)))
	h.advanceClock(time.Nanosecond)
}

func (h *harness) findVersionRecord(key string, id catalog.Tag) *schema.ObjectRecord {
	current, entry := h.FindVersion(testBucket, key, id)
	if entry != nil {
		return entry.Object
	}
	return current
}

func (h *harness) purgeLockedKey(key string) *catalog.PurgeResponse {
	purge := makePurge(key, false)
	purge.Purge.AcceptsLocks = true
	return h.requireCode(errcode.OK, purge).Purge
}

func TestRetentionOnlyGrows(t *testing.T) {
	h := newLockHarness(t)
	h.commitKey("key", 1)
	h.requireCode(errcode.Invalid, makeSetLock("key", nil, h.makeRetention(objectlock.Compliance, 0)))
	h.requireCode(errcode.OK, makeSetLock("key", nil, h.makeRetention(objectlock.Governance, 9*lockTestDay)))
	change := h.makeRetention(objectlock.Compliance, 2*lockTestDay)
	h.requireCode(errcode.Locked, makeSetLock("key", nil, change))
	change.BypassesGovernance = true
	h.requireCode(errcode.OK, makeSetLock("key", nil, change))
	for _, change := range []objectlock.Change{
		h.makeRetention(objectlock.Compliance, lockTestDay), h.makeRetention(objectlock.Governance, 3*lockTestDay), {Retention: new(objectlock.Retention)},
	} {
		change.BypassesGovernance = true
		h.requireCode(errcode.Locked, makeSetLock("key", nil, change))
	}
	id := h.lockKey("key", 3*lockTestDay)
	h.requireCode(errcode.Precondition, catalog.Mutation{ConfigureBucket: &catalog.ConfigureBucketRequest{Name: testBucket, Versioning: new(catalog.VersioningSuspended)}})
	h.advanceTimes(3*lockTestDay - 1)
	require.Equal(t, catalog.DeleteDenied, h.requireCode(errcode.OK, makeVersionDelete("key", id)).Deletes[0])
	h.advanceTimes(1)
	require.Equal(t, catalog.DeleteSucceeded, h.requireCode(errcode.OK, makeVersionDelete("key", id)).Deletes[0])
}

func TestLocksNeedVersioningTheAdminGrantAndTheConfirmedTime(t *testing.T) {
	h := newHarness(t)
	h.confirmedTime = objectlock.Time(lockTestDay)
	h.commitKey("null", 1)
	setLock, commit := makeSetLock("null", nil, h.makeRetention(objectlock.Compliance, lockTestDay)), makeCommit("new", h.newSegment(1))
	commit.Commit.Condition.Lock.HasLegalHold = true
	configure := catalog.Mutation{ConfigureBucket: &catalog.ConfigureBucketRequest{
		Name: testBucket, DefaultRetention: &objectlock.DefaultRetention{Mode: objectlock.Compliance, YearCount: 1},
	}}
	writer := identity.NewClientPeer("lab", identity.Grants{testBucket: identity.Read | identity.Write})
	for _, mutation := range []catalog.Mutation{setLock, commit, configure} {
		require.ErrorIs(t, mutation.Authorize(&writer), errcode.ErrPermission)
		h.requireCode(errcode.Precondition, mutation)
	}
	configure.ConfigureBucket.Versioning = new(catalog.VersioningEnabled)
	h.requireCode(errcode.OK, configure)
	h.requireCode(errcode.OK, setLock)
	lock := h.applyAsWriter(makeCommit("new", h.newSegment(1))).Version.Lock
	require.Equal(t, "compliance retention until 1971-01-02T00:00:01Z", lock.String())

	h.confirmedTime = 0
	for _, mutation := range []catalog.Mutation{setLock, makeCommit("new", h.newSegment(1)), makeVersionDelete("null", catalog.NullVersion), makePurge("null", false)} {
		require.True(t, h.requireCode(errcode.Unavailable, mutation).IsProvisional)
	}
}

func TestPurgeWithdrawsLockedVersionsUntilTheirLocksEnd(t *testing.T) {
	h := newLockHarness(t)
	h.commitKind("key", 2)
	dated := h.lockKey("key", lockTestDay)
	h.requireCode(errcode.OK, h.makeCopy("key", "copy", false))
	h.commitKey("key", 1)
	held := catalog.GetTag(h.FindObject(testBucket, "key").Head)
	h.setLegalHold("key", nil, true)
	h.commitKey("key", 1)

	// A client of release 0.4.0 would take any response for a complete purge.
	require.Contains(t, h.requireCode(errcode.Locked, makePurge("key", false)).Message, fmt.Sprintf("%x", held))
	response := h.purgeLockedKey("key")
	require.Len(t, response.Locked, 2)
	require.Zero(t, response.VersionCount+response.DeleteMarkerCount+response.WithdrawnCount)
	require.Equal(t, "copy", response.Shared[0].Holder)
	require.Nil(t, h.FindObject(testBucket, "key"))
	request := &catalog.LookupRequest{Bucket: testBucket, Key: "key", Version: &dated}
	_, err := h.LookupVersionAs(request, false)
	require.ErrorIs(t, err, errcode.ErrPermission)
	version, err := h.LookupVersionAs(request, true)
	require.NoError(t, err)
	require.False(t, h.IsInUse(version.Head.Descriptor.ComputeID(), &version.Head, "key", time.Hour, func(string) bool { return true }))
	require.Zero(t, version.Lock, "a client of release 0.4.0 would compute another digest")

	h.purgeKey("copy")
	h.advanceTimes(lockTestDay)
	require.Nil(t, h.findVersionRecord("key", dated))
	require.NotNil(t, h.findVersionRecord("key", held))
	h.setLegalHold("key", &held, false)
	h.advanceTimes(0)
	h.requireNoSegments()
	require.Zero(t, h.countRecords(schema.TableHistory)+h.countRecords(schema.TableLockEnd))
}

func TestWithdrawnVersionCannotBeCopied(t *testing.T) {
	h := newLockHarness(t)
	h.commitKey("key", 1)
	h.lockKey("key", lockTestDay)
	move := h.makeCopy("key", "new", true)
	h.purgeLockedKey("key")
	h.requireCode(errcode.Locked, move)
}

func TestOnlyAdministratorReplacesTheTagsOfAKeptVersion(t *testing.T) {
	h := newLockHarness(t)
	id := catalog.GetTag(h.commitKey("key", 1).Descriptor.ComputeID())
	h.commitKey("key", 1)
	tags := h.newSegment(0)
	tags.Record.Descriptor.IsSigned = true
	tags.Record.Upload = id
	request := catalog.SetTagsRequest{Bucket: testBucket, Key: "key", Version: id, MayBeKept: true}
	addition := request
	addition.Tags = &tags
	require.Equal(t, errcode.OK, h.applyAsWriter(catalog.Mutation{SetTags: &addition}).Code)
	require.Equal(t, errcode.Permission, h.applyAsWriter(catalog.Mutation{SetTags: &request}).Code)
	h.requireCode(errcode.OK, catalog.Mutation{SetTags: &request})
}

func TestOnlyAdministratorTagsWithdrawnVersion(t *testing.T) {
	h := newLockHarness(t)
	h.commitKey("key", 1)
	removal := catalog.Mutation{SetTags: &catalog.SetTagsRequest{Bucket: testBucket, Key: "key", Version: h.lockKey("key", lockTestDay), MayBeKept: true}}
	require.Equal(t, errcode.OK, h.applyAsWriter(removal).Code)
	h.purgeLockedKey("key")
	require.Equal(t, errcode.Permission, h.applyAsWriter(removal).Code)
	h.requireCode(errcode.OK, removal)
}

// The gateway has the admin grant, and checks its key pair's right to a withdrawn version in an earlier lookup.
func TestTagsSignedBeforeTheWithdrawalAreLate(t *testing.T) {
	h := newLockHarness(t)
	h.commitKey("key", 1)
	removal := catalog.Mutation{SetTags: &catalog.SetTagsRequest{Bucket: testBucket, Key: "key", Version: h.lockKey("key", lockTestDay), MayBeKept: true}}
	signedAt := h.getPosition()
	h.purgeLockedKey("key")
	h.requireCodeSince(errcode.Late, signedAt, removal)
	h.requireCodeSince(errcode.OK, h.getPosition(), removal)
}

func TestExpirySkipsLockedVersionsAndTheirDeleteMarkers(t *testing.T) {
	h := newLockHarness(t)
	h.keepVersionsFor(time.Hour)
	h.commitKey("locked", 1)
	id := h.lockKey("locked", lockTestDay)
	h.commitKey("unlocked", 1)
	h.requireCode(errcode.OK, makeDelete("locked", "unlocked"))
	h.advanceTimes(2 * time.Hour)
	require.Equal(t, 2, h.countRecords(schema.TableHistory))
	h.requireCode(errcode.OK, makeSetLock("locked", &id, h.makeRetention(objectlock.Compliance, 2*lockTestDay)))
	h.advanceTimes(lockTestDay)
	require.Equal(t, 2, h.countRecords(schema.TableHistory))
	h.advanceTimes(lockTestDay)
	require.Zero(t, h.countRecords(schema.TableHistory)+h.countRecords(schema.TableObject))
}

// lockedVersion is what the model knows of a version that has had a lock.
type lockedVersion struct {
	key      string
	id       catalog.Tag
	lock     objectlock.Lock
	segments []segment.ID
}

// lockModel sends random mutations, and records each acknowledged lock.
type lockModel struct {
	*harness
	random   *rand.Rand
	versions map[catalog.Tag]*lockedVersion
}

func (m *lockModel) drawKey() string { return fmt.Sprint("key", m.random.IntN(4)) }

// applyMutation accepts any refusal.
func (m *lockModel) applyMutation(mutation catalog.Mutation) {
	result := m.applyCommand(m.newCommand(mutation))
	if result.Code != errcode.OK || result.Version == nil {
		return
	}
	m.recordLock(mutation.DescribeAccess().Key, result.Version.ID)
}

func (m *lockModel) recordLock(key string, id catalog.Tag) {
	object := m.findVersionRecord(key, id)
	version := &lockedVersion{key: key, id: id, lock: object.Lock, segments: []segment.ID{object.Head}}
	for source := range m.ScanListedSegments(object.PartList) {
		version.segments = append(version.segments, source)
	}
	if previous := m.versions[id]; previous != nil && previous.lock.Until > m.confirmedTime {
		require.GreaterOrEqual(m, version.lock.Until, previous.lock.Until)
	}
	m.versions[id] = version
}

func (m *lockModel) runStep() {
	key := m.drawKey()
	versions, _ := m.listAllVersions(catalog.ListRequest{Bucket: testBucket, Prefix: key})
	if len(versions) == 0 || m.random.IntN(5) == 0 {
		m.commitKind(key, m.random.IntN(3))
		m.recordLock(key, catalog.GetTag(m.FindObject(testBucket, key).Head))
		return
	}
	selected := versions[m.random.IntN(len(versions))]
	switch m.random.IntN(14) {
	case 0, 1, 2:
		m.applyMutation(makeSetLock(key, &selected.ID, m.makeRetention(objectlock.Compliance, time.Duration(1+m.random.IntN(72))*time.Hour)))
	case 3:
		m.applyMutation(makeSetLock(key, &selected.ID, objectlock.Change{HasLegalHold: new(m.random.IntN(3) == 0)}))
	case 4:
		m.applyMutation(makeDelete(key))
	case 5:
		deletion := makeVersionDelete(key, selected.ID)
		deletion.Delete.Targets[0].BypassesGovernance = true
		m.applyMutation(deletion)
	case 6:
		m.applyMutation(makePurge(key[:3+m.random.IntN(2)], true))
	case 7:
		rewrite := makeCommit(key, m.newSegment(selected.Size))
		rewrite.Commit.Condition = catalog.Condition{IfMatch: &selected.ID, IsRewrite: true}
		m.applyMutation(rewrite)
	case 8, 9:
		if to := m.drawKey(); to != key && m.FindObject(testBucket, key) != nil {
			m.applyMutation(m.makeCopy(key, to, m.random.IntN(2) == 0))
		}
	case 10:
		m.applyMutation(catalog.Mutation{Undelete: &catalog.UndeleteRequest{Bucket: testBucket, Key: key, Version: selected.ID}})
	case 11:
		setting := []objectlock.DefaultRetention{{}, {Mode: objectlock.Compliance, DayCount: 1}}[m.random.IntN(2)]
		m.configureBucket(catalog.ConfigureBucketRequest{DefaultRetention: &setting, VersionExpiry: new(time.Duration(m.random.IntN(3)) * time.Hour)})
		m.applyMutation(catalog.Mutation{ConfigureBucket: &catalog.ConfigureBucketRequest{Name: testBucket, Versioning: new(catalog.VersioningSuspended)}})
		m.applyMutation(catalog.Mutation{DeleteBucket: &catalog.BucketReference{Name: testBucket}})
	default:
		m.advanceTimes(time.Duration(m.random.IntN(12)) * time.Hour)
	}
}

// requireLockedVersions returns the number of versions that must still exist.
func (m *lockModel) requireLockedVersions() (activeCount int) {
	for id, version := range m.versions {
		if !version.lock.IsActive(m.confirmedTime) {
			delete(m.versions, id)
			continue
		}
		object := m.findVersionRecord(version.key, id)
		require.NotNil(m, object, "version %x of %s with %s", id, version.key, version.lock)
		require.Equal(m, version.lock.Retention, object.Lock.Retention)
		require.Equal(m, version.lock.HasLegalHold, object.Lock.HasLegalHold)
		for _, segmentID := range version.segments {
			require.NotNil(m, m.FindSegment(segmentID))
		}
		latest := m.FindLatestEntry(testBucket, version.key)
		require.True(m, latest.Sequence == 0 || latest.Marker != nil, "the latest entry of %s is a kept version", version.key)
	}
	return len(m.versions)
}

// requireCompletePurge ends every lock. Nothing may then outlast a purge that came before.
func (m *lockModel) requireCompletePurge() {
	m.applyMutation(makePurge("", true))
	versions, _ := m.listAllVersions(catalog.ListRequest{Bucket: testBucket})
	for _, version := range versions {
		if version.Lock.HasLegalHold {
			m.setLegalHold(version.Key, &version.ID, false)
		}
	}
	m.advanceTimes(4 * lockTestDay)
	m.requireNoSegments()
	require.Zero(m, m.countRecords(schema.TableObject)+m.countRecords(schema.TableHistory)+m.countRecords(schema.TableLockEnd))
}

func TestNoMutationDestroysALockedVersion(t *testing.T) {
	for seed := range uint64(3) {
		m := &lockModel{newLockHarness(t), rand.New(rand.NewPCG(seed, 0)), map[catalog.Tag]*lockedVersion{}}
		m.configureBucket(catalog.ConfigureBucketRequest{DefaultRetention: new(objectlock.DefaultRetention)})
		checkedCount := 0
		for range 500 {
			m.runStep()
			checkedCount += m.requireLockedVersions()
		}
		require.Greater(t, checkedCount, 1000)
		m.requireCompletePurge()
	}
}

func TestExpiryResumesAfterOverdueLockedVersionLeavesTheHistory(t *testing.T) {
	for name, removeVersion := range map[string]func(*harness, catalog.Tag){
		"undelete": func(h *harness, id catalog.Tag) {
			h.requireCode(errcode.OK, catalog.Mutation{Undelete: &catalog.UndeleteRequest{Bucket: testBucket, Key: "key", Version: id}})
		},
		"bypass": func(h *harness, id catalog.Tag) {
			deletion := makeVersionDelete("key", id)
			deletion.Delete.Targets[0].BypassesGovernance = true
			h.requireCode(errcode.OK, deletion)
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newLockHarness(t)
			h.keepVersionsFor(time.Hour)
			h.commitKey("key", 1)
			id := h.requireCode(errcode.OK, makeSetLock("key", nil, h.makeRetention(objectlock.Governance, lockTestDay))).Version.ID
			h.requireCode(errcode.OK, makeDelete("key"))
			h.advanceTimes(2 * time.Hour)
			removeVersion(h, id)
			h.advanceTimes(time.Second)
			require.Zero(t, h.countRecords(schema.TableHistory))
		})
	}
}

func TestRepeatedWriteKeepsTheAgeOfItsVersion(t *testing.T) {
	h := newHarness(t)
	h.requireCode(errcode.OK, catalog.Mutation{DeleteBucket: &catalog.BucketReference{Name: testBucket}})
	h.requireCode(errcode.OK, catalog.Mutation{CreateBucket: &catalog.CreateBucketRequest{Name: testBucket, IsWriteOnce: true}})
	version := h.commitVersion("key")
	committedAt := h.getPosition()
	for range 3 {
		h.advanceClock(time.Minute)
		repetition := makeCommit("key", h.newSegment(0))
		repetition.Commit.Condition.IfMatch = &version
		h.requireCode(errcode.WriteOnce, repetition)
	}
	object := h.FindObject(testBucket, "key")
	require.Equal(t, h.getPosition(), object.ChangedAt)
	require.Equal(t, time.Duration(h.getPosition()-committedAt), object.ComputeAge(math.MaxInt64, h.getPosition()))
}
