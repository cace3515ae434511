package cli

import (
	"io"
	"os"
	"sync/atomic"
	"time"

	"github.com/schollz/progressbar/v3"
	"golang.org/x/term"
)

const (
	unknownSize      = -1
	progressInterval = 100 * time.Millisecond
)

// progress counts transferred bytes and, on a terminal, draws them as a bar.
type progress struct {
	byteCount atomic.Int64
	// stop erases the bar.
	stop func()
}

// startProgress draws nothing for a transfer that ends within progressInterval.
func startProgress(output io.Writer, description string, totalBytes int64) *progress {
	p := &progress{stop: func() {}}
	if file, isFile := output.(*os.File); !isFile || !term.IsTerminal(int(file.Fd())) || totalBytes == 0 {
		return p
	}
	bar := progressbar.NewOptions64(totalBytes, progressbar.OptionSetWriter(output), progressbar.OptionSetDescription(description),
		progressbar.OptionShowBytes(true), progressbar.OptionShowCount(), progressbar.OptionFullWidth(),
		progressbar.OptionSetSpinnerChangeInterval(0))
	stopping, stopped := make(chan struct{}), make(chan struct{})
	p.stop = func() {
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
	progress *progress
}

func (w progressWriter) Write(data []byte) (int, error) {
	count, err := w.Writer.Write(data)
	w.progress.byteCount.Add(int64(count))
	return count, err
}

// progressReader counts the bytes read through it.
type progressReader struct {
	io.Reader
	progress *progress
}

func (r progressReader) Read(data []byte) (int, error) {
	count, err := r.Reader.Read(data)
	r.progress.byteCount.Add(int64(count))
	return count, err
}

// progressFile is a progressReader that can seek, and then takes back what is read again.
type progressFile struct {
	progressReader
	file *os.File
}

func (f progressFile) Seek(offset int64, whence int) (int64, error) {
	previous, _ := f.file.Seek(0, io.SeekCurrent)
	position, err := f.file.Seek(offset, whence)
	if err == nil {
		f.progress.byteCount.Add(position - previous)
	}
	return position, err
}
