package signature

import (
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tinmoor/coset/internal/gateway/s3error"
)

const (
	algorithm  = "AWS4-HMAC-SHA256"
	timeLayout = "20060102T150405Z"
	dateLayout = "20060102"

	maxClockSkew       = 15 * time.Minute
	maxPresignLifetime = 7 * 24 * time.Hour
)

// authorization holds the unverified signature fields of a request.
type authorization struct {
	accessKey     string
	region        string
	signedHeaders []string
	signature     string
	signedAt      time.Time
	payloadHash   string
	isPresigned   bool
	lifetime      time.Duration // of a presigned URL
}

// GetSigningTime returns the time by the signer's clock, and whether it is that of a presigned URL.
func (v *Verified) GetSigningTime() (signedAt time.Time, isPresigned bool) {
	return v.signedAt, v.isPresigned
}

// parseAuthorization reads the signature fields from the Authorization header or else from the query.
func parseAuthorization(header http.Header, query url.Values) (authorization, error) {
	headerValue := header.Get("Authorization")
	switch {
	case headerValue != "" && query.Has("X-Amz-Algorithm"):
		return authorization{}, s3error.InvalidArgument.Errorf("Send either an Authorization header or an X-Amz-Algorithm parameter, not both.")
	case strings.HasPrefix(headerValue, "AWS ") || headerValue == "" && query.Has("AWSAccessKeyId"):
		return authorization{}, s3error.InvalidRequest.Errorf(
			"Signature Version 2 is not supported. Use %s; in boto3, pass Config(signature_version='s3v4').", algorithm)
	case headerValue != "":
		return parseHeaderAuthorization(headerValue, header)
	case query.Has("X-Amz-Algorithm"):
		return parseQueryAuthorization(query)
	default:
		return authorization{}, s3error.AccessDenied.Errorf("The request is not signed. The gateway always requires credentials.")
	}
}

func parseHeaderAuthorization(value string, header http.Header) (authorization, error) {
	fieldList, ok := strings.CutPrefix(value, algorithm+" ")
	if !ok {
		return authorization{}, s3error.InvalidArgument.Errorf("The Authorization header must start with %s.", algorithm)
	}
	fields := make(map[string]string, 3)
	for field := range strings.SplitSeq(fieldList, ",") {
		name, fieldValue, _ := strings.Cut(strings.TrimSpace(field), "=")
		fields[name] = fieldValue
	}
	signedAt, err := parseRequestTime(header)
	if err != nil {
		return authorization{}, s3error.AccessDenied.Errorf("The request needs a valid x-amz-date or Date header.")
	}
	parsed := authorization{signedAt: signedAt, payloadHash: header.Get("X-Amz-Content-Sha256")}
	if err := parsed.setFields(fields["Credential"], fields["SignedHeaders"], fields["Signature"], s3error.AuthorizationHeaderMalformed); err != nil {
		return authorization{}, err
	}
	if parsed.payloadHash == "" {
		return authorization{}, s3error.InvalidRequest.Errorf("The header x-amz-content-sha256 is required.")
	}
	return parsed, nil
}

func parseRequestTime(header http.Header) (time.Time, error) {
	value := header.Get("X-Amz-Date")
	if value == "" {
		value = header.Get("Date")
	}
	if signedAt, err := time.Parse(timeLayout, value); err == nil {
		return signedAt, nil
	}
	if signedAt, err := time.Parse(time.RFC1123Z, value); err == nil {
		return signedAt.UTC(), nil
	}
	return http.ParseTime(value)
}

func parseQueryAuthorization(query url.Values) (authorization, error) {
	code := s3error.AuthorizationQueryParametersError
	if query.Get("X-Amz-Algorithm") != algorithm {
		return authorization{}, code.Errorf("X-Amz-Algorithm must be %s.", algorithm)
	}
	signedAt, err := time.Parse(timeLayout, query.Get("X-Amz-Date"))
	if err != nil {
		return authorization{}, code.Errorf("X-Amz-Date must have the form YYYYMMDDTHHMMSSZ.")
	}
	lifetimeSeconds, err := strconv.ParseInt(query.Get("X-Amz-Expires"), 10, 32)
	if err != nil {
		return authorization{}, code.Errorf("X-Amz-Expires must be a number of seconds.")
	}
	parsed := authorization{
		signedAt:    signedAt,
		payloadHash: unsignedPayload,
		isPresigned: true,
		lifetime:    time.Duration(lifetimeSeconds) * time.Second,
	}
	if query.Has("X-Amz-Content-Sha256") {
		parsed.payloadHash = query.Get("X-Amz-Content-Sha256")
	}
	err = parsed.setFields(query.Get("X-Amz-Credential"), query.Get("X-Amz-SignedHeaders"), query.Get("X-Amz-Signature"), code)
	return parsed, err
}

// setFields stores the three fields that both forms share. signedAt must be set.
func (a *authorization) setFields(credential, signedHeaders, signature string, code s3error.Code) error {
	// The access key may contain slashes, so the scope is the last 4 elements.
	elements := strings.Split(credential, "/")
	scopeIndex := len(elements) - 4
	if scopeIndex < 1 || elements[scopeIndex+2] != "s3" || elements[scopeIndex+3] != "aws4_request" {
		return code.Errorf("The credential must have the form ACCESS_KEY/YYYYMMDD/REGION/s3/aws4_request.")
	}
	if elements[scopeIndex] != a.signedAt.Format(dateLayout) {
		return code.Errorf("The date of the credential differs from the date of the request.")
	}
	a.accessKey, a.region = strings.Join(elements[:scopeIndex], "/"), elements[scopeIndex+1]
	a.signedHeaders, a.signature = strings.Split(signedHeaders, ";"), signature
	if !slices.Contains(a.signedHeaders, "host") || signature == "" {
		return code.Errorf("The request needs a signature, and signed headers that include host.")
	}
	return nil
}

func (a *authorization) checkTime(now time.Time) error {
	age := now.Sub(a.signedAt)
	switch {
	case !a.isPresigned && age.Abs() > maxClockSkew:
		return s3error.RequestTimeTooSkewed.Errorf("The request time differs from the gateway's clock by more than %v.", maxClockSkew)
	case a.isPresigned && (a.lifetime <= 0 || a.lifetime > maxPresignLifetime):
		return s3error.AccessDenied.Errorf("X-Amz-Expires must be from 1 to %.0f seconds.", maxPresignLifetime.Seconds())
	case a.isPresigned && age < -maxClockSkew:
		return s3error.AccessDenied.Errorf("The presigned URL is not valid yet.")
	case a.isPresigned && age > a.lifetime:
		return s3error.AccessDenied.Errorf("The presigned URL has expired.")
	default:
		return nil
	}
}
