package gateway

import (
	"errors"
	"net/http"
	"strings"
	"time"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/gateway/auth"
	"github.com/tinmoor/coset/internal/gateway/s3error"
	"github.com/tinmoor/coset/internal/gateway/s3id"
	"github.com/tinmoor/coset/internal/gateway/s3metadata"
)

var errPreconditionFailed = s3error.PreconditionFailed.Errorf("A precondition of the request does not hold.")

// matchesETagList reports whether list, the value of If-Match or If-None-Match, is "*" or contains the ETag of version.
func matchesETagList(list string, version coset.VersionID) bool {
	for element := range strings.SplitSeq(list, ",") {
		element = strings.TrimSpace(element)
		if element == "*" || s3id.ParseETag[coset.VersionID](strings.TrimPrefix(element, "W/")) == version {
			return true
		}
	}
	return false
}

// evaluateReadConditions applies the four conditional headers, whose names start with prefix, in
// the order of RFC 9110, section 13.2.2. It returns the status 200, 304 or 412.
func evaluateReadConditions(header http.Header, prefix string, info coset.ObjectInfo) int {
	return evaluateConditions(header, prefix, info.Version, func(since time.Time) bool { return isCommittedSince(info, since) })
}

func evaluateConditions(header http.Header, prefix string, version coset.VersionID, isModifiedSince func(time.Time) bool) int {
	if list := header.Get(prefix + "If-Match"); list != "" {
		if !matchesETagList(list, version) {
			return http.StatusPreconditionFailed
		}
	} else if since, err := http.ParseTime(header.Get(prefix + "If-Unmodified-Since")); err == nil && isModifiedSince(since) {
		return http.StatusPreconditionFailed
	}
	if list := header.Get(prefix + "If-None-Match"); list != "" {
		if matchesETagList(list, version) {
			return http.StatusNotModified
		}
	} else if since, err := http.ParseTime(header.Get(prefix + "If-Modified-Since")); err == nil && !isModifiedSince(since) {
		return http.StatusNotModified
	}
	return http.StatusOK
}

// CreateMultipartUpload seals its etagConditions in the upload's metadata under these names.
const (
	uploadIfMatchName     = s3metadata.UploadEntryPrefix + "if-match"
	uploadIfNoneMatchName = s3metadata.UploadEntryPrefix + "if-none-match"
)

// etagConditions holds the values of If-Match and If-None-Match.
type etagConditions struct{ ifMatch, ifNoneMatch string }

func (r *request) getETagConditions() etagConditions {
	return etagConditions{r.Header.Get("If-Match"), r.Header.Get("If-None-Match")}
}

func (c etagConditions) addToMetadata(metadata coset.Metadata) {
	for name, value := range map[string]string{uploadIfMatchName: c.ifMatch, uploadIfNoneMatchName: c.ifNoneMatch} {
		if value != "" {
			metadata[name] = value
		}
	}
}

// writeConditions is a write's If-Match and If-None-Match, reduced to a compare-and-swap that the catalog evaluates at the commit.
type writeConditions struct {
	coset.Conditions
	// isStricter is set if the compare-and-swap can fail although the headers still hold.
	isStricter bool
}

// resolveWriteConditions returns the conditions of a write. replacedVersion, unless zero, is the version of the same key that
// the write copies. It must still be current at the commit, or the copy would revert another write.
func (g *Gateway) resolveWriteConditions(r *request, replacedVersion coset.VersionID) (writeConditions, error) {
	conditions, err := g.evaluateWriteHeaders(r, r.getETagConditions())
	switch {
	case err != nil || replacedVersion == coset.VersionID{} || replacedVersion == conditions.IfMatch:
		return conditions, err
	case conditions != writeConditions{}:
		return conditions, errSourceChanged
	default:
		return writeConditions{coset.Conditions{IfMatch: replacedVersion}, true}, nil
	}
}

// resolveCompletionConditions is resolveWriteConditions that also applies the conditions of the upload's creation, and sets r.lock.
func (g *Gateway) resolveCompletionConditions(r *request, upload coset.Upload, replacedVersion coset.VersionID) (writeConditions, error) {
	settings, err := g.readUploadSettings(r.Context(), upload)
	if err != nil {
		return writeConditions{}, err
	}
	if r.lock = settings.lock; r.lock != (coset.Lock{}) {
		if err := r.pair.RequireAction(auth.Admin, r.bucket, r.key); err != nil {
			return writeConditions{}, err
		}
	}
	conditions, err := g.resolveWriteConditions(r, replacedVersion)
	if err != nil || settings.conditions == (etagConditions{}) || settings.conditions == r.getETagConditions() {
		return conditions, err
	}
	initial, err := g.evaluateWriteHeaders(r, settings.conditions)
	if err == nil && conditions != (writeConditions{}) && conditions.Conditions != initial.Conditions {
		err = errPreconditionFailed
	}
	return initial, err
}

// evaluateWriteHeaders evaluates headers against the current version, so that a failing write
// is refused before its body is sent, and returns the condition that this version is still current.
func (g *Gateway) evaluateWriteHeaders(r *request, headers etagConditions) (writeConditions, error) {
	ifMatch, ifNoneMatch := headers.ifMatch, headers.ifNoneMatch
	if ifMatch == "" && ifNoneMatch == "" {
		return writeConditions{}, nil
	}
	info, err := g.statForCondition(r, r.key, coset.VersionID{})
	switch {
	case errors.Is(err, coset.ErrNotFound) && ifMatch == "":
		return writeConditions{coset.Conditions{IfNoneMatch: true}, ifNoneMatch != "*"}, nil
	case errors.Is(err, coset.ErrPermission) && headers == etagConditions{ifNoneMatch: "*"}:
		// Without the read grant, only the commit can evaluate it.
		return writeConditions{Conditions: coset.Conditions{IfNoneMatch: true}}, nil
	case err != nil:
		return writeConditions{}, err
	case ifMatch != "" && !matchesETagList(ifMatch, info.Version) || matchesETagList(ifNoneMatch, info.Version):
		return writeConditions{}, errPreconditionFailed
	default:
		return writeConditions{coset.Conditions{IfMatch: info.Version}, s3id.ParseETag[coset.VersionID](ifMatch) != info.Version}, nil
	}
}

// convertError returns the error to report for a write that ended with err.
func (c writeConditions) convertError(err error) error {
	if c.isStricter && (errors.Is(err, coset.ErrPrecondition) || errors.Is(err, coset.ErrNotFound)) {
		return s3error.ConditionalRequestConflict.Errorf("The key changed during the conditional request. Send it again.")
	}
	return err
}

// isVersionNamed reports whether selectedVersion or one of etags can select no other version than that of info.
func isVersionNamed(info coset.ObjectInfo, selectedVersion coset.VersionID, etags ...string) bool {
	for _, etag := range etags {
		if s3id.ParseETag[coset.VersionID](etag) == info.Version {
			return true
		}
	}
	return selectedVersion != coset.VersionID{} && selectedVersion != coset.NullVersion
}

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
