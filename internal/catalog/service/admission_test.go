package service

import (
	"context"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/clustertest/bubble"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/topology"
)

func TestSegmentQueriesOfServersLeaveProcessorsForLookups(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		queues := newAdmission()
		server := identity.NewServerPeer(topology.ServerID{}, 0)
		var release func()
		var err error
		for range max(1, runtime.GOMAXPROCS(0)/4) {
			release, err = queues.admitSegmentQuery(t.Context(), &server)
			require.NoError(t, err)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, err = queues.admitSegmentQuery(ctx, &server)
		require.ErrorIs(t, err, context.DeadlineExceeded, "a server waits, and is not refused")

		lab := identity.NewClientPeer("lab1", nil)
		_, err = queues.admitSegmentQuery(t.Context(), &lab)
		require.NoError(t, err)
		release()
		_, err = queues.admitSegmentQuery(t.Context(), &server)
		require.NoError(t, err)
	})
}
