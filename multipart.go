package coset

import (
	"bytes"
	"context"
	"hash"
	"maps"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/client/download"
	"github.com/tinmoor/coset/internal/client/transfer"
	"github.com/tinmoor/coset/internal/client/upload"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
)

const (
	// A client keeps the metadata of its last maxCreatedUploadCount uploads, which saves their completions two round trips. If it
	// could read the metadata back, it keeps at most maxKeptMetadataSize bytes of each.
	maxCreatedUploadCount = 4096
	maxKeptMetadataSize   = 1 << 10
)

// CanRead reports whether the client's certificate lets it read the whole bucket, unfinished uploads included. A prefix grant does not count.
func (c *Client) CanRead(bucket string) bool { return c.cluster.Credentials.GetSelf().CanRead(bucket) }

type partSource struct {
	upload Upload
	record catalog.Part
	// open is set for a part of a version.
	open func() (*download.Version, error)
	// isMetadataOnly is that of the PinnedVersion whose part this is.
	isMetadataOnly bool
}

func (u Upload) toCatalog() catalog.UploadReference {
	return catalog.UploadReference{Bucket: u.Bucket, Key: u.Key, ID: u.ID}
}

func (u Upload) newBinding(role segment.Role, partNumber int) segment.Binding {
	return segment.Binding{Key: u.Key, Upload: u.ID, PartNumber: partNumber, Role: role}
}

// newPartInfo derives the PartID from the part's segments, number and lengths. The PartID that PutPart
// returns therefore keeps the catalog from misstating any of them to CompleteUpload.
func newPartInfo(upload Upload, part catalog.Part) PartInfo {
	return PartInfo{
		Number: part.GetNumber(), ID: part.ComputeID(), Size: part.GetSize(),
		ModifiedAt: part.ModifiedAt.ToTime(), source: &partSource{upload: upload, record: part},
	}
}

// CreateUpload starts a multipart upload, whose parts may be sent in any order and by several clients.
// Without the read grant, another client can complete it only after ResumeUpload. An upload that is neither completed nor aborted expires.
func (c *Client) CreateUpload(ctx context.Context, bucket, key string, metadata Metadata) (Upload, error) {
	id := upload.NewUploadID()
	if hasUploadTags(metadata) {
		id = upload.NewTaggedUploadID()
	}
	upload := Upload{Bucket: bucket, Key: key, ID: id}
	err := c.writeSegment(ctx, writeRequest{
		Bucket: bucket, Binding: upload.newBinding(segment.RoleUploadMetadata, 0), Input: bytes.NewReader(nil),
		Commit: func(ctx context.Context, written catalog.WrittenSegment) error {
			return c.cluster.Catalog.CreateUpload(ctx, catalog.CreateUploadRequest{Key: key, Metadata: written})
		},
	}, transfer.Trailer{Metadata: metadata})
	if err != nil {
		return Upload{}, err
	}
	if !c.CanRead(bucket) || getMetadataSize(metadata) <= maxKeptMetadataSize {
		c.createdUploads.Add(upload, maps.Clone(metadata))
	}
	return upload, nil
}

// ResumeUpload lets this client complete an upload that another process has created with metadata, also without the read grant.
// It has no effect on an upload with tags, whose completion then needs that grant or ResumeTaggedUpload.
func (c *Client) ResumeUpload(resumed Upload, metadata Metadata) {
	if hasUploadTags(metadata) || !upload.IsTaggedUploadID(resumed.ID) {
		c.createdUploads.Add(resumed, maps.Clone(metadata))
	}
}

// AbortUpload frees the parts of an unfinished upload.
func (c *Client) AbortUpload(ctx context.Context, upload Upload) error {
	if err := validateName(upload.Bucket, upload.Key); err != nil {
		return err
	}
	err := runCatalog(ctx, c, c.cluster.Catalog.AbortUpload, upload.toCatalog())
	if err == nil {
		c.forgetUpload(upload)
	}
	return err
}

// forgetUpload follows the end of an upload.
func (c *Client) forgetUpload(upload Upload) {
	c.createdUploads.Remove(upload)
	c.uploader.EndUpload(upload.toCatalog())
}

// ListParts returns at most limit parts with a number above startAfter. A limit of 0 means MaxPageSize.
func (c *Client) ListParts(ctx context.Context, upload Upload, startAfter, limit int) (PartPage, error) {
	if err := validatePage(upload.Bucket, limit); err != nil {
		return PartPage{}, err
	}
	response, err := callCatalog(ctx, c, c.cluster.Catalog.ListParts, catalog.ListPartsRequest{Upload: upload.toCatalog(), AfterPartNumber: startAfter, Limit: limit})
	if err != nil {
		return PartPage{}, err
	}
	parts := convertSlice(response.Parts, func(part catalog.Part) PartInfo { return newPartInfo(upload, part) })
	return PartPage{Parts: parts, Truncated: response.IsTruncated}, nil
}

