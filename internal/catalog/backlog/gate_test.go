package backlog_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog/backlog"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/identity/identitytest"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
	"github.com/tinmoor/coset/internal/transport/transporttest"
	"github.com/tinmoor/coset/internal/wait"
)

const permitLatency = 20 * time.Millisecond

// mockVoters answer each request for a permit with permit, or never if that is nil. The first voter is the leader.
type mockVoters struct {
	gate         *backlog.Gate
	voters       []topology.ServerID
	permit       atomic.Pointer[backlog.Permit]
	requestCount atomic.Int64
}

// runWithBusyVoters starts test with a Gate that the first busyCount voters have refused.
func runWithBusyVoters(t *testing.T, busyCount int, permit *backlog.Permit, test func(*testing.T, *mockVoters)) {
	clustertest.RunBubble(t, func(t *testing.T) {
		config := identitytest.NewConfig(5)
		identities := identitytest.NewCluster(t, config)
		network := transporttest.NewNetwork(t)
		m := &mockVoters{voters: config.InitialVoters}
		m.permit.Store(permit)
		for _, voter := range m.voters {
			backlog.PermitEndpoint.Handle(network.StartServer(transport.ServerOptions{Credentials: identities.NewServerCredentials(voter)}), m.handlePermit)
		}
		client := network.NewClient(transport.ClientOptions{Credentials: identities.NewAdministratorCredentials()})
		m.gate = backlog.NewGate(client, func() []topology.ServerID { return m.voters }, func() *topology.ServerID { return &m.voters[0] })
		for _, voter := range m.voters[:busyCount] {
			m.gate.RecordResponse(voter, transport.Response{}, backlog.ErrSaturated)
		}
		test(t, m)
	})
}

func (m *mockVoters) handlePermit(ctx context.Context, _ *identity.Peer, _ *struct{}) (*backlog.Permit, error) {
	m.requestCount.Add(1)
	permit := m.permit.Load()
	if permit == nil {
		return nil, wait.Sleep(ctx, time.Hour)
	}
	return permit, wait.Sleep(ctx, permitLatency)
}

func TestMinorityOfBusyVotersDelaysOnlyTheMutationsOfABusyLeader(t *testing.T) {
	runWithBusyVoters(t, 4, &backlog.Permit{IsBusy: true}, func(t *testing.T, m *mockVoters) {
		require.NoError(t, m.gate.WaitForQuorum(t.Context()))
		require.Zero(t, m.requestCount.Load())
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.ErrorIs(t, m.gate.WaitForLeader(ctx), errcode.ErrOverloaded)
	})
}

func TestWaitingOperationsShareTheirRequestsForPermits(t *testing.T) {
	runWithBusyVoters(t, 10, &backlog.Permit{IsBusy: true}, func(t *testing.T, m *mockVoters) {
		var operations sync.WaitGroup
		var admittedCount atomic.Int64
		for range 500 {
			operations.Go(func() {
				assert.NoError(t, m.gate.WaitForQuorum(t.Context()))
				admittedCount.Add(1)
			})
		}
		time.Sleep(10 * time.Second)
		require.Zero(t, admittedCount.Load())
		require.Less(t, m.requestCount.Load(), int64(20))
		m.permit.Store(&backlog.Permit{IsGranted: true, IsBusy: true})
		startTime := time.Now()
		operations.Wait()
		require.Less(t, time.Since(startTime), 4*time.Second)
	})
}

func TestAdmitWaitsForABurstAndRefusesAfterIt(t *testing.T) {
	runWithBusyVoters(t, 10, &backlog.Permit{IsBusy: true, IsBurst: true}, func(t *testing.T, m *mockVoters) {
		time.AfterFunc(200*time.Millisecond, func() { m.permit.Store(&backlog.Permit{IsGranted: true, IsBusy: true}) })
		admitted, err := m.gate.Admit(t.Context())
		require.NoError(t, err)
		m.permit.Store(&backlog.Permit{IsBusy: true})
		require.NoError(t, m.gate.WaitForQuorum(admitted), "the permit of Admit")
		startTime := time.Now()
		_, err = m.gate.Admit(t.Context())
		require.ErrorIs(t, err, errcode.ErrOverloaded)
		require.Less(t, time.Since(startTime), 100*time.Millisecond)
	})
}

func TestGateOpensOnceItsVotersAreFreeOrSilent(t *testing.T) {
	for _, permit := range []*backlog.Permit{{IsGranted: true}, nil} {
		runWithBusyVoters(t, 5, permit, func(t *testing.T, m *mockVoters) {
			require.True(t, m.gate.IsClosed())
			require.NoError(t, m.gate.WaitForQuorum(t.Context()))
			require.False(t, m.gate.IsClosed())
		})
	}
}
