package store

import (
	"cmp"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/share/store/quarantine"
)

var writesFixture = flag.Bool("write-fixture", false, "write the directories of testdata that do not exist")

// Each fixture has two logs. The first has the seeds 0 to 3, and a summary in format 2 or an index in format 3. The share
// of seed 1 is deleted, and those of 7 blocks have files. The released code wrote format 2.
const (
	fixtureInlineLength = segment.KeyBlockSize + 6*segment.BlockSize
	deletedFixtureSeed  = 1
	firstNewestLogSeed  = 4
)

func listFixtureShares() (shares []testShare) {
	for seed, blockCount := range []int{6, 6, 6, 7, 1, 7, 1} {
		shares = append(shares, newShare(seed, segment.KeyBlockSize+blockCount*segment.BlockSize))
	}
	return shares
}

func copyUnconvertedFixture(t *testing.T, version int) string {
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS(fmt.Sprintf("testdata/format%d", version))))
	return directory
}

func copyFixture(t *testing.T, version int) string {
	directory := copyUnconvertedFixture(t, version)
	require.NoError(t, ConvertFormat(vfs.Default, directory))
	summaries, _ := filepath.Glob(filepath.Join(directory, summaryPrefix+"*"))
	require.Empty(t, summaries)
	return directory
}

func findFile(t *testing.T, directory, pattern string) string {
	paths, err := filepath.Glob(filepath.Join(directory, pattern))
	require.NoError(t, err)
	require.Len(t, paths, 1)
	return paths[0]
}

func requireFixtureShares(t *testing.T, store *Store, lostSeeds ...int) {
	shares := listFixtureShares()
	require.Len(t, store.ListIDs(), len(shares)-1-len(lostSeeds))
	require.EqualValues(t, len(store.ListIDs()), store.GetUsage().ShareCount)
	for seed, share := range shares {
		if seed != deletedFixtureSeed && !slices.Contains(lostSeeds, seed) {
			share.requireReadable(t, store)
		}
	}
}

func TestEveryReleasedFormatOpens(t *testing.T) {
	writeFixture(t, fmt.Sprintf("testdata/format%d", previousFormatVersion), func(*Store) {})
	for version := oldestFormatVersion; version <= previousFormatVersion; version++ {
		directory := copyFixture(t, version)
		marker := filepath.Base(findFile(t, fmt.Sprintf("testdata/format%d", version), "format-*"))
		for range 2 {
			store, err := Open(newOptions(vfs.Default, directory))
			require.NoError(t, err)
			require.Equal(t, fmt.Sprintf(markerNameFormat, version, uint64(store.GetDiskID())), marker, "the disk keeps its ID")
			require.Equal(t, store.getMarkerPath(previousFormatVersion), findFile(t, directory, "format-*"))
			requireFixtureShares(t, store)
			require.EqualValues(t, 2*(version-oldestFormatVersion), store.GetUsage().UnverifiedCount)
			sealAllLogs(t, store)
			require.NoError(t, store.Close())
		}
	}
}

func TestConversionOfADamagedStoreKeepsTheIntactShares(t *testing.T) {
	for name, testCase := range map[string]struct {
		damage    func(logPath, summaryPath string) error
		lostSeeds []int
	}{
		"truncated summary": {damage: func(_, path string) error { return os.Truncate(path, 100) }},
		"truncated log":     {func(path, _ string) error { return os.Truncate(path, fixtureInlineLength*5/2) }, []int{2, 3}},
		"removed log":       {func(path, _ string) error { return os.Remove(path) }, []int{0, 2, 3}},
	} {
		t.Run(name, func(t *testing.T) {
			directory := copyUnconvertedFixture(t, oldestFormatVersion)
			require.NoError(t, testCase.damage(findFile(t, directory, "log-0000000001-*"), findFile(t, directory, summaryPrefix+"*")))
			require.NoError(t, ConvertFormat(vfs.Default, directory))
			store, err := Open(newOptions(vfs.Default, directory))
			require.NoError(t, err)
			defer store.Close()
			requireFixtureShares(t, store, testCase.lostSeeds...)
		})
	}
}

func TestOpenLeavesTheFirstReleasesDirectoryUnchanged(t *testing.T) {
	directory := copyUnconvertedFixture(t, oldestFormatVersion)
	expected := takeSnapshot(t, vfs.Default, directory)
	_, err := Open(newOptions(vfs.Default, directory))
	require.ErrorIs(t, err, errcode.ErrConfig)
	require.ErrorContains(t, err, "coset migrate")
	actual := takeSnapshot(t, vfs.Default, directory)
	delete(expected, lockName)
	delete(actual, lockName)
	require.Equal(t, expected, actual)
}

