package gateway

import (
	"net/http"
	"slices"
	"strings"

	"github.com/tinmoor/coset/internal/gateway/auth"
	"github.com/tinmoor/coset/internal/gateway/clientsettings"
	"github.com/tinmoor/coset/internal/gateway/s3error"
)

type resourceKind int

const (
	serviceResource resourceKind = iota
	bucketResource
	objectResource
)

// route is one S3 operation. A request matches if it has the subresource and no other selector than those that the route lists.
type route struct {
	operation string
	// action is what the key pair needs. With auth.Any, the handler checks anything beyond the bucket.
	action      auth.Action
	method      string
	resource    resourceKind
	subresource string
	parameters  []string
	handle      func(*Gateway, *request) error
}

var (
	versionParameters = []string{"versionId"}
	readParameters    = []string{
		"versionId", "partNumber", "response-cache-control", "response-content-disposition", "response-content-encoding",
		"response-content-language", "response-content-type", "response-expires",
	}
)

func listParameters(names ...string) []string {
	return append(names, "prefix", "delimiter", "encoding-type")
}

var routes = []route{
	{"GetObject", auth.Read, http.MethodGet, objectResource, "", readParameters, (*Gateway).getObject},
	{"HeadObject", auth.Read, http.MethodHead, objectResource, "", readParameters, (*Gateway).getObject},
	{"PutObject", auth.Write, http.MethodPut, objectResource, "", nil, (*Gateway).putObject},
	{"DeleteObject", auth.Delete, http.MethodDelete, objectResource, "", versionParameters, (*Gateway).deleteObject},
	{"GetObjectAttributes", auth.Read, http.MethodGet, objectResource, "attributes", versionParameters, (*Gateway).getObjectAttributes},
	{"GetObjectTagging", auth.Read, http.MethodGet, objectResource, "tagging", versionParameters, (*Gateway).getObjectTagging},
	{"PutObjectTagging", auth.Write, http.MethodPut, objectResource, "tagging", versionParameters, (*Gateway).putObjectTagging},
	{"DeleteObjectTagging", auth.Write, http.MethodDelete, objectResource, "tagging", versionParameters, (*Gateway).deleteObjectTagging},
	{"GetObjectRetention", auth.Read, http.MethodGet, objectResource, "retention", versionParameters, (*Gateway).getLock},
	{"PutObjectRetention", auth.Admin, http.MethodPut, objectResource, "retention", versionParameters, (*Gateway).putObjectRetention},
	{"GetObjectLegalHold", auth.Read, http.MethodGet, objectResource, "legal-hold", versionParameters, (*Gateway).getLock},
	{"PutObjectLegalHold", auth.Admin, http.MethodPut, objectResource, "legal-hold", versionParameters, (*Gateway).putObjectLegalHold},
	{"GetObjectAcl", auth.Read, http.MethodGet, objectResource, "acl", versionParameters, serveConstant("AccessControlPolicy", privatePolicy)},

	{"CreateMultipartUpload", auth.Write, http.MethodPost, objectResource, "uploads", nil, (*Gateway).createUpload},
	{"UploadPart", auth.Write, http.MethodPut, objectResource, "uploadId", []string{"partNumber"}, (*Gateway).uploadPart},
	{"CompleteMultipartUpload", auth.Write, http.MethodPost, objectResource, "uploadId", nil, (*Gateway).completeUpload},
	{"AbortMultipartUpload", auth.Write, http.MethodDelete, objectResource, "uploadId", nil, (*Gateway).abortUpload},
	{"ListParts", auth.Write, http.MethodGet, objectResource, "uploadId", []string{"max-parts", "part-number-marker", "encoding-type"}, (*Gateway).listParts},
	{"ListMultipartUploads", auth.List, http.MethodGet, bucketResource, "uploads", listParameters("max-uploads", "key-marker", "upload-id-marker"), (*Gateway).listUploads},

	{"ListObjects", auth.List, http.MethodGet, bucketResource, "", listParameters("max-keys", "marker"), (*Gateway).listObjectsV1},
	{"ListObjectsV2", auth.List, http.MethodGet, bucketResource, "list-type", listParameters("max-keys", "continuation-token", "start-after", "fetch-owner"), (*Gateway).listObjectsV2},
	{"ListObjectVersions", auth.List, http.MethodGet, bucketResource, "versions", listParameters("max-keys", "key-marker", "version-id-marker"), (*Gateway).listObjectVersions},
	{"DeleteObjects", auth.Any, http.MethodPost, bucketResource, "delete", nil, (*Gateway).deleteObjects},

	{"GetSessionToken", auth.Any, http.MethodGet, serviceResource, clientsettings.TokenSubresource, nil, (*Gateway).getSessionToken},
	{"ListBuckets", auth.Any, http.MethodGet, serviceResource, "", []string{"max-buckets", "continuation-token", "prefix", "bucket-region"}, (*Gateway).listBuckets},
	{"CreateBucket", auth.Any, http.MethodPut, bucketResource, "", nil, (*Gateway).createBucket},
	{"HeadBucket", auth.Any, http.MethodHead, bucketResource, "", nil, (*Gateway).headBucket},
	{"DeleteBucket", auth.Admin, http.MethodDelete, bucketResource, "", nil, (*Gateway).deleteBucket},
	{"GetBucketLocation", auth.Any, http.MethodGet, bucketResource, "location", nil, serveConstant("LocationConstraint", struct{}{})},
	{"GetBucketVersioning", auth.Any, http.MethodGet, bucketResource, "versioning", nil, (*Gateway).getBucketVersioning},
	{"PutBucketVersioning", auth.Admin, http.MethodPut, bucketResource, "versioning", nil, (*Gateway).putBucketVersioning},
	{"GetBucketLifecycleConfiguration", auth.Any, http.MethodGet, bucketResource, "lifecycle", nil, (*Gateway).getBucketLifecycle},
	{"PutBucketLifecycleConfiguration", auth.Admin, http.MethodPut, bucketResource, "lifecycle", nil, (*Gateway).putBucketLifecycle},
	{"DeleteBucketLifecycle", auth.Admin, http.MethodDelete, bucketResource, "lifecycle", nil, (*Gateway).deleteBucketLifecycle},
	{"GetBucketCors", auth.Any, http.MethodGet, bucketResource, "cors", nil, (*Gateway).getBucketCORS},
	{"PutBucketCors", auth.Admin, http.MethodPut, bucketResource, "cors", nil, (*Gateway).putBucketCORS},
	{"DeleteBucketCors", auth.Admin, http.MethodDelete, bucketResource, "cors", nil, (*Gateway).deleteBucketCORS},
	{"GetObjectLockConfiguration", auth.Any, http.MethodGet, bucketResource, "object-lock", nil, (*Gateway).getObjectLockConfiguration},
	{"PutObjectLockConfiguration", auth.Admin, http.MethodPut, bucketResource, "object-lock", nil, (*Gateway).putObjectLockConfiguration},
	{"GetBucketAcl", auth.Any, http.MethodGet, bucketResource, "acl", nil, serveConstant("AccessControlPolicy", privatePolicy)},
}

