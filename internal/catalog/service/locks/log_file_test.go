package locks

import (
	"math"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog/objectlock"
)

const testEntryCount = 40

// appendEntries extends the file to testEntryCount entries, of which 8 fill a page.
func appendEntries(t *testing.T, file *logFile) {
	require.NoError(t, file.loadIndex())
	for sequence := file.end.sequence; sequence < testEntryCount; sequence++ {
		entries := []objectlock.LogEntry{makeEntry(sequence+1, strings.Repeat("k", objectlock.MaxPageSize/8))}
		require.NoError(t, file.appendPage(&objectlock.LogPage{LogRange: objectlock.LogRange{After: sequence, Through: sequence + 1}, Entries: entries}))
	}
}

func requireAllEntries(t *testing.T, file *logFile) {
	require.NoError(t, file.loadIndex())
	for after := range uint64(testEntryCount) {
		page, err := file.readPage(after)
		require.NoError(t, err)
		require.Len(t, page.Entries, int(min(8, testEntryCount-after)))
		require.Equal(t, after+1, page.Entries[0].Sequence)
		require.Equal(t, len(page.Entries) < 8, page.Through == math.MaxUint64)
	}
}

func TestLogFileOutlastsPowerLossAndEndsBeforeDamage(t *testing.T) {
	files := vfs.NewCrashableMem()
	appendEntries(t, &logFile{files: files, path: "/" + LogFileName})
	file := &logFile{files: files.CrashClone(vfs.CrashCloneCfg{}), path: "/" + LogFileName}
	requireAllEntries(t, file)

	damaged, err := file.files.OpenReadWrite(file.path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = damaged.WriteAt([]byte("x"), objectlock.MaxPageSize+objectlock.MaxPageSize/16)
	require.NoError(t, err)
	require.NoError(t, damaged.Close())
	_, err = file.readPage(8)
	require.ErrorContains(t, err, "damaged")
	require.NoError(t, file.loadIndex())
	require.EqualValues(t, 8, file.end.sequence)
	appendEntries(t, file)
	requireAllEntries(t, &logFile{files: file.files, path: file.path})
}
