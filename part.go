package coset

import (
	"context"
	"hash"
	"io"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/client/transfer"
	"github.com/tinmoor/coset/internal/client/upload"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
)

// PutPart stores data as the part with the given number, as durably as Put. It replaces an earlier
// part with that number. Concurrent parts of an upload share their syncs, so send several at a time.
func (c *Client) PutPart(ctx context.Context, upload Upload, number int, data io.Reader, options PartOptions) (PartInfo, error) {
	if number < 1 || number > MaxPartNumber {
		return PartInfo{}, errcode.New(errcode.Invalid, "part number is %d; expected 1 to %d", number, MaxPartNumber)
	}
	admitData := options.AdmitData
	if admitData == nil {
		admitData = func() error { return nil }
	}
	var part *catalog.Part
	err := c.runWrite(ctx, writeRequest{
		Bucket: upload.Bucket, Binding: upload.newBinding(segment.RolePart, number), Input: data, SizeHint: options.SizeHint,
		MinDimension: options.minDimension,
	}, transfer.Trailer{Metadata: options.Metadata}, options.GetTrailingMetadata, func(ctx context.Context, request writeRequest) (err error) {
		part, err = c.getUploadState(upload).WritePart(ctx, request, options.MD5SizeLimit, admitData)
		return err
	})
	if err != nil {
		return PartInfo{}, err
	}
	return newPartInfo(upload, *part), nil
}

// ComputeUploadMD5 returns the MD5 of the concatenated parts, which PutPart, ListParts or ResolveParts returned. It reads back only
// what PutPart has not hashed under PartOptions.MD5SizeLimit, which needs the read grant. Call it after the last PutPart.
func (c *Client) ComputeUploadMD5(ctx context.Context, upload Upload, parts []PartInfo) ([]byte, error) {
	records := make([]*catalog.Part, len(parts))
	for index, part := range parts {
		if part.source == nil || part.source.upload != upload || part.source.open != nil {
			return nil, errcode.New(errcode.Invalid, "part %d was not returned for the unfinished upload %s", part.Number, upload.ID)
		}
		records[index] = &part.source.record
	}
	return c.getUploadState(upload).Hasher.Sum(ctx, records)
}

func (c *Client) getUploadState(reference Upload) *upload.Upload {
	return c.uploader.GetUpload(reference.toCatalog(), storedParts{c, reference})
}

// storedParts implements digest.StoredParts.
type storedParts struct {
	client *Client
	upload Upload
}

func (s storedParts) FindPart(ctx context.Context, number int) (*catalog.Part, error) {
	if !s.client.CanRead(s.upload.Bucket) {
		return nil, nil
	}
	page, err := s.client.ListParts(ctx, s.upload, number-1, 1)
	if err != nil || len(page.Parts) == 0 || page.Parts[0].Number != number {
		return nil, err
	}
	return &page.Parts[0].source.record, nil
}

func (s storedParts) HashPart(ctx context.Context, part *catalog.Part, state hash.Hash) error {
	return s.client.HashPart(ctx, newPartInfo(s.upload, *part), state)
}
