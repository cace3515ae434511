package renewal

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tinmoor/coset/internal/catalog/keyrenewal"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/share/store"
	"github.com/tinmoor/coset/internal/wait"
)

const (
	// leftoverInterval is the time between two searches for rejected generations, while the key table changes.
	leftoverInterval = time.Minute
	// partialRowsTimeout is the time without a range after which a row file is discarded. The first of a batch waits for all the others.
	partialRowsTimeout = 6 * time.Hour
)

// Run maintains the key table until ctx ends.
func (h *Holder) Run(ctx context.Context) {
	var sweeps sync.WaitGroup
	defer sweeps.Wait()
	sweeps.Go(func() { h.runSweeps(ctx) })
	var orphans, leftovers map[segment.ID]bool
	var searchedVersion uint64
	table, checkTime := h.options.Store.GetKeyTable(), time.Now()
	for wait.Sleep(ctx, wait.ApplyJitter(leftoverInterval)) == nil {
		if h.options.Store.CheckHealth() != nil {
			continue
		}
		h.options.Store.DiscardPartialRows(partialRowsTimeout, func(store.PartialKey) bool { return true })
		isCheckDue := time.Since(checkTime) >= h.options.Credentials.GetConfig().Timing.SweepInterval
		if version := table.GetVersion(); version != searchedVersion || len(leftovers) > 0 || len(h.options.Store.GetRowFiles().ListIDs()) > 0 || isCheckDue {
			searchedVersion, leftovers = version, h.eraseLeftovers(ctx, leftovers)
		}
		if !isCheckDue {
			continue
		}
		pageCount, err := table.RepairFile()
		if checkTime = time.Now(); err == nil {
			orphans, err = h.generations.EraseOrphans(orphans)
		}
		if err != nil || pageCount > 0 {
			h.options.Logger.Warn("check the key table", "rewritten_page_count", pageCount, "error", err)
		}
	}
}

// eraseLeftovers erases the rejected generations that no driver has, such as those of a server that got the decided one by repair.
// It acts on those that the previous search found too, and returns the others. It stops at the first chunk without a quorum.
func (h *Holder) eraseLeftovers(ctx context.Context, previous map[segment.ID]bool) (found map[segment.ID]bool) {
	found = map[segment.ID]bool{}
	var ids []segment.ID
	for _, id := range h.options.Store.GetKeyTable().ListIDs() {
		if !h.generations.HasLeftover(id) {
			continue
		}
		if found[id] = true; previous[id] {
			ids = append(ids, id)
		}
	}
	for chunk := range slices.Chunk(ids, keyrenewal.MaxBatchLength) {
		if remains, err := h.eraseRejected(ctx, chunk, false); err != nil || !slices.Contains(remains, false) {
			break
		}
	}
	return found
}
