package state

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/objectlock"
	"github.com/tinmoor/coset/internal/catalog/state/commands"
	"github.com/tinmoor/coset/internal/catalog/state/queries"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/clustertest/knownbug"
	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/errcode"
)

var lockSeedCount = flag.Int("lock-seeds", 10, "the number of seeds of TestEveryRestoreKeepsTheLockedVersionsOrIsRefused")

// copiedLockLog is a keeper's copy, by sequence.
type copiedLockLog map[uint64][]byte

func (h *harness) copyLockLog(copied copiedLockLog) {
	for key, record := range queries.ScanRecords[[]byte](h.View, schema.MakeKey(schema.TableLockLog), schema.MakeKey(schema.TableLockLog+1)) {
		copied[schema.GetLastNumber(key)] = *record
	}
}

// mergeLocks ends the survey of a restored state with the entries of copied that it lacks.
func (h *harness) mergeLocks(copied copiedLockLog) {
	h.Helper()
	require.NoError(h, h.tryMergeLocks(copied))
}

func (h *harness) tryMergeLocks(copied copiedLockLog) error {
	after := h.GetLockLogState().MergedSequence
	survey := &commands.LockSurvey{LogRange: objectlock.LogRange{After: after, Through: after}, RestoreEpoch: h.getMap().RestoreEpoch, IsComplete: true}
	for _, sequence := range slices.Sorted(maps.Keys(copied)) {
		if sequence > after {
			var record schema.LockRecord
			require.NoError(h, codec.Unmarshal(copied[sequence], &record))
			survey.Records, survey.Through = append(survey.Records, record), sequence
		}
	}
	survey.SkippedSequence = survey.Through + 1
	return h.applyCommand(&commands.Command{MergeLocks: survey}).GetError()
}

// restoreLog replaces the state by that after the commands of backup, and starts its restore.
func (h *harness) restoreLog(backup [][]byte) {
	require.NoError(h, h.Err)
	h.replica, h.log = newReplica(h.TB), slices.Clone(backup)
	h.View = &queries.View{Reader: h.database}
	h.applyBatch(backup...)
	h.startRestore()
}

func (h *harness) releaseLostShares() {
	h.requireCode(errcode.OK, catalog.Mutation{ReleaseLostShares: new(catalog.Empty)})
	for _, placement := range h.getMap().Placements {
		var locations []commands.SegmentLocation
		for _, entry := range h.ListUnconfirmedSegments(placement.ID, 0) {
			locations = append(locations, commands.SegmentLocation{Sequence: entry.Sequence, IsConfirmed: true})
		}
		h.updateLocations(placement, h.GetPlacementTotals(placement.ID).LastSequence, locations...)
	}
}

// The backups end at any command, so some have the unfinished upload of a locked version. Later ones are from any earlier history.
func TestNoRestoreLosesALockedVersion(t *testing.T) {
	for seed := range uint64(4) {
		m := &lockModel{newLockHarness(t), rand.New(rand.NewPCG(seed, 1)), map[catalog.Tag]*lockedVersion{}}
		m.configureBucket(catalog.ConfigureBucketRequest{DefaultRetention: &objectlock.DefaultRetention{Mode: objectlock.Compliance, DayCount: 2}})
		copied, checkedCount := copiedLockLog{}, 0
		var backups [][][]byte
		for range 5 {
			firstIndex := len(m.log)
			for range 50 {
				m.runStep()
				m.copyLockLog(copied)
			}
			backups = append(backups, m.log[:firstIndex+m.random.IntN(len(m.log)-firstIndex)])
			m.restoreLog(backups[m.random.IntN(len(backups))])
			m.mergeLocks(copied)
			m.copyLockLog(copied)
			m.releaseLostShares()
			m.advanceTimes(testUploadExpiry)
			m.advanceTimes(testRetention)
			checkedCount += m.requireLockedVersions()
		}
		require.Greater(t, checkedCount, 10)
		m.requireCompletePurge()
		m.advanceTimes(lockTestDay)
		require.Equal(t, 1, m.countRecords(schema.TableLockLog), "only the bucket's setting")
		require.NoError(t, m.Err)
	}
}

