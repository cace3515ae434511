package gateway_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/knownbug"
	"github.com/tinmoor/coset/internal/gateway"
	"github.com/tinmoor/coset/internal/gateway/gatewaytest"
	"github.com/tinmoor/coset/internal/topology"
)

// startFixture returns a fixture on a cluster of its own.
func startFixture(t *testing.T, timing topology.Timing) *fixture {
	client := openClient(t, clustertest.Start(t, clustertest.Options{Timing: timing}), time.Minute)
	return newFixture(t, [2]fixture{{endpoint: gatewaytest.Start(t, client, gateway.Options{})}, {endpoint: gatewaytest.Start(t, client, gateway.Options{})}}, "runs")
}

func TestKnownBugLongPauseAndOtherGatewayJoinVersions(t *testing.T) {
	f := startFixture(t, topology.Timing{Retention: 2 * time.Second})
	f.putObject("key", []byte("aaaa"))
	f.requireRange("key", "0-1", "aa")
	f.putObject("key", []byte("bbbb"))
	status := http.StatusPreconditionFailed
	for deadline := time.Now().Add(2 * time.Minute); status == http.StatusPreconditionFailed && time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		status = f.other.sendRequest("GET", "key", nil, "Range", "bytes=2-3").Status
	}
	knownbug.ExpectFailure(t, func(t assert.TestingT) { assert.NotEqual(t, http.StatusPartialContent, status) })
}

func TestKnownBugOtherProcessOpensVersionForRange(t *testing.T) {
	f := startFixture(t, topology.Timing{})
	f.putObject("key", []byte("aaaa"))
	f.requireRange("key", "0-1", "aa")
	f.putObject("key", []byte("bbbb"))
	f.other.newProcess().requireStatus(http.StatusOK, "HEAD", "key", nil)
	status := f.other.sendRequest("GET", "key", nil, "Range", "bytes=2-3").Status
	knownbug.ExpectFailure(t, func(t assert.TestingT) { assert.NotEqual(t, http.StatusPartialContent, status) })
}

func TestKnownBugOpenFileContinuesAfterNewRead(t *testing.T) {
	f := startFixture(t, topology.Timing{})
	reader := f.newProcess()
	f.putObject("key", []byte("aa"))
	reader.openAndRead("key", arrowHeaders, "0-1")
	f.putObject("key", []byte("bbbb"))
	f.newProcess().openAndRead("key", arrowHeaders, "0-3")
	status := reader.sendRequest("GET", "key", nil, append([]string{"Range", "bytes=0-1"}, arrowHeaders...)...).Status
	knownbug.ExpectFailure(t, func(t assert.TestingT) { assert.NotEqual(t, http.StatusPartialContent, status) })
}

// The gateway cannot identify the process of this client, which has not loaded Arrow.
func TestKnownBugPartialReadBlocksOtherConnections(t *testing.T) {
	f := startFixture(t, topology.Timing{})
	first, second := f.newProcess(), f.newProcess()
	f.putObject("key", []byte("aaaa"))
	first.openAndRead("key", arrowHeaders, "0-1")
	f.putObject("key", []byte("bbbb"))
	second.openAndRead("key", arrowHeaders)
	status := second.sendRequest("GET", "key", nil, append([]string{"Range", "bytes=0-1"}, arrowHeaders...)...).Status
	require.Contains(t, []int{http.StatusPartialContent, http.StatusPreconditionFailed}, status)
	knownbug.ExpectFailure(t, func(t assert.TestingT) { assert.Equal(t, http.StatusPartialContent, status) })
}

func TestKnownBugConcurrentWriteHidesEditDuringUpload(t *testing.T) {
	f := startFixture(t, topology.Timing{})
	upload := f.createUpload("key")
	completion, editTime := formatCompletion(f.putPart(upload, 1, []byte("ACGT"))), time.Now()
	time.Sleep(time.Second)
	f.putObject("key", nil)
	f.requireStatus(http.StatusOK, "POST", upload, completion)
	lastModified, err := http.ParseTime(f.requireContents("key", []byte("ACGT")).Header.Get("Last-Modified"))
	require.NoError(t, err)
	knownbug.ExpectFailure(t, func(t assert.TestingT) { assert.Less(t, lastModified, editTime) })
}
