package state

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/objectlock"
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
