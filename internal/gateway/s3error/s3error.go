// Package s3error defines the error codes of the S3 protocol and their HTTP status codes.
package s3error

import (
	"errors"
	"fmt"
	"net/http"
)

// Code is an S3 error code.
type Code struct {
	Name   string
	Status int
}

// The codes that the gateway returns.
var (
	AuthorizationHeaderMalformed      = Code{"AuthorizationHeaderMalformed", http.StatusBadRequest}
	AuthorizationQueryParametersError = Code{"AuthorizationQueryParametersError", http.StatusBadRequest}
	BadDigest                         = Code{"BadDigest", http.StatusBadRequest}
	BadRequest                        = Code{"BadRequest", http.StatusBadRequest}
	ContentSHA256Mismatch             = Code{"XAmzContentSHA256Mismatch", http.StatusBadRequest}
	EntityTooLarge                    = Code{"EntityTooLarge", http.StatusBadRequest}
	EntityTooSmall                    = Code{"EntityTooSmall", http.StatusBadRequest}
	ExpiredToken                      = Code{"ExpiredToken", http.StatusBadRequest}
	IncompleteBody                    = Code{"IncompleteBody", http.StatusBadRequest}
	InvalidArgument                   = Code{"InvalidArgument", http.StatusBadRequest}
	InvalidBucketName                 = Code{"InvalidBucketName", http.StatusBadRequest}
	InvalidDigest                     = Code{"InvalidDigest", http.StatusBadRequest}
	InvalidPart                       = Code{"InvalidPart", http.StatusBadRequest}
	InvalidPartOrder                  = Code{"InvalidPartOrder", http.StatusBadRequest}
	InvalidRequest                    = Code{"InvalidRequest", http.StatusBadRequest}
	InvalidTag                        = Code{"InvalidTag", http.StatusBadRequest}
	InvalidRetentionPeriod            = Code{"InvalidRetentionPeriod", http.StatusBadRequest}
	InvalidToken                      = Code{"InvalidToken", http.StatusBadRequest}
	InvalidURI                        = Code{"InvalidURI", http.StatusBadRequest}
	KeyTooLong                        = Code{"KeyTooLongError", http.StatusBadRequest}
	MalformedTrailer                  = Code{"MalformedTrailerError", http.StatusBadRequest}
	MalformedXML                      = Code{"MalformedXML", http.StatusBadRequest}
	MaxMessageLengthExceeded          = Code{"MaxMessageLengthExceeded", http.StatusBadRequest}
	MetadataTooLarge                  = Code{"MetadataTooLarge", http.StatusBadRequest}
	RequestTimeout                    = Code{"RequestTimeout", http.StatusBadRequest}
	AccessDenied                      = Code{"AccessDenied", http.StatusForbidden}
	AccessForbidden                   = Code{"AccessForbidden", http.StatusForbidden}
	InvalidAccessKeyID                = Code{"InvalidAccessKeyId", http.StatusForbidden}
	QuotaExceeded                     = Code{"QuotaExceeded", http.StatusForbidden}
	RequestTimeTooSkewed              = Code{"RequestTimeTooSkewed", http.StatusForbidden}
	SignatureDoesNotMatch             = Code{"SignatureDoesNotMatch", http.StatusForbidden}
	NoSuchBucket                      = Code{"NoSuchBucket", http.StatusNotFound}
	NoSuchCORSConfiguration           = Code{"NoSuchCORSConfiguration", http.StatusNotFound}
	NoSuchLifecycleConfiguration      = Code{"NoSuchLifecycleConfiguration", http.StatusNotFound}
	NoSuchKey                         = Code{"NoSuchKey", http.StatusNotFound}
	NoSuchObjectLockConfiguration     = Code{"NoSuchObjectLockConfiguration", http.StatusNotFound}
	ObjectLockConfigurationNotFound   = Code{"ObjectLockConfigurationNotFoundError", http.StatusNotFound}
	NoSuchUpload                      = Code{"NoSuchUpload", http.StatusNotFound}
	NoSuchVersion                     = Code{"NoSuchVersion", http.StatusNotFound}
	MethodNotAllowed                  = Code{"MethodNotAllowed", http.StatusMethodNotAllowed}
	BucketAlreadyExists               = Code{"BucketAlreadyExists", http.StatusConflict}
	BucketNotEmpty                    = Code{"BucketNotEmpty", http.StatusConflict}
	ConditionalRequestConflict        = Code{"ConditionalRequestConflict", http.StatusConflict}
	InvalidBucketState                = Code{"InvalidBucketState", http.StatusConflict}
	MissingContentLength              = Code{"MissingContentLength", http.StatusLengthRequired}
	PreconditionFailed                = Code{"PreconditionFailed", http.StatusPreconditionFailed}
	InvalidRange                      = Code{"InvalidRange", http.StatusRequestedRangeNotSatisfiable}
	InternalError                     = Code{"InternalError", http.StatusInternalServerError}
	NotImplemented                    = Code{"NotImplemented", http.StatusNotImplemented}
	ServiceUnavailable                = Code{"ServiceUnavailable", http.StatusServiceUnavailable}
	SlowDown                          = Code{"SlowDown", http.StatusServiceUnavailable}
	InsufficientStorage               = Code{"InsufficientStorage", http.StatusInsufficientStorage}
)

// The codes of STS.
var (
	ExpiredTokenException = Code{"ExpiredTokenException", http.StatusBadRequest}
	IDPCommunicationError = Code{"IDPCommunicationError", http.StatusBadRequest}
	InvalidAction         = Code{"InvalidAction", http.StatusBadRequest}
	InvalidIdentityToken  = Code{"InvalidIdentityToken", http.StatusBadRequest}
	ValidationError       = Code{"ValidationError", http.StatusBadRequest}
)

// Error is an error with an S3 code. Its message is sent to the client and may be logged,
// so it never contains a secret key, a checksum, metadata or object contents.
type Error struct {
	Code    Code
	Message string
	// Region, if not empty, is the region with which the client must sign the request again.
	Region string
}

func (e *Error) Error() string { return e.Code.Name + ": " + e.Message }

// Errorf returns an *Error with the code c and a formatted message.
func (c Code) Errorf(format string, arguments ...any) error {
	return &Error{Code: c, Message: fmt.Sprintf(format, arguments...)}
}

// GetCode returns the code of the first *Error in the chain of err, or the zero Code.
func GetCode(err error) Code {
	if s3Error, ok := errors.AsType[*Error](err); ok {
		return s3Error.Code
	}
	return Code{}
}
