package state

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state/commands"
	"github.com/tinmoor/coset/internal/catalog/state/objectrules"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
)

func (h *harness) configureBucket(request catalog.ConfigureBucketRequest) {
	request.Name = testBucket
	h.requireCode(errcode.OK, catalog.Mutation{ConfigureBucket: &request})
}

// applyAsWriter applies mutation for a lab with the read and write grants.
func (h *harness) applyAsWriter(mutation catalog.Mutation) *commands.Result {
	command := h.newCommand(mutation)
	command.Request.IsBucketAdministrator = false
	return h.applyCommand(command)
}

func (h *harness) listAllVersions(request catalog.ListRequest) (versions []catalog.ListedVersion, commonPrefixes []string) {
	request.Bucket = testBucket
	for next := (catalog.ListVersionsRequest{ListRequest: request}); ; {
		page, err := h.ListVersions(&next)
		require.NoError(h, err)
		versions, commonPrefixes = append(versions, page.Versions...), append(commonPrefixes, page.CommonPrefixes...)
		if next.StartAfter, next.AfterVersion = page.NextStartAfter, page.NextAfterVersion; !page.IsTruncated {
			return versions, commonPrefixes
		}
	}
}

func makePurge(key string, isPrefix bool) catalog.Mutation {
	return catalog.Mutation{Purge: &catalog.PurgeRequest{Bucket: testBucket, Key: key, IsPrefix: isPrefix}}
}

func makeVersionDelete(key string, id catalog.Tag) catalog.Mutation {
	return catalog.Mutation{Delete: &catalog.DeleteRequest{Bucket: testBucket, Targets: []catalog.DeleteTarget{{Key: key, Version: &id}}}}
}

// modelVersion is a version, or a delete marker if head is zero.
type modelVersion struct {
	id     catalog.Tag
	head   segment.ID
	size   int64
	isNull bool
	keptAt time.Duration
	// target is set for an alias, which has neither a head nor a size.
	target *modelVersion
}

func (v *modelVersion) isMarker() bool { return v.head == segment.ID{} && v.target == nil }

func (v *modelVersion) resolveAlias() *modelVersion { return cmp.Or(v.target, v) }

// versionModel is the reference for versioning: one list per key, the latest first.
type versionModel struct {
	*harness
	random        *rand.Rand
	versions      map[string][]*modelVersion
	heads         []segment.ID
	isPurged      map[string]bool
	isSuspended   bool
	clock, expiry time.Duration
}

// pushVersion adds the result of a write or a delete.
func (m *versionModel) pushVersion(key string, added *modelVersion) {
	versions := m.versions[key]
	if m.isSuspended && len(versions) > 0 && versions[0].isNull {
		versions = versions[1:]
	} else if len(versions) > 0 && !versions[0].isMarker() {
		versions[0].keptAt = m.clock
	}
	for _, version := range versions {
		version.isNull = version.isNull && !m.isSuspended
	}
	added.isNull, added.keptAt = m.isSuspended, m.clock
	m.versions[key] = append([]*modelVersion{added}, versions...)
}

func (m *versionModel) writeKey(key string) {
	head := m.newSegment(1 + m.random.Int64N(1000))
	result, id := m.applyAsWriter(makeCommit(key, head)), head.Record.Descriptor.ComputeID()
	m.heads, m.isPurged[key] = append(m.heads, id), false
	m.pushVersion(key, &modelVersion{id: result.Version.ID, head: id, size: head.Record.DataLength})
}

func (m *versionModel) rewriteVersion(key string, version *modelVersion) {
	if version.isMarker() {
		return
	}
	commit := makeCommit(key, m.newSegment(version.size))
	commit.Commit.Condition = catalog.Condition{IfMatch: new(version.id), IsRewrite: true}
	version.id, version.head = m.requireCode(errcode.OK, commit).Version.ID, commit.Commit.Head.Record.Descriptor.ComputeID()
	m.heads = append(m.heads, version.head)
	m.learnAliasIDs(key, version)
}

