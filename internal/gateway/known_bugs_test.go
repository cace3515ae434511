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
