package cli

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
	"github.com/tinmoor/coset/internal/gateway/checksum"
)

const (
	partConcurrency = 4
	// maxSharedAttempts is the number of attempts that use an upload which concurrent runs may share. Runs with equal files accept
	// each other's parts in the second. Runs with different files would replace them for ever.
	maxSharedAttempts = 2
)

// uploadMarker is the metadata of the unfinished uploads that sync continues. Their completion replaces its value.
var uploadMarker = coset.Metadata{changeStampName: ""}

// uploadParts continues an unfinished upload, of whose parts it keeps those that have the checksum of the file's bytes.
func (s *syncCommand) uploadParts(ctx context.Context, state *fileUpload, metadata coset.Metadata) (err error) {
	var storedParts map[int]coset.PartInfo
	if state.conflictCount < maxSharedAttempts {
		state.unfinished, storedParts, err = s.resumeUpload(ctx, state.target)
	} else if err = s.abortUpload(ctx, state); err == nil {
		state.unfinished, err = s.client.CreateUpload(ctx, state.target.bucket, state.target.key, nil)
	}
	if err == nil {
		// A later purge removes the upload.
		err = s.requireNotPurged(ctx, state.target)
	}
	if err != nil {
		return err
	}
	file, size := state.file, state.file.info.Size()
	if err := file.waitForWriter(ctx); err != nil {
		return err
	}
	var inputs []*verifiedReader
	partSize, needsSecondRead := max(resumeSize, size/coset.MaxPartNumber+1), file.needsSecondRead()
	parts := make([]coset.PartInfo, (size+partSize-1)/partSize)
	checksums, wholeHashes := make([]checksum.Part, len(parts)), contentHashes{contentMD5Name: md5.New()}
	group, partContext := errgroup.WithContext(ctx)
	group.SetLimit(partConcurrency)
	for index := range parts {
		offset := int64(index) * partSize
		checksums[index].Size = min(partSize, size-offset)
		input := newVerifiedReader(file, io.NewSectionReader(file, offset, checksums[index].Size))
		if err = input.copyPass(partContext, wholeHashes); err != nil {
			break
		}
		inputs = append(inputs, input)
		group.Go(func() (err error) {
			parts[index], checksums[index].Text, err = s.uploadPart(partContext, state.unfinished, index+1, input, storedParts[index+1])
			state.progress.byteCount.Add(checksums[index].Size)
			return err
		})
	}
	err = cmp.Or(group.Wait(), err)
	for index := 0; index < len(inputs) && needsSecondRead && err == nil; index++ {
		err = inputs[index].copyPass(ctx, io.Discard)
	}
	if err := cmp.Or(err, file.checkUnchanged(), file.requireNoWriter(0)); err != nil {
		return err
	}
	maps.Copy(metadata, wholeHashes.getMetadata())
	composite, err := checksum.SHA256.CombineParts(checksum.Composite, checksums)
	if err != nil {
		return err
	}
	metadata[checksumName] = composite.Text
	_, err = s.client.CompleteUpload(ctx, state.unfinished, parts, coset.CompleteOptions{Conditions: state.conditions, Metadata: metadata})
	return err
}

// uploadPart sends input as the part number, unless stored has its SHA-256. It returns the part and that checksum.
func (s *syncCommand) uploadPart(
	ctx context.Context, upload coset.Upload, number int, input *verifiedReader, stored coset.PartInfo,
) (coset.PartInfo, string, error) {
	hashes := contentHashes{checksumName: sha256.New()}
	if err := input.copyPass(ctx, hashes); err != nil {
		return coset.PartInfo{}, "", err
	}
	expected := hashes.getMetadata()
	if stored.Number == number {
		// A part that cannot be read is sent again.
		if actual, _ := s.client.ReadPartMetadata(ctx, stored); maps.Equal(actual, expected) {
			return stored, expected[checksumName], nil
		}
	}
	part, err := s.client.PutPart(ctx, upload, number, input, coset.PartOptions{Metadata: expected})
	return part, expected[checksumName], err
}

// abortUpload frees the parts of the last attempt, if they still exist.
func (s *syncCommand) abortUpload(ctx context.Context, state *fileUpload) error {
	if state.unfinished == (coset.Upload{}) {
		return nil
	}
	if err := s.client.AbortUpload(ctx, state.unfinished); !errors.Is(err, coset.ErrUploadNotFound) {
		return err
	}
	return nil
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
