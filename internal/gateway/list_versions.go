package gateway

import (
	"encoding/xml"
	"strings"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/gateway/s3error"
)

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
	KeyMarker           xmlText
	VersionIDMarker     string  `xml:"VersionIdMarker"`
	NextKeyMarker       xmlText `xml:",omitempty"`
	NextVersionIDMarker string  `xml:"NextVersionIdMarker,omitempty"`
	Entries             []versionEntry
}

func (g *Gateway) listObjectVersions(r *request) error {
	keyMarker, versionMarker := r.query.Get("key-marker"), r.query.Get("version-id-marker")
	empty, options, err := r.parseObjectListing(keyMarker)
	if err != nil {
		return err
	}
	versionID, position, _ := strings.Cut(versionMarker, positionSeparator)
	afterVersion, err := parseVersionID(versionID)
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
			VersionID: formatVersionID(version.ObjectInfo), IsLatest: version.Latest,
		}
		if version.DeleteMarker {
			entry.XMLName.Local = "DeleteMarker"
		}
		if l.Entries = append(l.Entries, entry); version.Version == page.NextStartAfterVersion {
			l.NextVersionIDMarker = entry.VersionID + positionSeparator + page.NextPosition
		}
	}
}
