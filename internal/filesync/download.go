package filesync

import (
	"context"
	"fmt"
	"io"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/localfs"
	"github.com/tinmoor/coset/internal/metadata"
	"github.com/tinmoor/coset/internal/objectpath"
)

// Download is a started read of a range of an object. The caller closes it.
type Download struct {
	object   *coset.PinnedVersion
	reader   *coset.Reader
	length   int64
	metadata coset.Metadata
	progress *Progress
}

// StartDownload returns once the metadata has arrived, which shares the round trip of the first bytes.
func StartDownload(ctx context.Context, object *coset.PinnedVersion, offset, length int64, progress *Progress) (_ *Download, err error) {
	d := &Download{object: object, length: length, progress: progress}
	if d.reader, err = object.NewRangeReader(ctx, offset, length); err != nil {
		return nil, err
	}
	if d.metadata, err = object.ReadMetadata(ctx); err != nil {
		_ = d.reader.Close()
		return nil, d.wrapError(err)
	}
	return d, nil
}

func (d *Download) wrapError(err error) error {
	return fmt.Errorf("get %s: %w", objectpath.Path{Bucket: d.object.GetInfo().Bucket, Key: d.object.GetInfo().Key}, err)
}

func (d *Download) GetAttributes() localfs.FileAttributes {
	return localfs.FileAttributes{Mode: metadata.ParseMode(d.metadata)}
}

func (d *Download) CopyTo(output io.Writer) error {
	if d.length > smallFileSize {
		localfs.PreallocateOutput(output, d.length)
	}
	if _, err := d.reader.WriteTo(progressWriter{output, d.progress}); err != nil {
		return d.wrapError(err)
	}
	return nil
}

// CopyObject writes object from offset to its end.
func CopyObject(ctx context.Context, object *coset.PinnedVersion, offset int64, output io.Writer, progress *Progress) error {
	download, err := StartDownload(ctx, object, offset, object.GetInfo().Size-offset, progress)
	if err != nil {
		return err
	}
	defer download.Close()
	return download.CopyTo(output)
}

// DownloadObject replaces target with all of object.
func DownloadObject(ctx context.Context, object *coset.PinnedVersion, target localfs.Destination, progress *Progress) error {
	download, err := StartDownload(ctx, object, 0, object.GetInfo().Size, progress)
	if err != nil {
		return err
	}
	defer download.Close()
	return localfs.ReplaceFile(target, download.GetAttributes(), download.CopyTo)
}

func (d *Download) Close() { _ = d.reader.Close() }
