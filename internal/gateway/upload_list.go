package gateway

import (
	"context"
	"strings"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/gateway/checksum"
	"github.com/tinmoor/coset/internal/gateway/s3error"
	"github.com/tinmoor/coset/internal/gateway/s3id"
	"github.com/tinmoor/coset/internal/gateway/s3metadata"
	"github.com/tinmoor/coset/internal/gateway/s3xml"
)

// partPage is a page of parts in the responses of ListParts and GetObjectAttributes.
type partPage struct {
	PartNumberMarker     int
	NextPartNumberMarker int
	MaxParts             int
	IsTruncated          bool
	Part                 []partEntry
}

type partEntry struct {
	PartNumber   int
	LastModified string
	ETag         string
	Size         int64
	Checksum     []s3xml.Element
}

func parsePartPage(markerText, limitText string) (page partPage, err error) {
	if markerText != "" {
		if page.PartNumberMarker, err = parseCount("part-number-marker", markerText, coset.MaxPartNumber); err != nil {
			return page, err
		}
	}
	page.MaxParts, err = parseCount("max-parts", limitText, coset.MaxPageSize)
	return page, err
}

// fillPartPage adds parts to page, with their checksums of algorithm unless it is nil.
func (g *Gateway) fillPartPage(ctx context.Context, page *partPage, parts []coset.PartInfo, algorithm *checksum.Algorithm) (err error) {
	metadata := make([]coset.Metadata, len(parts))
	if algorithm != nil {
		if metadata, err = g.readPartMetadata(ctx, parts); err != nil {
			return err
		}
	}
	for i, part := range parts {
		page.NextPartNumberMarker = part.Number
		page.Part = append(page.Part, partEntry{
			part.Number, formatTime(part.ModifiedAt), s3id.FormatETag(part.ID), part.Size, s3metadata.FormatPartChecksum(s3metadata.GetChecksum(metadata[i], algorithm)),
		})
	}
	return nil
}

func (g *Gateway) listParts(r *request) error {
	upload, err := r.parseUpload()
	if err != nil {
		return err
	}
	page, err := parsePartPage(r.query.Get("part-number-marker"), r.query.Get("max-parts"))
	if err != nil {
		return err
	}
	stored, err := g.client.ListParts(r.Context(), upload, page.PartNumberMarker, max(1, page.MaxParts))
	if err != nil {
		return err
	}
	settings, err := g.readUploadChecksum(r.Context(), upload)
	if err != nil {
		return err
	}
	if page.MaxParts > 0 {
		page.IsTruncated = stored.Truncated
		if err := g.fillPartPage(r.Context(), &page, stored.Parts, settings.algorithm); err != nil {
			return err
		}
	}
	var algorithmName string
	if settings.algorithm != nil {
		algorithmName = settings.algorithm.Name
	}
	return r.writeResult("ListPartsResult", struct {
		uploadName
		partPage
		Initiator, Owner  *owner
		StorageClass      string
		ChecksumAlgorithm string `xml:",omitempty"`
		ChecksumType      string `xml:",omitempty"`
	}{formatUploadName(upload), page, gatewayOwner, gatewayOwner, storageClass, algorithmName, settings.checksumType})
}

type uploadListing struct {
	Bucket     string
	MaxUploads int
	listing
	KeyMarker          s3xml.Text
	UploadIDMarker     string `xml:"UploadIdMarker"`
	NextKeyMarker      s3xml.Text
	NextUploadIDMarker string `xml:"NextUploadIdMarker"`
	Upload             []uploadEntry
}

type uploadEntry struct {
	Key              s3xml.Text
	UploadID         string `xml:"UploadId"`
	Initiator, Owner *owner
	StorageClass     string
	Initiated        string
}

func (g *Gateway) listUploads(r *request) (err error) {
	result := uploadListing{Bucket: r.bucket, UploadIDMarker: r.query.Get("upload-id-marker")}
	if result.listing, err = r.parseListing(); err != nil {
		return err
	}
	if result.MaxUploads, err = parseCount("max-uploads", r.query.Get("max-uploads"), coset.MaxPageSize); err != nil {
		return err
	}
	options := coset.ListUploadsOptions{Prefix: r.query.Get("prefix"), StartAfterKey: r.query.Get("key-marker")}
	result.KeyMarker = result.encodeKey(options.StartAfterKey)
	if options.StartAfterKey != "" && result.UploadIDMarker != "" {
		if options.StartAfterID, err = coset.ParseID[coset.UploadID](result.UploadIDMarker); err != nil {
			return s3error.InvalidArgument.Errorf("upload-id-marker is not an upload ID.")
		}
	}
	if err := g.fillUploadListing(r, &result, options); err != nil {
		return err
	}
	return r.writeResult("ListMultipartUploadsResult", result)
}

// fillUploadListing reads uploads until result is full, and rolls up their keys by the request's delimiter.
func (g *Gateway) fillUploadListing(r *request, result *uploadListing, options coset.ListUploadsOptions) error {
	delimiter, lastPrefix := r.query.Get("delimiter"), options.StartAfterKey
	for {
		page, err := g.client.ListUploads(r.Context(), r.bucket, options)
		if err != nil {
			return err
		}
		for _, upload := range page.Uploads {
			options.StartAfterKey, options.StartAfterID = upload.Key, upload.ID
			name, _, isRolledUp := strings.Cut(strings.TrimPrefix(upload.Key, options.Prefix), delimiter)
			isRolledUp = isRolledUp && delimiter != ""
			prefix := options.Prefix + name + delimiter
			switch {
			case isRolledUp && prefix <= lastPrefix:
			case len(result.Upload)+len(result.CommonPrefixes) == result.MaxUploads:
				result.IsTruncated = result.MaxUploads > 0
				return nil
			case isRolledUp:
				lastPrefix = prefix
				result.addPrefix(prefix)
				result.NextKeyMarker, result.NextUploadIDMarker = result.encodeKey(prefix), ""
			default:
				result.NextKeyMarker, result.NextUploadIDMarker = result.encodeKey(upload.Key), upload.ID.String()
				result.Upload = append(result.Upload, uploadEntry{
					result.NextKeyMarker, result.NextUploadIDMarker, gatewayOwner, gatewayOwner, storageClass, formatTime(upload.CreatedAt),
				})
			}
		}
		if !page.Truncated {
			return nil
		}
	}
}
