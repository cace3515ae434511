package upload

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/client/transfer"
	"github.com/tinmoor/coset/internal/client/upload/writestate"
	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/identity/identitytest"
)

func TestBudgetCoversMemoryOfPendingCall(t *testing.T) {
	config, pending := identitytest.NewConfig(5), mrlrc.NewShareSet(0)
	a := &attempt{uploader: &Uploader{Engine: transfer.NewEngine(transfer.Options{})}, state: writestate.NewState(config, config.Dimension, pending, nil)}
	a.servers = config.ListServers()
	b := &writeBatch{attempt: a, Batch: writestate.Batch{MessageSize: 4096}}
	a.uploader.Budget.Reserve(int64(len(a.servers)) * b.getBytesPerMessage())
	b.allocateShares()
	a.state.StartBatch(&b.Batch, minBacklogBytes, 1)
	b.releaseSharesLocked(config.Shape.GetAllShares().Subtract(pending))
	pinnedBytes := cap(b.shares[0]) + len(b.calls)*messageOverhead
	require.EqualValues(t, pinnedBytes, a.uploader.Budget.GetUsedBytes())
}
