package filesync

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"sync/atomic"
	"time"

	"github.com/schollz/progressbar/v3"
	"golang.org/x/term"

	"github.com/tinmoor/coset/internal/localfs"
)

const (
	smallFileSize    = 1 << 20
	UnknownSize      = -1
	progressInterval = 100 * time.Millisecond
)

// Progress counts transferred bytes and, on a terminal, draws them as a bar.
type Progress struct {
	byteCount atomic.Int64
	// Stop erases the bar.
	Stop func()
}

// StartProgress draws nothing for a transfer that ends within progressInterval.
func StartProgress(output io.Writer, description string, totalBytes int64) *Progress {
	p := &Progress{Stop: func() {}}
	if file, isFile := output.(*os.File); !isFile || !term.IsTerminal(int(file.Fd())) || totalBytes == 0 {
		return p
	}
	bar := progressbar.NewOptions64(totalBytes, progressbar.OptionSetWriter(output), progressbar.OptionSetDescription(description),
		progressbar.OptionShowBytes(true), progressbar.OptionShowCount(), progressbar.OptionFullWidth(),
		progressbar.OptionSetSpinnerChangeInterval(0))
	stopping, stopped := make(chan struct{}), make(chan struct{})
	p.Stop = func() {
		close(stopping)
		<-stopped
	}
	go func() {
		defer close(stopped)
		for {
			select {
			case <-time.After(progressInterval):
				_ = bar.Set64(p.byteCount.Load())
			case <-stopping:
				_ = bar.Clear()
				return
			}
		}
	}()
	return p
}

// progressWriter counts the bytes written through it.
type progressWriter struct {
	io.Writer
	progress *Progress
}

func (w progressWriter) Write(data []byte) (int, error) {
	count, err := w.Writer.Write(data)
	w.progress.byteCount.Add(int64(count))
	return count, err
}

// progressReader counts the bytes read through it.
type progressReader struct {
	io.Reader
	progress *Progress
	// isReading is set while a Read is in progress.
	isReading atomic.Bool
}

func (r *progressReader) Read(data []byte) (int, error) {
	r.isReading.Store(true)
	defer r.isReading.Store(false)
	count, err := r.Reader.Read(data)
	r.progress.byteCount.Add(int64(count))
	return count, err
}

// progressFile counts the bytes of a file up to the highest offset read, so that a retry counts nothing twice.
type progressFile struct {
	file      *localfs.InputFile
	progress  *Progress
	endOffset atomic.Int64
}

func (f *progressFile) ReadAt(data []byte, offset int64) (int, error) {
	count, err := f.file.ReadAt(data, offset)
	if errors.Is(err, io.EOF) {
		return count, &fs.PathError{Op: "read", Path: f.file.File.Name(), Err: errors.New("the file is shorter than its stated size")}
	}
	if previous, end := f.endOffset.Load(), offset+int64(count); end > previous && f.endOffset.CompareAndSwap(previous, end) {
		f.progress.byteCount.Add(end - previous)
	}
	return count, err
}

// wrapFile returns a reader of file that counts its bytes, and can still seek.
// A small file is counted at once, since its stated size may be wrong, as in /proc.
func (p *Progress) wrapFile(file *localfs.InputFile) (io.ReadSeeker, error) {
	offset, err := file.Seek(0, io.SeekCurrent)
	if size := file.Info.Size() - offset; size > smallFileSize {
		return io.NewSectionReader(&progressFile{file: file, progress: p}, offset, size), err
	}
	p.byteCount.Add(file.Info.Size())
	return file, err
}
