package readpin

import (
	"strings"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/gateway/s3error"
)

// htslib cannot fetch a token. But if the first request of a file gets a 400 with a region, it signs all requests of that open file with it.

// VersionRegion is the signing region with which a client asks for the region that names the current version.
const VersionRegion = "coset-version"

// NewRegionError returns the answer that makes a client sign with the region that names version.
func NewRegionError(version coset.VersionID) error {
	return &s3error.Error{
		Code: s3error.AuthorizationHeaderMalformed, Region: VersionRegion + "-" + version.String(),
		Message: "Sign the requests for this file with the given region, which names its version.",
	}
}

func parseRegion(region string) (_ coset.VersionID, namesVersion bool) {
	text, hasPrefix := strings.CutPrefix(region, VersionRegion+"-")
	if !hasPrefix {
		return coset.VersionID{}, false
	}
	version, _ := coset.ParseID[coset.VersionID](text) // A malformed ID gives the zero value, which matches no version.
	return version, true
}
