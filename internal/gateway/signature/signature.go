// Package signature verifies AWS Signature Version 4 in headers, presigned URLs and aws-chunked bodies.
//
// Key derivation, signing and URI encoding come from minio-go. This package builds the strings to
// sign from the server's side, where the client has chosen the signed headers.
package signature

import (
	"cmp"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/hex"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/minio/minio-go/v7/pkg/s3utils"
	"github.com/minio/minio-go/v7/pkg/signer"
	"golang.org/x/text/encoding/charmap"

	"github.com/tinmoor/coset/internal/gateway/s3error"
)

// Credentials is the key pair that S3 clients sign with.
type Credentials struct {
	AccessKey string
	SecretKey string
}

// Verified is the state of a request whose headers have a valid signature. Its body is not verified yet.
type Verified struct {
	authorization
	secretKey string
}

// VerifyRequest checks the signature of request, whose parsed query is query, at the time now.
// findSecretKey returns "" for an unknown access key. It accepts any signing region. Every error is an *s3error.Error.
func VerifyRequest(request *http.Request, query url.Values, findSecretKey func(accessKey string) string, now time.Time) (*Verified, error) {
	parsed, err := parseAuthorization(request.Header, query)
	if err != nil {
		return nil, err
	}
	secretKey := findSecretKey(parsed.accessKey)
	if secretKey == "" {
		return nil, s3error.InvalidAccessKeyID.Errorf("The access key is not one of the gateway's.")
	}
	if err := parsed.checkTime(now); err != nil {
		return nil, err
	}
	verified := &Verified{parsed, secretKey}
	// Some clients sign the path as they sent it instead of in its canonical encoding. Both name the same key.
	isValid := func() bool {
		return verified.matchesRequest(request, s3utils.EncodePath(request.URL.Path), query) ||
			verified.matchesRequest(request, request.URL.EscapedPath(), query)
	}
	if !isValid() && (!decodeLatin1Headers(request.Header) || !isValid()) {
		return nil, s3error.SignatureDoesNotMatch.Errorf("The signature does not match. Check the secret key.")
	}
	// An unsigned header such as x-amz-copy-source would change what a presigned URL permits.
	for name := range request.Header {
		name = strings.ToLower(name)
		if strings.HasPrefix(name, "x-amz-") && name != "x-amz-content-sha256" && !slices.Contains(parsed.signedHeaders, name) {
			return nil, s3error.AccessDenied.Errorf("The request has an x-amz-* header that is not signed.")
		}
	}
	// A presigned URL usually leaves the payload unsigned, but its user may still send a hash.
	if verified.payloadHash == unsignedPayload {
		verified.payloadHash = cmp.Or(request.Header.Get("X-Amz-Content-Sha256"), unsignedPayload)
	}
	return verified, nil
}

// decodeLatin1Headers converts the values that are not UTF-8, and reports whether there were any.
// Node.js and Python send a header in Latin-1, while their SDKs sign it in UTF-8.
func decodeLatin1Headers(header http.Header) (isChanged bool) {
	for _, values := range header {
		for index, value := range values {
			if !utf8.ValidString(value) {
				values[index], _ = charmap.ISO8859_1.NewDecoder().String(value) // Every byte is valid Latin-1.
				isChanged = true
			}
		}
	}
	return isChanged
}

func (v *Verified) matchesRequest(request *http.Request, encodedPath string, query url.Values) bool {
	if v.isPresigned {
		query = maps.Clone(query)
		query.Del("X-Amz-Signature")
	}
	lines := make([]string, 0, len(v.signedHeaders)+6)
	lines = append(lines, request.Method, encodedPath, s3utils.QueryEncode(query))
	for _, name := range v.signedHeaders {
		lines = append(lines, name+":"+getCanonicalHeaderValue(request, name))
	}
	lines = append(lines, "", strings.Join(v.signedHeaders, ";"), v.payloadHash)
	return v.matchesSignature(v.signature, algorithm, hashText(strings.Join(lines, "\n")))
}

func getCanonicalHeaderValue(request *http.Request, name string) string {
	var value string
	switch name { // net/http moves these two out of the header map
	case "host":
		value = request.Host
	case "transfer-encoding":
		value = strings.Join(request.TransferEncoding, ",")
	default:
		value = strings.Join(request.Header.Values(name), ",")
	}
	return strings.Join(strings.FieldsFunc(value, func(r rune) bool { return r == ' ' || r == '\t' }), " ")
}

// matchesSignature reports whether signature signs the label, the request's time and scope, and lines.
func (v *Verified) matchesSignature(signature, label string, lines ...string) bool {
	scope := v.signedAt.Format(dateLayout) + "/" + v.region + "/s3/aws4_request"
	stringToSign := label + "\n" + v.signedAt.Format(timeLayout) + "\n" + scope + "\n" + strings.Join(lines, "\n")
	// Despite its name, this function signs any string with the derived key.
	expected := signer.PostPresignSignatureV4(stringToSign, v.signedAt, v.secretKey, v.region)
	return subtle.ConstantTimeCompare([]byte(signature), []byte(expected)) == 1
}

func hashText(text string) string {
	digest := sha256.Sum256([]byte(text))
	return hex.EncodeToString(digest[:])
}

// GetRegion returns the signing region.
func (v *Verified) GetRegion() string { return v.region }

// GetPresignTime returns the date of a presigned URL, or the zero time for a signature in the header.
func (v *Verified) GetPresignTime() time.Time {
	if !v.isPresigned {
		return time.Time{}
	}
	return v.signedAt
}