// The released code wrote no trailers.
func TestShareFilesOfEarlierReleasesOutlastTheirRecordsOnceVerified(t *testing.T) {
	for version := oldestFormatVersion; version <= previousFormatVersion; version++ {
		directory := copyFixture(t, version)
		reopenWithout := func(patterns ...string) *Store {
			removeFiles(t, directory, patterns...)
			store, err := Open(newOptions(vfs.Default, directory))
			require.NoError(t, err)
			require.NoError(t, store.Compact())
			return store
		}
		store := reopenWithout(indexName)
		requireFixtureShares(t, store)
		for _, id := range store.ListIDs() {
			require.NoError(t, store.Verify(id, func(int) error { return nil }))
		}
		require.NoError(t, store.Close())

		store = reopenWithout(indexName, "log-*")
		requireFixtureShares(t, store, 0, 2, 4, 6)
		require.NoError(t, store.Close())
	}
}

// The extended fixture also has trailers, the index's stamps and commit numbers, a tombstone and quarantined shares.
func TestOptionalFilesOfFormat3Open(t *testing.T) {
	const deadSeed, smallSeed, largeSeed = 4, 0, 3
	shares, fixtureDirectory := listFixtureShares(), fmt.Sprintf("testdata/format%d-extended", previousFormatVersion)
	writeFixture(t, fixtureDirectory, func(store *Store) {
		require.NoError(t, store.Erase(Erasure{Dead: []segment.ID{shares[deadSeed].id}}))
		require.NoError(t, store.Quarantine(quarantine.Unknown, shares[smallSeed].id, shares[largeSeed].id))
	})
	for _, testCase := range []struct {
		removedPatterns []string
		lostSeeds       []int
	}{{nil, []int{deadSeed}}, {[]string{indexName, "log-*"}, []int{deadSeed, 2, 6}}} {
		directory := t.TempDir()
		require.NoError(t, os.CopyFS(directory, os.DirFS(fixtureDirectory)))
		removeFiles(t, directory, testCase.removedPatterns...)
		store, err := Open(newOptions(vfs.Default, directory))
		require.NoError(t, err)
		require.True(t, store.IsDead(shares[deadSeed].id))
		require.Len(t, store.ListQuarantined(), 2)
		for _, share := range store.ListQuarantined() {
			require.NoError(t, store.Restore(share))
		}
		requireFixtureShares(t, store, testCase.lostSeeds...)
		require.NoError(t, store.Close())
	}
}

func removeFiles(t *testing.T, directory string, patterns ...string) {
	for _, pattern := range patterns {
		paths, _ := filepath.Glob(filepath.Join(directory, pattern))
		for _, path := range paths {
			require.NoError(t, os.RemoveAll(path))
		}
	}
}

// writeFixture does nothing without the flag, or if directory exists. It calls finish before it closes the store.
func writeFixture(t *testing.T, directory string, finish func(*Store)) {
	if _, err := os.Stat(directory); !*writesFixture || err == nil {
		return
	}
	options := newOptions(vfs.Default, directory)
	options.InlineLength = fixtureInlineLength
	store, err := Open(options)
	require.NoError(t, err)
	for seed, share := range listFixtureShares() {
		if seed == firstNewestLogSeed {
			sealAllLogs(t, store)
		}
		share.requireRepaired(t, store, map[int]RepairMode{2: Unverified, 5: Unverified}[seed])
	}
	require.NoError(t, store.Delete(listFixtureShares()[deletedFixtureSeed].id))
	finish(store)
	require.NoError(t, store.Close())
}

func TestOpenRecoversFromDamageToSealedLogsAndTheirIndex(t *testing.T) {
	for name, testCase := range map[string]struct {
		damage    func(t *testing.T, directory string) error
		lostSeeds []int
	}{
		"removed index": {damage: func(_ *testing.T, directory string) error { return os.RemoveAll(filepath.Join(directory, indexName)) }},
		"corrupt manifest": {damage: func(t *testing.T, directory string) error {
			return os.WriteFile(findFile(t, directory, indexName+"/MANIFEST-*"), []byte("not a manifest of any version"), 0o600)
		}},
		"truncated log": {func(t *testing.T, directory string) error {
			return os.Truncate(findFile(t, directory, "log-0000000001-*"), fixtureInlineLength*5/2)
		}, []int{2}},
		"removed log": {func(t *testing.T, directory string) error {
			return os.Remove(findFile(t, directory, "log-0000000001-*"))
		}, []int{0, 2}},
		"removed share files": {func(_ *testing.T, directory string) error {
			paths, _ := filepath.Glob(filepath.Join(directory, "share-*"))
			return cmp.Or(os.Remove(paths[0]), os.Remove(paths[1]))
		}, []int{3, 5}},
	} {
		t.Run(name, func(t *testing.T) {
			directory := copyFixture(t, previousFormatVersion)
			require.NoError(t, testCase.damage(t, directory))
			store, err := Open(newOptions(vfs.Default, directory))
			require.NoError(t, err)
			defer store.Close()
			requireFixtureShares(t, store, testCase.lostSeeds...)
			require.NoError(t, store.Compact())
			requireFixtureShares(t, store, testCase.lostSeeds...)
		})
	}
}
