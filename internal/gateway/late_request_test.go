package gateway_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/minio/minio-go/v7/pkg/signer"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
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

// presignPut is signRequest for an empty PUT to a presigned URL.
func (f *fixture) presignPut(key string) func(isLast bool) int {
	request, err := http.NewRequestWithContext(f.Context(), http.MethodPut, f.endpoint.URL+"/"+f.bucket+"/"+key, nil)
	require.NoError(f, err)
	return f.newSender(signer.PreSignV4(*request, gatewaytest.Credentials.AccessKey, gatewaytest.Credentials.SecretKey, "", "us-east-1", 3600))
}

// signRequest returns a function that sends the request, closes its connection if isLast, and returns the status.
func (f *fixture) signRequest(method, target string, body []byte, headers ...string) func(isLast bool) int {
	request, err := f.endpoint.NewRequest(f.Context(), method, "/"+f.bucket+"/"+target, body, headers...)
	require.NoError(f, err)
	return f.newSender(request)
}

func (f *fixture) newSender(request *http.Request) func(isLast bool) int {
	return func(isLast bool) int {
		request.Close = isLast
		response, err := f.endpoint.Send(request)
		require.NoError(f, err)
		return response.Status
	}
}

func TestLateRequestIsRefusedOnlyAfterChangeOfItsKey(t *testing.T) {
	t.Parallel()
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

func TestEquallyLateAttemptsAreRefused(t *testing.T) {
	t.Parallel()
	runInVirtualTime(t, func(f *fixture) {
		require.Equal(f, []int{http.StatusServiceUnavailable, http.StatusServiceUnavailable}, f.sendEquallyLateRequests("key", "key"))
		f.requireContents("key", []byte("newer"))
	})
}

func TestConstantProxyDelayIsNoClockOffset(t *testing.T) {
	t.Parallel()
	runInVirtualTime(t, func(f *fixture) {
		require.Equal(f, []int{http.StatusNoContent, http.StatusServiceUnavailable}, f.sendEquallyLateRequests("other", "key"))
	})
}

func TestSlowClockDelaysOnlyTheNextChangeOfAKey(t *testing.T) {
	t.Parallel()
	runInVirtualTime(t, func(f *fixture) {
		const clockLag = 10 * time.Second
		first, second, other := f.signRequest("PUT", "key", nil), f.signRequest("PUT", "key", nil), f.signRequest("PUT", "other", nil)
		time.Sleep(clockLag)
		require.Equal(f, []int{http.StatusOK, http.StatusServiceUnavailable, http.StatusOK}, []int{first(false), second(false), other(false)})
		third := f.signRequest("PUT", "key", nil)
		time.Sleep(clockLag)
		require.Equal(f, http.StatusOK, third(false))
	})
}

func TestLatePutDoesNotUndoAPurge(t *testing.T) {
	t.Parallel()
	runInVirtualTime(t, func(f *fixture) {
		for _, delay := range []time.Duration{0, 5 * time.Second} {
			f.putObject("p1/stored", nil)
			f.putObject("p2", nil)
			time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(time.Second)))
			var senders []func(bool) int
			for _, key := range []string{"p1/stored", "p1/new", "p2"} {
				senders = append(senders, f.signRequest("PUT", key, nil), f.presignPut(key))
			}
			sendUnrelated := f.presignPut("p10")
			time.Sleep(delay)
			for _, key := range []string{"p1", "p2"} {
				_, err := f.client.Purge(f.Context(), f.bucket, key, coset.PurgeOptions{Recursive: key == "p1"})
				require.NoError(f, err)
			}
			f.putObject("p2", []byte("newer"))
			time.Sleep(delay)
			for index, send := range senders {
				require.Equal(f, http.StatusServiceUnavailable, send(false), "request %d, delay %s", index, delay)
			}
			f.requireStatus(http.StatusNotFound, "GET", "p1/stored", nil)
			f.requireContents("p2", []byte("newer"))
			require.Equal(f, []int{http.StatusOK, http.StatusOK}, []int{sendUnrelated(false), sendUnrelated(false)})
		}
	})
}

