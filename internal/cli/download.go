package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/tinmoor/coset"
)

// download is a started read of a range of an object. The caller closes reader.
type download struct {
	object   *coset.PinnedVersion
	reader   *coset.Reader
	length   int64
	metadata coset.Metadata
	progress *progress
}

// startDownload returns once the metadata has arrived, which shares the round trip of the first bytes.
func startDownload(ctx context.Context, object *coset.PinnedVersion, offset, length int64, progress *progress) (_ *download, err error) {
	d := &download{object: object, length: length, progress: progress}
	if d.reader, err = object.NewRangeReader(ctx, offset, length); err != nil {
		return nil, err
	}
	if d.metadata, err = object.ReadMetadata(ctx); err != nil {
		_ = d.reader.Close()
		return nil, d.wrapError(err)
	}
	return d, nil
}

func (d *download) wrapError(err error) error {
	return fmt.Errorf("get %s: %w", remotePath{d.object.GetInfo().Bucket, d.object.GetInfo().Key}, err)
}

func (d *download) getAttributes() fileAttributes { return fileAttributes{mode: parseMode(d.metadata)} }

func (d *download) writeTo(output io.Writer) error {
	if file, isFile := output.(*newFile); isFile && d.length > smallFileSize {
		preallocateFile(file.file, d.length)
	}
	if _, err := d.reader.WriteTo(progressWriter{output, d.progress}); err != nil {
		return d.wrapError(err)
	}
	return nil
}

// copyObject writes object from offset to its end.
func copyObject(ctx context.Context, object *coset.PinnedVersion, offset int64, output io.Writer, progress *progress) error {
	download, err := startDownload(ctx, object, offset, object.GetInfo().Size-offset, progress)
	if err != nil {
		return err
	}
	defer download.reader.Close()
	return download.writeTo(output)
}
