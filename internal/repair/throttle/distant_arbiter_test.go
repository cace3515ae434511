package throttle

import (
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/clustertest/bubble"
	"github.com/tinmoor/coset/internal/clustertest/memnet"
	"github.com/tinmoor/coset/internal/identity/identitytest"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

// startThrottles returns the throttles of groups 0 and 1, which are 20 ms apart on a link without a limit.
func startThrottles(t *testing.T, localDelay time.Duration) map[topology.ServerID]*Throttle {
	const port = 7000
	config := identitytest.NewConfig(5)
	for _, id := range config.ListServers() {
		config.FindGroup(id.Group).Addresses[id.Slot] = fmt.Sprintf("%s:%d", id, port)
	}
	cluster, clusterMap := identitytest.NewCluster(t, config), newLiveMap(config)
	network := memnet.New(memnet.Options{LocalDelay: localDelay, ZoneDelay: 10 * time.Millisecond})
	// The goroutines of closed connections end when their last packets arrive.
	t.Cleanup(func() { time.Sleep(time.Second) })
	throttles := map[topology.ServerID]*Throttle{}
	for _, id := range config.ListServers()[:2*config.Shape.GroupSize] {
		host, credentials := network.AddHost(id.String(), int(id.Group)), cluster.NewServerCredentials(id)
		endpoint := host.NewEndpoint()
		listener, err := endpoint.Listen(port)
		require.NoError(t, err)
		server := transport.NewServer(transport.ServerOptions{Credentials: credentials})
		client := transport.NewClient(transport.ClientOptions{
			Credentials: credentials,
			Dial: func(ctx context.Context, _ topology.ServerID, address string) (net.Conn, error) {
				return endpoint.Dial(ctx, address)
			},
		})
		throttles[id] = New(t.Context(), Options{Credentials: credentials, Server: server, Client: client, GetMap: func() *topology.Map { return clusterMap }})
		go func() { _ = server.Serve(listener) }()
		t.Cleanup(func() { client.Close(); server.Close() })
	}
	return throttles
}

// sendMessage waits until all fragments of a message are acknowledged. An empty call stands for each, because the link has no limit.
func sendMessage(ctx context.Context, sender *Throttle, receiver topology.ServerID, byteCount int) {
	var fragments sync.WaitGroup
	defer fragments.Wait()
	for start := time.Now(); byteCount > 0; {
		sender.ObserveClientRequest()
		permit, err := sender.AdmitWork(ctx, Work{Kind: Send, Peer: receiver, ByteCount: byteCount, JobStart: start})
		if err != nil {
			return
		}
		byteCount -= permit.ByteCount
		fragments.Add(1)
		sender.sendProbe(receiver, func(time.Duration, bool) { permit.Finish(nil); fragments.Done() })
	}
}

func TestDistantArbiterDoesNotCloseTheWindow(t *testing.T) {
	const receiverCount, messageBytes, duration = 3, 2_000_000, 6 * time.Second
	bubble.Test(t, func(t *testing.T) {
		sender := startThrottles(t, 2*time.Millisecond)[topology.ServerID{}]
		require.NotEqual(t, sender.self.Server, SelectZoneArbiter(sender.options.Credentials, sender.options.GetMap))
		ctx, cancel := context.WithCancel(t.Context())
		var messages sync.WaitGroup
		var sentBytes atomic.Int64
		for slot := range uint8(receiverCount) {
			messages.Go(func() {
				for ctx.Err() == nil {
					sendMessage(ctx, sender, topology.ServerID{Group: 1, Slot: slot}, messageBytes)
					sentBytes.Add(messageBytes)
				}
			})
		}
		time.Sleep(duration)
		sentBytes.Store(0)
		time.Sleep(duration)
		// The rate is 80 to 170 MB/s. Fragments that ignore the round trip to the arbiter give 4.
		assert.Greater(t, float64(sentBytes.Load())/duration.Seconds(), 40e6)
		cancel()
		messages.Wait()
	})
}
