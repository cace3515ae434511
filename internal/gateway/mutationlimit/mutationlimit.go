// Package mutationlimit refuses the headers and parameters that would limit a mutation or change its target, but would be ignored.
package mutationlimit

import (
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/tinmoor/coset/internal/gateway/checksum"
	"github.com/tinmoor/coset/internal/gateway/s3error"
	"github.com/tinmoor/coset/internal/gateway/s3id"
)

// limitingHeaderPrefixes start the names of the headers that limit a mutation or change what it acts on.
var limitingHeaderPrefixes = []string{
	"If-", "X-Amz-If-", "Range", "Content-Range", "X-Amz-Copy-Source", "X-Amz-Rename-", "X-Amz-Mp-", "X-Amz-Mfa", "X-Amz-Version-Id",
	"X-Amz-Expected-", "X-Amz-Source-Expected-", "X-Amz-Coset-", "X-Amz-Object-Lock-", "X-Amz-Bucket-Object-Lock-",
}

// headerRule names the operations that apply a limiting header.
type headerRule struct {
	// operations is nil if all do.
	operations []string
	// isValid is nil if the operation evaluates every value that is not empty.
	isValid func(value string) bool
}

var (
	copyOperations  = []string{"CopyObject", "UploadPartCopy"}
	writeOperations = []string{"PutObject", "CopyObject", "CreateMultipartUpload", "CompleteMultipartUpload"}
	lockOperations  = []string{"PutObject", "CopyObject", "CreateMultipartUpload"}

	headerRules = map[string]headerRule{
		"If-Match":                              {operations: append([]string{"DeleteObject"}, writeOperations...)},
		"If-None-Match":                         {operations: writeOperations},
		"X-Amz-If-Match-Size":                   {operations: []string{"DeleteObject"}},
		"X-Amz-If-Match-Last-Modified-Time":     {operations: []string{"DeleteObject"}},
		"X-Amz-Mp-Object-Size":                  {operations: []string{"CompleteMultipartUpload"}},
		"X-Amz-Copy-Source":                     {copyOperations, func(value string) bool { return !strings.HasSuffix(value, s3id.VersionIDQuery) }},
		"X-Amz-Copy-Source-Range":               {operations: []string{"UploadPartCopy"}},
		"X-Amz-Copy-Source-If-Match":            {operations: copyOperations},
		"X-Amz-Copy-Source-If-None-Match":       {operations: copyOperations},
		"X-Amz-Copy-Source-If-Modified-Since":   {copyOperations, isHTTPDate},
		"X-Amz-Copy-Source-If-Unmodified-Since": {copyOperations, isHTTPDate},
		"X-Amz-Expected-Bucket-Owner":           {nil, isGatewayOwner},
		"X-Amz-Source-Expected-Bucket-Owner":    {copyOperations, isGatewayOwner},
		"X-Amz-Object-Lock-Mode":                {operations: lockOperations},
		"X-Amz-Object-Lock-Retain-Until-Date":   {operations: lockOperations},
		"X-Amz-Object-Lock-Legal-Hold":          {operations: lockOperations},
		"X-Amz-Bucket-Object-Lock-Enabled":      {[]string{"CreateBucket"}, isBoolean},
		"X-Amz-Coset-Write-Once":                {[]string{"CreateBucket"}, isBoolean},
	}
)

func isHTTPDate(value string) bool {
	_, err := http.ParseTime(value)
	return err == nil
}

func isGatewayOwner(value string) bool { return value == s3id.OwnerID }

func isBoolean(value string) bool {
	return strings.EqualFold(value, "true") || strings.EqualFold(value, "false")
}

func isLimitingHeader(name string) bool {
	return slices.ContainsFunc(limitingHeaderPrefixes, func(prefix string) bool { return strings.HasPrefix(name, prefix) })
}

// Request is a request other than GET or HEAD.
type Request struct {
	*http.Request
	Operation string
	Query     url.Values
	// SelectorNames are the parameters that select an operation or a version.
	SelectorNames []string
}

func (r Request) hasCopySource() bool { return len(r.Header["X-Amz-Copy-Source"]) > 0 }

// Validate refuses whatever limits a mutation or changes its target, unless the operation will apply it.
func (r Request) Validate() error {
	for name, values := range r.Header {
		switch rule, isKnown := headerRules[name]; {
		case !isLimitingHeader(name):
		case !isKnown || rule.operations != nil && !slices.Contains(rule.operations, r.Operation):
			return s3error.NotImplemented.Errorf("The gateway does not apply the header %.80s to %s.", strings.ToLower(name), r.Operation)
		case len(values) != 1 || strings.TrimSpace(values[0]) == "" || rule.isValid != nil && !rule.isValid(values[0]):
			return s3error.InvalidArgument.Errorf("The header %s is empty, repeated or invalid.", strings.ToLower(name))
		}
	}
	for name, values := range r.Query {
		isMisspelled := slices.ContainsFunc(r.SelectorNames, func(selector string) bool {
			return name != selector && strings.EqualFold(separatorRemover.Replace(name), selector)
		})
		if isMisspelled || isLimitingHeader(http.CanonicalHeaderKey(name)) || len(values) > 1 && slices.Contains(r.SelectorNames, name) {
			return s3error.InvalidArgument.Errorf("The parameter %.80s is repeated, misspelled or the name of a header.", name)
		}
	}
	if r.hasCopySource() || r.Operation == "CreateMultipartUpload" {
		return r.validateAbsentContents()
	}
	return nil
}

// validateAbsentContents refuses contents, and their checksums, in a request whose operation takes none.
func (r Request) validateAbsentContents() error {
	values, err := checksum.ParseHeaders(r.Header)
	if err != nil {
		return err
	}
	if text := r.Header.Get("Content-Md5"); text != "" {
		values = append(values, checksum.Value{Algorithm: checksum.MD5, Text: text})
	}
	hasBody := r.ContentLength > 0 && r.Header.Get("X-Amz-Decoded-Content-Length") != "0"
	if r.hasCopySource() && hasBody || slices.ContainsFunc(values, func(value checksum.Value) bool {
		return !checksum.IsOfEmptyBody(value.Algorithm.GetHeaderName(), value.Text)
	}) {
		return s3error.InvalidRequest.Errorf("%s takes neither contents nor their checksum.", r.Operation)
	}
	return nil
}

var separatorRemover = strings.NewReplacer("-", "", "_", "")
