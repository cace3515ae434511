package cli

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/errcode"
)

const (
	// sourceName is the sealed metadata of a part that identifies the file and the part size.
	sourceName      = "sync-source"
	partConcurrency = 4
)

func (s *syncCommand) uploadTree(command *cobra.Command, directory string, target remotePath) error {
	if info, err := os.Stat(directory); err != nil || !info.IsDir() {
		return cmp.Or(err, errcode.New(errcode.Invalid, "%q is not a directory; use 'coset put' for one file", directory))
	}
	bucket, err := s.client.StatBucket(command.Context(), target.bucket)
	if err != nil {
		return err
	}
	return transferLocalTree(command, directory, target, func(ctx context.Context, path string, target remotePath, progress *progress) error {
		if strings.HasPrefix(filepath.Base(path), temporaryPrefix) {
			return nil
		}
		opened, err := os.Open(path)
		if err != nil {
			return err
		}
		defer opened.Close()
		file := newInputFile(opened)
		if file == nil {
			return errcode.New(errcode.Invalid, "%q is no longer a regular file, and was not stored", path)
		}
		isUnchanged, err := s.isStored(ctx, file, target, bucket.WriteOnce)
		if err == nil {
			err = s.copyIfChanged(isUnchanged, "upload", target, func() error { return s.uploadFile(ctx, file, target, progress) })
		}
		if err != nil {
			return fmt.Errorf("upload %.200s: %w", target, err)
		}
		return nil
	})
}

// isStored reports whether target has the file's size and time. It compares the contents instead of the
// time if another tool stored none, or if a write-once bucket cannot take a new one.
func (s *syncCommand) isStored(ctx context.Context, file *inputFile, target remotePath, isWriteOnce bool) (bool, error) {
	object, err := s.client.PinVersion(ctx, target.bucket, target.key, wholeObject)
	if errors.Is(err, coset.ErrNotFound) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	defer object.Close()
	if object.GetInfo().Size != file.info.Size() {
		return false, nil
	}
	metadata, err := object.ReadMetadata(ctx)
	storedTime := parseModificationTime(metadata)
	if isSame := isSameTime(file.info.ModTime(), storedTime); err != nil || isSame || !storedTime.IsZero() && !isWriteOnce {
		return isSame, err
	}
	comparison := &comparingWriter{expected: io.NewSectionReader(file, 0, file.info.Size())}
	if err = newDownload(ctx, object, 0, file.info.Size(), new(progress))(comparison); errors.Is(err, errContentsDiffer) {
		return false, nil
	}
	return err == nil, err
}

var errContentsDiffer = errors.New("the contents differ")

// comparingWriter fails with errContentsDiffer at the first write that differs from expected.
type comparingWriter struct {
	expected io.Reader
	buffer   []byte
}

func (w *comparingWriter) Write(data []byte) (int, error) {
	w.buffer = slices.Grow(w.buffer[:0], len(data))[:len(data)]
	if _, err := io.ReadFull(w.expected, w.buffer); err != nil {
		return 0, err
	}
	if !bytes.Equal(data, w.buffer) {
		return 0, errContentsDiffer
	}
	return len(data), nil
}

func (s *syncCommand) uploadFile(ctx context.Context, file *inputFile, target remotePath, progress *progress) error {
	metadata, size := coset.Metadata{modificationTimeName: formatModificationTime(file.info.ModTime())}, file.info.Size()
	if size <= 2*resumeSize {
		return (&putCommand{client: s.client, options: coset.PutOptions{Metadata: metadata}}).putRegularFile(ctx, file, target, progress)
	}
	if err := file.waitForWriter(ctx); err != nil {
		return err
	}
	partSize := max(resumeSize, size/coset.MaxPartNumber+1)
	source := coset.Metadata{sourceName: fmt.Sprintf("size=%d time=%s part_size=%d", size, metadata[modificationTimeName], partSize)}
	upload, stored, err := s.resumeUpload(ctx, target, metadata, source)
	if err != nil {
		return err
	}
	parts := make([]coset.PartInfo, (size+partSize-1)/partSize)
	group, partContext := errgroup.WithContext(ctx)
	group.SetLimit(partConcurrency)
	for index := range parts {
		offset := int64(index) * partSize
		group.Go(func() (err error) {
			input := io.NewSectionReader(file, offset, min(partSize, size-offset))
			if parts[index] = stored[index+1]; parts[index].Size != input.Size() {
				parts[index], err = s.client.PutPart(partContext, upload, index+1, input, coset.PartOptions{Metadata: source})
			}
			progress.byteCount.Add(input.Size())
			return err
		})
	}
	if err := cmp.Or(group.Wait(), file.checkUnchanged()); err != nil {
		return err
	}
	_, err = s.client.CompleteUpload(ctx, upload, parts, coset.CompleteOptions{})
	return err
}

// resumeUpload returns the unfinished upload of the same source with its parts by number, or a new upload.
// It aborts those that sync began for another state of the file.
func (s *syncCommand) resumeUpload(ctx context.Context, target remotePath, metadata, source coset.Metadata) (coset.Upload, map[int]coset.PartInfo, error) {
	// The uploads of the key itself come before those of longer keys.
	page, err := s.client.ListUploads(ctx, target.bucket, coset.ListUploadsOptions{Prefix: target.key})
	if err != nil {
		return coset.Upload{}, nil, err
	}
	for _, candidate := range page.Uploads {
		if candidate.Key != target.key {
			break
		}
		parts, isResumable, err := s.examineUpload(ctx, candidate.Upload, metadata, source)
		if isResumable || err != nil && !errors.Is(err, coset.ErrUploadNotFound) {
			return candidate.Upload, parts, err
		}
	}
	upload, err := s.client.CreateUpload(ctx, target.bucket, target.key, metadata)
	return upload, nil, err
}

func (s *syncCommand) examineUpload(ctx context.Context, upload coset.Upload, metadata, source coset.Metadata) (_ map[int]coset.PartInfo, isResumable bool, err error) {
	parts, lastPart := map[int]coset.PartInfo{}, coset.PartInfo{}
	for page := (coset.PartPage{Truncated: true}); page.Truncated; {
		if page, err = s.client.ListParts(ctx, upload, lastPart.Number, 0); err != nil {
			return nil, false, err
		}
		for _, lastPart = range page.Parts {
			parts[lastPart.Number] = lastPart
		}
	}
	if len(parts) == 0 {
		stored, err := s.client.ReadUploadMetadata(ctx, upload)
		return nil, maps.Equal(stored, metadata), err
	}
	stored, err := s.client.ReadPartMetadata(ctx, lastPart)
	if err != nil || stored[sourceName] == "" || maps.Equal(stored, source) {
		return parts, maps.Equal(stored, source), err
	}
	return nil, false, s.client.AbortUpload(ctx, upload)
}
