package gateway

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"strconv"
	"strings"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/gateway/laterequest"
	"github.com/tinmoor/coset/internal/gateway/s3error"
	"github.com/tinmoor/coset/internal/gateway/sts"
)

const (
	htslibProgram        = "htslib"
	arrowProgram         = "aws-sdk-cpp"
	maxProgramNameLength = 32
)

// errorCodes maps the client's errors to S3's. The first match counts.
var errorCodes = []struct {
	cause error
	code  s3error.Code
}{
	{coset.ErrOutcomeUnknown, s3error.ServiceUnavailable},
	{coset.ErrUnavailable, s3error.ServiceUnavailable},
	{coset.ErrOverloaded, s3error.SlowDown},
	{coset.ErrCorrupt, s3error.InternalError},
	{coset.ErrBucketNotFound, s3error.NoSuchBucket},
	{coset.ErrUploadNotFound, s3error.NoSuchUpload},
	{coset.ErrNotFound, s3error.NoSuchKey},
	{coset.ErrPermission, s3error.AccessDenied},
	{coset.ErrWriteOnce, s3error.AccessDenied},
	{coset.ErrLocked, s3error.AccessDenied},
	{coset.ErrPrecondition, s3error.PreconditionFailed},
	{coset.ErrExists, s3error.BucketAlreadyExists},
	{coset.ErrNotEmpty, s3error.BucketNotEmpty},
	{coset.ErrQuota, s3error.QuotaExceeded},
	{coset.ErrNoSpace, s3error.InsufficientStorage},
	{coset.ErrPartTooSmall, s3error.EntityTooSmall},
	{coset.ErrInvalidPart, s3error.InvalidPart},
	{coset.ErrInvalid, s3error.InvalidArgument},
	{context.Canceled, s3error.ServiceUnavailable},
	{context.DeadlineExceeded, s3error.ServiceUnavailable},
}

func convertError(err error) *s3error.Error {
	if s3Error, ok := errors.AsType[*s3error.Error](err); ok {
		return s3Error
	}
	if errors.Is(err, coset.ErrLate) {
		return laterequest.NewRefusal(err)
	}
	for _, entry := range errorCodes {
		if errors.Is(err, entry.cause) {
			return &s3error.Error{Code: entry.code, Message: err.Error()}
		}
	}
	return &s3error.Error{Code: s3error.InternalError, Message: err.Error()}
}

// getErrorName returns the S3 error code of err, or "" for nil.
func getErrorName(err error) string {
	if err == nil {
		return ""
	}
	return convertError(err).Code.Name
}

func (r *request) writeError(err error) {
	s3Error := convertError(err)
	if r.operation == sts.Operation {
		_ = r.writeSTSDocument(s3Error.Code.Status, "ErrorResponse", sts.ErrorResponse{Code: s3Error.Code.Name, Message: s3Error.Message, RequestID: r.id})
		return
	}
	_ = r.writeXML(s3Error.Code.Status, "Error", struct {
		Code       string
		Message    string
		Region     string `xml:",omitempty"`
		BucketName string `xml:",omitempty"`
		Key        string `xml:",omitempty"`
		RequestID  string `xml:"RequestId"`
	}{s3Error.Code.Name, s3Error.Message, s3Error.Region, r.bucket, r.key, r.id})
}

// logFailure logs no header and no query: they hold checksums, metadata and signatures.
func (g *Gateway) logFailure(r *request, err error) {
	level := slog.LevelDebug
	if code := convertError(err).Code; code.Status >= http.StatusInternalServerError && code != s3error.NotImplemented || r.status != 0 {
		level = slog.LevelWarn
	}
	g.options.Logger.Log(r.Context(), level, "request failed",
		"operation", r.operation, "bucket", r.bucket, "key", r.key, "request_id", r.id, "error", err)
}

// getProgram returns the product name in the User-Agent. It selects only the format of a reply.
func (r *request) getProgram() string {
	program, _, _ := strings.Cut(r.UserAgent(), "/")
	return program[:min(len(program), maxProgramNameLength)]
}

func (r *request) isFromHtslib() bool { return strings.HasPrefix(r.UserAgent(), htslibProgram+"/") }

// recordRefusedUpload logs and counts a failed upload request of htslib, which exits 0 after most
// error responses. It reports whether the connection must be reset: on the last request of an
// upload, that is the only signal that makes samtools exit 1.
func (g *Gateway) recordRefusedUpload(r *request, err error) (mustReset bool) {
	if r.Method == http.MethodGet || r.Method == http.MethodHead || !r.isFromHtslib() {
		return false
	}
	if err != nil {
		g.metrics.RecordRefusedUpload()
		g.options.Logger.Error("refused an upload request of htslib: the program may exit 0 with nothing stored",
			"operation", r.operation, "bucket", r.bucket, "key", r.key, "request_id", r.id, "error", err)
	}
	// htslib aborts an upload only after a failure.
	return r.operation == "AbortMultipartUpload" || r.operation == "CompleteMultipartUpload" && err != nil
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
