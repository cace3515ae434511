package gateway_test

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/gateway"
	"github.com/tinmoor/coset/internal/gateway/gatewaytest"
	"github.com/tinmoor/coset/internal/httpserver"
)

const minPartSize = 1000

// fixture is one test's bucket, seen through a gateway and its client.
type fixture struct {
	*testing.T
	endpoint *gatewaytest.Endpoint
	client   *coset.Client
	bucket   string
	// other is the same bucket through a second gateway with its own client.
	other *fixture
}

// TestGateway runs the cases on one cluster, each in its own bucket.
func TestGateway(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{})
	var templates [2]fixture
	for i := range templates {
		client := openClient(t, cluster, time.Minute)
		options := gateway.Options{MinPartSize: minPartSize, MemoryLimit: gateway.MinMemoryLimit, Domains: []string{"s3.lab.example"}}
		templates[i] = fixture{endpoint: gatewaytest.Start(t, client, options), client: client}
	}
	for name, run := range map[string]func(*fixture){
		"objects": checkObjects, "keys": checkKeys, "listing": checkListing, "ranges": checkRanges,
		"conditional-writes": checkConditionalWrites, "write-once": checkWriteOnce, "copies": checkCopies,
		"two-gateways": checkTwoGateways, "md5-metadata": checkMD5Metadata,
		"multipart": checkMultipart, "multipart-checksums": checkMultipartChecksums,
		"upload-listing": checkUploadListing, "abort-race": checkAbortRace,
		"refused-writes": checkRefusedWrites, "short-body": checkShortBody, "chunked": checkChunkedBodies,
		"header-spelling": checkHeaderSpelling, "htslib-refusal": checkHtslibRefusal,
		"abandoned-range": checkAbandonedRange, "stalled-downloads": checkStalledDownloads,
		"slow-downloads": checkSlowDownloads, "sdk": checkSDK,
		"virtual-hosts":           checkVirtualHosts,
		"ranges-with-static-keys": checkRangesWithStaticKeys, "ranges-with-tokens": checkRangesWithTokens, "version-regions": checkVersionRegions,
		"ranges-after-metadata-update": checkRangesAfterMetadataUpdate,
		"ranges-after-deletion":        checkRangesAfterDeletion, "ranges-of-kept-versions": checkRangesOfKeptVersions, "unpinned-ranges": checkUnpinnedRanges,
		"overwrite-during-copy": checkOverwriteDuringCopy, "copies-onto-source": checkCopiesOntoSource, "shared-copies": checkCopySharesItsSource,
		"copies-keep-file-mode": checkCopiesKeepFileMode, "metadata-round-trip": checkMetadataRoundTrip,
		"mutation-limits": checkMutationLimits, "upload-conditions": checkUploadConditions,
		"false-repetitions": func(f *fixture) { checkRepetitionsAfterOverwrite(f, cluster) },
		"stale-md5":         checkStaleMD5, "part-positions": checkPartPositions,
		"anonymous-connections": checkAnonymousConnectionsAreEvicted, "shutdown": checkShutdownDuringDownloads,
		"last-modified": checkLastModifiedIsStartOfWrite, "dates-after-promotion": checkDateConditionsAfterPromotion,
		"idle-connections": checkIdleConnectionsFitMemoryLimit, "browser-cache": checkBrowsersDoNotCache,
		"computed-md5": checkComputedMD5, "prefix-copies": checkPrefixCopies, "self-move": checkMoveOntoItselfWithMetadata,
		"unpinned-self-copy": checkUnpinnedPartCopiesOntoSource, "write-once-move": checkMoveOntoItselfInWriteOnceBucket,
		"listed-metadata":     checkListedMetadata,
		"claimed-md5":         checkClaimedMD5,
		"running-request-log": checkLogHasRunningRequest,
		"key-pairs":           checkKeyPairs, "client-habits": checkClientHabits,
		"deletes-while-paging": checkDeletesWhilePaging, "protected-deletes": checkProtectedDeletes, "keys-reload": checkKeysReload,
		"people": func(f *fixture) { checkPeople(f, cluster) }, "refused-tokens": checkRefusedTokens, "end-of-sessions": checkEndOfSessions,
		"tagging": checkTagging, "write-once-tagging": checkTaggingInWriteOnceBucket,
		"versioning": checkVersioning, "lifecycle": checkLifecycle, "cors": checkCORS, "locks": checkLocks,
		"repeated-writes": func(f *fixture) { checkRepeatedWrites(f, cluster) },
	} {
		t.Run(name, func(t *testing.T) { run(newFixture(t, templates, name)) })
	}
	t.Run("cluster-loss", func(t *testing.T) { checkClusterLoss(newFixture(t, templates, "cluster-loss"), cluster) })
}