// learnAliasIDs takes the IDs of the aliases of target from a listing, because the catalog chooses their last bytes.
func (m *versionModel) learnAliasIDs(key string, target *modelVersion) {
	listed, _ := m.listAllVersions(catalog.ListRequest{Prefix: key})
	for index, version := range m.versions[key] {
		if version.target == target {
			version.id = target.id
			copy(version.id[catalog.VersionIDPrefixLength:], listed[index].ID[catalog.VersionIDPrefixLength:])
		}
	}
}

func (m *versionModel) deleteKey(key string) {
	result := m.applyAsWriter(makeDelete(key))
	if versions := m.versions[key]; len(versions) == 0 || versions[0].isMarker() {
		require.Equal(m, catalog.DeleteKeyNotFound, result.Deletes[0])
		return
	}
	m.pushVersion(key, &modelVersion{id: result.DeletedVersions[0].ID})
}

func (m *versionModel) destroyVersion(key string, index int) {
	id := m.versions[key][index].id
	if m.versions[key][index].isNull {
		id = catalog.NullVersion
	}
	require.Equal(m, catalog.DeleteDenied, m.applyAsWriter(makeVersionDelete(key, id)).Deletes[0])
	require.Equal(m, catalog.DeleteSucceeded, m.requireCode(errcode.OK, makeVersionDelete(key, id)).Deletes[0])
	destroyed := m.versions[key][index]
	m.versions[key] = slices.DeleteFunc(m.versions[key], func(version *modelVersion) bool { return version == destroyed || version.target == destroyed })
}

func (m *versionModel) undeleteVersion(key string, index int) {
	versions := m.versions[key]
	version := versions[index]
	result := m.applyAsWriter(catalog.Mutation{Undelete: &catalog.UndeleteRequest{Bucket: testBucket, Key: key, Version: version.id}})
	require.Equal(m, version.isMarker(), result.Code == errcode.NotFound, result.Message)
	if version = version.resolveAlias(); version.isMarker() || version == versions[0] {
		return
	}
	if !versions[0].isMarker() {
		versions[0].keptAt = m.clock
	}
	version.isNull = false
	versions[slices.Index(versions, version)] = &modelVersion{target: version, keptAt: version.keptAt}
	m.versions[key] = append([]*modelVersion{version}, versions...)
	m.learnAliasIDs(key, version)
}

func (m *versionModel) passTime(elapsed time.Duration) {
	m.advanceClock(elapsed)
	m.clock += elapsed
	for key, versions := range m.versions {
		latest := slices.Clone(versions[:min(1, len(versions))])
		m.versions[key] = slices.DeleteFunc(versions, func(version *modelVersion) bool {
			return m.expiry > 0 && version.keptAt+m.expiry <= m.clock && (version != latest[0] || version.isMarker())
		})
	}
}

func (m *versionModel) runStep() {
	key := []string{"a", "a\x00", "a/b", "a/c", "ab"}[m.random.IntN(5)]
	count := len(m.versions[key])
	switch choice := m.random.IntN(40); {
	case choice < 3 && count > 0:
		m.rewriteVersion(key, m.versions[key][m.random.IntN(count)].resolveAlias())
	case choice < 14:
		m.writeKey(key)
	case choice < 20:
		m.deleteKey(key)
	case choice < 24 && count > 0:
		m.destroyVersion(key, m.random.IntN(count))
	case choice < 30 && count > 0:
		m.undeleteVersion(key, m.random.IntN(count))
	case choice < 35:
		m.passTime(time.Duration(1+m.random.IntN(10)) * time.Minute)
	case choice < 38:
		m.isSuspended = !m.isSuspended
		versioning := map[bool]catalog.Versioning{false: catalog.VersioningEnabled, true: catalog.VersioningSuspended}[m.isSuspended]
		m.configureBucket(catalog.ConfigureBucketRequest{Versioning: &versioning})
	case choice < 39:
		m.expiry = time.Duration(m.random.IntN(4)) * 20 * time.Minute
		m.configureBucket(catalog.ConfigureBucketRequest{VersionExpiry: new(m.expiry)})
	default:
		require.Equal(m, errcode.Permission, m.applyAsWriter(makePurge(key, false)).Code)
		m.requireCode(errcode.OK, makePurge(key, false))
		if m.isPurged[key] = m.isPurged[key] || count > 0; m.isPurged[key] {
			commit := makeCommit(key, m.newSegment(1))
			commit.Commit.Condition.IfNotPurged = true
			m.requireCode(errcode.Precondition, commit)
		}
		delete(m.versions, key)
	}
}

