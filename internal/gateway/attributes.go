package gateway

import (
	"net/http"
	"strings"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/gateway/checksum"
	"github.com/tinmoor/coset/internal/gateway/s3error"
	"github.com/tinmoor/coset/internal/gateway/s3id"
	"github.com/tinmoor/coset/internal/gateway/s3metadata"
	"github.com/tinmoor/coset/internal/gateway/s3xml"
)

type objectAttributes struct {
	ETag         string                              `xml:",omitempty"`
	Checksum     *struct{ Elements []s3xml.Element } `xml:",omitempty"`
	ObjectParts  *objectParts                        `xml:",omitempty"`
	StorageClass string                              `xml:",omitempty"`
	ObjectSize   *int64                              `xml:",omitempty"`
}

type objectParts struct {
	partPage
	PartsCount int
}

func (g *Gateway) getObjectAttributes(r *request) error {
	object, err := g.client.OpenVersion(r.Context(), r.bucket, r.key, coset.LookupOptions{Version: r.version, MetadataOnly: true})
	if err != nil {
		return r.convertLookupError(err)
	}
	defer object.Close()
	if err := r.checkNotWithdrawn(object.GetInfo()); err != nil {
		return err
	}
	metadata, err := object.ReadMetadata(r.Context())
	if err != nil {
		return err
	}
	info, value := object.GetInfo(), s3metadata.FindChecksum(metadata)
	var result objectAttributes
	for name := range strings.SplitSeq(strings.Join(r.Header.Values("X-Amz-Object-Attributes"), ","), ",") {
		switch strings.TrimSpace(name) {
		case "ETag":
			result.ETag = strings.Trim(s3id.FormatETag(info.Version), `"`)
		case "Checksum":
			if value.Algorithm != nil {
				result.Checksum = &struct{ Elements []s3xml.Element }{s3metadata.FormatObjectChecksum(value)}
			}
		case "ObjectParts":
			if result.ObjectParts, err = g.describeObjectParts(r, object.ListParts(), value.Algorithm); err != nil {
				return err
			}
		case "StorageClass":
			result.StorageClass = storageClass
		case "ObjectSize":
			result.ObjectSize = &info.Size
		default:
			return s3error.InvalidArgument.Errorf("x-amz-object-attributes must list ETag, Checksum, ObjectParts, StorageClass or ObjectSize.")
		}
	}
	r.setVersionID(info)
	r.setHeader("Last-Modified", getLastModified(info).UTC().Format(http.TimeFormat))
	return r.writeResult("GetObjectAttributesResponse", result)
}

func (g *Gateway) describeObjectParts(r *request, parts []coset.PartInfo, algorithm *checksum.Algorithm) (*objectParts, error) {
	page, err := parsePartPage(r.Header.Get("X-Amz-Part-Number-Marker"), r.Header.Get("X-Amz-Max-Parts"))
	if err != nil || len(parts) == 0 {
		return nil, err
	}
	partCount := len(parts)
	// GetObject selects a part by its position.
	for index := range parts {
		parts[index].Number = index + 1
	}
	for len(parts) > 0 && parts[0].Number <= page.PartNumberMarker {
		parts = parts[1:]
	}
	page.IsTruncated = len(parts) > page.MaxParts
	err = g.fillPartPage(r.Context(), &page, parts[:min(len(parts), page.MaxParts)], algorithm)
	return &objectParts{page, partCount}, err
}
