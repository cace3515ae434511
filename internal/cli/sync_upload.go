package cli

import (
	"cmp"
	"context"
	"errors"
	"io"
	"maps"
	"os"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/gateway/checksum"
)

const partConcurrency = 4

// uploadMarker is the metadata of the unfinished uploads that sync continues. Their completion replaces its value.
var uploadMarker = coset.Metadata{changeStampName: ""}

// syncConditions also covers a purge between the check of a key and its commit.
var syncConditions = coset.Conditions{IfNotPurged: true}

func (s *syncCommand) uploadTree(command *cobra.Command, directory string, target remotePath) error {
	if info, err := os.Stat(directory); err != nil || !info.IsDir() {
		return cmp.Or(err, errcode.New(errcode.Invalid, "%q is not a directory; use 'coset put' for one file", directory))
	}
	bucket, err := s.client.StatBucket(command.Context(), target.bucket)
	if err != nil {
		return err
	}
	return transferLocalTree(command, directory, target, s.excluded, func(ctx context.Context, file *inputFile, target remotePath, progress *progress) error {
		action, err := s.compareStoredObject(ctx, file, bucket, target.key)
		if err != nil {
			return err
		}
		return s.runAction(action, "upload", target, func() error { return s.uploadFile(ctx, file, target, progress) })
	})
}

// compareStoredObject selects the action for file, or refuses it. From then on, any change of file fails its reads.
func (s *syncCommand) compareStoredObject(ctx context.Context, file *inputFile, bucket coset.BucketInfo, key string) (syncAction, error) {
	if s.minAge.isTooRecent(file.info.ModTime()) {
		return actionSkip, nil
	}
	var changedAt time.Time
	file.changeStamp, changedAt = getChangeState(file.file)
	object, err := s.client.PinVersion(ctx, bucket.Name, key, wholeObject)
	if errors.Is(err, coset.ErrNotFound) {
		return actionCopy, cmp.Or(s.requireNotPurged(ctx, bucket, key), file.requireNoWriter())
	} else if err != nil {
		return actionCopy, err
	}
	defer object.Close()
	pair := filePair{file: file, object: object, sourceTime: file.info.ModTime()}
	if pair.metadata, err = object.ReadMetadata(ctx); err != nil {
		return actionCopy, err
	}
	var hasSealedTime bool
	pair.destinationTime, hasSealedTime = getStoredTime(object, pair.metadata)
	pair.needsEqualTimes = hasSealedTime && !bucket.WriteOnce
	if stamp := pair.metadata[changeStampName]; stamp != "" {
		pair.isTimeConclusive = stamp == file.changeStamp
	} else {
		pair.isTimeConclusive = hasSealedTime && changedAt.Before(object.GetInfo().ModifiedAt)
	}
	action, err := s.selectAction(ctx, pair)
	if err == nil && action == actionCopy {
		if err = file.requireNoWriter(); err == nil && bucket.WriteOnce {
			err = errcode.New(errcode.WriteOnce, "the key has other contents, and bucket %q is write-once; use another key", bucket.Name)
		}
	}
	return action, err
}

func (s *syncCommand) requireNotPurged(ctx context.Context, bucket coset.BucketInfo, key string) error {
	if bucket.PurgedKeyCount == 0 {
		return nil
	}
	purgedAt, err := s.client.GetPurgeTime(ctx, bucket.Name, key)
	if err != nil || purgedAt.IsZero() {
		return err
	}
	return errcode.New(errcode.Precondition, "the key was purged at %s; remove or --exclude the file, or store it again with 'coset put'",
		purgedAt.Format(time.RFC3339))
}

func (s *syncCommand) uploadFile(ctx context.Context, file *inputFile, target remotePath, progress *progress) error {
	metadata := coset.Metadata{
		modificationTimeName: formatModificationTime(file.info.ModTime()), modeName: formatMode(file.info.Mode()), changeStampName: file.changeStamp,
	}
	if file.info.Size() > 2*resumeSize {
		return s.uploadParts(ctx, file, target, metadata, progress)
	}
	whole, err := computeChecksum(ctx, file, 0, file.info.Size())
	if err != nil {
		return err
	}
	metadata[checksumName] = whole.Text
	put := &putCommand{client: s.client, options: coset.PutOptions{Conditions: syncConditions, Metadata: metadata}}
	return put.putRegularFile(ctx, file, target, progress)
}

