package state

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/objectlock"
	"github.com/tinmoor/coset/internal/catalog/state/commands"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/errcode"
)

// runWithVersioning runs test on a model that has a backup, once without versioning and once with it.
func runWithVersioning(t *testing.T, test func(m *featureModel)) {
	for seed, name := range []string{"versioned", "unversioned"} {
		t.Run(name, func(t *testing.T) {
			m := newFeatureModel(t, uint64(seed))
			m.writeBackup()
			m.commitKey("inbox", 10)
			test(m)
		})
	}
}

// commitEncodedCopy copies the key "inbox" to key with new segments.
func (m *featureModel) commitEncodedCopy(key string) {
	original := m.FindObject(testBucket, "inbox")
	mutation := makeCommit(key, m.newSegment(original.Size))
	mutation.Commit.Source = &catalog.CopySource{Bucket: testBucket, Key: "inbox", Version: catalog.GetTag(original.Head), Size: original.Size}
	m.requireCode(errcode.OK, mutation)
	m.observeStep()
}

func TestRestoreKeepsAKeyWhoseEncodedCopyWasOverwritten(t *testing.T) {
	for kind := range 3 {
		runWithVersioning(t, func(m *featureModel) {
			m.commitEncodedCopy("key")
			backup := m.writeBackup()
			for range 2 {
				m.commitKind("key", kind)
				m.observeStep()
			}
			expectedHead := m.FindObject(testBucket, "key").Head
			m.restoreBackup(backup)
			restored := m.FindObject(testBucket, "key")
			require.NotNil(m, restored)
			require.Equal(m, expectedHead, restored.Head)
			m.observeStep()
		})
	}
}

func TestRestoreKeepsAKeyWhoseEncodedCopyWasReplacedByAnUndelete(t *testing.T) {
	m := newFeatureModel(t, 0)
	m.writeBackup()
	m.commitKey("inbox", 10)
	m.commitKey("key", 10)
	expectedHead := m.FindObject(testBucket, "key").Head
	m.commitEncodedCopy("key")
	backup := m.writeBackup()
	m.requireCode(errcode.OK, catalog.Mutation{Undelete: &catalog.UndeleteRequest{Bucket: testBucket, Key: "key", Version: catalog.GetTag(expectedHead)}})
	m.observeStep()
	m.restoreBackup(backup)
	restored := m.FindObject(testBucket, "key")
	require.NotNil(m, restored)
	require.Equal(m, expectedHead, restored.Head)
}

// Each copy is the remaining one once, so the order of their heads does not matter.
func TestRestoreKeepsTheRemainingCopyOfADisplacedFileCurrent(t *testing.T) {
	const copyCount = 3
	for remainingIndex := range copyCount {
		runWithVersioning(t, func(m *featureModel) {
			m.commitKey("current", 10)
			backup := m.writeBackup()
			for index := range copyCount {
				m.requireCode(errcode.OK, m.makeCopy("current", fmt.Sprint("copy", index), index == copyCount-1))
			}
			m.commitEncodedCopy("current")
			for index := range copyCount {
				if index != remainingIndex {
					m.requireCode(errcode.OK, makeDelete(fmt.Sprint("copy", index)))
					m.observeStep()
				}
			}
			m.restoreBackup(backup)
			require.NotNil(m, m.FindObject(testBucket, fmt.Sprint("copy", remainingIndex)))
			m.observeStep()
		})
	}
}

func TestRestoreKeepsARenamedFileCurrentThatALockedVersionHasDisplaced(t *testing.T) {
	for _, hasDefaultRetention := range []bool{true, false} {
		m := newFeatureModel(t, 0)
		m.commitKey("current", 10)
		backup := m.writeBackup()
		m.requireCode(errcode.OK, m.makeCopy("current", "previous", true))
		if hasDefaultRetention {
			m.configureBucket(catalog.ConfigureBucketRequest{DefaultRetention: &objectlock.DefaultRetention{Mode: objectlock.Compliance, DayCount: 9}})
		}
		m.commitKey("current", 10)
		if !hasDefaultRetention {
			m.setLegalHold("current", nil, true)
		}
		m.observeStep()
		m.restoreBackup(backup)
		require.NotNil(m, m.FindObject(testBucket, "previous"))
		m.observeStep()
	}
}

