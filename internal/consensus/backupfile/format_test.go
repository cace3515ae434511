package backupfile

import (
	"bytes"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/consensus/storage"
	"github.com/tinmoor/coset/internal/errcode"
)

func FuzzReadBackup(f *testing.F) {
	var seed bytes.Buffer
	chunk := storage.AppendRecord(nil, []byte("key"), []byte("value"))
	require.NoError(f, Write(&seed, Header{FormatVersion: storage.FormatVersion},
		func(write func([]byte) error) error { return write(chunk) }))
	f.Add(seed.Bytes())
	f.Fuzz(func(t *testing.T, backup []byte) {
		builder, err := storage.NewDatabase(vfs.NewMem(), "catalog", storage.MaxMemTableSize, slog.New(slog.DiscardHandler), func(error) {}).NewTableBuilder()
		require.NoError(t, err)
		defer builder.Discard()
		reader, _, err := Open(bytes.NewReader(backup))
		if err == nil {
			err = reader.ReadChunks(builder.AddChunk)
		}
		if err != nil {
			require.ErrorIs(t, err, errcode.ErrInvalid)
		}
	})
}
