package coset

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"maps"
	"slices"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/client/manifest"
	"github.com/tinmoor/coset/internal/client/transfer"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
)

const maxSentCompletionCount = 4096

type partListHash = [sha256.Size]byte

// CompleteUpload makes the given parts, in ascending order of number, the current version of the
// upload's key, and frees the other parts. It copies no data. Repeating it returns the same version.
//
// If the parts have lost too many shares for the promise of Put, it waits for their repair, and returns ErrUnavailable after the timeout.
// The upload then keeps its parts: call it again later, or store the parts again first.
func (c *Client) CompleteUpload(ctx context.Context, upload Upload, parts []PartInfo, options CompleteOptions) (ObjectInfo, error) {
	if len(parts) == 0 || len(parts) > MaxPartNumber {
		return ObjectInfo{}, errcode.New(errcode.Invalid, "the list has %d parts; expected 1 to %d", len(parts), MaxPartNumber)
	}
	for index := 1; index < len(parts); index++ {
		if parts[index].Number <= parts[index-1].Number {
			return ObjectInfo{}, errcode.New(errcode.Invalid, "part %d follows part %d; numbers must ascend", parts[index].Number, parts[index-1].Number)
		}
	}
	summary, err := c.commitParts(ctx, upload, parts, options)
	// This also results when an earlier or concurrent call has completed the upload.
	if errors.Is(err, ErrUploadNotFound) {
		if record, getErr := c.getUpload(ctx, upload); getErr != nil {
			err = getErr
		} else if record.Completion != nil {
			summary = &record.Completion.Version
			err = c.checkCompletion(ctx, upload, parts, record.Completion)
			if err == nil {
				err = c.confirmCompletion(ctx, upload, summary.ID)
			}
		}
	}
	info, err := c.finishWrite(ctx, upload.Bucket, upload.Key, options.Conditions, summary, err)
	if err == nil {
		c.forgetUpload(upload)
	}
	return info, err
}

// commitParts writes the head segment, which seals the metadata and the list of parts, and commits it.
func (c *Client) commitParts(ctx context.Context, upload Upload, parts []PartInfo, options CompleteOptions) (*catalog.VersionSummary, error) {
	c.uploader.CloseExtent(upload.toCatalog())
	// The commit verifies what this client remembers of the upload.
	var err error
	metadata, isKept := c.createdUploads.Get(upload)
	if !isKept {
		metadata, err = c.ReadUploadMetadata(ctx, upload)
	}
	metadata, tags := splitUploadTags(metadata)
	maps.Copy(tags, options.tags)
	if err == nil {
		metadata, err = mergeMetadata(metadata, options.Metadata)
	}
	if err != nil {
		return nil, err
	}
	resolved, err := c.ResolveParts(ctx, upload, parts)
	if err != nil {
		return nil, err
	}
	records := convertSlice(resolved, func(part PartInfo) catalog.Part { return part.source.record })
	for _, record := range records[:len(records)-1] {
		if record.GetSize() < options.MinPartSize {
			// A replaced part or an ended upload is the more precise error.
			if _, err := c.findListedParts(ctx, upload, parts); err != nil {
				return nil, err
			}
			return nil, errcode.New(errcode.Invalid, "%w: part %d has %d bytes; expected at least %d", ErrPartTooSmall, record.GetNumber(), record.GetSize(), options.MinPartSize)
		}
	}
	request := catalog.CompleteUploadRequest{Upload: upload.toCatalog()}
	request.Condition, request.Source, err = c.resolveConditions(ctx, options.Conditions)
	if err != nil {
		return nil, err
	}
	request.RecordsWriteDuration = options.RecordWriteDuration
	request.Parts = convertSlice(records, func(record catalog.Part) catalog.PartReference { return record.ComputeReference() })
	// A list without appended parts may be from before the end of the upgrade, when no manifest may be written.
	trailer, payload := transfer.Trailer{Metadata: metadata}, []byte(nil)
	if slices.ContainsFunc(records, func(record catalog.Part) bool { return record.Appended != nil }) {
		encoded := manifest.Encode(records)
		trailer.Manifest, payload, request.Manifest = encoded.Root, encoded.Payload, encoded.Summary
	} else {
		trailer = transfer.NewHeadTrailer(metadata, convertSlice(records, func(record catalog.Part) catalog.SegmentRecord { return record.Segment }))
	}
	c.sentCompletions.Add(catalog.HashPartReferences(request.Parts), hashPartIDs(parts))
	var summary *catalog.VersionSummary
	err = c.writeSegment(ctx, writeRequest{
		Bucket: upload.Bucket, Binding: upload.newBinding(segment.RoleObject, 0), Input: bytes.NewReader(payload), MinDimension: options.rewriteDimension,
		HasNestedWrite: len(tags) > 0,
		Commit: func(ctx context.Context, head catalog.WrittenSegment) error {
			return c.commitWithTags(ctx, upload.Key, &head, tags, options.Conditions, func(ctx context.Context, written *catalog.WrittenSegment) (err error) {
				request.Head, request.Tags = head, written
				summary, err = c.cluster.Catalog.CompleteUpload(ctx, request)
				return err
			})
		},
	}, trailer)
	return summary, err
}