func TestRestoredVersionTakesItsSourcesFromTheUnfinishedUpload(t *testing.T) {
	for _, lockedKey := range []string{"original", "copy"} {
		h := newLockHarness(t)
		upload := h.createUpload("original")
		extent := h.newExtent(upload)
		first := extent.appendPart(1, 10)
		h.requireCode(errcode.OK, extent.makeExtension(first))
		backup := h.log
		second := extent.appendPart(2, 10)
		h.requireCode(errcode.OK, extent.makeExtension(second))
		h.requireCode(errcode.OK, h.makeCompletion(upload, catalog.Part{Appended: &first}, catalog.Part{Appended: &second}))
		h.requireCode(errcode.OK, h.makeCopy("original", "copy", false))
		h.lockKey(lockedKey, 9*lockTestDay)
		copied := copiedLockLog{}
		h.copyLockLog(copied)

		h.restoreLog(backup)
		for _, mutation := range []catalog.Mutation{
			{AbortUpload: &upload}, makePurge("", true), makeCommit("key", h.newSegment(1)),
			{AcceptLostCommits: new(catalog.Empty)}, {ReleaseLostShares: new(catalog.Empty)},
		} {
			require.True(t, h.requireCode(errcode.Unavailable, mutation).IsProvisional)
		}
		h.mergeLocks(copied)
		h.releaseLostShares()
		h.requireCode(errcode.UploadNotFound, catalog.Mutation{AbortUpload: &upload})
		h.advanceTimes(lockTestDay)
		require.Equal(t, extent.RowCount, h.FindSegment(extent.id).GetRowCount())
		if lockedKey == "copy" {
			require.Equal(t, []string{"copy"}, h.purgeKey("original"))
		}
		h.purgeLockedKey(lockedKey)
		h.advanceTimes(9 * lockTestDay)
		h.requireNoSegments()
	}
}

func TestRestoreRepeatsWhatHasEndedALockedVersion(t *testing.T) {
	h := newLockHarness(t)
	h.commitKey("in-the-backup", 1)
	backup := h.log
	copied := copiedLockLog{}
	runStep := func(step func()) {
		step()
		h.copyLockLog(copied)
	}
	for _, key := range []string{"in-the-backup", "deleted", "overwritten", "undeleted", "destroyed"} {
		if h.FindObject(testBucket, key) == nil {
			h.commitKey(key, 1)
		}
		runStep(func() { h.setLegalHold(key, nil, true) })
	}
	undeletedID := catalog.GetTag(h.FindObject(testBucket, "undeleted").Head)
	destroyedID := catalog.GetTag(h.FindObject(testBucket, "destroyed").Head)
	runStep(func() { h.commitKey("overwritten", 1) })
	runStep(func() {
		result := h.requireCode(errcode.OK, makeDelete("in-the-backup", "deleted", "overwritten", "undeleted"))
		require.True(t, result.MayHaveLoggedLockedVersion, "the leader must wait for the keepers")
	})
	runStep(func() {
		h.requireCode(errcode.OK, catalog.Mutation{Undelete: &catalog.UndeleteRequest{Bucket: testBucket, Key: "undeleted", Version: undeletedID}})
	})
	runStep(func() { h.setLegalHold("destroyed", nil, false) })
	runStep(func() { h.requireCode(errcode.OK, makeVersionDelete("destroyed", destroyedID)) })

	// The second restore also repeats what the first has logged.
	for range 2 {
		h.restoreLog(backup)
		runStep(func() { h.mergeLocks(copied) })
		for _, key := range []string{"in-the-backup", "deleted", "overwritten", "destroyed"} {
			require.Nil(t, h.FindObject(testBucket, key), key)
		}
		require.Nil(t, h.findVersionRecord("destroyed", destroyedID))
		require.True(t, h.FindObject(testBucket, "undeleted").Lock.HasLegalHold)
	}
}

