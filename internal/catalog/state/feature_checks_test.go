package state

import (
	"cmp"
	"slices"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/objectlock"
	"github.com/tinmoor/coset/internal/catalog/state/queries"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/coding/segment"
)

// featureVersion is a current or kept version. segments holds its head and its sources.
type featureVersion struct {
	*schema.ObjectRecord
	key       string
	isCurrent bool
	segments  []segment.ID
	// replacedAt is that of a kept version.
	replacedAt catalog.Timestamp
}

func scanTable[Record any](m *featureModel, table byte) func(func([]byte, *Record) bool) {
	return queries.ScanRecords[Record](m.View, schema.MakeKey(table), schema.MakeKey(table+1))
}

func (m *featureModel) listVersions() (versions []featureVersion) {
	addVersion := func(key string, object *schema.ObjectRecord, isCurrent bool, replacedAt catalog.Timestamp) {
		segments := slices.AppendSeq([]segment.ID{object.Head}, m.ScanListedSegments(object.PartList))
		versions = append(versions, featureVersion{object, key, isCurrent, segments, replacedAt})
	}
	for key, object := range scanTable[schema.ObjectRecord](m, schema.TableObject) {
		addVersion(schema.GetObjectName(testBucket, key), object, true, 0)
	}
	for _, entry := range scanTable[schema.HistoryRecord](m, schema.TableHistory) {
		if entry.Object != nil {
			addVersion(entry.Key, entry.Object, false, entry.ReplacedAt)
		}
	}
	return versions
}

func (m *featureModel) isReadable(version featureVersion) bool {
	return !slices.ContainsFunc(version.segments, func(id segment.ID) bool { return m.erased[id] })
}

func (m *featureModel) listReadableVersions() []featureVersion {
	return slices.DeleteFunc(m.listVersions(), func(version featureVersion) bool { return !m.isReadable(version) })
}

// eraseDeadSegments is the servers' dead log and sweep. It returns what they have erased.
func (m *featureModel) eraseDeadSegments() (ids []segment.ID) {
	eraseSegment := func(id segment.ID) {
		if _, isStored := m.uploadEpochs[id]; isStored && !m.erased[id] {
			m.erased[id] = true
			ids = append(ids, id)
		}
	}
	for key, record := range scanTable[schema.SegmentRecord](m, schema.TableSegment) {
		m.uploadEpochs[schema.GetLastSegmentID(key)] = record.Record.Descriptor.UploadEpoch
	}
	for _, group := range m.config.Groups {
		for isTruncated := true; isTruncated; {
			page := m.ListDeadSegments(&catalog.DeadLogRequest{Group: group.ID, Cursor: m.deadLogCursors[group.ID]})
			for _, statement := range page.Statements {
				if statement.State == catalog.ShareDead {
					eraseSegment(statement.ID)
				}
			}
			m.deadLogCursors[group.ID] = page.NextCursor
			isTruncated = page.IsTruncated
		}
	}
	var stored []catalog.ShareReference
	for id, uploadEpoch := range m.uploadEpochs {
		if !m.erased[id] {
			stored = append(stored, catalog.ShareReference{ID: id, UploadEpoch: uploadEpoch})
		}
	}
	for _, statement := range m.ClassifyShares(&catalog.ClassifyRequest{Shares: stored}) {
		// The quarantine of an absent share ends with its erasure.
		if statement.State == catalog.ShareDead || statement.State == catalog.ShareAbsent {
			eraseSegment(statement.ID)
		}
	}
	return ids
}

// observeStep lets the servers and the keepers follow the catalog, and checks the invariants that hold after every step.
func (m *featureModel) observeStep() {
	clusterMap := m.getMap()
	for _, id := range m.eraseDeadSegments() {
		isProtected := clusterMap.HasProtectedShares && m.uploadEpochs[id] < clusterMap.RestoreEpoch
		require.False(m, isProtected, "segment %s was erased without a purge, and a newer backup may need it", id)
	}
	m.copyLockLog(m.lockLog)
	versions := m.listVersions()
	for _, version := range versions {
		m.files[version.Head] = cmp.Or(m.files[version.Head], version.Head)
		if file := m.files[version.Head]; !slices.Contains(m.names[version.key], file) {
			m.names[version.key] = append(m.names[version.key], file)
		}
	}
	m.steps = append(m.steps, versions)
	m.requireSegmentOwners(versions)
	require.NoError(m, m.Err)
}

