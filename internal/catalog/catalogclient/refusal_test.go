package catalogclient_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/catalogclient"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/identity/identitytest"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
	"github.com/tinmoor/coset/internal/transport/transporttest"
	"github.com/tinmoor/coset/internal/wait"
)

// mutationResponse is what a mock voter returns after delay.
type mutationResponse struct {
	delay  time.Duration
	result *catalog.MutationResult
	err    error
}

// sendHedgedMutation returns the error of a mutation whose first attempt gets first, and whose other attempts get later.
// A dial to any voter but the first takes dialDelay.
func sendHedgedMutation(t *testing.T, first, later mutationResponse, dialDelay time.Duration) error {
	config := identitytest.NewConfig(5)
	identities, network := identitytest.NewCluster(t, config), transporttest.NewNetwork(t)
	var hasAttempt atomic.Bool
	var firstVoter atomic.Pointer[topology.ServerID]
	for _, voter := range config.InitialVoters {
		server := network.StartServer(transport.ServerOptions{Credentials: identities.NewServerCredentials(voter)})
		catalog.MutateEndpoint.Handle(server, func(ctx context.Context, _ *identity.Peer, _ *catalog.Mutation) (*catalog.Reply[catalog.MutationResult], error) {
			response := first
			if hasAttempt.Swap(true) {
				response = later
			}
			if err := wait.Sleep(ctx, response.delay); err != nil {
				return nil, err
			}
			return &catalog.Reply[catalog.MutationResult]{Value: response.result}, response.err
		})
	}
	dial := func(ctx context.Context, server topology.ServerID, address string) (net.Conn, error) {
		if firstVoter.CompareAndSwap(nil, &server); *firstVoter.Load() != server {
			if err := wait.Sleep(ctx, dialDelay); err != nil {
				return nil, err
			}
		}
		return network.Dial(ctx, server, address)
	}
	credentials := identities.NewAdministratorCredentials()
	client := catalogclient.NewClient(network.NewClient(transport.ClientOptions{Credentials: credentials, Dial: dial}), credentials)
	_, err := catalogclient.SendMutation(t.Context(), client, new(catalog.Mutation))
	return err
}

func TestRefusalIsDefiniteOnlyIfNoAttemptCanCommit(t *testing.T) {
	const delay = 200 * time.Millisecond // longer than the hedge delay
	denied, invalid := mutationResponse{delay: delay, err: errcode.ErrPermission}, mutationResponse{delay: delay, err: errcode.ErrInvalid}
	stale := mutationResponse{delay: delay, result: &catalog.MutationResult{Code: errcode.Stale, IsProvisional: true}}
	stored := mutationResponse{delay: delay, result: &catalog.MutationResult{Code: errcode.Precondition}}
	for name, test := range map[string]struct {
		first, later           mutationResponse
		dialDelay, maxDuration time.Duration
		expectedCode           errcode.Code
	}{
		"both denied":         {denied, denied, 0, time.Second, errcode.Permission},
		"both invalid":        {invalid, invalid, 0, time.Second, errcode.Invalid},
		"both provisional":    {stale, stale, 0, time.Second, errcode.OK},
		"hedge to a follower": {stale, mutationResponse{delay: delay}, 0, time.Second, errcode.OK},
		"hedge is dialing":    {denied, stored, time.Hour, delay + 10*time.Millisecond, errcode.Permission},
		"hedge is executed":   {denied, mutationResponse{delay: delay, result: new(catalog.MutationResult)}, 0, time.Second, errcode.OutcomeUnknown},
		"hedge fails":         {denied, mutationResponse{delay: delay, err: errcode.ErrOutcomeUnknown}, 0, time.Second, errcode.OutcomeUnknown},
		"hedge times out":     {denied, mutationResponse{delay: time.Hour}, 0, 11 * time.Second, errcode.OutcomeUnknown},
		"stored result":       {stored, mutationResponse{delay: time.Hour}, 0, delay + 10*time.Millisecond, errcode.OK},
	} {
		t.Run(name, func(t *testing.T) {
			clustertest.RunBubble(t, func(t *testing.T) {
				startTime := time.Now()
				err := sendHedgedMutation(t, test.first, test.later, test.dialDelay)
				require.Equal(t, test.expectedCode, errcode.GetCode(err), err)
				require.LessOrEqual(t, time.Since(startTime), test.maxDuration)
			})
		})
	}
}