func TestSecondRestoreKeepsThePurgeMarkerOfItsBackup(t *testing.T) {
	m := newFeatureModel(t, 0)
	older := m.writeBackup()
	m.commitKey("key", 10)
	for _, hasLegalHold := range []bool{true, false} {
		m.setLegalHold("key", nil, hasLegalHold)
		m.observeStep()
	}
	m.advanceTimes(time.Second)
	head := m.FindObject(testBucket, "key").Head
	m.purgeKey("key")
	m.observeStep()
	m.requireCode(errcode.OK, catalog.Mutation{ConfirmErasure: &catalog.ConfirmErasureRequest{
		Bucket: testBucket, Segments: []catalog.PurgedSegment{{Key: "key", ID: head}},
	}})
	require.False(m, m.IsPurged(testBucket, "key", head))
	newer := m.writeBackup()
	m.restoreBackup(older)
	m.restoreBackup(newer)
	bucket, err := m.GetBucketRecord(testBucket)
	require.NoError(m, err)
	require.NotNil(m, m.FindPurgeMarker(bucket, "key", catalog.PurgeMarker))
	require.Nil(m, m.FindObject(testBucket, "key"))
}

func TestRestoreKeepsARenamedFileCurrentAfterALoggedVersionWasPromoted(t *testing.T) {
	m := newFeatureModel(t, 0)
	m.commitKey("current", 10)
	m.setLegalHold("current", nil, true)
	renamed := m.commitKey("current", 10)
	m.observeStep()
	backup := m.writeBackup()
	m.requireCode(errcode.OK, m.makeCopy("current", "previous", true))
	m.requireCode(errcode.OK, makeVersionDelete("current", catalog.GetTag(renamed.Descriptor.ComputeID())))
	m.requireCode(errcode.OK, makeVersionDelete("current", m.FindLatestEntry(testBucket, "current").GetSummary().ID))
	require.NotNil(m, m.FindObject(testBucket, "current"))
	m.observeStep()
	m.restoreBackup(backup)
	require.NotNil(m, m.FindObject(testBucket, "previous"))
	m.observeStep()
}

func TestRestoreKeepsEveryFileThatWasRenamedFromOneKey(t *testing.T) {
	const fileCount, copyCount = 100, 3
	runWithVersioning(t, func(m *featureModel) {
		var backups []featureBackup
		for index := range fileCount {
			m.commitKey("current", 10)
			backups = append(backups, m.writeBackup())
			m.applyInBatch(copyCount, func(int) catalog.Mutation { return m.makeCopy("current", "scratch", false) })
			m.requireCode(errcode.OK, m.makeCopy("current", fmt.Sprint("renamed", index), true))
		}
		m.commitEncodedCopy("current")
		m.advanceClock(time.Second)
		m.observeStep()
		m.restoreBackup(backups[0])
		for index := range fileCount {
			require.NotNil(m, m.FindObject(testBucket, fmt.Sprint("renamed", index)), "file %d", index)
		}
		m.observeStep()
	})
}

func TestRestoreKeepsACopyThatWasNotCurrentWhenItsFileWasDisplaced(t *testing.T) {
	m := newFeatureModel(t, 0)
	m.commitKey("inbox", 10)
	m.commitKey("current", 10)
	backup := m.writeBackup()
	m.requireCode(errcode.OK, m.makeCopy("current", "first", true))
	id := catalog.GetTag(m.FindObject(testBucket, "first").Head)
	m.requireCode(errcode.OK, m.makeCopy("first", "second", true))
	m.commitEncodedCopy("current")
	m.requireCode(errcode.OK, catalog.Mutation{Undelete: &catalog.UndeleteRequest{Bucket: testBucket, Key: "first", Version: id}})
	m.requireCode(errcode.OK, makeDelete("second"))
	m.observeStep()
	m.restoreBackup(backup)
	require.NotNil(m, m.FindObject(testBucket, "first"))
	m.observeStep()
}