// restoreAbandonedBackup runs change, restores the state from before it, runs lock, and restores the state from after change.
func (h *harness) restoreAbandonedBackup(change, lock func()) {
	h.mergeLocks(h.startAbandonedBackup(change, lock))
	h.releaseLostShares()
}

// startAbandonedBackup is restoreAbandonedBackup up to the last survey. It returns the keepers' log.
func (h *harness) startAbandonedBackup(change, lock func()) copiedLockLog {
	earlierBackup, copied := h.log, copiedLockLog{}
	change()
	laterBackup := h.log
	h.restoreLog(earlierBackup)
	h.mergeLocks(copied)
	h.releaseLostShares()
	lock()
	h.copyLockLog(copied)
	h.restoreLog(laterBackup)
	return copied
}

// requireLockedVersion checks that the version of key keeps its segments for period, and that a purge then leaves none.
func (h *harness) requireLockedVersion(key string, id catalog.Tag, period time.Duration) {
	h.advanceTimes(period / 2)
	object := h.findVersionRecord(key, id)
	require.NotNil(h, object)
	require.NotNil(h, h.FindSegment(object.Head))
	for _, source := range slices.Collect(h.ScanListedSegments(object.PartList)) {
		require.NotNil(h, h.FindSegment(source))
	}
	require.Len(h, h.purgeLockedKey(key).Locked, 1)
	h.advanceTimes(period)
	h.requireNoSegments()
}

func TestRestoreKeepsALockedVersionThatTheBackupHasRetired(t *testing.T) {
	for kind := range 3 {
		h := newLockHarness(t)
		h.commitKind("key", kind)
		id := catalog.GetTag(h.FindObject(testBucket, "key").Head)
		h.restoreAbandonedBackup(func() { h.requireCode(errcode.OK, makeVersionDelete("key", id)) }, func() { h.lockKey("key", 9*lockTestDay) })
		h.requireLockedVersion("key", id, 9*lockTestDay)
	}
}

func TestRestoreKeepsALockedVersionWhoseUploadTheBackupHasEnded(t *testing.T) {
	for _, isAborted := range []bool{true, false} {
		h := newLockHarness(t)
		upload := h.createUpload("key")
		extent := h.newExtent(upload)
		part := extent.appendPart(1, 10)
		h.requireCode(errcode.OK, extent.makeExtension(part))
		completeUpload := func() catalog.Tag {
			return h.requireCode(errcode.OK, h.makeCompletion(upload, catalog.Part{Appended: &part})).Version.ID
		}
		var lockedID, otherID catalog.Tag
		h.restoreAbandonedBackup(func() {
			if isAborted {
				h.requireCode(errcode.OK, catalog.Mutation{AbortUpload: &upload})
			} else {
				otherID = completeUpload()
			}
		}, func() {
			lockedID = completeUpload()
			h.lockKey("key", 9*lockTestDay)
		})
		if !isAborted {
			require.Equal(t, catalog.DeleteSucceeded, h.requireCode(errcode.OK, makeVersionDelete("key", otherID)).Deletes[0])
		}
		h.requireLockedVersion("key", lockedID, 9*lockTestDay)
	}
}

// requireNoErasure checks that, however much time passes, the state tells no server to erase a share of record.
func (h *harness) requireNoErasure(record *schema.LockRecord) {
	group := h.getMap().Groups[0].ID
	cursor := h.GetDeadLogCursor(group)
	h.advanceClock(testUploadExpiry + testRetention)
	h.advanceClock(testRetention)
	require.Equal(h, cursor, h.GetDeadLogCursor(group))
	for _, logged := range record.Segments {
		share := catalog.ShareReference{ID: logged.Record.Descriptor.ComputeID(), UploadEpoch: logged.Record.Descriptor.UploadEpoch}
		statement := h.ClassifyShares(&catalog.ClassifyRequest{Group: group, Shares: []catalog.ShareReference{share}})[0]
		require.Contains(h, []catalog.ShareState{catalog.ShareLive, catalog.ShareUnknown}, statement.State)
	}
}