// ResolveParts completes parts, of which only Number and ID must be set, in ascending order of number. It fails with ErrInvalidPart
// if one is not stored. It needs no request if this client has stored them all, and then does not notice that another has replaced one.
func (c *Client) ResolveParts(ctx context.Context, upload Upload, parts []PartInfo) ([]PartInfo, error) {
	resolved := make([]PartInfo, len(parts))
	for index, part := range parts {
		record := c.uploader.FindPart(upload.toCatalog(), part.Number, catalog.Tag(part.ID))
		if record == nil {
			return c.findListedParts(ctx, upload, parts)
		}
		resolved[index] = newPartInfo(upload, *record)
	}
	return resolved, nil
}

// findListedParts returns the catalog's record of each of parts, verified against its PartID.
func (c *Client) findListedParts(ctx context.Context, upload Upload, parts []PartInfo) ([]PartInfo, error) {
	records := make([]PartInfo, 0, len(parts))
	var listed []PartInfo
	for _, part := range parts {
		for len(listed) > 0 && listed[0].Number < part.Number {
			listed = listed[1:]
		}
		if len(listed) == 0 && part.Number >= 1 && part.Number <= MaxPartNumber {
			page, err := c.ListParts(ctx, upload, part.Number-1, 0)
			if err != nil {
				return nil, err
			}
			listed = page.Parts
		}
		if len(listed) == 0 || !isSamePart(listed[0], part) {
			return nil, errcode.New(errcode.InvalidPart, "upload %s has no part %d with ID %s", upload.ID, part.Number, part.ID)
		}
		records = append(records, listed[0])
	}
	return records, nil
}

func isSamePart(a, b PartInfo) bool { return a.Number == b.Number && a.ID == b.ID }

func hashPartIDs(parts []PartInfo) partListHash {
	return catalog.HashPartReferences(convertSlice(parts, func(part PartInfo) catalog.PartReference {
		return catalog.PartReference{Number: part.Number, Tag: part.ID}
	}))
}

// checkCompletion returns nil if completion, the result of an earlier CompleteUpload, consists of parts.
func (c *Client) checkCompletion(ctx context.Context, upload Upload, parts []PartInfo, completion *catalog.Completion) error {
	if completion.Version.PartCount == len(parts) {
		if hash, err := c.findPartIDsHash(ctx, upload, completion); err != nil || hash == hashPartIDs(parts) {
			return err
		}
	}
	return errcode.New(errcode.UploadNotFound, "upload %s was already completed with other parts", upload.ID)
}

// confirmCompletion acknowledges the version of an earlier CompleteUpload, whose outcome may have been unknown. A later write may have replaced it.
func (c *Client) confirmCompletion(ctx context.Context, upload Upload, version VersionID) error {
	results, err := c.ConfirmVersions(ctx, upload.Bucket, []KeyVersion{{Key: upload.Key, Version: version}})
	if err != nil || errors.Is(results[0], ErrNotFound) {
		return err
	}
	return results[0]
}

// findPartIDsHash also covers a completion before catalog format 4, while its version can be read.
func (c *Client) findPartIDsHash(ctx context.Context, upload Upload, completion *catalog.Completion) (partListHash, error) {
	if completion.PartIDsHash != nil {
		return *completion.PartIDsHash, nil
	} else if hash, isSent := c.sentCompletions.Get(completion.PartsHash); isSent {
		return hash, nil
	}
	object, err := c.OpenVersion(ctx, upload.Bucket, upload.Key, LookupOptions{Version: completion.Version.ID, MetadataOnly: true})
	if errors.Is(err, ErrNotFound) || errors.Is(err, ErrPermission) {
		err = errcode.New(errcode.UploadNotFound, "upload %s was already completed, and its parts can no longer be compared", upload.ID)
	}
	if err != nil {
		return partListHash{}, err
	}
	defer object.Close()
	return hashPartIDs(object.ListParts()), nil
}
