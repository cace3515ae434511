package filesync

import (
	"cmp"
	"context"
	"crypto/md5"
	"crypto/sha256"
	"errors"
	"io"
	"maps"

	"golang.org/x/sync/errgroup"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/localfs"
	"github.com/tinmoor/coset/internal/metadata"
	"github.com/tinmoor/coset/internal/objectpath"
)

const (
	partConcurrency = 4
	// maxSharedAttempts is the number of attempts that use an upload which concurrent runs may share. Runs with equal files accept
	// each other's parts in the second. Runs with different files would replace them for ever.
	maxSharedAttempts = 2
)

// uploadMarker is the metadata of the unfinished uploads that sync continues. Their completion replaces its value.
var uploadMarker = coset.Metadata{metadata.ChangeStampName: ""}

// uploadParts continues an unfinished upload, of whose parts it keeps those that have the checksum of the file's bytes.
func (s *Syncer) uploadParts(ctx context.Context, state *fileUpload, entries coset.Metadata) (err error) {
	var storedParts map[int]coset.PartInfo
	if state.journal != nil {
		state.unfinished, storedParts, err = s.resumeJournaledUpload(ctx, state)
	} else if state.conflictCount < maxSharedAttempts {
		state.unfinished, storedParts, err = s.resumeUpload(ctx, state.target)
	} else if err = s.abortUpload(ctx, state); err == nil {
		state.unfinished, err = s.Client.CreateUpload(ctx, state.target.Bucket, state.target.Key, nil)
	}
	if err == nil {
		// A later purge removes the upload.
		err = s.requireNotPurged(ctx, state.target)
	}
	if err != nil {
		return err
	}
	file, size := state.file, state.file.Info.Size()
	if err := file.WaitForWriter(ctx); err != nil {
		return err
	}
	var inputs []*localfs.VerifiedReader
	partSize, needsSecondRead := max(localfs.ResumeSize, size/coset.MaxPartNumber+1), file.NeedsSecondRead()
	parts := make([]coset.PartInfo, (size+partSize-1)/partSize)
	checksums, wholeHashes := make([][]byte, len(parts)), localfs.ContentHashes{metadata.ContentMD5Name: md5.New()}
	group, partContext := errgroup.WithContext(ctx)
	group.SetLimit(partConcurrency)
	for index := range parts {
		offset := int64(index) * partSize
		length := min(partSize, size-offset)
		input := localfs.NewVerifiedReader(file, io.NewSectionReader(file, offset, length))
		if err = input.CopyPass(partContext, wholeHashes); err != nil {
			break
		}
		inputs = append(inputs, input)
		group.Go(func() (err error) {
			parts[index], checksums[index], err = s.uploadPart(partContext, state, index+1, input, storedParts[index+1])
			state.progress.byteCount.Add(length)
			return err
		})
	}
	err = cmp.Or(group.Wait(), err)
	for index := 0; index < len(inputs) && needsSecondRead && err == nil; index++ {
		// PutPart leaves the offset at the end of the part.
		if _, err = inputs[index].Seek(0, io.SeekStart); err == nil {
			err = inputs[index].CopyPass(ctx, io.Discard)
		}
	}
	if err := cmp.Or(err, file.CheckUnchanged(), file.RequireNoWriter(0)); err != nil {
		return err
	}
	maps.Copy(entries, wholeHashes.GetMetadata())
	entries[metadata.SHA256Name] = metadata.FormatCompositeChecksum(sha256.New(), checksums)
	_, err = s.Client.CompleteUpload(ctx, state.unfinished, parts, coset.CompleteOptions{Conditions: state.getConditions(), Metadata: entries})
	if entry := state.journal; err == nil && entry != nil {
		return entry.update(func() { entry.Upload, entry.Parts = coset.UploadID{}, nil })
	}
	return err
}

// uploadPart sends input as the part number, unless stored has its SHA-256. It returns the part and that checksum.
func (s *Syncer) uploadPart(
	ctx context.Context, state *fileUpload, number int, input *localfs.VerifiedReader, stored coset.PartInfo,
) (coset.PartInfo, []byte, error) {
	hashes := localfs.ContentHashes{metadata.SHA256Name: sha256.New()}
	if err := input.CopyPass(ctx, hashes); err != nil {
		return coset.PartInfo{}, nil, err
	}
	expected := hashes.GetMetadata()
	if stored.Number == number && s.hasMetadata(ctx, state, stored, expected) {
		return stored, hashes[metadata.SHA256Name].Sum(nil), nil
	}
	part, err := s.Client.PutPart(ctx, state.unfinished, number, input, coset.PartOptions{Metadata: expected})
	if err == nil && state.journal != nil {
		err = state.journal.addPart(part, expected)
	}
	return part, hashes[metadata.SHA256Name].Sum(nil), err
}

// hasMetadata is false for a part that cannot be read, which is then sent again.
func (s *Syncer) hasMetadata(ctx context.Context, state *fileUpload, part coset.PartInfo, expected coset.Metadata) bool {
	if state.journal != nil {
		return state.journal.hasPart(part, expected)
	}
	actual, _ := s.Client.ReadPartMetadata(ctx, part)
	return maps.Equal(actual, expected)
}

// abortUpload frees the parts of the last attempt, if they still exist.
func (s *Syncer) abortUpload(ctx context.Context, state *fileUpload) error {
	if state.unfinished == (coset.Upload{}) {
		return nil
	}
	if err := s.Client.AbortUpload(ctx, state.unfinished); !errors.Is(err, coset.ErrUploadNotFound) {
		return err
	}
	return nil
}

// resumeUpload returns an unfinished upload that sync began for target, with its parts by number, or else a new one.
func (s *Syncer) resumeUpload(ctx context.Context, target objectpath.Path) (coset.Upload, map[int]coset.PartInfo, error) {
	// The uploads of the key itself come before those of longer keys.
	page, err := s.Client.ListUploads(ctx, target.Bucket, coset.ListUploadsOptions{Prefix: target.Key})
	if err != nil {
		return coset.Upload{}, nil, err
	}
	for _, candidate := range page.Uploads {
		if candidate.Key != target.Key {
			break
		}
		metadata, err := s.Client.ReadUploadMetadata(ctx, candidate.Upload)
		if err != nil && !errors.Is(err, coset.ErrUploadNotFound) {
			return coset.Upload{}, nil, err
		}
		if maps.Equal(metadata, uploadMarker) {
			parts, err := s.listParts(ctx, candidate.Upload)
			return candidate.Upload, parts, err
		}
	}
	upload, err := s.Client.CreateUpload(ctx, target.Bucket, target.Key, uploadMarker)
	return upload, nil, err
}

func (s *Syncer) listParts(ctx context.Context, upload coset.Upload) (_ map[int]coset.PartInfo, err error) {
	parts, lastPart := map[int]coset.PartInfo{}, coset.PartInfo{}
	for page := (coset.PartPage{Truncated: true}); page.Truncated; {
		if page, err = s.Client.ListParts(ctx, upload, lastPart.Number, 0); err != nil {
			return nil, err
		}
		for _, lastPart = range page.Parts {
			parts[lastPart.Number] = lastPart
		}
	}
	return parts, nil
}
