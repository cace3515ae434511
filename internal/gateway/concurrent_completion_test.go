package gateway_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/config"
	"github.com/tinmoor/coset/internal/server"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

// A second gateway completes the upload during the first gateway's Stat. With isDelayed, the following ListParts times out.
func TestConcurrentConditionalCompletion(t *testing.T) {
	for isDelayed, expectedStatus := range map[bool]int{false: 200, true: 503} {
		t.Run(fmt.Sprint("delayed-", isDelayed), func(t *testing.T) {
			t.Parallel()
			var lookupHook atomic.Pointer[func()]
			var partsBarrier atomic.Pointer[chan struct{}]
			tap := func(event transport.TapEvent) {
				switch {
				case event.IsResponse:
				case event.Method == catalog.LookupEndpoint.Method || event.Method == catalog.StampedLookupEndpoint.Method:
					if hook := lookupHook.Load(); hook != nil {
						(*hook)()
					}
				case event.Method == catalog.PartsEndpoint.Method:
					if barrier := partsBarrier.Load(); barrier != nil {
						<-*barrier
					}
				}
			}
			options := clustertest.Options{ConfigureServer: func(_ topology.ServerID, _ *config.Server, options *server.Options) { options.Tap = tap }}
			clustertest.Run(t, options, func(t *testing.T, cluster *clustertest.Cluster) {
				runWithGateway(t, cluster, openClient(t, cluster, 3*time.Second), func(f *fixture) {
					runWithGateway(t, cluster, openClient(t, cluster, time.Minute), func(other *fixture) {
						upload := other.createUpload("key")
						body := formatCompletion(other.putPart(upload, 1, []byte("part")))
						barrier, completed, otherStatus := make(chan struct{}), make(chan struct{}), 0
						var isStarted atomic.Bool
						// The hook also blocks hedged lookups. The other completion has no condition, so it sends no lookup.
						lookupHook.Store(new(func() {
							if !isStarted.Swap(true) {
								defer close(completed)
								otherStatus = other.sendRequest("POST", upload, body).Status
								if isDelayed {
									partsBarrier.Store(&barrier)
								}
								return
							}
							<-completed
						}))
						status := f.sendRequest("POST", upload, body, "If-None-Match", "*").Status
						close(barrier)
						lookupHook.Store(nil)
						<-completed
						require.Equal(t, 200, otherStatus)
						other.requireContents("key", []byte("part"))
						require.Equal(t, expectedStatus, status)
					})
				})
			})
		})
	}
}