func TestWriteOnlyGatewayRefusesLateRequestsAcrossLeaderChanges(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		client, lab := openClient(t, cluster, time.Minute), cluster.NewLab(clustertest.LabOptions{Name: "sequencer", Grants: clustertest.Bucket + ":write"})
		runWithGateway(t, cluster, clienttest.OpenOnLab(t, lab, coset.Options{Timeout: time.Minute}), func(f *fixture) {
			f.putObject("deleted", nil)
			sendPut, sendDelete := f.signRequest("PUT", "deleted", nil), f.signRequest("DELETE", "overwritten", nil)
			time.Sleep(1100 * time.Millisecond)
			require.NoError(t, client.Delete(t.Context(), f.bucket, "deleted"))
			clienttest.PutData(t, client, "overwritten", []byte("newer"))
			for range 3 {
				// The second write waits for the election, which must not make it look older than the first.
				f.putObject("key", nil)
				leader := cluster.WaitForLeader().String()
				cluster.Kill(leader)
				f.putObject("key", nil)
				cluster.Start(leader)
				require.Equal(t, []int{http.StatusServiceUnavailable, http.StatusServiceUnavailable}, []int{sendPut(false), sendDelete(false)})
			}
			clienttest.RequireData(t, client, "overwritten", []byte("newer"))
		})
	})
}

func TestGatewayWritesBeforeTheUpgradeHasEnded(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{ConfigureCluster: clustertest.UsePreviousFormat}, func(t *testing.T, cluster *clustertest.Cluster) {
		runWithGateway(t, cluster, openClient(t, cluster, time.Minute), func(f *fixture) {
			f.putObject("key", nil)
			position, err := f.client.GetPosition(t.Context(), time.Time{})
			require.NoError(t, err)
			require.WithinDuration(t, time.Now(), time.Unix(0, int64(position)), time.Minute, "a restore relies on this origin of the positions")
		})
	})
}

func TestEveryLateAttemptOnOneConnectionIsRefused(t *testing.T) {
	t.Parallel()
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

func TestLateDeleteDoesNotUndoAWriteThatChangedNothing(t *testing.T) {
	t.Parallel()
	runInVirtualTime(t, func(f *fixture) {
		f.bucket = "archive"
		f.requireStatus(http.StatusOK, "PUT", "", nil, "X-Amz-Coset-Write-Once", "true")
		contents := map[string][]byte{"small": []byte("ACGT"), "large": generateBytes(1, 1<<20), "undeleted": nil}
		var senders []func(bool) int
		for key, data := range contents {
			f.putObject(key, data)
			senders = append(senders, f.signRequest("DELETE", key, nil))
		}
		time.Sleep(2 * time.Second)
		f.putObject("small", contents["small"])
		f.putObject("large", contents["large"])
		info, err := f.client.Stat(f.Context(), f.bucket, "undeleted")
		require.NoError(f, err)
		_, err = f.client.Undelete(f.Context(), f.bucket, "undeleted", info.Version, coset.Conditions{})
		require.NoError(f, err)
		for _, send := range senders {
			require.Equal(f, http.StatusServiceUnavailable, send(false))
		}
		f.requireStatus(http.StatusNoContent, "DELETE", "small", nil)
	})
}

func TestSlowPutAfterDeleteSucceeds(t *testing.T) {
	t.Parallel()
	runInVirtualTime(t, func(f *fixture) {
		f.putObject("key", nil)
		f.requireStatus(http.StatusNoContent, "DELETE", "key", nil)
		sendPut := f.signRequest("PUT", "key", nil)
		time.Sleep(5 * time.Second)
		require.Equal(f, http.StatusOK, sendPut(true))
	})
}
