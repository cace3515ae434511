package coset

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/client/transfer"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
)

// CompleteUpload makes the given parts, in ascending order of number, the current version of the
// upload's key, and frees the other parts. It copies no data. Repeating it returns the same version.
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
			summary, err = &record.Completion.Version, c.checkCompletion(ctx, upload, parts, record.Completion.Version)
		}
	}
	if err != nil {
		return ObjectInfo{}, err
	}
	return newObjectInfo(upload.Bucket, upload.Key, *summary), nil
}

// commitParts writes the head segment, which seals the metadata and the list of parts, and commits it.
func (c *Client) commitParts(ctx context.Context, upload Upload, parts []PartInfo, options CompleteOptions) (*catalog.VersionSummary, error) {
	metadata, err := c.ReadUploadMetadata(ctx, upload)
	if err == nil {
		metadata, err = mergeMetadata(metadata, options.Metadata)
	}
	if err != nil {
		return nil, err
	}
	records, err := c.resolveParts(ctx, upload, parts)
	if err != nil {
		return nil, err
	}
	for _, record := range records[:len(records)-1] {
		if record.DataLength < options.MinPartSize {
			return nil, errcode.New(errcode.Invalid, "%w: part %d has %d bytes; expected at least %d", ErrPartTooSmall, record.PartNumber, record.DataLength, options.MinPartSize)
		}
	}
	request := catalog.CompleteUploadRequest{Upload: upload.toCatalog(), Condition: options.toCatalog()}
	request.Parts = convertSlice(records, func(record catalog.SegmentRecord) catalog.PartReference {
		return catalog.PartReference{Number: record.PartNumber, Tag: catalog.GetTag(record.Descriptor.ComputeID())}
	})
	var summary *catalog.VersionSummary
	err = c.writeSegment(ctx, transfer.WriteRequest{
		Bucket: upload.Bucket, Binding: upload.newBinding(segment.RoleObject, 0), Input: bytes.NewReader(nil), MinDimension: options.rewriteDimension,
		Commit: func(ctx context.Context, written catalog.WrittenSegment) (err error) {
			request.Head = written
			summary, err = c.engine.Catalog.CompleteUpload(ctx, request)
			return err
		},
	}, transfer.NewHeadTrailer(metadata, records), nil)
	return summary, err
}

// resolveParts returns the catalog's record of each of parts, verified against its PartID.
func (c *Client) resolveParts(ctx context.Context, upload Upload, parts []PartInfo) ([]catalog.SegmentRecord, error) {
	records := make([]catalog.SegmentRecord, 0, len(parts))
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
		records = append(records, listed[0].source.record)
	}
	return records, nil
}

func isSamePart(a, b PartInfo) bool { return a.Number == b.Number && a.ID == b.ID }

// checkCompletion returns nil if completed, the result of an earlier CompleteUpload, consists of parts.
// Once that version is superseded, or without the read grant, only the number of its parts is known.
func (c *Client) checkCompletion(ctx context.Context, upload Upload, parts []PartInfo, completed catalog.VersionSummary) error {
	isSame := completed.PartCount == len(parts)
	object, err := c.OpenVersion(ctx, upload.Bucket, upload.Key, LookupOptions{MetadataOnly: true})
	if err == nil {
		defer object.Close()
		if object.info.Version == completed.ID {
			isSame = slices.EqualFunc(object.ListParts(), parts, isSamePart)
		}
	} else if !errors.Is(err, ErrNotFound) && !errors.Is(err, ErrPermission) {
		return err
	}
	if !isSame {
		return errcode.New(errcode.UploadNotFound, "upload %s was already completed with other parts", upload.ID)
	}
	return nil
}