func (h *harness) getLastLockRecord(copied copiedLockLog) *schema.LockRecord {
	record := new(schema.LockRecord)
	require.NoError(h, codec.Unmarshal(copied[slices.Max(slices.Collect(maps.Keys(copied)))], record))
	return record
}

// The servers of the abandoned history had not yet received its statements.
func TestRestoreErasesNothingBeforeTheLockSurvey(t *testing.T) {
	for _, elapsed := range []time.Duration{0, testRetention} {
		h := newLockHarness(t)
		h.commitKind("key", 2)
		id := catalog.GetTag(h.FindObject(testBucket, "key").Head)
		for range 2 * epochsPerWindow {
			h.advanceClock(testUploadExpiry)
		}
		copied := h.startAbandonedBackup(func() {
			h.requireCode(errcode.OK, makeVersionDelete("key", id))
			h.advanceClock(elapsed)
		}, func() { h.lockKey("key", 9*lockTestDay) })
		h.requireNoErasure(h.getLastLockRecord(copied))
		h.mergeLocks(copied)
		h.releaseLostShares()
		h.requireLockedVersion("key", id, 9*lockTestDay)
	}
}

// getLastLockRecordOfKey skips the entries of other keys, such as those that share the sources of a locked version.
func (h *harness) getLastLockRecordOfKey(copied copiedLockLog, key string) *schema.LockRecord {
	copied = maps.Clone(copied)
	for h.getLastLockRecord(copied).Key != key {
		delete(copied, slices.Max(slices.Collect(maps.Keys(copied))))
	}
	return h.getLastLockRecord(copied)
}

func TestBackupThatConflictsWithALockedVersionErasesNothing(t *testing.T) {
	for _, change := range []string{"purge", "partial erasure", "same last part", "purged original"} {
		t.Run(change, func(t *testing.T) {
			h := newLockHarness(t)
			upload, parts := h.createUpload("key"), []catalog.PartReference(nil)
			registerPart := func(number int) catalog.PartReference {
				part := h.newSegment(10)
				h.requireCode(errcode.OK, makeRegisterPart(upload, number, &part))
				return makePartReference(part.Record)
			}
			completeUpload := func(parts []catalog.PartReference) {
				h.requireCode(errcode.OK, catalog.Mutation{CompleteUpload: &catalog.CompleteUploadRequest{Upload: upload, Head: h.newSegment(0), Parts: parts}})
			}
			lockedKey, isCompleted := "key", true
			switch change {
			case "purged original":
				h.commitKind("key", 0)
			case "purge":
				h.commitKind("key", 2)
			case "partial erasure":
				h.commitKind("key", 3)
			default:
				parts, isCompleted = append(parts, registerPart(1), registerPart(2)), false
			}
			commonBackup := h.log
			copied := h.startAbandonedBackup(func() {
				switch change {
				case "partial erasure":
					h.requireCode(errcode.OK, makeVersionDelete("key", catalog.GetTag(h.FindObject(testBucket, "key").Head)))
					h.applyCommand(&commands.Command{Tick: new(testRetention)})
				case "same last part":
					completeUpload(parts[1:])
				default:
					h.requireCode(errcode.OK, makePurge("key", false))
				}
			}, func() {
				if !isCompleted {
					completeUpload(parts)
				} else if change == "purged original" {
					h.requireCode(errcode.OK, h.makeCopy("key", "copy", false))
					lockedKey = "copy"
				}
				h.lockKey(lockedKey, 9*lockTestDay)
			})
			record := h.getLastLockRecordOfKey(copied, lockedKey)
			require.ErrorContains(t, h.tryMergeLocks(copied), fmt.Sprintf("%x of %q", catalog.GetTag(record.Object.Head), lockedKey))
			h.requireNoErasure(record)
			h.requireCode(errcode.Unavailable, catalog.Mutation{ReleaseLostShares: new(catalog.Empty)})

			h.restoreLog(commonBackup)
			h.mergeLocks(copied)
			h.releaseLostShares()
			h.advanceTimes(testUploadExpiry)
			h.advanceTimes(testRetention)
			require.NotNil(t, h.findVersionRecord(lockedKey, catalog.GetTag(record.Object.Head)))
			for _, logged := range record.Segments {
				require.NotNil(t, h.FindSegment(logged.Record.Descriptor.ComputeID()))
			}
		})
	}
}

