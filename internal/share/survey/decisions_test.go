package survey_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/identity/identitytest"
	"github.com/tinmoor/coset/internal/share/shareapi"
	"github.com/tinmoor/coset/internal/share/survey"
	"github.com/tinmoor/coset/internal/transport"
	"github.com/tinmoor/coset/internal/transport/transporttest"
)

// serverState is what one server has of a segment with an original and a renewed generation.
type serverState struct{ hasOriginal, hasRenewed, hasDecided bool }

func TestProbeCountsTheHoldersOfOneGeneration(t *testing.T) {
	renewal := segment.Decision{Number: 1, Generation: segment.Generation{Number: 1}}
	cases := []struct {
		getState      func(slot uint8) serverState
		expectedCount int
	}{
		// The decision is on its way, and two servers have missed the renewal.
		{func(slot uint8) serverState { return serverState{slot >= 6, slot < 13, slot < 6} }, 13},
		// One server claims a decision that nobody else knows.
		{func(slot uint8) serverState { return serverState{true, slot == 0, slot == 0} }, 14},
		// The request comes from a restored catalog.
		{func(uint8) serverState { return serverState{false, true, true} }, 15},
	}
	clustertest.RunBubble(t, func(t *testing.T) {
		config := identitytest.NewConfig(5)
		identities := identitytest.NewCluster(t, config)
		network := transporttest.NewNetwork(t)
		servers := config.ListGroupServers(0)
		for _, server := range servers {
			listener := network.StartServer(transport.ServerOptions{Credentials: identities.NewServerCredentials(server)})
			shareapi.Probe.Handle(listener, func(_ context.Context, _ *identity.Peer, request *shareapi.ProbeRequest) (*shareapi.ProbeResponse, error) {
				return shareapi.NewProbeResponse(request, 1, func(id segment.ID, decision segment.Decision) (details shareapi.ShareDetails) {
					state := cases[id[0]].getState(server.Slot)
					if state.hasDecided && decision != renewal {
						details.OtherDecision = renewal
					}
					isRenewed := state.hasDecided || decision == renewal
					if isRenewed && state.hasRenewed || !isRenewed && state.hasOriginal {
						details.Length = 1
					}
					return details
				}), nil
			})
		}
		client := network.NewClient(transport.ClientOptions{Credentials: identities.NewAdministratorCredentials()})
		result := survey.ProbeServers(t.Context(), client, config, servers, &shareapi.ProbeRequest{Segments: []segment.ID{{0}, {1}, {2}}}, time.Minute)
		for position, test := range cases {
			require.Equal(t, test.expectedCount, result.Holders[position].Count(), "case %d", position)
		}
	})
}
