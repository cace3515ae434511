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

// minUnchangedDuration is how long a file that a process has open for writing must stay unchanged before it is stored.
const minUnchangedDuration = 2 * time.Second

var (
	errFileChanged    = errors.New("the file changed while it was being stored; store it again when its writer has finished")
	errOpenForWriting = errors.New("a process has the file open for writing; store it when its writer has finished")
)

// inputFile is a regular file whose reads fail once its size or modification time has changed.
type inputFile struct {
	file *os.File
	info fs.FileInfo
	// changeStamp, unless empty, is a result of getChangeState that must not change either.
	changeStamp string
}

// newInputFile returns nil if source is not a regular file.
func newInputFile(source io.Reader) *inputFile {
	if file, isFile := source.(*os.File); isFile {
		if info, err := file.Stat(); err == nil && info.Mode().IsRegular() {
			return &inputFile{file: file, info: info}
		}
	}
	return nil
}

// requireNoWriter refuses a file of a tree that is open for writing, however long its writer pauses.
func (f *inputFile) requireNoWriter() error {
	if isOpenForWriting(f.file) {
		return &fs.PathError{Op: "skip", Path: f.file.Name(), Err: errOpenForWriting}
	}
	return nil
}

// waitForWriter is for a file that the caller has named, and may itself hold open. It detects a writer that appends less
// often than an upload takes.
func (f *inputFile) waitForWriter(ctx context.Context) error {
	remaining := minUnchangedDuration - time.Since(f.info.ModTime()).Abs()
	if remaining <= 0 || !isOpenForWriting(f.file) {
		return nil
	}
	if err := wait.Sleep(ctx, remaining); err != nil {
		return err
	}
	return f.checkUnchanged()
}

func (f *inputFile) checkUnchanged() error {
	current, err := f.file.Stat()
	stamp := f.changeStamp
	if stamp != "" {
		stamp, _ = getChangeState(f.file)
	}
	if err == nil && (current.Size() != f.info.Size() || !current.ModTime().Equal(f.info.ModTime()) || stamp != f.changeStamp) {
		return &fs.PathError{Op: "read", Path: f.file.Name(), Err: errFileChanged}
	}
	return err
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
