package gateway

import (
	"net/http"
	"slices"
	"strings"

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
	// action is what the key pair needs. With anyAction, the handler checks anything beyond the bucket.
	action      action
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
	{"GetObject", readAction, http.MethodGet, objectResource, "", readParameters, (*Gateway).getObject},
	{"HeadObject", readAction, http.MethodHead, objectResource, "", readParameters, (*Gateway).getObject},
	{"PutObject", writeAction, http.MethodPut, objectResource, "", nil, (*Gateway).putObject},
	{"DeleteObject", deleteAction, http.MethodDelete, objectResource, "", versionParameters, (*Gateway).deleteObject},
	{"GetObjectAttributes", readAction, http.MethodGet, objectResource, "attributes", versionParameters, (*Gateway).getObjectAttributes},
	{"GetObjectTagging", readAction, http.MethodGet, objectResource, "tagging", versionParameters, serveConstant("Tagging", emptyTagging{})},
	{"GetObjectAcl", readAction, http.MethodGet, objectResource, "acl", versionParameters, serveConstant("AccessControlPolicy", privatePolicy)},

	{"CreateMultipartUpload", writeAction, http.MethodPost, objectResource, "uploads", nil, (*Gateway).createUpload},
	{"UploadPart", writeAction, http.MethodPut, objectResource, "uploadId", []string{"partNumber"}, (*Gateway).uploadPart},
	{"CompleteMultipartUpload", writeAction, http.MethodPost, objectResource, "uploadId", nil, (*Gateway).completeUpload},
	{"AbortMultipartUpload", writeAction, http.MethodDelete, objectResource, "uploadId", nil, (*Gateway).abortUpload},
	{"ListParts", writeAction, http.MethodGet, objectResource, "uploadId", []string{"max-parts", "part-number-marker", "encoding-type"}, (*Gateway).listParts},
	{"ListMultipartUploads", listAction, http.MethodGet, bucketResource, "uploads", listParameters("max-uploads", "key-marker", "upload-id-marker"), (*Gateway).listUploads},

	{"ListObjects", listAction, http.MethodGet, bucketResource, "", listParameters("max-keys", "marker"), (*Gateway).listObjectsV1},
	{"ListObjectsV2", listAction, http.MethodGet, bucketResource, "list-type", listParameters("max-keys", "continuation-token", "start-after", "fetch-owner"), (*Gateway).listObjectsV2},
	{"ListObjectVersions", listAction, http.MethodGet, bucketResource, "versions", listParameters("max-keys", "key-marker", "version-id-marker"), (*Gateway).listObjectVersions},
	{"DeleteObjects", anyAction, http.MethodPost, bucketResource, "delete", nil, (*Gateway).deleteObjects},

	{"ListBuckets", anyAction, http.MethodGet, serviceResource, "", []string{"max-buckets", "continuation-token", "prefix", "bucket-region"}, (*Gateway).listBuckets},
	{"CreateBucket", anyAction, http.MethodPut, bucketResource, "", nil, (*Gateway).createBucket},
	{"HeadBucket", anyAction, http.MethodHead, bucketResource, "", nil, (*Gateway).headBucket},
	{"DeleteBucket", adminAction, http.MethodDelete, bucketResource, "", nil, (*Gateway).deleteBucket},
	{"GetBucketLocation", anyAction, http.MethodGet, bucketResource, "location", nil, serveConstant("LocationConstraint", struct{}{})},
	{"GetBucketVersioning", anyAction, http.MethodGet, bucketResource, "versioning", nil, (*Gateway).getBucketVersioning},
	{"PutBucketVersioning", adminAction, http.MethodPut, bucketResource, "versioning", nil, (*Gateway).putBucketVersioning},
	{"GetBucketLifecycleConfiguration", anyAction, http.MethodGet, bucketResource, "lifecycle", nil, (*Gateway).getBucketLifecycle},
	{"PutBucketLifecycleConfiguration", adminAction, http.MethodPut, bucketResource, "lifecycle", nil, (*Gateway).putBucketLifecycle},
	{"DeleteBucketLifecycle", adminAction, http.MethodDelete, bucketResource, "lifecycle", nil, (*Gateway).deleteBucketLifecycle},
	{"GetBucketCors", anyAction, http.MethodGet, bucketResource, "cors", nil, (*Gateway).getBucketCORS},
	{"PutBucketCors", adminAction, http.MethodPut, bucketResource, "cors", nil, (*Gateway).putBucketCORS},
	{"DeleteBucketCors", adminAction, http.MethodDelete, bucketResource, "cors", nil, (*Gateway).deleteBucketCORS},
	{"GetBucketAcl", anyAction, http.MethodGet, bucketResource, "acl", nil, serveConstant("AccessControlPolicy", privatePolicy)},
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