func (m *versionModel) checkState() {
	var expected, actual, names []string
	var totalSize int64
	for _, key := range slices.Sorted(maps.Keys(m.versions)) {
		current, err := m.GetVersion(testBucket, key)
		require.Equal(m, len(m.versions[key]) > 0 && !m.versions[key][0].isMarker(), err == nil)
		if len(m.versions[key]) > 0 {
			_, err := m.LookupVersion(&catalog.LookupRequest{Bucket: testBucket, Key: key, Version: &catalog.PurgeMarker})
			require.ErrorIs(m, err, errcode.ErrNotFound)
		}
		for index, version := range m.versions[key] {
			require.True(m, index > 0 || err != nil || current.ID == version.id)
			found, err := m.LookupVersion(&catalog.LookupRequest{Bucket: testBucket, Key: key, Version: &version.id})
			require.NoError(m, err)
			require.Equal(m, version.resolveAlias().id, found.ID)
			require.Equal(m, version.resolveAlias().size, found.Head.DataLength)
			expected = append(expected, fmt.Sprintf("%q %x %t %t %t", key, version.id, index == 0, version.isMarker(), version.isNull))
			totalSize, names = totalSize+version.size, append(names, key)
		}
	}
	listed, _ := m.listAllVersions(catalog.ListRequest{Limit: 1 + m.random.IntN(4)})
	for _, v := range listed {
		actual = append(actual, fmt.Sprintf("%q %x %t %t %t", v.Key, v.ID, v.IsLatest, v.IsDeleteMarker, !v.IsVersioned))
	}
	require.Equal(m, expected, actual)
	request := catalog.ListRequest{Prefix: []string{"", "a/", "ab"}[m.random.IntN(3)], Delimiter: "/", Limit: 1 + m.random.IntN(3)}
	listed, commonPrefixes := m.listAllVersions(request)
	actual = appendCommonPrefixes(nil, commonPrefixes)
	for _, version := range listed {
		actual = append(actual, version.Key)
	}
	require.ElementsMatch(m, foldNames(names, request), actual)
	bucket, _ := m.GetBucket(testBucket)
	require.Equal(m, []int64{totalSize, totalSize, int64(len(expected))},
		[]int64{m.GetUsage("lab").ObjectBytes, bucket.LogicalBytes + bucket.KeptBytes, bucket.ObjectCount + bucket.KeptCount})
}

func TestVersioningMatchesModel(t *testing.T) {
	for seed := range uint64(8) {
		m := &versionModel{harness: newHarness(t), random: rand.New(rand.NewPCG(seed, 0)), versions: map[string][]*modelVersion{}}
		m.isPurged = map[string]bool{}
		m.isSuspended = true // Versions from before versioning are null versions too.
		m.writeKey("a")
		m.writeKey("ab")
		m.isSuspended = false
		m.configureBucket(catalog.ConfigureBucketRequest{Versioning: new(catalog.VersioningEnabled)})
		for range 300 {
			m.runStep()
			m.checkState()
		}
		m.expiry = 0
		m.configureBucket(catalog.ConfigureBucketRequest{VersionExpiry: new(m.expiry)})
		m.passTime(testRetention)
		all := slices.Concat(slices.Collect(maps.Values(m.versions))...)
		for _, head := range m.heads {
			isKept := slices.ContainsFunc(all, func(version *modelVersion) bool { return version.head == head })
			require.Equal(t, isKept, m.FindSegment(head) != nil, "seed %d", seed)
		}
		replayed := newReplica(t)
		replayed.applyBatch(m.log...)
		require.Equal(t, m.dumpRecords(), replayed.dumpRecords())

		m.purgeAndConfirm(catalog.PurgeRequest{IsPrefix: true})
		deleted, err := m.GetBucket(testBucket)
		require.NoError(t, err)
		m.requireCode(errcode.OK, catalog.Mutation{DeleteBucket: &catalog.BucketReference{Name: testBucket}})
		m.requireNoKeyRecords()
		m.requireCode(errcode.OK, catalog.Mutation{CreateBucket: &catalog.CreateBucketRequest{Name: testBucket}})
		created, err := m.GetBucket(testBucket)
		require.NoError(t, err)
		require.Equal(t, deleted.PurgedKeyCount, created.PurgedKeyCount)
	}
}

