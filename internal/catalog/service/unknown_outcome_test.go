package service_test

import (
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
)

const resetDelay = 20 * time.Millisecond

// replyLosingConn discards the first bytes that it receives after isLosing is set, and reports a reset after resetDelay.
type replyLosingConn struct {
	net.Conn
	isLosing *atomic.Bool
}

func (c replyLosingConn) Read(destination []byte) (int, error) {
	length, err := c.Conn.Read(destination)
	if c.isLosing.CompareAndSwap(true, false) {
		time.Sleep(resetDelay)
		return 0, syscall.ECONNRESET
	}
	return length, err
}

func TestCertificateExpiryDuringAMutationIsAnUnknownOutcome(t *testing.T) {
	t.Parallel()
	clustertest.RunBubble(t, func(t *testing.T) {
		c := startCluster(t, 5, nil)
		peer := *c.identities.NewAdministratorCredentials().GetSelf()
		peer.NotAfter = time.Now().Add(3 * time.Second).Truncate(time.Second)
		var isLosing atomic.Bool
		client := c.newClient(c.identities.NewCredentials(peer), func(_ topology.ServerID, conn net.Conn) net.Conn {
			return replyLosingConn{conn, &isLosing}
		})
		require.NoError(t, client.CreateBucket(c.ctx, "connects-to-leader", false))
		time.Sleep(time.Until(peer.NotAfter) - resetDelay/2)
		isLosing.Store(true)
		err := client.CreateBucket(c.ctx, "created", false)
		_, getErr := c.admin.GetBucket(c.ctx, "created")
		require.NoError(t, getErr)
		require.ErrorIs(t, err, errcode.ErrOutcomeUnknown)
	})
}
