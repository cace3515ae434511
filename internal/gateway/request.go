package gateway

import (
	"cmp"
	"crypto/rand"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
	"unicode/utf8"

	"github.com/minio/minio-go/v7/pkg/s3utils"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/gateway/accesslog"
	"github.com/tinmoor/coset/internal/gateway/admission"
	"github.com/tinmoor/coset/internal/gateway/auth"
	"github.com/tinmoor/coset/internal/gateway/checksum"
	"github.com/tinmoor/coset/internal/gateway/mutationlimit"
	"github.com/tinmoor/coset/internal/gateway/s3error"
	"github.com/tinmoor/coset/internal/gateway/s3id"
	"github.com/tinmoor/coset/internal/gateway/signature"
)

// maxLoggedAccessKeyLength limits an unknown access key in the access log.
const maxLoggedAccessKeyLength = 128

// request is one S3 request and its response.
type request struct {
	*http.Request
	writer http.ResponseWriter
	// cancel ends the request's context.
	cancel func()
	id     string
	status int // of the response; 0 until its header is written
	// isKeptAlive is set once runWithKeepAlive has sent the response's header and XML declaration.
	isKeptAlive bool
	sentBytes   int64
	startedAt   time.Time
	// earlyResponseMutex orders the writes of runWithKeepAlive and isAbandoned.
	earlyResponseMutex sync.Mutex

	bucket, key string
	// version is the parameter versionId, or zero.
	version     coset.VersionID
	query       url.Values
	operation   string
	verified    *signature.Verified
	reservation admission.Reservation
	// confirmAdmission is that of coset.Client.Admit, or nil.
	confirmAdmission func() error
	// accessKey is the key that the request claims, and pair its entry. Both are verified once verified is set.
	accessKey string
	pair      *auth.KeyPair
	// person is set once temporary keys or an OIDC token are verified.
	person string
	// session is zero without a token.
	session auth.Session
	// lock is what the headers of a write ask for.
	lock coset.Lock
	// copiedFrom is the source of a CopyObject, or nil.
	copiedFrom *coset.ObjectInfo
	// deletedKeys holds the keys of a DeleteObjects that were deleted.
	deletedKeys []string
}

// unsupportedHeaders maps the prefixes of headers that ask for an unsupported feature to the values that are accepted anyway.
var unsupportedHeaders = map[string][]string{
	"X-Amz-Acl":                        {"private", "bucket-owner-full-control", "bucket-owner-read"},
	"X-Amz-Grant-":                     nil,
	"X-Amz-Storage-Class":              {"STANDARD"},
	"X-Amz-Server-Side-Encryption-Cus": nil,
	"X-Amz-Server-Side-Encryption-Aws": nil,
	"X-Amz-Copy-Source-Server-Side-":   nil,
	"X-Amz-Website-Redirect-Location":  nil,
	"X-Amz-Write-Offset-Bytes":         nil,
}

func newRequest(writer http.ResponseWriter, httpRequest *http.Request) *request {
	r := &request{Request: httpRequest, writer: writer, id: rand.Text(), operation: "Unknown", startedAt: time.Now()}
	r.setHeader("x-amz-request-id", r.id)
	// net/http omits this for an empty body. Older versions of botocore then stall on the connection's next response.
	if r.ContentLength == 0 && strings.EqualFold(r.Header.Get("Expect"), "100-continue") {
		writer.WriteHeader(http.StatusContinue)
	}
	return r
}

// parseTarget splits the URL into bucket, key and query. The key is taken as written, without path cleaning.
func (r *request) parseTarget() (err error) {
	r.bucket, r.key, _ = strings.Cut(strings.TrimPrefix(r.URL.Path, "/"), "/")
	if r.query, err = url.ParseQuery(r.URL.RawQuery); err != nil {
		return s3error.InvalidURI.Errorf("The query string is malformed.")
	}
	if !utf8.ValidString(r.URL.Path) {
		return s3error.InvalidURI.Errorf("The path is not UTF-8. htslib sends every non-ASCII byte as %%FF: use an ASCII key or a presigned URL.")
	}
	for name, values := range r.query {
		if !utf8.ValidString(name + "=" + strings.Join(values, ",")) {
			return s3error.InvalidArgument.Errorf("A query parameter is not UTF-8.")
		}
	}
	return nil
}