func TestLockedVersionSharesItsSourcesWithTheOwnersOfAnotherHistory(t *testing.T) {
	for _, change := range []string{"replaced part", "fewer parts", "more parts"} {
		for _, isOtherDeletedFirst := range []bool{true, false} {
			h := newLockHarness(t)
			upload := h.createUpload("key")
			registerPart := func(number int) catalog.PartReference {
				part := h.newSegment(10)
				h.requireCode(errcode.OK, makeRegisterPart(upload, number, &part))
				return makePartReference(part.Record)
			}
			completeUpload := func(parts ...catalog.PartReference) catalog.Tag {
				request := &catalog.CompleteUploadRequest{Upload: upload, Head: h.newSegment(0), Parts: parts}
				return h.requireCode(errcode.OK, catalog.Mutation{CompleteUpload: request}).Version.ID
			}
			first := registerPart(1)
			second := registerPart(2)
			var lockedID, otherID catalog.Tag
			h.restoreAbandonedBackup(func() {
				switch change {
				case "replaced part":
					otherID = completeUpload(registerPart(1))
				case "fewer parts":
					otherID = completeUpload(first)
				default:
					otherID = completeUpload(first, second, registerPart(3))
				}
			}, func() {
				lockedID = completeUpload(first, second)
				h.lockKey("key", 9*lockTestDay)
			})
			if isOtherDeletedFirst {
				h.requireCode(errcode.OK, makeVersionDelete("key", otherID))
				h.requireLockedVersion("key", lockedID, 9*lockTestDay)
			} else {
				h.advanceTimes(9 * lockTestDay)
				h.requireCode(errcode.OK, makeVersionDelete("key", lockedID))
				h.advanceTimes(testRetention)
				for id := range h.ScanListedSegments(h.findVersionRecord("key", otherID).PartList) {
					require.NotNil(t, h.FindSegment(id), change)
				}
				h.purgeLockedKey("key")
				h.requireNoSegments()
			}
			require.Zero(t, h.countRecords(schema.TableExtraOwners), change)
		}
	}
}

func TestRestoreKeepsALockedVersionThatTheBackupIsPurging(t *testing.T) {
	for _, kind := range []string{"plain", "shared", "upload"} {
		h := newLockHarness(t)
		upload := h.createUpload("key")
		part := h.newSegment(10)
		h.requireCode(errcode.OK, makeRegisterPart(upload, 1, &part))
		h.commitKind("original", 2)
		if kind == "shared" {
			h.requireCode(errcode.OK, h.makeCopy("original", "key", true))
		} else {
			h.purgeLockedKey("original")
			h.commitKind("key", 0)
		}
		var id catalog.Tag
		h.restoreAbandonedBackup(func() { h.purgeLockedKey("key") }, func() {
			if kind == "upload" {
				request := &catalog.CompleteUploadRequest{Upload: upload, Head: h.newSegment(0), Parts: []catalog.PartReference{makePartReference(part.Record)}}
				h.requireCode(errcode.OK, catalog.Mutation{CompleteUpload: request})
			}
			id = h.lockKey("key", 9*lockTestDay)
		})
		h.purgeLockedKey("original")
		h.requireLockedVersion("key", id, 9*lockTestDay)
	}
}

func TestKnownBugBackupWithAnotherCompletionOfALockedUploadIsRefused(t *testing.T) {
	h := newLockHarness(t)
	upload := h.createUpload("key")
	var parts []catalog.PartReference
	for number := range 2 {
		part := h.newSegment(10)
		h.requireCode(errcode.OK, makeRegisterPart(upload, number+1, &part))
		parts = append(parts, makePartReference(part.Record))
	}
	completeUpload := func(parts []catalog.PartReference) {
		h.requireCode(errcode.OK, catalog.Mutation{CompleteUpload: &catalog.CompleteUploadRequest{Upload: upload, Head: h.newSegment(0), Parts: parts}})
	}
	err := h.tryMergeLocks(h.startAbandonedBackup(func() { completeUpload(parts[1:]) }, func() {
		completeUpload(parts)
		h.lockKey("key", lockTestDay)
	}))
	knownbug.ExpectFailure(t, func(t assert.TestingT) { assert.NoError(t, err) })
}

