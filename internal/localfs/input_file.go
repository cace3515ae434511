// Package localfs reads local files that may change, and replaces local files atomically.
package localfs

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"time"

	"github.com/tinmoor/coset/internal/wait"
)

const (
	// minUnchangedDuration is how long a file that a process may have open for writing must stay unchanged before it is stored.
	minUnchangedDuration = 2 * time.Second
	// These bound the time during which two changes can get the same change time: a tick of the kernel's clock, or the
	// precision of a file system such as Lustre.
	fineChangeTimeInterval   = 20 * time.Millisecond
	coarseChangeTimeInterval = 2 * time.Second
)

var (
	ErrFileChanged    = errors.New("the file changed while it was being stored; store it again when its writer has finished")
	ErrOpenForWriting = errors.New("a process has the file open for writing; repeat the command when its writer has finished")
	errWriterUnknown  = errors.New("the file was modified recently and may be open for writing, which cannot be detected for another " +
		"user's file or on a network file system; repeat the command 15 minutes after its last write, or pass --min-age 0 if it is complete")
)

// writerState says whether a process has a file open for writing.
type writerState int

const (
	writerUnknown writerState = iota
	writerAbsent
	writerPresent
)

// getWriterState is detectWriter. Tests replace it, because another user's file needs privileges.
var getWriterState = detectWriter

// InputFile is a regular file whose reads fail once its size, modification time or change time has changed.
type InputFile struct {
	File *os.File
	Info fs.FileInfo
	// ChangeStamp and ChangedAt are the results of getChangeState. An empty stamp is not checked.
	ChangeStamp string
	ChangedAt   time.Time
}

// NewInputFile returns nil if source is not a regular file.
func NewInputFile(source io.Reader) *InputFile {
	if file, isFile := source.(*os.File); isFile {
		if info, err := file.Stat(); err == nil && info.Mode().IsRegular() {
			stamp, changedAt := getChangeState(file)
			return &InputFile{file, info, stamp, changedAt}
		}
	}
	return nil
}

// RequireNoWriter refuses a file of a tree that is open for writing, however long its writer pauses. If that is unknown, it
// refuses a file that was modified within quietPeriod.
func (f *InputFile) RequireNoWriter(quietPeriod time.Duration) error {
	switch state := getWriterState(f.File); {
	case state == writerPresent:
		return &fs.PathError{Op: "skip", Path: f.File.Name(), Err: ErrOpenForWriting}
	case state == writerUnknown && quietPeriod > 0 && f.getWriteAge() < quietPeriod:
		return &fs.PathError{Op: "skip", Path: f.File.Name(), Err: errWriterUnknown}
	}
	return nil
}

// getWriteAge returns the time since the last write. The change time bounds a modification time that was set to the future.
func (f *InputFile) getWriteAge() time.Duration {
	return max(time.Since(f.Info.ModTime()), time.Since(f.ChangedAt))
}

// getChangeTimeInterval returns the time after which a file system that gave ChangedAt gives a later change time.
func getChangeTimeInterval(changedAt time.Time) time.Duration {
	if changedAt.Nanosecond()%int(10*time.Millisecond) == 0 {
		return coarseChangeTimeInterval
	}
	return fineChangeTimeInterval
}

// WaitForWriter waits until any further change gets a new change time. Unless the file has no writer, it waits long enough
// to detect one that appends less often than an upload takes. The caller of put may itself hold the named file open.
func (f *InputFile) WaitForWriter(ctx context.Context) error {
	duration := minUnchangedDuration
	if getWriterState(f.File) == writerAbsent {
		duration = getChangeTimeInterval(f.ChangedAt)
	}
	remaining := duration - min(time.Since(f.Info.ModTime()).Abs(), time.Since(f.ChangedAt).Abs())
	if remaining <= 0 {
		return nil
	}
	if err := wait.Sleep(ctx, remaining); err != nil {
		return err
	}
	return f.CheckUnchanged()
}

// NeedsSecondRead reports whether the contents may change while CheckUnchanged passes, as by a write to a shared mapping.
func (f *InputFile) NeedsSecondRead() bool {
	return getWriterState(f.File) != writerAbsent || !hasReliableChangeTime(f.File)
}

func (f *InputFile) CheckUnchanged() error {
	current, err := f.File.Stat()
	stamp := f.ChangeStamp
	if stamp != "" {
		stamp, _ = getChangeState(f.File)
	}
	if err == nil && (current.Size() != f.Info.Size() || !current.ModTime().Equal(f.Info.ModTime()) || stamp != f.ChangeStamp) {
		return f.newChangeError()
	}
	return err
}

func (f *InputFile) newChangeError() error {
	return &fs.PathError{Op: "read", Path: f.File.Name(), Err: ErrFileChanged}
}

// checkRead takes the results of a read, and returns them if the file is unchanged after it.
func (f *InputFile) checkRead(count int, err error) (int, error) {
	if changeErr := f.CheckUnchanged(); changeErr != nil {
		return 0, changeErr
	}
	return count, err
}

func (f *InputFile) Read(data []byte) (int, error) { return f.checkRead(f.File.Read(data)) }

func (f *InputFile) ReadAt(data []byte, offset int64) (int, error) {
	return f.checkRead(f.File.ReadAt(data, offset))
}

func (f *InputFile) Seek(offset int64, whence int) (int64, error) { return f.File.Seek(offset, whence) }