// uploadParts continues an unfinished upload, of whose parts it keeps those that have the checksum of the file's bytes.
func (s *syncCommand) uploadParts(ctx context.Context, file *inputFile, target remotePath, metadata coset.Metadata, progress *progress) error {
	upload, storedParts, err := s.resumeUpload(ctx, target)
	if err != nil {
		return err
	}
	size := file.info.Size()
	partSize := max(resumeSize, size/coset.MaxPartNumber+1)
	parts := make([]coset.PartInfo, (size+partSize-1)/partSize)
	checksums := make([]checksum.Part, len(parts))
	group, partContext := errgroup.WithContext(ctx)
	group.SetLimit(partConcurrency)
	for index := range parts {
		offset := int64(index) * partSize
		group.Go(func() (err error) {
			input := io.NewSectionReader(file, offset, min(partSize, size-offset))
			if checksums[index], err = computeChecksum(partContext, file, offset, input.Size()); err != nil {
				return err
			}
			var stored coset.Metadata
			if parts[index] = storedParts[index+1]; parts[index].Size == input.Size() {
				// A part that cannot be read is sent again.
				stored, _ = s.client.ReadPartMetadata(partContext, parts[index])
			}
			if expected := (coset.Metadata{checksumName: checksums[index].Text}); !maps.Equal(stored, expected) {
				parts[index], err = s.client.PutPart(partContext, upload, index+1, input, coset.PartOptions{Metadata: expected})
			}
			progress.byteCount.Add(input.Size())
			return err
		})
	}
	if err := cmp.Or(group.Wait(), file.checkUnchanged(), file.requireNoWriter()); err != nil {
		return err
	}
	composite, err := checksum.SHA256.CombineParts(checksum.Composite, checksums)
	if err != nil {
		return err
	}
	metadata[checksumName] = composite.Text
	_, err = s.client.CompleteUpload(ctx, upload, parts, coset.CompleteOptions{Conditions: syncConditions, Metadata: metadata})
	return err
}

// resumeUpload returns an unfinished upload that sync began for target, with its parts by number, or else a new one.
func (s *syncCommand) resumeUpload(ctx context.Context, target remotePath) (coset.Upload, map[int]coset.PartInfo, error) {
	// The uploads of the key itself come before those of longer keys.
	page, err := s.client.ListUploads(ctx, target.bucket, coset.ListUploadsOptions{Prefix: target.key})
	if err != nil {
		return coset.Upload{}, nil, err
	}
	for _, candidate := range page.Uploads {
		if candidate.Key != target.key {
			break
		}
		metadata, err := s.client.ReadUploadMetadata(ctx, candidate.Upload)
		if err != nil && !errors.Is(err, coset.ErrUploadNotFound) {
			return coset.Upload{}, nil, err
		}
		if maps.Equal(metadata, uploadMarker) {
			parts, err := s.listParts(ctx, candidate.Upload)
			return candidate.Upload, parts, err
		}
	}
	upload, err := s.client.CreateUpload(ctx, target.bucket, target.key, uploadMarker)
	return upload, nil, err
}

func (s *syncCommand) listParts(ctx context.Context, upload coset.Upload) (_ map[int]coset.PartInfo, err error) {
	parts, lastPart := map[int]coset.PartInfo{}, coset.PartInfo{}
	for page := (coset.PartPage{Truncated: true}); page.Truncated; {
		if page, err = s.client.ListParts(ctx, upload, lastPart.Number, 0); err != nil {
			return nil, err
		}
		for _, lastPart = range page.Parts {
			parts[lastPart.Number] = lastPart
		}
	}
	return parts, nil
}