// purgeAndConfirm returns the number of steps of the purge, and the segments that it listed.
func (h *harness) purgeAndConfirm(request catalog.PurgeRequest) (stepCount int, ids []segment.ID) {
	for request.Bucket = testBucket; stepCount == 0 || request.Cursor != nil; stepCount++ {
		request.Cursor = h.requireCode(errcode.OK, catalog.Mutation{Purge: new(request)}).Purge.NextCursor
	}
	h.advanceClock(time.Second)
	for {
		page, err := h.ListPurged(&catalog.ListPurgedRequest{Purge: request}, true)
		require.NoError(h, err)
		if len(page.Segments) == 0 {
			require.Nil(h, page.Next)
			return stepCount, ids
		}
		for _, purged := range page.Segments {
			require.Nil(h, h.FindSegment(purged.ID))
			ids = append(ids, purged.ID)
		}
		h.requireCode(errcode.OK, catalog.Mutation{ConfirmErasure: &catalog.ConfirmErasureRequest{Bucket: testBucket, Segments: page.Segments}})
	}
}

func (h *harness) requireNoKeyRecords(otherTables ...byte) {
	tables := slices.Concat([]byte{schema.TableExpiry, schema.TableVersionID, schema.TablePurged, schema.TableSegment, schema.TablePart, schema.TableIndex}, objectrules.PurgeTables, otherTables)
	for key := range h.dumpRecords() {
		require.NotContains(h, tables, key[0], "record %q", key)
	}
}

func TestPurgeEndsEveryRetention(t *testing.T) {
	h := newHarness(t)
	overwritten := h.commitKey("p/17", 10)
	records := []catalog.SegmentRecord{overwritten, h.commitKey("p/17", 10)}
	h.requireCode(errcode.OK, catalog.Mutation{ExtendRetention: &catalog.VersionReference{Head: overwritten}})
	upload := h.createUpload("p/17")
	stored, _ := h.GetUpload(&upload)
	records = append(records, stored.Metadata)
	for number := range tickBudget + 10 {
		part := h.newSegment(1)
		h.requireCode(errcode.OK, makeRegisterPart(upload, max(1, number), &part))
		records = append(records, part.Record)
	}
	neighbors := []catalog.SegmentRecord{h.commitKey("p/170", 10), h.commitKey("p/17\x00", 10)}
	for index := range catalog.MaxDeleteCount + 10 {
		neighbors = append(neighbors, h.commitKey(fmt.Sprint("p/18/", index), 1))
	}

	// A bucket without versioning protects nothing from the write grant.
	require.Equal(t, &catalog.PurgeResponse{VersionCount: 1, UploadCount: 1}, h.applyAsWriter(makePurge("p/17", false)).Purge)
	page, _ := h.ListPurged(&catalog.ListPurgedRequest{Purge: *makePurge("p/17", false).Purge}, false)
	require.True(t, len(page.Segments) == 0 && page.Next != nil, "a live segment was listed, or is not awaited")
	_, ids := h.purgeAndConfirm(catalog.PurgeRequest{Key: "p/17"})
	require.ElementsMatch(t, listIDs(records), ids)

	stepCount, ids := h.purgeAndConfirm(catalog.PurgeRequest{Key: "p/", IsPrefix: true})
	require.Equal(t, 2, stepCount)
	require.ElementsMatch(t, listIDs(neighbors), ids)
	h.advanceClock(2 * testRetention)
	h.requireNoKeyRecords()
}

