package gateway

import (
	"time"

	"github.com/tinmoor/coset"
)

// getLastModified dates a version at the start of its write, as S3 does. The AWS CLI's sync takes a file that is older as
// stored, so a later time would hide an edit during the upload.
func getLastModified(info coset.ObjectInfo) time.Time {
	return info.ModifiedAt.Add(-info.WriteDuration).Truncate(time.Second)
}

// isCommittedSince is false for the version's own Last-Modified, unless another version may have had that date.
func isCommittedSince(info coset.ObjectInfo, since time.Time) bool {
	if since.Equal(getLastModified(info)) {
		return info.HasAmbiguousDate
	}
	return info.ModifiedAt.Truncate(time.Second).After(since)
}

// evaluateLookupConditions is evaluateReadConditions for the result of a lookup of selectedVersion. If that is zero, the key
// also counts as modified when info became current again by the destruction of a newer version.
func (g *Gateway) evaluateLookupConditions(r *request, prefix string, info coset.ObjectInfo, selectedVersion coset.VersionID) (status int, err error) {
	info.HasAmbiguousDate = info.HasAmbiguousDate && !isVersionNamed(info, selectedVersion)
	status = evaluateConditions(r.Header, prefix, info.Version, func(since time.Time) bool {
		isModified := isCommittedSince(info, since)
		if !isModified && err == nil && selectedVersion == (coset.VersionID{}) && !since.Equal(getLastModified(info)) {
			isModified, err = g.client.HasPromotionSince(r.Context(), info, since)
		}
		return isModified
	})
	return status, err
}
