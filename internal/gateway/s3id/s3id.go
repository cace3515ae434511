// Package s3id converts Coset's random IDs to and from S3's ETags and version IDs.
package s3id

import (
	"fmt"
	"strings"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/gateway/s3error"
)

const (
	// NullVersionID is the text of coset.NullVersion.
	NullVersionID = "null"
	// VersionIDQuery separates the key of a copy's source from its version ID.
	VersionIDQuery = "?versionId="
	// OwnerID is that of the owner of every bucket and object.
	OwnerID = "coset"
)

// ParseVersionID returns the zero ID for an empty text.
func ParseVersionID(text string) (coset.VersionID, error) {
	switch text {
	case "":
		return coset.VersionID{}, nil
	case NullVersionID:
		return coset.NullVersion, nil
	}
	id, err := coset.ParseID[coset.VersionID](text)
	if err != nil || id == (coset.VersionID{}) || id == coset.NullVersion {
		return id, s3error.NoSuchVersion.Errorf("A version ID is %q or 32 hexadecimal digits that the gateway returned.", NullVersionID)
	}
	return id, nil
}

// FormatVersionID returns the ID under which S3 clients see info.
func FormatVersionID(info coset.ObjectInfo) string {
	if !info.Versioned {
		return NullVersionID
	}
	return info.Version.String()
}

// FormatETag returns the quoted ETag of a random ID. The suffix tells clients that it is not an MD5.
func FormatETag(id fmt.Stringer) string { return `"` + id.String() + `-1"` }

// ParseETag is the inverse of FormatETag. The quotes are optional. It returns the zero ID for any other text.
func ParseETag[ID coset.VersionID | coset.PartID](text string) ID {
	digits, ok := strings.CutSuffix(strings.Trim(strings.TrimSpace(text), `"`), "-1")
	id, err := coset.ParseID[ID](digits)
	if !ok || err != nil {
		return ID{}
	}
	return id
}
