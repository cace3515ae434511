package catalog

import (
	"cmp"
	"slices"
	"strings"
	"unicode"

	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/transport"
)

// The limits of a CORSConfiguration are those of S3.
const (
	MaxCORSRuleCount = 100
	MaxCORSSize      = 64 << 10
)

// CORSEndpoint returns the CORS rules of a bucket.
var CORSEndpoint = newEndpoint[CORSRequest, CORSConfiguration](0x251, transport.Interactive)

// CORSRequest names a bucket. A gateway sends it for requests without a signature, so the audit log does not record its denial.
type CORSRequest BucketReference

// CORSConfiguration says which web pages may use a bucket through a gateway. The first rule that matches a request applies.
type CORSConfiguration struct {
	Rules []CORSRule `cbor:",omitempty"`
}

// CORSRule is one rule of S3's PutBucketCors. An origin or an allowed header may contain one *.
type CORSRule struct {
	ID             string
	AllowedOrigins []string
	AllowedMethods []string
	AllowedHeaders []string
	ExposeHeaders  []string
	MaxAgeSeconds  *int
}

func (c *CORSConfiguration) validate() error {
	for _, rule := range c.Rules {
		if err := rule.validate(); err != nil {
			return err
		}
	}
	return cmp.Or(checkRange("CORS rule count", len(c.Rules), 0, MaxCORSRuleCount),
		checkRange("size of the CORS rules in bytes", len(codec.Marshal(c)), 0, MaxCORSSize))
}

func (r *CORSRule) validate() error {
	if len(r.AllowedOrigins) == 0 || len(r.AllowedMethods) == 0 {
		return newInvalidError("a CORS rule needs at least one AllowedOrigin and one AllowedMethod")
	}
	methods := []string{"GET", "HEAD", "PUT", "POST", "DELETE"}
	for _, method := range r.AllowedMethods {
		if !slices.Contains(methods, method) {
			return newInvalidError("the CORS method %.20q is not one of %v", method, methods)
		}
	}
	isForbidden := func(character rune) bool { return character <= ' ' || character >= unicode.MaxASCII }
	for _, text := range slices.Concat(r.AllowedOrigins, r.AllowedHeaders, r.ExposeHeaders) {
		if text == "" || strings.Count(text, "*") > 1 || strings.ContainsFunc(text, isForbidden) {
			return newInvalidError("the CORS origin or header %.80q must be ASCII without spaces, with at most one *", text)
		}
	}
	if r.MaxAgeSeconds != nil {
		return checkRange("MaxAgeSeconds", *r.MaxAgeSeconds, 0, 1<<31-1)
	}
	return nil
}
