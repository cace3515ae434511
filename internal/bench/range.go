package bench

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"time"
)

// readRange verifies a range of the object's last version, whose write must have succeeded.
func (w *Workload) readRange(ctx context.Context, read operation, sample *Sample, startTime time.Time) error {
	version, _ := w.histories[read.object].findVersion(0, func(int) bool { return true })
	content := w.getContent(read.object, version)
	length := min(read.rangeSize, content.Size)
	offset := int64(read.rangePosition * float64(content.Size-length))
	body, err := read.store.GetRange(ctx, w.GetKey(read.object), offset, length)
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: an acknowledged object does not exist", ErrMismatch)
	} else if err != nil {
		return err
	}
	defer body.Close()
	reader := bufio.NewReader(body)
	if _, err := reader.Peek(1); err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	sample.FirstByte = time.Since(startTime)
	content.Size = offset + length
	if err := content.CheckReader(struct{ io.Reader }{reader}, offset); err != nil {
		return err
	}
	sample.Size = length
	return nil
}
