package gateway

import (
	"encoding/xml"
	"errors"
	"net/http"
	"strconv"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/gateway/s3error"
)

const (
	versionIDHeader    = "x-amz-version-id"
	deleteMarkerHeader = "x-amz-delete-marker"
	enabledStatus      = "Enabled"
)

var versioningStatuses = map[coset.Versioning]string{coset.VersioningEnabled: enabledStatus, coset.VersioningSuspended: "Suspended"}

// parseVersionID returns the zero ID for an empty text.
func parseVersionID(text string) (coset.VersionID, error) {
	switch text {
	case "":
		return coset.VersionID{}, nil
	case nullVersionID:
		return coset.NullVersion, nil
	}
	id, err := coset.ParseID[coset.VersionID](text)
	if err != nil || id == (coset.VersionID{}) || id == coset.NullVersion {
		return id, s3error.NoSuchVersion.Errorf("A version ID is %q or 32 hexadecimal digits that the gateway returned.", nullVersionID)
	}
	return id, nil
}

func formatVersionID(info coset.ObjectInfo) string {
	if !info.Versioned {
		return nullVersionID
	}
	return info.Version.String()
}

// setVersionID omits the null version's ID unless the request has named it, as S3 does in a bucket without versioning.
func (r *request) setVersionID(info coset.ObjectInfo) {
	if info.Versioned || info.DeleteMarker || r.version == coset.NullVersion {
		r.setHeader(versionIDHeader, formatVersionID(info))
	}
}

// convertLookupError sets the headers for a lookup of the request's key and version that ended with err, and returns the error to report.
func (r *request) convertLookupError(err error) error {
	if !errors.Is(err, coset.ErrNotFound) {
		return err
	}
	marker, isMarker := coset.GetDeleteMarker(err)
	if r.setHeader(deleteMarkerHeader, strconv.FormatBool(isMarker)); isMarker {
		r.setVersionID(marker)
	}
	switch {
	case r.version == coset.VersionID{}:
		return err
	case isMarker:
		r.setHeader("Last-Modified", marker.ModifiedAt.Format(http.TimeFormat))
		return s3error.MethodNotAllowed.Errorf("The version is a delete marker.")
	default:
		return s3error.NoSuchVersion.Errorf("%v", err)
	}
}

// readXML parses the request's body into document.
func (r *request) readXML(document any) error {
	body, err := r.readDocument(r.Header)
	if err != nil {
		return err
	}
	return parseXML(body, document)
}

func (g *Gateway) configureBucket(r *request, settings coset.BucketSettings) error {
	if err := g.client.ConfigureBucket(r.Context(), r.bucket, settings); err != nil {
		return err
	}
	if settings.CORS != nil {
		g.caches.corsRules.add(r.bucket, *settings.CORS)
	}
	if r.Method == http.MethodDelete {
		r.writeStatus(http.StatusNoContent)
	} else {
		r.writeStatus(http.StatusOK)
	}
	return nil
}

func (g *Gateway) getBucketVersioning(r *request) error {
	info, err := g.client.StatBucket(r.Context(), r.bucket)
	if err != nil {
		return err
	}
	return r.writeResult("VersioningConfiguration", struct {
		Status string `xml:",omitempty"`
	}{versioningStatuses[info.Versioning]})
}

func (g *Gateway) putBucketVersioning(r *request) error {
	var document struct {
		XMLName           xml.Name `xml:"VersioningConfiguration"`
		Status, MfaDelete string
	}
	if err := r.readXML(&document); err != nil {
		return err
	}
	if document.MfaDelete == enabledStatus {
		return s3error.NotImplemented.Errorf("The gateway has no MFA delete. Only the bucket's administrator can destroy a version.")
	}
	for versioning, status := range versioningStatuses {
		if status == document.Status {
			return g.configureBucket(r, coset.BucketSettings{Versioning: &versioning})
		}
	}
	return s3error.MalformedXML.Errorf("Status must be Enabled or Suspended.")
}
