package accesslog

import (
	"errors"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
)

// File appends to whichever file has its path, so that a rotation needs no signal. It is safe for concurrent use.
type File struct {
	path                  string
	logger                *slog.Logger
	hasProvisionalFailure atomic.Bool

	mutex     sync.Mutex
	file      *os.File
	opened    os.FileInfo
	isFailing bool
}

// OpenFile opens or creates the file at path. logger receives the first error of each series of failed writes.
func OpenFile(path string, logger *slog.Logger) (*File, error) {
	log := &File{path: path, logger: logger}
	err := log.reopen()
	if err == nil {
		log.appendProvisionalRecords()
	}
	return log, err
}

// reopen keeps the previous file if it fails.
func (l *File) reopen() error {
	file, err := os.OpenFile(l.path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	_ = l.file.Close() // Writes are not buffered, and the first call has no file.
	l.file = file
	l.opened, err = file.Stat()
	return err
}

// Write implements io.Writer.
func (l *File) Write(record []byte) (int, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var reopenErr error
	if current, err := os.Stat(l.path); err != nil || !os.SameFile(current, l.opened) {
		reopenErr = l.reopen()
	}
	length, err := l.file.Write(record)
	failure := errors.Join(reopenErr, err)
	if failure != nil && !l.isFailing {
		l.logger.Error("records do not reach the access log", "path", l.path, "error", failure)
	}
	l.isFailing = failure != nil
	return length, err
}

// Close closes the file.
func (l *File) Close() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.file.Close()
}
