package cli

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
	errFileChanged    = errors.New("the file changed while it was being stored; store it again when its writer has finished")
	errOpenForWriting = errors.New("a process has the file open for writing; repeat the command when its writer has finished")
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

// inputFile is a regular file whose reads fail once its size, modification time or change time has changed.
type inputFile struct {
	file *os.File
	info fs.FileInfo
	// changeStamp and changedAt are the results of getChangeState. An empty stamp is not checked.
	changeStamp string
	changedAt   time.Time
}

// newInputFile returns nil if source is not a regular file.
func newInputFile(source io.Reader) *inputFile {
	if file, isFile := source.(*os.File); isFile {
		if info, err := file.Stat(); err == nil && info.Mode().IsRegular() {
			stamp, changedAt := getChangeState(file)
			return &inputFile{file, info, stamp, changedAt}
		}
	}
	return nil
}

// requireNoWriter refuses a file of a tree that is open for writing, however long its writer pauses. If that is unknown, it
// refuses a file that was modified within quietPeriod.
func (f *inputFile) requireNoWriter(quietPeriod time.Duration) error {
	switch state := getWriterState(f.file); {
	case state == writerPresent:
		return &fs.PathError{Op: "skip", Path: f.file.Name(), Err: errOpenForWriting}
	case state == writerUnknown && quietPeriod > 0 && f.getWriteAge() < quietPeriod:
		return &fs.PathError{Op: "skip", Path: f.file.Name(), Err: errWriterUnknown}
	}
	return nil
}

// getWriteAge returns the time since the last write. The change time bounds a modification time that was set to the future.
func (f *inputFile) getWriteAge() time.Duration {
	return max(time.Since(f.info.ModTime()), time.Since(f.changedAt))
}

// getChangeTimeInterval returns the time after which a file system that gave changedAt gives a later change time.
func getChangeTimeInterval(changedAt time.Time) time.Duration {
	if changedAt.Nanosecond()%int(10*time.Millisecond) == 0 {
		return coarseChangeTimeInterval
	}
	return fineChangeTimeInterval
}

// waitForWriter waits until any further change gets a new change time. Unless the file has no writer, it waits long enough
// to detect one that appends less often than an upload takes. The caller of put may itself hold the named file open.
func (f *inputFile) waitForWriter(ctx context.Context) error {
	duration := minUnchangedDuration
	if getWriterState(f.file) == writerAbsent {
		duration = getChangeTimeInterval(f.changedAt)
	}
	remaining := duration - min(time.Since(f.info.ModTime()).Abs(), time.Since(f.changedAt).Abs())
	if remaining <= 0 {
		return nil
	}
	if err := wait.Sleep(ctx, remaining); err != nil {
		return err
	}
	return f.checkUnchanged()
}

// needsSecondRead reports whether the contents may change while checkUnchanged passes, as by a write to a shared mapping.
func (f *inputFile) needsSecondRead() bool {
	return getWriterState(f.file) != writerAbsent || !hasReliableChangeTime(f.file)
}

func (f *inputFile) checkUnchanged() error {
	current, err := f.file.Stat()
	stamp := f.changeStamp
	if stamp != "" {
		stamp, _ = getChangeState(f.file)
	}
	if err == nil && (current.Size() != f.info.Size() || !current.ModTime().Equal(f.info.ModTime()) || stamp != f.changeStamp) {
		return f.newChangeError()
	}
	return err
}

func (f *inputFile) newChangeError() error {
	return &fs.PathError{Op: "read", Path: f.file.Name(), Err: errFileChanged}
}

// checkRead takes the results of a read, and returns them if the file is unchanged after it.
func (f *inputFile) checkRead(count int, err error) (int, error) {
	if changeErr := f.checkUnchanged(); changeErr != nil {
		return 0, changeErr
	}
	return count, err
}

func (f *inputFile) Read(data []byte) (int, error) { return f.checkRead(f.file.Read(data)) }

func (f *inputFile) ReadAt(data []byte, offset int64) (int, error) {
	return f.checkRead(f.file.ReadAt(data, offset))
}

func (f *inputFile) Seek(offset int64, whence int) (int64, error) { return f.file.Seek(offset, whence) }
