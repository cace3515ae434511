package gateway

import (
	"encoding/base64"

	"github.com/minio/minio-go/v7/pkg/s3utils"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/gateway/s3error"
)

// listing holds the elements that the responses of all listings share.
type listing struct {
	Prefix         xmlText
	Delimiter      xmlText `xml:",omitempty"`
	EncodingType   string  `xml:",omitempty"`
	IsTruncated    bool
	CommonPrefixes []commonPrefix
}

type commonPrefix struct{ Prefix xmlText }

// objectListing is a page of objects, before an operation has named its entries and markers.
type objectListing struct {
	Name    string
	MaxKeys int
	listing
	entries        []objectEntry
	nextStartAfter string // empty unless IsTruncated
}

type objectEntry struct {
	Key          xmlText
	LastModified string
	ETag         string `xml:",omitempty"`
	Size         *int64
	Owner        *owner
	StorageClass string `xml:",omitempty"`
}

func (r *request) parseListing() (listing, error) {
	result := listing{EncodingType: r.query.Get("encoding-type")}
	if result.EncodingType != "" && result.EncodingType != "url" {
		return result, s3error.InvalidArgument.Errorf("encoding-type must be url.")
	}
	result.Prefix, result.Delimiter = result.encodeKey(r.query.Get("prefix")), result.encodeKey(r.query.Get("delimiter"))
	return result, nil
}

// encodeKey applies the requested encoding to a key or a part of one.
func (l *listing) encodeKey(key string) xmlText {
	if l.EncodingType == "" {
		return xmlText(key)
	}
	return xmlText(s3utils.EncodePath(key))
}

func (l *listing) addPrefix(prefix string) {
	l.CommonPrefixes = append(l.CommonPrefixes, commonPrefix{l.encodeKey(prefix)})
}

// parseObjectListing returns an empty page, and the options that select its entries after startAfter.
func (r *request) parseObjectListing(startAfter string) (result objectListing, options coset.ListOptions, err error) {
	result.Name = r.bucket
	if result.listing, err = r.parseListing(); err != nil {
		return result, options, err
	}
	result.MaxKeys, err = parseCount("max-keys", r.query.Get("max-keys"), coset.MaxPageSize)
	return result, coset.ListOptions{
		Prefix: r.query.Get("prefix"), Delimiter: r.query.Get("delimiter"), StartAfter: startAfter, Limit: max(1, result.MaxKeys),
	}, err
}

func (l *listing) newObjectEntry(info coset.ObjectInfo, entryOwner *owner) objectEntry {
	entry := objectEntry{Key: l.encodeKey(info.Key), LastModified: formatTime(getLastModified(info)), Owner: entryOwner}
	if !info.DeleteMarker {
		entry.ETag, entry.Size, entry.StorageClass = formatETag(info.Version), &info.Size, storageClass
	}
	return entry
}

// listPage returns the page after startAfter. entryOwner is the Owner of each entry, or nil.
func (g *Gateway) listPage(r *request, startAfter string, entryOwner *owner) (objectListing, error) {
	result, options, err := r.parseObjectListing(startAfter)
	if err != nil {
		return result, err
	}
	page, err := g.client.List(r.Context(), r.bucket, options)
	if err != nil || result.MaxKeys == 0 {
		return result, err
	}
	if page.Truncated {
		result.IsTruncated, result.nextStartAfter = true, page.NextStartAfter
	}
	for _, prefix := range page.Prefixes {
		result.addPrefix(prefix)
	}
	result.entries = make([]objectEntry, len(page.Objects))
	for i, info := range page.Objects {
		result.entries[i] = result.newObjectEntry(info, entryOwner)
	}
	return result, nil
}

func (g *Gateway) listObjectsV1(r *request) error {
	marker := r.query.Get("marker")
	page, err := g.listPage(r, marker, gatewayOwner)
	if err != nil {
		return err
	}
	// botocore asks for URL encoding and decodes every field of this operation except Prefix.
	page.Prefix = xmlText(r.query.Get("prefix"))
	return r.writeResult("ListBucketResult", struct {
		objectListing
		Marker     xmlText
		NextMarker xmlText `xml:",omitempty"`
		Contents   []objectEntry
	}{page, page.encodeKey(marker), page.encodeKey(page.nextStartAfter), page.entries})
}

// listObjectsV2 uses the last key or prefix of a page, in base64, as the continuation token.
func (g *Gateway) listObjectsV2(r *request) error {
	if r.query.Get("list-type") != "2" {
		return s3error.InvalidArgument.Errorf("list-type must be 2.")
	}
	startAfter := r.query.Get("start-after")
	var token *string
	if r.query.Has("continuation-token") {
		token = new(r.query.Get("continuation-token"))
		decoded, err := base64.RawURLEncoding.DecodeString(*token)
		if err != nil {
			return s3error.InvalidArgument.Errorf("The continuation token is not one that the gateway returned.")
		}
		startAfter = max(startAfter, string(decoded))
	}
	var entryOwner *owner
	if r.query.Get("fetch-owner") == "true" {
		entryOwner = gatewayOwner
	}
	page, err := g.listPage(r, startAfter, entryOwner)
	if err != nil {
		return err
	}
	return r.writeResult("ListBucketResult", struct {
		objectListing
		KeyCount              int
		StartAfter            xmlText `xml:",omitempty"`
		ContinuationToken     *string
		NextContinuationToken string `xml:",omitempty"`
		Contents              []objectEntry
	}{
		page, len(page.entries) + len(page.CommonPrefixes), page.encodeKey(r.query.Get("start-after")),
		token, base64.RawURLEncoding.EncodeToString([]byte(page.nextStartAfter)), page.entries,
	})
}
