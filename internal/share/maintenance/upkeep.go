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
	// compactionInterval matters when the disk fills without deletions, which makes more logs worth a compaction.
	compactionInterval = 10 * time.Second
)

func (c *Collector) runCheckpoints(ctx context.Context) {
	for wait.Sleep(ctx, checkpointInterval) == nil {
		timing := c.credentials.GetConfig().Timing
		c.store.ExpireIncomplete(store.StagingTimeouts{
			Idle: idleUploadTimeout, RepairIdle: idleRepairTimeout, Client: timing.GetAbandonTimeout(), Repair: timing.UploadWindow,
		})
		c.runOnWorkingDisk("checkpoint the share index", c.store.Checkpoint)
	}
}

func (c *Collector) runCompactions(ctx context.Context) {
	for wait.SleepUntilSignal(ctx, compactionInterval, c.compactionSignal) == nil {
		c.runOnWorkingDisk("compact the share logs", c.store.Compact)
	}
}

func (c *Collector) runOnWorkingDisk(description string, run func() error) {
	if c.store.CheckHealth() != nil {
		return
	}
	if err := run(); err != nil {
		c.logger.Warn(description, "error", err)
	}
}
