package accesslog

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
)

// The access log has one record per request, which holds its result. Until then a provisional record waits in a file of its own,
// which the next gateway appends to the log if this one is killed.

// getRunningDirectory is hidden from the patterns of rotation scripts.
func (l *File) getRunningDirectory() string {
	return filepath.Join(filepath.Dir(l.path), "."+filepath.Base(l.path)+".running")
}

// saveProvisionalRecord logs only its first failure.
func (l *File) saveProvisionalRecord(ctx context.Context, requestID string, attributes []slog.Attr) {
	var record bytes.Buffer
	slog.New(slog.NewJSONHandler(&record, nil)).LogAttrs(ctx, slog.LevelInfo, accessMessage, attributes...)
	err := errors.Join(os.MkdirAll(l.getRunningDirectory(), 0o700), os.WriteFile(filepath.Join(l.getRunningDirectory(), requestID), record.Bytes(), 0o600))
	if err != nil && !l.hasProvisionalFailure.Swap(true) {
		l.logger.Error("the access log will lack the running requests if the gateway is killed", "path", l.path, "error", err)
	}
}

func (l *File) removeProvisionalRecord(requestID string) {
	_ = os.Remove(filepath.Join(l.getRunningDirectory(), requestID)) // A refused request has none.
}

// appendProvisionalRecords moves the provisional records to the log. A partial one belongs to a request that did not run.
func (l *File) appendProvisionalRecords() {
	entries, _ := os.ReadDir(l.getRunningDirectory()) // saveProvisionalRecord reports an unusable directory.
	for _, entry := range entries {
		record, err := os.ReadFile(filepath.Join(l.getRunningDirectory(), entry.Name()))
		if bytes.HasSuffix(record, []byte("\n")) {
			_, err = l.Write(record)
		}
		if err == nil {
			l.removeProvisionalRecord(entry.Name())
		} else if !errors.Is(err, fs.ErrNotExist) {
			l.logger.Error("a request of an earlier gateway does not reach the access log", "path", l.path, "error", err)
		}
	}
}
