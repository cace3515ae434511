package storage_test

import (
	"bytes"
	"errors"
	"log/slog"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/consensus/storage"
)

func TestBackgroundErrorsReachTheLogAndDiskErrorsStopTheMember(t *testing.T) {
	var log bytes.Buffer
	var failures []error
	options := storage.NewPebbleOptions(vfs.NewMem(), slog.New(slog.NewTextHandler(&log, nil)), func(err error) { failures = append(failures, err) })
	options.EventListener.BackgroundError(errors.New("a compaction has failed"))
	options.EventListener.BackgroundError(syscall.EROFS)
	require.Regexp(t, `level=WARN .*a compaction has failed`, log.String())
	require.Equal(t, []error{syscall.EROFS}, failures)
}