// ListUploads returns one page of the unfinished uploads of bucket.
func (c *Client) ListUploads(ctx context.Context, bucket string, options ListUploadsOptions) (UploadPage, error) {
	if err := validatePage(bucket, options.Limit, options.Prefix, options.StartAfterKey); err != nil {
		return UploadPage{}, err
	}
	response, err := callCatalog(ctx, c, c.cluster.Catalog.ListUploads, catalog.ListUploadsRequest{
		ListRequest: catalog.ListRequest{Bucket: bucket, Prefix: options.Prefix, StartAfter: options.StartAfterKey, Limit: options.Limit},
		AfterUpload: toOptionalTag(options.StartAfterID),
	})
	if err != nil {
		return UploadPage{}, err
	}
	uploads := convertSlice(response.Uploads, func(upload catalog.Upload) UploadInfo {
		return UploadInfo{Upload: Upload{Bucket: bucket, Key: upload.Key, ID: upload.ID}, CreatedAt: upload.CreatedAt.ToTime()}
	})
	return UploadPage{Uploads: uploads, Truncated: response.IsTruncated}, nil
}

func (c *Client) getUpload(ctx context.Context, upload Upload) (*catalog.Upload, error) {
	if err := validateName(upload.Bucket, upload.Key); err != nil {
		return nil, err
	}
	return callCatalog(ctx, c, c.cluster.Catalog.GetUpload, upload.toCatalog())
}

// ReadUploadMetadata returns the metadata that CreateUpload stored for an unfinished upload.
func (c *Client) ReadUploadMetadata(ctx context.Context, upload Upload) (Metadata, error) {
	// A concurrent completion removes the entry only after the catalog has recorded it.
	metadata, isKept := c.createdUploads.Get(upload)
	record, err := c.getUpload(ctx, upload)
	if err != nil {
		return nil, err
	}
	if record.Completion != nil {
		return nil, errcode.New(errcode.UploadNotFound, "upload %s is already complete", upload.ID)
	}
	if isKept {
		return maps.Clone(metadata), nil
	}
	if !c.CanRead(upload.Bucket) {
		return nil, errcode.New(errcode.Permission, "upload %s was created by another process, and continuing it needs the read grant "+
			"on bucket %q; start the upload again", upload.ID, upload.Bucket)
	}
	version, err := c.downloader.OpenSegment(upload.Bucket, upload.newBinding(segment.RoleUploadMetadata, 0), record.Metadata)
	if err != nil {
		return nil, err
	}
	trailer, err := version.ReadTrailer(ctx)
	return trailer.Metadata, err
}

// ReadPartMetadata returns the metadata of a part that PutPart, ListParts or Object.ListParts returned.
func (c *Client) ReadPartMetadata(ctx context.Context, part PartInfo) (Metadata, error) {
	version, err := c.openPart(ctx, part)
	if err != nil {
		return nil, err
	}
	trailer, err := version.ReadTrailer(ctx)
	return trailer.Metadata, err
}

// HashPart writes the contents of a part that PutPart or ListParts returned to state. It needs the read grant.
func (c *Client) HashPart(ctx context.Context, part PartInfo, state hash.Hash) error {
	if source := part.source; source != nil && source.isMetadataOnly {
		return errcode.New(errcode.Invalid, "part %d is of a version that was opened with MetadataOnly", part.Number)
	} else if source != nil && !c.CanRead(source.upload.Bucket) {
		return errcode.New(errcode.Permission, "reading part %d needs the read grant on bucket %q", part.Number, source.upload.Bucket)
	}
	version, err := c.openPart(ctx, part)
	if err != nil {
		return err
	}
	reader := version.NewReader(ctx, 0, version.GetSize(), true)
	defer reader.Close()
	_, err = reader.WriteTo(state)
	return err
}

func (c *Client) openPart(ctx context.Context, part PartInfo) (*download.Version, error) {
	if part.source == nil {
		return nil, errcode.New(errcode.Invalid, "part %d was not returned by PutPart or ListParts", part.Number)
	}
	if part.source.open != nil {
		return part.source.open()
	}
	if bucket := part.source.upload.Bucket; part.source.record.Appended != nil && !c.CanRead(bucket) {
		return nil, errcode.New(errcode.Permission, "reading part %d needs the read grant on bucket %q", part.Number, bucket)
	}
	return c.downloader.OpenPart(ctx, part.source.upload.toCatalog(), part.source.record)
}