func TestRestoreKeepsAFileThatWasRenamedBeforeFormat6(t *testing.T) {
	m := newFeatureModel(t, 1)
	m.commitKey("inbox", 10)
	m.commitKey("current", 10)
	backup := m.writeBackup()
	m.machine.applied.Cluster.Map.CatalogFormat = 5
	m.requireCode(errcode.OK, m.makeCopy("current", "previous", true))
	m.applyCommand(commands.NewInitializeCommand(&commands.Initialization{ClusterID: 1, FormatVersion: schema.FormatVersion}))
	m.advanceClock(time.Second)
	m.commitEncodedCopy("current")
	m.restoreBackup(backup)
	require.NotNil(m, m.FindObject(testBucket, "previous"))
}

var renameSeedCount = flag.Int("rename-seeds", 16, "the number of seeds of TestRestoreKeepsFilesCurrentAcrossRandomRenames")

// runRenameSteps is runSteps with more renames and promotions, and with copies of kept versions.
func (m *featureModel) runRenameSteps(count int) {
	for range count {
		versions := m.listReadableVersions()
		if len(versions) == 0 {
			m.runSteps(1)
			continue
		}
		version := versions[m.random.IntN(len(versions))]
		switch m.random.IntN(8) {
		case 0, 1:
			m.renameVersion(version)
		case 2:
			m.commitCopy(version, m.makeVersionCopy(version.key, version.ObjectRecord, m.drawKey(), false))
		case 3:
			m.tryMutation(makeVersionDelete(version.key, m.FindLatestEntry(testBucket, version.key).GetSummary().ID))
			m.finishPurge()
		case 4:
			m.tryMutation(catalog.Mutation{Undelete: &catalog.UndeleteRequest{Bucket: testBucket, Key: version.key, Version: catalog.GetTag(version.Head)}})
		default:
			m.runSteps(1)
		}
		m.observeStep()
	}
}

func TestRestoreKeepsFilesCurrentAcrossRandomRenames(t *testing.T) {
	// These seeds have shown mistakes that the first ones miss.
	seeds := []uint64{90, 132, 162, 1216, 1334}
	for seed := range uint64(*renameSeedCount) {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			m := newFeatureModel(t, seed)
			m.writeBackup()
			m.runSteps(15)
			m.runRenameSteps(15)
			backup := m.writeBackup()
			m.runRenameSteps(30)
			lastVersions := m.listReadableVersions()
			m.restoreBackup(backup)
			m.requireRestoredFiles(backup, lastVersions)
			m.requireCurrentVersions(backup)
			m.requireRestoredLocks(lastVersions)
			m.deleteLostVersions()
			m.requireCode(errcode.OK, catalog.Mutation{ReleaseLostShares: new(catalog.Empty)})
			m.requireCompleteErasure()
		})
	}
}

func TestDisplacementOfManyReferencesContinuesInTasks(t *testing.T) {
	const fileCount, copyCount = 30, 60
	m := newFeatureModel(t, 1)
	m.commitKey("inbox", 10)
	backup := m.writeBackup()
	for index := range fileCount {
		m.commitKey("current", 10)
		m.applyInBatch(copyCount, func(int) catalog.Mutation { return m.makeCopy("current", "scratch", false) })
		m.requireCode(errcode.OK, m.makeCopy("current", fmt.Sprint("renamed", index), true))
	}
	m.commitEncodedCopy("current")
	require.Less(t, m.countRecords(schema.TableDisplacedFile), fileCount)
	m.requireBoundedTicks(pageWork, time.Second)
	require.Zero(t, m.countRecords(schema.TableSharedFile))
	m.requireBoundedMutations(smallWork, makeCommit("current", m.newSegment(10)))
	m.observeStep()
	m.restoreBackup(backup)
	for index := range fileCount {
		require.NotNil(t, m.FindObject(testBucket, fmt.Sprint("renamed", index)), "file %d", index)
	}
}
