package transfer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/client/upload"
	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/identity/identitytest"
)

func TestBudgetCoversMemoryOfPendingCall(t *testing.T) {
	config, pending := identitytest.NewConfig(5), mrlrc.NewShareSet(0)
	a := &attempt{engine: new(Engine), state: upload.NewState(config, config.Dimension, pending, nil)}
	a.servers = config.ListServers()
	b := &writeBatch{attempt: a, Batch: upload.Batch{MessageSize: 4096}}
	a.engine.budget.reserve(int64(len(a.servers)) * b.getBytesPerMessage())
	b.allocateShares()
	a.state.StartBatch(&b.Batch, minBacklogBytes, 1)
	b.releaseSharesLocked(config.Shape.GetAllShares().Subtract(pending))
	pinnedBytes := cap(b.shares[0]) + len(b.calls)*messageOverhead
	require.EqualValues(t, pinnedBytes, a.engine.budget.usedBytes.Load())
}
