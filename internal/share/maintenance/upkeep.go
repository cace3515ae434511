package maintenance

import (
	"context"
	"time"

	"github.com/tinmoor/coset/internal/share/store"
	"github.com/tinmoor/coset/internal/wait"
)

const (
	checkpointInterval = 2 * time.Second
	// idleUploadTimeout is the time without a range after which an incomplete share holds no memory and no descriptor.
	idleUploadTimeout = 4 * time.Second
	idleRepairTimeout = 5 * time.Minute
	idleExtentTimeout = 10 * time.Minute
	// compactionInterval matters when the disk fills without deletions, which makes more logs worth a compaction.
	compactionInterval = 10 * time.Second
)

func (c *Collector) runCheckpoints(ctx context.Context) {
	for wait.Sleep(ctx, checkpointInterval) == nil {
		timing := c.Credentials.GetConfig().Timing
		c.Store.ExpireIncomplete(store.StagingTimeouts{
			Idle: idleUploadTimeout, RepairIdle: idleRepairTimeout, Client: timing.GetAbandonTimeout(), Repair: timing.UploadWindow,
			OpenExtent: idleExtentTimeout,
		})
		c.runOnWorkingDisk("checkpoint the share index", c.Store.Checkpoint)
	}
}

// cacheAddedKeyBlocks reads the key block of each new extent while that is still in the page cache.
func (c *Collector) cacheAddedKeyBlocks(ctx context.Context) {
	for wait.Sleep(ctx, checkpointInterval) == nil {
		c.Store.CacheKeyBlocks(ctx, c.Store.TakeAddedExtentIDs())
	}
}

func (c *Collector) runCompactions(ctx context.Context) {
	for wait.SleepUntilSignal(ctx, compactionInterval, c.compactionSignal) == nil {
		c.runOnWorkingDisk("compact the share logs", c.Store.Compact)
	}
}

func (c *Collector) runOnWorkingDisk(description string, run func() error) {
	if c.Store.CheckHealth() != nil {
		return
	}
	if err := run(); err != nil {
		c.Logger.Warn(description, "error", err)
	}
}