func TestKeptVersionsAreChargedAndProtected(t *testing.T) {
	h := newHarness(t)
	h.configureBucket(catalog.ConfigureBucketRequest{Versioning: new(catalog.VersioningEnabled)})
	h.requireCode(errcode.OK, catalog.Mutation{SetQuota: &catalog.QuotaRequest{Lab: "lab", QuotaBytes: 150}})
	first := catalog.GetTag(listIDs([]catalog.SegmentRecord{h.commitKey("key", 100)})[0])
	h.requireCode(errcode.Quota, makeCommit("key", h.newSegment(100)))

	makeRewrite := func() catalog.Mutation {
		commit := makeCommit("key", h.newSegment(100))
		commit.Commit.Condition = catalog.Condition{IfMatch: &first, IsRewrite: true}
		return commit
	}
	require.Equal(t, errcode.Permission, h.applyAsWriter(makeRewrite()).Code)
	rewritten := h.requireCode(errcode.OK, makeRewrite()).Version
	versions, _ := h.listAllVersions(catalog.ListRequest{})
	require.True(t, len(versions) == 1 && versions[0].ID == rewritten.ID && rewritten.IsVersioned)

	h.requireCode(errcode.OK, makeDelete("key"))
	h.requireCode(errcode.NotEmpty, catalog.Mutation{DeleteBucket: &catalog.BucketReference{Name: testBucket}})
	references := h.ListSegmentReferences(&catalog.ReferencesRequest{Bucket: testBucket}).References
	require.True(t, len(references) == 1 && *references[0].KeptVersion == rewritten.ID)
	writer := identity.NewClientPeer("lab", identity.Grants{testBucket: identity.Read | identity.Write})
	suspension := &catalog.ConfigureBucketRequest{Name: testBucket, Versioning: new(catalog.VersioningSuspended)}
	_, err := commands.NewRequestCommand(h.config, &writer, &catalog.Mutation{ConfigureBucket: suspension})
	require.ErrorIs(t, err, errcode.ErrPermission)
}

func TestVersionMutationsConflictWithLookups(t *testing.T) {
	h := newHarness(t)
	undelete := catalog.Mutation{Undelete: &catalog.UndeleteRequest{Bucket: testBucket, Key: "a/b"}}
	deletion := makeVersionDelete("a/b", catalog.Tag{1})
	for _, mutation := range []catalog.Mutation{undelete, deletion, makePurge("a/b", false), makePurge("a/", true)} {
		keys := h.machine.GetConflictKeys(codec.Marshal(h.newCommand(mutation)))
		require.NotEmpty(t, keys)
		require.Subset(t, commands.ListLookupConflictKeys(testBucket, "a/b"), keys)
	}
}

func TestAliasesOfOneVersionAreBounded(t *testing.T) {
	h := newHarness(t)
	h.configureBucket(catalog.ConfigureBucketRequest{Versioning: new(catalog.VersioningEnabled)})
	ids := listIDs([]catalog.SegmentRecord{h.commitKey("key", 1), h.commitKey("key", 2)})
	for count := range 100 {
		h.requireCode(errcode.OK, catalog.Mutation{Undelete: &catalog.UndeleteRequest{Bucket: testBucket, Key: "key", Version: catalog.GetTag(ids[count%2])}})
	}
	versions, _ := h.listAllVersions(catalog.ListRequest{})
	require.Len(t, versions, 2+2*catalog.MaxRestoreTimeCount)
}

func TestBucketShortensTheUploadExpiry(t *testing.T) {
	for bucketExpiry, expected := range map[time.Duration]time.Duration{testUploadExpiry / 4: testUploadExpiry / 4, 2 * testUploadExpiry: testUploadExpiry} {
		h := newHarness(t)
		h.configureBucket(catalog.ConfigureBucketRequest{UploadExpiry: &bucketExpiry})
		upload := h.createUpload("key")
		h.applyCommand(&commands.Command{Tick: new(expected - time.Second)})
		_, err := h.GetUpload(&upload)
		require.NoError(t, err)
		h.applyCommand(&commands.Command{Tick: new(time.Second)})
		_, err = h.GetUpload(&upload)
		require.ErrorIs(t, err, errcode.ErrUploadNotFound)
	}
}