// requireSegmentOwners checks that whatever is in use is registered and stored, and that every registered segment has an owner to end it.
func (m *featureModel) requireSegmentOwners(versions []featureVersion) {
	isOwned := map[segment.ID]bool{}
	addUse := func(id segment.ID, user string) {
		require.NotNil(m, m.FindSegment(id), "segment %s of %s is not registered", id, user)
		require.True(m, !m.erased[id] || m.lost[id], "segment %s of %s was erased", id, user)
		isOwned[id] = true
	}
	userCounts := map[segment.ID]int{}
	for _, version := range versions {
		for _, id := range version.segments {
			addUse(id, version.key)
		}
		if version.HasTags() {
			addUse(version.Tags, version.key)
		}
		userCounts[m.FindLastSource(version.Head, version.PartList)]++
	}
	for _, version := range versions {
		lastSource := m.FindLastSource(version.Head, version.PartList)
		references := m.ListReferences(lastSource)
		isOwnReference := func(reference queries.Reference) bool { return reference.Head == version.Head && !reference.IsEnded }
		if len(references) > 0 || userCounts[lastSource] > 1 {
			require.True(m, slices.ContainsFunc(references, isOwnReference), "%s shares its sources without a reference", version.key)
		}
	}
	for _, upload := range scanTable[schema.UploadRecord](m, schema.TableUpload) {
		for _, id := range slices.AppendSeq([]segment.ID{upload.Upload.Metadata.Descriptor.ComputeID()}, m.ScanListedSegments(upload.PartList)) {
			addUse(id, "the upload to "+upload.Upload.Key)
		}
	}
	for _, task := range scanTable[schema.Task](m, schema.TableQueue) {
		if task.Upload != nil {
			continue
		}
		isOwned[task.Segment] = true
		for id := range m.ScanListedSegments(task.PartList) {
			isOwned[id] = true
		}
	}
	for key, reference := range scanTable[schema.ReferenceRecord](m, schema.TableReference) {
		head := schema.GetLastSegmentID(key)
		require.True(m, reference.IsEnded || isOwned[head], "the reference of %s has neither a version nor a retention", reference.Key)
		isOwned[head] = true
		for id := range m.ScanListedSegments(reference.PartList) {
			addUse(id, "the reference of "+reference.Key)
		}
	}
	for key, kept := range scanTable[[]segment.ID](m, schema.TableKeptTags) {
		require.NotNil(m, m.FindSegment(schema.GetLastSegmentID(key)), "tags have outlasted their head")
		for _, id := range *kept {
			addUse(id, "kept tags")
		}
	}
	for key := range scanTable[schema.SegmentRecord](m, schema.TableSegment) {
		require.True(m, isOwned[schema.GetLastSegmentID(key)], "segment %s has no owner", schema.GetLastSegmentID(key))
	}
}

// requireRestoredFiles checks that each file of backup that the lost history still had, under any name, is readable with its tags.
func (m *featureModel) requireRestoredFiles(backup featureBackup, lastVersions []featureVersion) {
	restored := m.listReadableVersions()
	for _, version := range backup.versions {
		file := m.files[version.Head]
		isSameFile := func(other featureVersion) bool { return m.files[other.Head] == file }
		if m.purgedFiles[file] || !slices.ContainsFunc(lastVersions, isSameFile) {
			continue
		}
		require.True(m, slices.ContainsFunc(restored, isSameFile), "the file of %s has no readable version", version.key)
		for _, other := range restored {
			require.False(m, isSameFile(other) && other.HasTags() && m.erased[other.Tags], "%s has lost its tags", other.key)
		}
	}
}

// requireCurrentVersions checks that each key and each file of backup that has had a current version after every later step has one
// after the restore. The replacement of a locked version is repeated without its successor, so keys with locks are exempt,
// but their files are not.
func (m *featureModel) requireCurrentVersions(backup featureBackup) {
	steps := m.steps[backup.stepCount:]
	restored := m.listVersions()
	requireCurrent := func(isSelected func(featureVersion) bool, exemptsLocks bool, description string) {
		isCurrent := func(version featureVersion) bool { return version.isCurrent && isSelected(version) }
		isLocked := func(version featureVersion) bool { return version.Lock != objectlock.Lock{} && isSelected(version) }
		isExempt := func(versions []featureVersion) bool {
			return !slices.ContainsFunc(versions, isCurrent) || exemptsLocks && slices.ContainsFunc(versions, isLocked)
		}
		if !slices.ContainsFunc(steps, isExempt) {
			require.True(m, slices.ContainsFunc(restored, isCurrent), "%s has no current version", description)
		}
	}
	for _, version := range backup.versions {
		if !version.isCurrent {
			continue
		}
		requireCurrent(func(other featureVersion) bool { return other.key == version.key }, true, version.key)
		if file := m.files[version.Head]; !m.purgedFiles[file] {
			requireCurrent(func(other featureVersion) bool { return m.files[other.Head] == file }, false, "the file of "+version.key)
		}
	}
}

// requireRestoredLocks checks that each locked version of the lost history has its lock, and is not current if it was replaced or deleted.
func (m *featureModel) requireRestoredLocks(lastVersions []featureVersion) {
	restored := m.listVersions()
	for _, version := range lastVersions {
		if !version.Lock.IsActive(m.confirmedTime) {
			continue
		}
		index := slices.IndexFunc(restored, func(other featureVersion) bool { return other.Head == version.Head })
		require.NotEqual(m, -1, index, "the locked version of %s is missing", version.key)
		require.True(m, m.isReadable(restored[index]), "the locked version of %s is unreadable", version.key)
		require.GreaterOrEqual(m, restored[index].Lock.Until, version.Lock.Until)
		require.Equal(m, version.Lock.HasLegalHold, restored[index].Lock.HasLegalHold)
		// The backup may have undone a replacement that precedes it.
		require.False(m, restored[index].isCurrent && version.replacedAt > m.GetCluster().RestoredTo, "the replaced version of %s is current again", version.key)
	}
}

// requireCompleteErasure purges the bucket and ends every lock. The servers must then have erased everything of all histories.
func (m *featureModel) requireCompleteErasure() {
	purge := makePurge("", true)
	purge.Purge.AcceptsLocks = true
	require.True(m, m.tryMutation(purge))
	for _, version := range m.listVersions() {
		m.tryMutation(makeSetLock(version.key, new(catalog.GetTag(version.Head)), objectlock.Change{HasLegalHold: new(false)}))
	}
	m.advanceTimes(3 * lockTestDay)
	m.requireNoSegments()
	m.observeStep()
	require.Equal(m, len(m.uploadEpochs), len(m.erased), "the number of erased segments")
	require.Zero(m, m.countRecords(schema.TableReference)+m.countRecords(schema.TableFormerKey)+m.countRecords(schema.TableKeptTags))
	require.Zero(m, m.countRecords(schema.TableSharedFile)+m.countRecords(schema.TableDisplacedFile))
}