func TestRestoredVersionsHaveTheOrderOfTheirWrites(t *testing.T) {
	for _, isDeleted := range []bool{false, true} {
		h := newLockHarness(t)
		commitVersion := func() catalog.Tag { return catalog.GetTag(h.commitKey("key", 1).Descriptor.ComputeID()) }
		expected := []catalog.Tag{commitVersion()}
		backup := h.log
		for range 4 {
			expected = slices.Insert(expected, 0, commitVersion())
		}
		if isDeleted {
			h.requireCode(errcode.OK, makeDelete("key"))
		}
		for _, index := range []int{0, 2, 3, 1} {
			h.setLegalHold("key", &expected[index], true)
		}
		copied := copiedLockLog{}
		h.copyLockLog(copied)
		h.restoreLog(backup)
		h.mergeLocks(copied)

		var actual []catalog.Tag
		var nextStartTime catalog.Timestamp
		for entry := range h.ScanEntriesAbove(testBucket, "key", 0) {
			if entry.Object != nil {
				actual = append(actual, catalog.GetTag(entry.Object.Head))
				require.Equal(t, nextStartTime, entry.ReplacedAt)
			}
			nextStartTime = entry.GetStartTime()
		}
		require.Equal(t, expected, actual)
		require.Equal(t, isDeleted, h.FindObject(testBucket, "key") == nil)
	}
}

func TestRewrittenAndLockedVersionOfADeletedKeyIsNotCurrentAfterARestore(t *testing.T) {
	h := newLockHarness(t)
	id := catalog.GetTag(h.commitKey("key", 1).Descriptor.ComputeID())
	h.requireCode(errcode.OK, makeDelete("key"))
	backup := h.log
	rewrite := makeCommit("key", h.newSegment(1))
	rewrite.Commit.Condition = catalog.Condition{IfMatch: &id, IsRewrite: true}
	rewrittenID := h.requireCode(errcode.OK, rewrite).Version.ID
	h.setLegalHold("key", &rewrittenID, true)
	copied := copiedLockLog{}
	h.copyLockLog(copied)
	h.restoreLog(backup)
	h.mergeLocks(copied)
	require.NotNil(t, h.FindLatestEntry(testBucket, "key").Marker)
	require.True(t, h.findVersionRecord("key", rewrittenID).Lock.HasLegalHold)
}

func TestRestoreDoesNotReviveTheRetentionOfADeletedBucket(t *testing.T) {
	h := newLockHarness(t)
	backup := h.log
	h.configureBucket(catalog.ConfigureBucketRequest{DefaultRetention: &objectlock.DefaultRetention{Mode: objectlock.Compliance, YearCount: 10}})
	copied := copiedLockLog{}
	h.copyLockLog(copied)
	h.requireCode(errcode.OK, catalog.Mutation{DeleteBucket: &catalog.BucketReference{Name: testBucket}})
	h.copyLockLog(copied)
	h.restoreLog(backup)
	h.mergeLocks(copied)
	h.commitKey("key", 1)
	require.Zero(t, h.FindObject(testBucket, "key").Lock)
}

func TestFirstLockOfAVersionFromBeforeFormat5IsLogged(t *testing.T) {
	for _, isLockedInFormat5 := range []bool{false, true} {
		h := newLockHarness(t)
		record := h.commitKey("key", 1)
		// Such a version has the short stored form.
		require.NoError(t, h.database.Set(schema.MakeObjectKey(testBucket, "key"), codec.Marshal(schema.NewObjectRecord(&record)), pebble.NoSync))
		if isLockedInFormat5 {
			h.machine.applied.Cluster.Map.CatalogFormat = 5
		}
		h.setLegalHold("key", nil, true)
		h.applyCommand(commands.NewInitializeCommand(&commands.Initialization{ClusterID: 1, FormatVersion: schema.FormatVersion}))
		h.advanceClock(time.Second)
		copied := copiedLockLog{}
		h.copyLockLog(copied)
		require.True(t, h.getLastLockRecord(copied).Object.Lock.HasLegalHold)
	}
}

