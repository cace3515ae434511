package state

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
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
