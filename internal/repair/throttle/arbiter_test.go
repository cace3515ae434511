package throttle

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/clustertest/bubble"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/identity/identitytest"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
	"github.com/tinmoor/coset/internal/transport/transporttest"
)

func newLiveMap(config *topology.Config) *topology.Map {
	clusterMap := &topology.Map{}
	for _, group := range config.Groups {
		status := topology.GroupStatus{ID: group.ID}
		for range config.Shape.GroupSize {
			status.Servers = append(status.Servers, topology.ServerStatus{Up: true})
		}
		clusterMap.Groups = append(clusterMap.Groups, status)
	}
	return clusterMap
}

func TestLyingArbiterCannotStopASender(t *testing.T) {
	t.Run("one byte", func(t *testing.T) { requireFragmentFromLiar(t, 1, 1) })
	t.Run("nothing", func(t *testing.T) { requireFragmentFromLiar(t, 0, maxRefusalCount+1) })
}

func requireFragmentFromLiar(t *testing.T, grantedBytes, expectedRequestCount int) {
	bubble.Test(t, func(t *testing.T) {
		config := identitytest.NewConfig(5)
		for slot := range config.Groups[1].Addresses {
			config.Groups[1].Addresses[slot] = fmt.Sprint("remote:", slot+1)
		}
		cluster, network, clusterMap := identitytest.NewCluster(t, config), transporttest.NewNetwork(t), newLiveMap(config)
		getMap := func() *topology.Map { return clusterMap }
		credentials := cluster.NewServerCredentials(topology.ServerID{Slot: 7})
		liar := SelectZoneArbiter(credentials, getMap)
		require.NotEqual(t, credentials.GetSelf().Server, liar)
		requestCount := 0
		acquireEndpoint.Handle(network.StartServer(transport.ServerOptions{Credentials: cluster.NewServerCredentials(liar)}),
			func(context.Context, *identity.Peer, *acquireRequest) (*grant, error) {
				requestCount++
				return &grant{ByteCount: grantedBytes}, nil
			})
		sender := New(t.Context(), Options{
			Credentials: credentials, GetMap: getMap, Server: network.StartServer(transport.ServerOptions{Credentials: credentials}),
			Client: network.NewClient(transport.ClientOptions{Credentials: credentials}),
		})
		permit, err := sender.AdmitWork(t.Context(), Work{Kind: Send, Peer: topology.ServerID{Group: 1}, ByteCount: maxFragmentBytes})
		require.NoError(t, err)
		permit.Finish(nil)
		require.Equal(t, expectedRequestCount, requestCount)
		require.Equal(t, minLinkFragmentBytes, permit.ByteCount)

		time.Sleep(termDuration)
		require.NotEqual(t, liar, SelectZoneArbiter(credentials, getMap))
	})
}
