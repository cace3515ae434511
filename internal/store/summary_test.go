package store

import (
	"bytes"
	"os"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// summarizedStore is a closed store on disk, with shares[:3] in a summarized log and shares[3] in the newest one.
type summarizedStore struct {
	directory, logPath, summaryPath string
	shares                          []testShare
}

func newSummarizedStore(t *testing.T) summarizedStore {
	s := summarizedStore{directory: t.TempDir()}
	store, _ := s.openAndCountReads(t)
	for seed := range 4 {
		if seed == 3 {
			s.logPath, s.summaryPath = store.activeLog.path, store.getSummaryPath(store.activeLog)
			store.activeLog = nil
		}
		s.shares = append(s.shares, newShare(seed, mediumLength))
		s.shares[seed].requireWritten(t, store)
	}
	require.NoError(t, store.WriteSummaries())
	require.NoFileExists(t, store.getSummaryPath(store.activeLog))
	require.NoError(t, store.Close())
	return s
}

// openAndCountReads also returns how often Open has read the summarized log.
func (s summarizedStore) openAndCountReads(t *testing.T) (*Store, int) {
	readCount := 0
	store, err := Open(newOptions(errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && operation.Path == s.logPath {
			readCount++
		}
		return nil
	})), s.directory))
	require.NoError(t, err)
	return store, readCount
}

func TestOpenUsesOnlyAValidSummary(t *testing.T) {
	for name, testCase := range map[string]struct {
		damage     func(*testing.T, summarizedStore)
		lostShares []int
	}{
		"intact":            {damage: func(*testing.T, summarizedStore) {}},
		"flipped bit":       {damage: func(t *testing.T, s summarizedStore) { flipBit(t, vfs.Default, s.summaryPath, summaryOffsetSize+1) }},
		"truncated summary": {damage: func(t *testing.T, s summarizedStore) { require.NoError(t, os.Truncate(s.summaryPath, 100)) }},
		"empty summary":     {damage: func(t *testing.T, s summarizedStore) { require.NoError(t, os.Truncate(s.summaryPath, 0)) }},
		"truncated log":     {func(t *testing.T, s summarizedStore) { require.NoError(t, os.Truncate(s.logPath, mediumLength*5/2)) }, []int{2}},
		"removed log":       {func(t *testing.T, s summarizedStore) { require.NoError(t, os.Remove(s.logPath)) }, []int{0, 1, 2}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSummarizedStore(t)
			testCase.damage(t, s)
			store, readCount := s.openAndCountReads(t)
			defer store.Close()
			require.Equal(t, name == "intact" || name == "removed log", readCount == 0)
			_, err := os.Stat(s.summaryPath)
			require.Equal(t, name == "intact", err == nil)
			require.Len(t, store.ListIDs(), len(s.shares)-len(testCase.lostShares))
			for index, share := range s.shares {
				if !slices.Contains(testCase.lostShares, index) {
					share.requireReadable(t, store)
				}
			}
		})
	}
}

func TestDeletionLeavesNoTraceInASummary(t *testing.T) {
	s := newSummarizedStore(t)
	store, _ := s.openAndCountReads(t)
	deleted := s.shares[1]
	require.NoError(t, store.Delete(deleted.id))
	require.NoFileExists(t, s.summaryPath)
	require.NoError(t, store.WriteSummaries())
	require.NoError(t, store.Close())
	for _, path := range []string{s.logPath, s.summaryPath} {
		contents, err := os.ReadFile(path)
		require.NoError(t, err)
		require.True(t, bytes.Contains(contents, s.shares[0].descriptor.Nonce[:]))
		for _, trace := range [][]byte{deleted.descriptor.Nonce[:], deleted.data[:32], deleted.data[mediumLength/2:][:32], deleted.data[mediumLength-32:]} {
			require.False(t, bytes.Contains(contents, trace))
		}
	}

	store, readCount := s.openAndCountReads(t)
	defer store.Close()
	require.Zero(t, readCount)
	require.Len(t, store.ListIDs(), 3)
	s.shares[0].requireReadable(t, store)
	s.shares[2].requireReadable(t, store)
}

func TestPowerLossDoesNotRestoreAnOutdatedSummary(t *testing.T) {
	fs := vfs.NewCrashableMem()
	store, deleted := openStore(t, fs), newShare(1, mediumLength)
	deleted.requireWritten(t, store)
	summaryPath := store.getSummaryPath(store.activeLog)
	store.activeLog = nil
	require.NoError(t, store.WriteSummaries())
	summary, err := fs.OpenReadWrite(summaryPath, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	require.NoError(t, summary.Sync())
	newShare(2, smallLength).requireWritten(t, store)

	require.NoError(t, store.Delete(deleted.id))
	require.NotContains(t, openStore(t, fs.CrashClone(vfs.CrashCloneCfg{})).ListIDs(), deleted.id)
}
