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

// route is one S3 operation. A request matches if it has the subresource and no parameter that the route does not list.
type route struct {
	operation   string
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
	{"GetObject", http.MethodGet, objectResource, "", readParameters, (*Gateway).getObject},
	{"HeadObject", http.MethodHead, objectResource, "", readParameters, (*Gateway).getObject},
	{"PutObject", http.MethodPut, objectResource, "", nil, (*Gateway).putObject},
	{"DeleteObject", http.MethodDelete, objectResource, "", versionParameters, (*Gateway).deleteObject},
	{"GetObjectAttributes", http.MethodGet, objectResource, "attributes", versionParameters, (*Gateway).getObjectAttributes},
	{"GetObjectTagging", http.MethodGet, objectResource, "tagging", versionParameters, serveConstant("Tagging", emptyTagging{})},
	{"GetObjectAcl", http.MethodGet, objectResource, "acl", versionParameters, serveConstant("AccessControlPolicy", privatePolicy)},

	{"CreateMultipartUpload", http.MethodPost, objectResource, "uploads", nil, (*Gateway).createUpload},
	{"UploadPart", http.MethodPut, objectResource, "uploadId", []string{"partNumber"}, (*Gateway).uploadPart},
	{"CompleteMultipartUpload", http.MethodPost, objectResource, "uploadId", nil, (*Gateway).completeUpload},
	{"AbortMultipartUpload", http.MethodDelete, objectResource, "uploadId", nil, (*Gateway).abortUpload},
	{"ListParts", http.MethodGet, objectResource, "uploadId", []string{"max-parts", "part-number-marker", "encoding-type"}, (*Gateway).listParts},
	{"ListMultipartUploads", http.MethodGet, bucketResource, "uploads", listParameters("max-uploads", "key-marker", "upload-id-marker"), (*Gateway).listUploads},

	{"ListObjects", http.MethodGet, bucketResource, "", listParameters("max-keys", "marker"), (*Gateway).listObjectsV1},
	{"ListObjectsV2", http.MethodGet, bucketResource, "list-type", listParameters("max-keys", "continuation-token", "start-after", "fetch-owner"), (*Gateway).listObjectsV2},
	{"ListObjectVersions", http.MethodGet, bucketResource, "versions", listParameters("max-keys", "key-marker", "version-id-marker"), (*Gateway).listObjectVersions},
	{"DeleteObjects", http.MethodPost, bucketResource, "delete", nil, (*Gateway).deleteObjects},

	{"ListBuckets", http.MethodGet, serviceResource, "", []string{"max-buckets", "continuation-token", "prefix", "bucket-region"}, (*Gateway).listBuckets},
	{"CreateBucket", http.MethodPut, bucketResource, "", nil, (*Gateway).createBucket},
	{"HeadBucket", http.MethodHead, bucketResource, "", nil, (*Gateway).headBucket},
	{"DeleteBucket", http.MethodDelete, bucketResource, "", nil, (*Gateway).deleteBucket},
	{"GetBucketLocation", http.MethodGet, bucketResource, "location", nil, serveConstant("LocationConstraint", struct{}{})},
	{"GetBucketVersioning", http.MethodGet, bucketResource, "versioning", nil, serveConstant("VersioningConfiguration", struct{}{})},
	{"GetBucketAcl", http.MethodGet, bucketResource, "acl", nil, serveConstant("AccessControlPolicy", privatePolicy)},
}

// findRoute returns the route of r. Any unknown parameter may be a subresource, so it gives NotImplemented.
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

func (candidate *route) matchesQuery(r *request) bool {
	for name := range r.query {
		if name != candidate.subresource && name != "x-id" && !slices.Contains(candidate.parameters, name) {
			return false
		}
	}
	return candidate.subresource == "" || r.query.Has(candidate.subresource)
}