func TestRestoreCountsADiskThatJoinedAndLeftAfterItsBackup(t *testing.T) {
	m := newFeatureModel(t, 0)
	placement := m.getMap().FindPlacement(m.commitKey("key", 1).Placement)
	server := placement.ListServers(m.config)[0]
	backup := m.writeBackup()
	m.replaceDisk(server)
	disk := m.getMap().GetServer(server).Disk
	m.replaceDisk(server)
	m.restoreBackup(backup)
	require.Equal(t, &server, m.GetRetiredDisk(disk).Server)
	var history schema.PlacementHistory
	m.RequireRecord(schema.MakePlacementHistoryKey(placement.ID), &history)
	require.Contains(t, history.Disks, disk)
}

func TestRestoreKeepsARenamedFileWhoseOldNameAnEncodedCopyHasTaken(t *testing.T) {
	m := newFeatureModel(t, 1)
	m.commitKey("first", 1)
	encoded := m.commitKey("second", 1)
	m.observeStep()
	backup := m.writeBackup()
	m.requireCode(errcode.OK, m.makeCopy("first", "third", true))
	move := makeCommit("first", m.newSegment(1))
	move.Commit.Source = &catalog.CopySource{Bucket: testBucket, Key: "second", Version: catalog.GetTag(encoded.Descriptor.ComputeID()), Size: 1, IsMoved: true}
	m.requireCode(errcode.OK, move)
	m.observeStep()
	m.restoreBackup(backup)
	var keys []string
	for _, version := range m.listReadableVersions() {
		keys = append(keys, version.key)
	}
	require.Equal(t, []string{"first", "third"}, keys)
}

func TestPurgeOfAVersionWhoseHoldWasReleasedIsNoConflict(t *testing.T) {
	h := newLockHarness(t)
	h.commitKey("key", 1)
	copied := copiedLockLog{}
	maps.Copy(copied, h.startAbandonedBackup(func() { h.requireCode(errcode.OK, makePurge("key", false)) }, func() {
		h.setLegalHold("key", nil, true)
		h.copyLockLog(copied)
		h.setLegalHold("key", nil, false)
	}))
	h.mergeLocks(copied)
	require.Nil(t, h.FindObject(testBucket, "key"))
}

// Without a default retention, many versions are deleted or purged in one history and locked in another.
func TestEveryRestoreKeepsTheLockedVersionsOrIsRefused(t *testing.T) {
	refusalCount := 0
	for seed := range uint64(*lockSeedCount) {
		m := &lockModel{newLockHarness(t), rand.New(rand.NewPCG(seed, 2)), map[catalog.Tag]*lockedVersion{}}
		copied := copiedLockLog{}
		var backups [][][]byte
		for range 8 {
			firstIndex := len(m.log)
			for range 15 {
				m.configureBucket(catalog.ConfigureBucketRequest{DefaultRetention: new(objectlock.DefaultRetention)})
				m.runStep()
				m.copyLockLog(copied)
			}
			ancestor := m.log[:firstIndex+m.random.IntN(len(m.log)-firstIndex)]
			backups = append(backups, ancestor, m.log)
			if m.restoreLog(backups[m.random.IntN(len(backups))]); m.tryMergeLocks(copied) != nil {
				refusalCount++
				m.restoreLog(ancestor)
				m.mergeLocks(copied)
			}
			m.copyLockLog(copied)
			m.releaseLostShares()
			m.advanceTimes(testRetention)
			m.requireLockedVersions()
		}
		m.requireCompletePurge()
		require.NoError(t, m.Err)
	}
	require.NotZero(t, refusalCount)
}
