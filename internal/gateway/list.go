package gateway

import (
	"encoding/base64"
	"encoding/xml"
	"strings"

	"github.com/minio/minio-go/v7/pkg/s3utils"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/gateway/s3error"
	"github.com/tinmoor/coset/internal/gateway/s3id"
	"github.com/tinmoor/coset/internal/gateway/s3xml"
)

// listing holds the elements that the responses of all listings share.
type listing struct {
	Prefix         s3xml.Text
	Delimiter      s3xml.Text `xml:",omitempty"`
	EncodingType   string     `xml:",omitempty"`
	IsTruncated    bool
	CommonPrefixes []commonPrefix
}

type commonPrefix struct{ Prefix s3xml.Text }

// objectListing is a page of objects, before an operation has named its entries and markers.
type objectListing struct {
	Name    string
	MaxKeys int
	listing
	entries        []objectEntry
	nextStartAfter string // empty unless IsTruncated
}

type objectEntry struct {
	Key          s3xml.Text
	LastModified string
	ETag         string `xml:",omitempty"`
	Size         *int64
	Owner        *owner
	StorageClass string `xml:",omitempty"`
	UserMetadata *listedMetadata
	UserTags     string `xml:",omitempty"`
	key          string
	version      coset.VersionID // zero for the key's current version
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
func (l *listing) encodeKey(key string) s3xml.Text {
	if l.EncodingType == "" {
		return s3xml.Text(key)
	}
	return s3xml.Text(s3utils.EncodePath(key))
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
	options = coset.ListOptions{Prefix: r.query.Get("prefix"), Delimiter: r.query.Get("delimiter"), StartAfter: startAfter, Limit: max(1, result.MaxKeys)}
	if r.listsMetadata() {
		options.Limit = min(options.Limit, maxMetadataPageSize)
	}
	return result, options, err
}

func (l *listing) newObjectEntry(info coset.ObjectInfo, entryOwner *owner) objectEntry {
	entry := objectEntry{Key: l.encodeKey(info.Key), LastModified: formatTime(getLastModified(info)), Owner: entryOwner, key: info.Key}
	if !info.DeleteMarker {
		entry.ETag, entry.Size, entry.StorageClass = s3id.FormatETag(info.Version), &info.Size, storageClass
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
	entries := make([]*objectEntry, len(page.Objects))
	for i, info := range page.Objects {
		result.entries[i], entries[i] = result.newObjectEntry(info, entryOwner), &result.entries[i]
	}
	err = g.addListedMetadata(r, &result.listing, entries)
	return result, err
}

func (g *Gateway) listObjectsV1(r *request) error {
	marker := r.query.Get("marker")
	page, err := g.listPage(r, marker, gatewayOwner)
	if err != nil {
		return err
	}
	// botocore asks for URL encoding and decodes every field of this operation except Prefix.
	page.Prefix = s3xml.Text(r.query.Get("prefix"))
	return r.writeResult("ListBucketResult", struct {
		objectListing
		Marker     s3xml.Text
		NextMarker s3xml.Text `xml:",omitempty"`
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
		StartAfter            s3xml.Text `xml:",omitempty"`
		ContinuationToken     *string
		NextContinuationToken string `xml:",omitempty"`
		Contents              []objectEntry
	}{
		page, len(page.entries) + len(page.CommonPrefixes), page.encodeKey(r.query.Get("start-after")),
		token, base64.RawURLEncoding.EncodeToString([]byte(page.nextStartAfter)), page.entries,
	})
}

// positionSeparator joins the last version ID of a page and the position after it in NextVersionIdMarker. The ID alone
// would not locate a version that the client deletes before it requests the next page.
const positionSeparator = "."

// versionEntry is a Version or a DeleteMarker. One list holds both, which keeps their order.
type versionEntry struct {
	XMLName xml.Name
	objectEntry
	VersionID string `xml:"VersionId"`
	IsLatest  bool
}

type versionListing struct {
	objectListing
	KeyMarker           s3xml.Text
	VersionIDMarker     string     `xml:"VersionIdMarker"`
	NextKeyMarker       s3xml.Text `xml:",omitempty"`
	NextVersionIDMarker string     `xml:"NextVersionIdMarker,omitempty"`
	Entries             []versionEntry
}

func (g *Gateway) listObjectVersions(r *request) error {
	keyMarker, versionMarker := r.query.Get("key-marker"), r.query.Get("version-id-marker")
	empty, options, err := r.parseObjectListing(keyMarker)
	if err != nil {
		return err
	}
	versionID, position, _ := strings.Cut(versionMarker, positionSeparator)
	afterVersion, err := s3id.ParseVersionID(versionID)
	if err != nil || versionMarker != "" && keyMarker == "" {
		return s3error.InvalidArgument.Errorf("version-id-marker must be a version ID of the key in key-marker.")
	}
	// The result for a marker outside the prefix would tell whether a key exists that the key pair may not list.
	if !strings.HasPrefix(keyMarker, options.Prefix) {
		afterVersion, position = coset.VersionID{}, ""
	}
	selection := coset.ListVersionsOptions{ListOptions: options, StartAfterVersion: afterVersion, Position: position}
	page, err := g.client.ListVersions(r.Context(), r.bucket, selection)
	if err != nil {
		return err
	}
	result := versionListing{objectListing: empty, KeyMarker: empty.encodeKey(keyMarker), VersionIDMarker: versionMarker}
	if result.MaxKeys > 0 {
		result.addPage(page)
	}
	var entries []*objectEntry
	for i := range result.Entries {
		if entry := &result.Entries[i].objectEntry; entry.Size != nil {
			entries = append(entries, entry)
		}
	}
	if err := g.addListedMetadata(r, &result.listing, entries); err != nil {
		return err
	}
	return r.writeResult("ListVersionsResult", result)
}

func (l *versionListing) addPage(page coset.VersionPage) {
	l.IsTruncated, l.NextKeyMarker = page.Truncated, l.encodeKey(page.NextStartAfter)
	for _, prefix := range page.Prefixes {
		l.addPrefix(prefix)
	}
	for _, version := range page.Versions {
		entry := versionEntry{
			XMLName: xml.Name{Local: "Version"}, objectEntry: l.newObjectEntry(version.ObjectInfo, gatewayOwner),
			VersionID: s3id.FormatVersionID(version.ObjectInfo), IsLatest: version.Latest,
		}
		if entry.version = version.Version; version.DeleteMarker {
			entry.XMLName.Local = "DeleteMarker"
		}
		if l.Entries = append(l.Entries, entry); version.Version == page.NextStartAfterVersion {
			l.NextVersionIDMarker = entry.VersionID + positionSeparator + page.NextPosition
		}
	}
}