// findRoute returns the route of r. An unknown subresource gives NotImplemented, and is never taken for a plain request.
func findRoute(r *request) (*route, error) {
	resource := serviceResource
	if r.key != "" {
		resource = objectResource
	} else if r.bucket != "" {
		resource = bucketResource
	}
	for i := range routes {
		if candidate := &routes[i]; candidate.method == r.Method && candidate.resource == resource && candidate.matchesQuery(r) {
			return candidate, nil
		}
	}
	var names []string
	for name := range r.query {
		names = append(names, name)
	}
	slices.Sort(names)
	return nil, s3error.NotImplemented.Errorf("The gateway does not implement %.16s with the parameters [%.200s] on this resource.",
		r.Method, strings.Join(names, " "))
}

// getOperation tells a copy from the upload whose route it shares.
func (candidate *route) getOperation(r *request) string {
	switch {
	case candidate.operation == "PutObject" && r.hasCopySource():
		return "CopyObject"
	case candidate.operation == "UploadPart" && r.hasCopySource():
		return "UploadPartCopy"
	default:
		return candidate.operation
	}
}

func (candidate *route) matchesQuery(r *request) bool {
	for name := range r.query {
		if name != candidate.subresource && !slices.Contains(candidate.parameters, name) && isSelector(name, r.query.Get(name)) {
			return false
		}
	}
	return candidate.subresource == "" || r.query.Has(candidate.subresource)
}

// selectorNames are the parameters by which S3 selects an operation or a version.
var selectorNames = strings.Fields(`accelerate acl analytics attributes cors delete encryption intelligent-tiering inventory legal-hold
	lifecycle list-type location logging metrics notification object-lock ownershipControls partNumber policy policyStatus publicAccessBlock
	renameObject replication requestPayment restore retention select session tagging torrent uploadId uploads versionId versioning versions website`)

// isSelector reports whether a parameter may be a subresource, which is sent without a value. Like S3, the gateway ignores other unknown ones.
func isSelector(name, value string) bool { return value == "" || slices.Contains(selectorNames, name) }
