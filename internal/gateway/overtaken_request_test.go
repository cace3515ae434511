package gateway_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/clustertest/knownbug"
	"github.com/tinmoor/coset/internal/gateway/gatewaytest"
	"github.com/tinmoor/coset/internal/topology"
)

// runInVirtualTime calls run with a gateway on the cluster's simulated network.
func runInVirtualTime(t *testing.T, run func(*fixture)) {
	clustertest.Run(t, clustertest.Options{Timing: topology.Timing{Retention: 10 * time.Second}}, func(t *testing.T, cluster *clustertest.Cluster) {
		runWithGateway(t, cluster, openClient(t, cluster, time.Minute), run)
	})
}

func runWithGateway(t *testing.T, cluster *clustertest.Cluster, client *coset.Client, run func(*fixture)) {
	listener, err := cluster.NewLab(clustertest.LabOptions{}).NewEndpoint().Listen(9000)
	require.NoError(t, err)
	defer serveListener(t, client, listener)()
	endpoint := gatewaytest.NewEndpoint("http://" + listener.Addr().String())
	endpoint.HTTPClient.Transport.(*http.Transport).DialContext = cluster.NewLab(clustertest.LabOptions{}).DialContext
	defer endpoint.HTTPClient.CloseIdleConnections()
	run(&fixture{T: t, endpoint: endpoint, client: client, bucket: clustertest.Bucket})
}

// signRequest returns a function that sends the request, closes its connection if isLast, and returns the status.
func (f *fixture) signRequest(method, target string, body []byte, headers ...string) func(isLast bool) int {
	request, err := f.endpoint.NewRequest(f.Context(), method, "/"+f.bucket+"/"+target, body, headers...)
	require.NoError(f, err)
	return func(isLast bool) int {
		request.Close = isLast
		response, err := f.endpoint.Send(request)
		require.NoError(f, err)
		return response.Status
	}
}

func TestLateRequestIsRefusedOnlyAfterChangeOfItsKey(t *testing.T) {
	runInVirtualTime(t, func(f *fixture) {
		f.putObject("deleted", nil)
		f.putObject("unchanged", nil)
		upload := f.createUpload("parts")
		completion := formatCompletion(f.putPart(upload, 1, []byte("late")))
		time.Sleep(time.Second)
		sendPut, sendCompletion := f.signRequest("PUT", "deleted", nil), f.signRequest("POST", upload, completion)
		sendRepetition, sendDelete := f.signRequest("POST", upload, completion), f.signRequest("DELETE", "unchanged", nil)
		time.Sleep(5 * time.Second)
		f.requireStatus(http.StatusNoContent, "DELETE", "deleted", nil)
		f.putObject("parts", []byte("newer"))
		require.Equal(f, http.StatusNoContent, sendDelete(true))
		require.Equal(f, http.StatusServiceUnavailable, sendPut(true))
		require.Equal(f, http.StatusServiceUnavailable, sendCompletion(false))
		require.Equal(f, http.StatusServiceUnavailable, sendRepetition(false))
		f.requireContents("parts", []byte("newer"))
		f.requireStatus(http.StatusOK, "POST", upload, completion)
	})
}

// sendEquallyLateRequests signs a DELETE of each of keys, 2 s apart, and then writes "key" without the gateway.
// It sends each request 10 s after its signature, on one connection, and returns the statuses.
func (f *fixture) sendEquallyLateRequests(keys ...string) (statuses []int) {
	var senders []func(bool) int
	startTime := time.Now()
	for _, key := range keys {
		senders = append(senders, f.signRequest("DELETE", key, nil))
		time.Sleep(2 * time.Second)
	}
	clienttest.PutData(f.T, f.client, "key", []byte("newer"))
	for index, send := range senders {
		time.Sleep(time.Until(startTime.Add(time.Duration(10+2*index) * time.Second)))
		statuses = append(statuses, send(false))
	}
	return statuses
}

func TestRefusedRequestSetsNoClockOffset(t *testing.T) {
	runInVirtualTime(t, func(f *fixture) {
		require.Equal(f, []int{http.StatusServiceUnavailable, http.StatusServiceUnavailable}, f.sendEquallyLateRequests("key", "key"))
		f.requireContents("key", []byte("newer"))
	})
}

func TestKnownBugConstantProxyDelayCountsAsClockOffset(t *testing.T) {
	runInVirtualTime(t, func(f *fixture) {
		statuses := f.sendEquallyLateRequests("other", "key")
		knownbug.ExpectFailure(f.T, func(t assert.TestingT) { assert.Equal(t, http.StatusServiceUnavailable, statuses[1]) })
	})
}

// putTwiceWithSlowClock returns the status of the second of two PUTs of one key whose signatures are a minute old.
func (f *fixture) putTwiceWithSlowClock() int {
	sendFirst, sendSecond := f.signRequest("PUT", "key", nil), f.signRequest("PUT", "key", nil)
	time.Sleep(time.Minute)
	require.Equal(f, http.StatusOK, sendFirst(false))
	return sendSecond(false)
}

func TestClientWithSlowClockOverwritesItsKey(t *testing.T) {
	runInVirtualTime(t, func(f *fixture) { require.Equal(f, http.StatusOK, f.putTwiceWithSlowClock()) })
}

func TestKnownBugSlowClockBesideCorrectClockIsRefused(t *testing.T) {
	runInVirtualTime(t, func(f *fixture) {
		f.putObject("other", nil)
		status := f.putTwiceWithSlowClock()
		knownbug.ExpectFailure(f.T, func(t assert.TestingT) { assert.Equal(t, http.StatusOK, status) })
	})
}

func TestEveryLateAttemptOnOneConnectionIsRefused(t *testing.T) {
	runInVirtualTime(t, func(f *fixture) {
		f.putObject("key", nil)
		for _, size := range []int{0, 1, 300 << 10} {
			for _, headers := range [][]string{nil, {"Expect", "100-continue"}} {
				contents := generateBytes(1, size)
				senders := []func(bool) int{
					f.signRequest("PUT", "key", contents, headers...), f.signRequest("PUT", "key", contents, headers...), f.signRequest("DELETE", "key", nil),
				}
				time.Sleep(5 * time.Second)
				f.putObject("key", []byte("newer"))
				for index, send := range senders {
					require.Equal(f, http.StatusServiceUnavailable, send(false), "request %d, size %d, headers %v", index, size, headers)
				}
				f.requireContents("key", []byte("newer"))
				f.requireStatus(http.StatusOK, "PUT", "key", contents, headers...)
				f.requireContents("key", contents)
			}
		}
	})
}

func TestSlowPutAfterDeleteSucceeds(t *testing.T) {
	runInVirtualTime(t, func(f *fixture) {
		f.putObject("key", nil)
		f.requireStatus(http.StatusNoContent, "DELETE", "key", nil)
		sendPut := f.signRequest("PUT", "key", nil)
		time.Sleep(5 * time.Second)
		require.Equal(f, http.StatusOK, sendPut(true))
	})
}
