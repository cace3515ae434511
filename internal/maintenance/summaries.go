package maintenance

import (
	"context"
	"time"

	"github.com/tinmoor/coset/internal/wait"
)

// maxSummaryInterval bounds the writes whose logs a restart has to scan.
const maxSummaryInterval = time.Minute

// RunSummaries keeps the summaries of the store's logs current until ctx ends.
func (c *Collector) RunSummaries(ctx context.Context) {
	for wait.Sleep(ctx, min(maxSummaryInterval, c.credentials.GetConfig().Timing.SweepInterval)) == nil {
		if err := c.store.WriteSummaries(); err != nil {
			c.logger.Warn("summarize the share logs", "error", err)
		}
	}
}