func openClient(t *testing.T, cluster *clustertest.Cluster, timeout time.Duration) *coset.Client {
	return clienttest.Open(t, cluster, coset.Options{
		Timeout: timeout, MemoryLimit: gateway.GetClientMemoryLimit(gateway.MinMemoryLimit),
	})
}

func newFixture(t *testing.T, templates [2]fixture, bucket string) *fixture {
	for i := range templates {
		templates[i].T, templates[i].bucket = t, bucket
	}
	f := &templates[0]
	f.other = &templates[1]
	f.requireStatus(http.StatusOK, "PUT", "", nil)
	return f
}

// sendRequest sends a request for target, which is relative to the bucket.
func (f *fixture) sendRequest(method, target string, body []byte, headers ...string) gatewaytest.Response {
	f.Helper()
	response, err := f.endpoint.Call(f.Context(), method, "/"+f.bucket+"/"+target, body, headers...)
	require.NoError(f, err)
	return response
}

func (f *fixture) requireStatus(status int, method, target string, body []byte, headers ...string) gatewaytest.Response {
	f.Helper()
	response := f.sendRequest(method, target, body, headers...)
	require.Equal(f, status, response.Status, "%s %s: %.300s", method, target, response.Body)
	return response
}

func (f *fixture) requireError(code, method, target string, body []byte, headers ...string) gatewaytest.Response {
	f.Helper()
	response := f.sendRequest(method, target, body, headers...)
	require.Equal(f, code, response.GetElement("Code"), "%s %s %q: %.300s", method, target, headers, response.Body)
	return response
}

// putObject returns the ETag.
func (f *fixture) putObject(target string, body []byte, headers ...string) string {
	f.Helper()
	return f.requireStatus(http.StatusOK, "PUT", target, body, headers...).Header.Get("ETag")
}

func (f *fixture) requireContents(target string, expected []byte, headers ...string) gatewaytest.Response {
	f.Helper()
	response := f.requireStatus(http.StatusOK, "GET", target, nil, headers...)
	require.True(f, string(expected) == string(response.Body), "%s: read %d bytes that differ from the %d written", target, len(response.Body), len(expected))
	return response
}

// createUpload returns the target of the new upload.
func (f *fixture) createUpload(key string, headers ...string) string {
	f.Helper()
	return key + "?uploadId=" + f.requireStatus(http.StatusOK, "POST", key+"?uploads", nil, headers...).GetElement("UploadId")
}

// putPart returns the part's element for formatCompletion.
func (f *fixture) putPart(upload string, number int, body []byte, headers ...string) string {
	f.Helper()
	etag := f.putObject(fmt.Sprintf("%s&partNumber=%d", upload, number), body, headers...)
	return fmt.Sprintf("<Part><PartNumber>%d</PartNumber><ETag>%s</ETag></Part>", number, etag)
}

func formatCompletion(parts ...string) []byte {
	return []byte("<CompleteMultipartUpload>" + strings.Join(parts, "") + "</CompleteMultipartUpload>")
}

func generateBytes(seed byte, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

func TestListenRequiresTLSBeyondLoopback(t *testing.T) {
	for _, address := range []string{":0", "0.0.0.0:0", "[::]:0"} {
		_, err := httpserver.Listen(address, nil)
		require.ErrorIs(t, err, coset.ErrConfig)
		require.ErrorContains(t, err, "needs TLS")
	}
}

func TestCredentialsAreRequired(t *testing.T) {
	_, err := gateway.New(nil, gateway.Options{})
	require.ErrorIs(t, err, coset.ErrConfig)
}
