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
	cluster  *clustertest.Cluster
	// isInMemory puts the gateways on the network of cluster, and not on loopback sockets.
	isInMemory bool
	// other is the same bucket through a second gateway with its own client.
	other *fixture
}

// TestGateway runs each case on its own cluster in virtual time.
func TestGateway(t *testing.T) {
	t.Parallel()
	for name, run := range map[string]func(*fixture){
		"objects": checkObjects, "keys": checkKeys, "listing": checkListing, "ranges": checkRanges,
		"conditional-writes": checkConditionalWrites, "write-once": checkWriteOnce, "copies": checkCopies,
		"two-gateways": checkTwoGateways, "md5-metadata": checkMD5Metadata,
		"multipart": checkMultipart, "multipart-checksums": checkMultipartChecksums,
		"upload-listing": checkUploadListing, "abort-race": checkAbortRace,
		"refused-writes": checkRefusedWrites, "chunked": checkChunkedBodies, "sdk": checkSDK, "virtual-hosts": checkVirtualHosts,
		"ranges-with-static-keys": checkRangesWithStaticKeys, "ranges-with-tokens": checkRangesWithTokens, "version-regions": checkVersionRegions,
		"ranges-after-metadata-update": checkRangesAfterMetadataUpdate,
		"ranges-after-deletion":        checkRangesAfterDeletion, "ranges-of-kept-versions": checkRangesOfKeptVersions, "unpinned-ranges": checkUnpinnedRanges,
		"withdrawn-version":       checkWithdrawnVersionIsAbsent,
		"purge-of-encoded-copies": checkPurgeNamesEncodedCopies,
		"overwrite-during-copy":   checkOverwriteDuringCopy, "copies-onto-source": checkCopiesOntoSource, "shared-copies": checkCopySharesItsSource,
		"copies-keep-file-mode": checkCopiesKeepFileMode, "metadata-round-trip": checkMetadataRoundTrip,
		"mutation-limits": checkMutationLimits, "upload-conditions": checkUploadConditions,
		"false-repetitions": checkRepetitionsAfterOverwrite,
		"stale-md5":         checkStaleMD5, "part-positions": checkPartPositions,
		"last-modified": checkLastModifiedIsStartOfWrite, "dates-after-promotion": checkDateConditionsAfterPromotion,
		"browser-cache": checkBrowsersDoNotCache,
		"computed-md5":  checkComputedMD5, "prefix-copies": checkPrefixCopies, "self-move": checkMoveOntoItselfWithMetadata,
		"unpinned-self-copy": checkUnpinnedPartCopiesOntoSource, "write-once-move": checkMoveOntoItselfInWriteOnceBucket,
		"listed-metadata":     checkListedMetadata,
		"claimed-md5":         checkClaimedMD5,
		"running-request-log": checkLogHasRunningRequest,
		"key-pairs":           checkKeyPairs, "client-habits": checkClientHabits,
		"deletes-while-paging": checkDeletesWhilePaging, "protected-deletes": checkProtectedDeletes, "keys-reload": checkKeysReload,
		"people": checkPeople, "refused-tokens": checkRefusedTokens, "end-of-sessions": checkEndOfSessions,
		"tagging": checkTagging, "write-once-tagging": checkTaggingInWriteOnceBucket,
		"versioning": checkVersioning, "lifecycle": checkLifecycle, "cors": checkCORS, "locks": checkLocks,
		"write-only-copy": checkCopyThroughWriteOnlyGateway,
		"repeated-writes": checkRepeatedWrites, "self-copy-tags": checkCopyOntoSourceKeepsTagChanges,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
				templates := startGateways(fixture{T: t, cluster: cluster, isInMemory: true})
				run(newFixture(t, templates, name))
				// No later case uses these clients, so no timeout would show a leaked buffer.
				cluster.WaitUntil(time.Minute, "the clients have released their buffers", func() bool {
					return templates[0].client.GetStatistics().BufferedBytes+templates[1].client.GetStatistics().BufferedBytes == 0
				})
			})
		})
	}
}

// TestGatewayOnSockets runs the cases that need the kernel's TCP on one cluster in real time, each in its own bucket.
// They must not depend on how long a request takes.
func TestGatewayOnSockets(t *testing.T) {
	templates := startGateways(fixture{T: t, cluster: clustertest.Start(t, clustertest.Options{})})
	for name, run := range map[string]func(*fixture){
		"short-body": checkShortBody, "header-spelling": checkHeaderSpelling, "htslib-refusal": checkHtslibRefusal,
		"abandoned-range": checkAbandonedRange, "stalled-downloads": checkStalledDownloads, "slow-downloads": checkSlowDownloads,
		"anonymous-connections": checkAnonymousConnectionsAreEvicted, "shutdown": checkShutdownDuringDownloads,
		"idle-connections": checkIdleConnectionsFitMemoryLimit,
	} {
		t.Run(name, func(t *testing.T) { run(newFixture(t, templates, name)) })
	}
	t.Run("cluster-loss", func(t *testing.T) { checkClusterLoss(newFixture(t, templates, "cluster-loss")) })
}

// startGateways returns two copies of template, each with its own client and gateway.
func startGateways(template fixture) (templates [2]fixture) {
	options := gateway.Options{MinPartSize: minPartSize, MemoryLimit: gateway.MinMemoryLimit, Domains: []string{"s3.lab.example"}}
	for i := range templates {
		template.client = openClient(template.T, template.cluster, time.Minute)
		template.endpoint = template.serveClient(template.client, options)
		templates[i] = template
	}
	return templates
}

// serveClient starts a gateway that runs until the test ends.
func (f *fixture) serveClient(client *coset.Client, options gateway.Options) *gatewaytest.Endpoint {
	if !f.isInMemory {
		return gatewaytest.Start(f.T, client, options)
	}
	machine := f.cluster.NewLab(clustertest.LabOptions{})
	listener, err := machine.NewEndpoint().Listen(9000)
	require.NoError(f, err)
	endpoint := gatewaytest.StartOnListener(f.T, client, options, listener)
	endpoint.HTTPClient.Transport.(*http.Transport).DialContext = machine.DialContext
	return endpoint
}

// newEndpoint returns the gateway of f with the default credentials and new connections.
func (f *fixture) newEndpoint() *gatewaytest.Endpoint {
	endpoint := gatewaytest.NewEndpoint(f.endpoint.URL)
	endpoint.HTTPClient.Transport = f.endpoint.HTTPClient.Transport.(*http.Transport).Clone()
	return endpoint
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
