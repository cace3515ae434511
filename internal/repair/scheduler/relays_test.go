package scheduler_test

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/repair"
	"github.com/tinmoor/coset/internal/repair/repairtest"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
	"github.com/tinmoor/coset/internal/transport/transporttest"
)

// The groups 5 to 9 hold no share, and have the relays of the slots 1 and 3.
func TestRebuildSurvivesFaultyRelays(t *testing.T) {
	relay := getServer(6, 1)
	for name, test := range map[string]struct {
		stoppedServers       []topology.ServerID
		isGroupDown, isLying bool
		// expectsRelays applies to the last job.
		expectsRelays bool
	}{
		"no fault":                 {expectsRelays: true},
		"one stops unreported":     {stoppedServers: []topology.ServerID{relay}, expectsRelays: true},
		"many stop unreported":     {stoppedServers: []topology.ServerID{relay, getServer(6, 3), getServer(7, 1), getServer(7, 3), getServer(8, 1)}},
		"its group is down":        {stoppedServers: []topology.ServerID{relay, getServer(6, 3)}, isGroupDown: true, expectsRelays: true},
		"one sends wrong key pads": {isLying: true},
	} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				config := repairtest.NewSmallConfig(10)
				require.Equal(t, relay, repair.GetRelay(config, config.Shape.GetIndex(1, 1)))
				var hasRelays, hasLied atomic.Bool
				f := newFixtureWithConfig(t, config, repairtest.Options{Tap: func(event transport.TapEvent) {
					switch {
					case event.IsOutgoing || event.IsResponse:
					case event.Method == repair.PrepareEndpoint.Method:
						job, err := repair.PrepareEndpoint.DecodeRequest(event.Header)
						hasRelays.Store(err == nil && len(job.Plan.Relays) > 0)
					case event.Method == repair.DeliverEndpoint.Method && test.isLying && event.Peer.Server == relay:
						if delivery, err := repair.DeliverEndpoint.DecodeRequest(event.Header); err == nil && delivery.Kind == repair.KindKeyPad {
							repairtest.AddUndetectedError(event.Body)
							hasLied.Store(true)
						}
					}
				}})
				written := f.writeSegment(dimension, smallLength, config.ListGroupServers(0)...)
				for _, server := range test.stoppedServers {
					f.Nodes[server].Server.Close()
				}
				if test.isGroupDown {
					clear(f.clusterMap.Groups[relay.Group].Servers)
				}
				f.startScheduler(0)
				f.waitForShares(0, written)
				require.Equal(t, test.expectsRelays, hasRelays.Load())
				require.Equal(t, test.isLying, hasLied.Load())
			})
		})
	}
}

// A relay can give a failure any code and attribute it to any participant, or withhold a reply.
func TestLyingRelaySuspendsRelays(t *testing.T) {
	relay, helper := getServer(6, 1), getServer(2, 2)
	for name, test := range map[string]struct {
		code                 errcode.Code
		ignoresPrepare       bool
		expectedAttemptCount int32
	}{
		"invalid":     {code: errcode.Invalid, expectedAttemptCount: 2},
		"overloaded":  {code: errcode.Overloaded, expectedAttemptCount: 2},
		"not found":   {code: errcode.NotFound, expectedAttemptCount: 2},
		"unavailable": {code: errcode.Unavailable, expectedAttemptCount: 2},
		"no reply":    {ignoresPrepare: true, expectedAttemptCount: 1},
	} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				var attemptCount atomic.Int32
				f := newFixture(t, 10, repairtest.Options{AdjustParticipant: func(server topology.ServerID, options *repair.Options) {
					if server != relay {
						return
					}
					repair.PrepareEndpoint.Handle(options.Server, func(ctx context.Context, _ *identity.Peer, job *repair.Job) (*repair.Preparation, error) {
						// The same server may also be drawn as a dealer, and lies in that role too.
						if slices.Contains(job.Plan.Relays, relay) {
							attemptCount.Add(1)
						}
						if test.ignoresPrepare {
							<-ctx.Done()
						}
						return &repair.Preparation{}, nil
					})
					repair.RunEndpoint.Handle(options.Server, func(context.Context, *identity.Peer, *repair.RunRequest) (*repair.Outcome, error) {
						return &repair.Outcome{Culprit: &helper, Code: test.code}, nil
					})
					options.Server.HandleInline(repair.DeliverEndpoint.Method, func(context.Context, *transport.Request) (transport.Response, error) {
						return transport.Response{}, nil
					})
					// The production participant registers its methods where no request arrives.
					options.Server = transporttest.NewNetwork(t).StartServer(transport.ServerOptions{Credentials: options.Credentials})
				}})
				f.pageLength = 8
				var segments []*repairtest.Segment
				for range f.pageLength {
					segments = append(segments, f.writeSegment(dimension, smallLength, f.Config.ListGroupServers(0)...))
				}
				if f.startScheduler(0); test.ignoresPrepare {
					time.Sleep(repair.MaxJobDuration)
				}
				f.waitForShares(0, segments...)
				require.Equal(t, test.expectedAttemptCount, attemptCount.Load())
			})
		})
	}
}
