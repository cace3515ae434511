package gateway_test

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/config"
	"github.com/tinmoor/coset/internal/gateway"
	"github.com/tinmoor/coset/internal/gateway/gatewaytest"
	"github.com/tinmoor/coset/internal/server"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

// A second gateway completes the upload during the first gateway's Stat. With isDelayed, the following ListParts times out.
func TestConcurrentConditionalCompletion(t *testing.T) {
	var lookupHook atomic.Pointer[func()]
	var partsBarrier atomic.Pointer[chan struct{}]
	cluster := clustertest.Start(t, clustertest.Options{ConfigureServer: func(_ topology.ServerID, _ *config.Server, options *server.Options) {
		options.Tap = func(event transport.TapEvent) {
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
	}})
	startGateway := func(timeout time.Duration) fixture {
		client := openClient(t, cluster, timeout)
		return fixture{endpoint: gatewaytest.Start(t, client, gateway.Options{MinPartSize: minPartSize, MemoryLimit: gateway.MinMemoryLimit}), client: client}
	}
	// Only the request that must time out has a short timeout, which a write's handshakes could exceed on a loaded machine.
	gateways, other := map[bool]fixture{false: startGateway(time.Minute), true: startGateway(3 * time.Second)}, startGateway(time.Minute)
	for isDelayed, expectedStatus := range map[bool]int{false: 200, true: 503} {
		name := fmt.Sprint("delayed-", isDelayed)
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, [2]fixture{gateways[isDelayed], other}, name)
			upload := f.other.createUpload("key")
			body := formatCompletion(f.other.putPart(upload, 1, []byte("part")))
			barrier, statuses := make(chan struct{}), make(chan int, 1)
			// OnceFunc also blocks hedged lookups. The other completion has no condition, so it sends no lookup.
			lookupHook.Store(new(sync.OnceFunc(func() {
				statuses <- f.other.sendRequest("POST", upload, body).Status
				if isDelayed {
					partsBarrier.Store(&barrier)
				}
			})))
			status := f.sendRequest("POST", upload, body, "If-None-Match", "*").Status
			close(barrier)
			lookupHook.Store(nil)
			require.Equal(t, 200, <-statuses)
			f.other.requireContents("key", []byte("part"))
			require.Equal(t, expectedStatus, status)
		})
	}
}
