package store

import (
	"encoding/binary"
	"errors"
	"log/slog"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/coding/segment"
)

const (
	testDirectory  = "/data/shares"
	testShareIndex = 7
	smallLength    = segment.KeyBlockSize + 3*segment.BlockSize + 64
	mediumLength   = segment.KeyBlockSize + 300*segment.BlockSize + 16
	largeLength    = segment.KeyBlockSize + maxInlineLength + 16
)

func getTestCode() *mrlrc.Code {
	code, err := mrlrc.GetCode(mrlrc.Shape{ZoneCount: 5, GroupSize: 15}, 54, 12)
	if err != nil {
		panic(err)
	}
	return code
}

func newOptions(fs vfs.FS, directory string) Options {
	code := getTestCode()
	return Options{FS: fs, Directory: directory, Logger: slog.New(slog.DiscardHandler),
		VerifyBlocks: func(id segment.ID, _ int, offset int64, data []byte) error {
			return segment.VerifyBlocks(code, id, testShareIndex, offset, data)
		}}
}

func openStore(test testing.TB, fs vfs.FS) *Store {
	store, err := Open(newOptions(fs, testDirectory))
	require.NoError(test, err)
	test.Cleanup(func() { _ = store.closeIndex() })
	return store
}

// sealLogs closes the active log and moves all entries to the index on disk.
func sealLogs(store *Store) (err error) {
	store.appendMutex.Lock()
	store.closeActiveLog()
	store.appendMutex.Unlock()
	closed, _ := store.listUnsealedLogs()
	for _, log := range closed {
		err = errors.Join(err, store.sealLog(log))
	}
	return err
}

func sealAllLogs(test testing.TB, store *Store) { require.NoError(test, sealLogs(store)) }

func getEntry(test testing.TB, store *Store, id segment.ID) entry {
	found, err := store.requireEntry(id)
	require.NoError(test, err)
	return found
}

type testShare struct {
	descriptor segment.Descriptor
	id         segment.ID
	data       []byte
}

// newShare returns a share with valid fingerprints that seed determines.
func newShare(seed int, length int) testShare {
	random := rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8), byte(seed >> 16), byte(seed >> 24)})
	share := testShare{descriptor: segment.Descriptor{Writer: "lab", Bucket: "genomes", Dimension: 54, UploadEpoch: 1}, data: make([]byte, length)}
	_, _ = random.Read(share.descriptor.Nonce[:])
	_, _ = random.Read(share.data)
	share.id = share.descriptor.ComputeID()
	if err := segment.WriteFingerprints(getTestCode(), share.id, testShareIndex, 0, share.data); err != nil {
		panic(err)
	}
	return share
}

// scramble returns another share of the same segment, with valid fingerprints.
func (s testShare) scramble() testShare {
	s.data = newShare(-1-int(binary.LittleEndian.Uint16(s.id[:])), len(s.data)).data
	if err := segment.WriteFingerprints(getTestCode(), s.id, testShareIndex, 0, s.data); err != nil {
		panic(err)
	}
	return s
}

func (s testShare) requireRepaired(test testing.TB, store *Store, mode RepairMode) {
	isStored, err := store.WriteRepaired(s.descriptor, 0, s.data, int64(len(s.data)), mode)
	require.NoError(test, err)
	require.True(test, isStored)
}

func (s testShare) newWrite() RangeWrite {
	return RangeWrite{Descriptor: &s.descriptor, ShareLength: int64(len(s.data)), Data: s.data}
}

func (s testShare) write(store *Store) (bool, error) {
	return store.Write(s.descriptor, FromClient, 0, s.data, int64(len(s.data)))
}

func (s testShare) requireWritten(test testing.TB, store *Store) {
	isStored, err := s.write(store)
	require.NoError(test, err)
	require.True(test, isStored)
}

func (s testShare) requireReadable(test testing.TB, store *Store) {
	info, found := store.Stat(s.id)
	require.True(test, found)
	require.Equal(test, s.descriptor, info.Descriptor)
	require.EqualValues(test, len(s.data), info.Length)
	actual := make([]byte, len(s.data))
	require.NoError(test, store.ReadAt(s.id, actual, 0))
	require.Equal(test, s.data, actual)
}

// readAllFiles returns the contents of the store's files other than its index, concatenated.
func readAllFiles(test testing.TB, fs vfs.FS) (contents []byte) {
	names, err := fs.List(testDirectory)
	require.NoError(test, err)
	for _, name := range names {
		if name == indexName {
			continue
		}
		file, err := fs.Open(fs.PathJoin(testDirectory, name))
		require.NoError(test, err)
		status, err := file.Stat()
		require.NoError(test, err)
		data := make([]byte, status.Size())
		require.NoError(test, readFull(file, data, 0))
		require.NoError(test, file.Close())
		contents = append(contents, data...)
	}
	return contents
}

func flipBit(test testing.TB, fs vfs.FS, path string, offset int64) {
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(test, err)
	value := make([]byte, 1)
	require.NoError(test, readFull(file, value, offset))
	value[0] ^= 4
	_, err = file.WriteAt(value, offset)
	require.NoError(test, err)
	require.NoError(test, file.Close())
}