// authenticate verifies the signature, then moves x-amz-* parameters, which presigners use instead of headers, to the header.
func (r *request) authenticate(keys *auth.Keyring) (err error) {
	var pairErr error
	r.verified, err = signature.VerifyRequest(r.Request, r.query, func(accessKey string) string {
		if r.pair, pairErr = keys.FindPair(accessKey, cmp.Or(r.query.Get(auth.TokenHeader), r.Header.Get(auth.TokenHeader))); r.pair == nil {
			// A client may have swapped its two keys.
			if !keys.IsSecretKey(accessKey) {
				r.accessKey = accessKey[:min(len(accessKey), maxLoggedAccessKeyLength)]
			}
			return ""
		}
		r.accessKey = accessKey
		return r.pair.SecretKey
	}, time.Now())
	if err != nil {
		return err
	}
	if r.person = r.pair.Person; pairErr != nil {
		return pairErr
	}
	for name, values := range r.query {
		if headerName := http.CanonicalHeaderKey(name); strings.HasPrefix(headerName, "X-Amz-") {
			// The JavaScript SDK presigns a PUT with the checksum of an empty body, because it does not know the real one.
			if !checksum.IsOfEmptyBody(name, values[0]) && headerName != checksum.SDKAlgorithmHeader {
				r.Header[headerName] = slices.Compact(append(values, r.Header[headerName]...))
			}
			delete(r.query, name)
		}
	}
	return nil
}

// authorize checks the request against the limits of its key pair.
func (r *request) authorize(selected *route) error {
	if err := r.pair.RequireUnexpired(time.Now()); err != nil {
		return err
	}
	if selected.resource == serviceResource {
		return nil
	}
	name := r.key
	if selected.action == auth.List {
		name = r.query.Get("prefix")
	}
	// rclone, s3fs and Arrow test whether a path is a file before they use it as a directory, and stop at a 403.
	// The answer comes without a lookup, so it reveals nothing.
	if selected.operation == "HeadObject" && r.pair.IsParentOfPrefix(r.key) && r.pair.IsAllowed(auth.Any, r.bucket, "") {
		return s3error.NoSuchKey.Errorf("The key is a directory above the prefixes of the access key %s.", r.accessKey)
	}
	return r.pair.RequireAction(selected.action, r.bucket, name)
}

// validate rejects names that cannot exist and headers that must not be ignored.
func (r *request) validate() (err error) {
	if len(r.key) > coset.MaxKeyLength {
		return s3error.KeyTooLong.Errorf("The key has %d bytes; the limit is %d.", len(r.key), coset.MaxKeyLength)
	}
	// S3's rules for new buckets are stricter than Coset's.
	if r.operation == "CreateBucket" && s3utils.CheckValidBucketNameStrict(r.bucket) != nil {
		return s3error.InvalidBucketName.Errorf("A bucket name has 3 to 63 lower-case letters, digits, dots and hyphens, in the form of a DNS name.")
	}
	if r.operation != "ListBuckets" && r.operation != "GetSessionToken" && coset.ValidateBucketName(r.bucket) != nil {
		return coset.ErrBucketNotFound
	}
	if r.version, err = s3id.ParseVersionID(r.query.Get("versionId")); err != nil {
		return err
	}
	if r.query.Has("versionId") && r.version == (coset.VersionID{}) {
		return s3error.InvalidArgument.Errorf("versionId must not be empty.")
	}
	for name, values := range r.Header {
		for prefix, acceptedValues := range unsupportedHeaders {
			if strings.HasPrefix(name, prefix) && slices.ContainsFunc(values, func(value string) bool { return value != "" && !slices.Contains(acceptedValues, value) }) {
				return s3error.NotImplemented.Errorf("The header %s asks for a feature that the gateway does not have.", strings.ToLower(name))
			}
		}
	}
	if r.Method == http.MethodGet || r.Method == http.MethodHead {
		return nil
	}
	return mutationlimit.Request{Request: r.Request, Operation: r.operation, Query: r.query, SelectorNames: selectorNames}.Validate()
}

// parseCount parses the value text of the parameter name as a non-negative integer and caps it at limit. The default is limit.
func parseCount(name, text string, limit int) (int, error) {
	if text == "" {
		return limit, nil
	}
	count, err := strconv.ParseUint(text, 10, 63)
	if err != nil {
		return 0, s3error.InvalidArgument.Errorf("%s must be a non-negative integer.", name)
	}
	return int(min(count, uint64(limit))), nil
}

// parsePartNumber returns the parameter partNumber.
func (r *request) parsePartNumber() (int, error) {
	number, err := strconv.Atoi(r.query.Get("partNumber"))
	if err != nil || number < 1 || number > coset.MaxPartNumber {
		return 0, s3error.InvalidArgument.Errorf("partNumber must be an integer from 1 to %d.", coset.MaxPartNumber)
	}
	return number, nil
}

func (r *request) getAccessRecord() accesslog.Record {
	return accesslog.Record{
		RequestID: r.id, AccessKey: r.accessKey, Person: r.person, Address: r.RemoteAddr, Operation: r.operation, Bucket: r.bucket, Key: r.key,
		Prefix: r.query.Get("prefix"), CopySource: r.Header.Get("X-Amz-Copy-Source"), DeletedKeys: r.deletedKeys,
		Status: r.status, RequestBytes: r.ContentLength, ResponseBytes: r.sentBytes,
	}
}

// reserveMemory replaces the reservation by one for a request that buffers bufferedSize bytes.
func (r *request) reserveMemory(bufferedSize int64) error {
	return r.reservation.Resize(r.Request, bufferedSize, r.status != 0)
}
