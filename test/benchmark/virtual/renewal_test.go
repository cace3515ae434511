package main

import (
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog/keyrenewal"
	"github.com/tinmoor/coset/internal/renewal"
)

// measureRenewal logs one round, from the request to the erasure of the last old share.
func (b *testbed) measureRenewal(name string, renewsRows bool) {
	usage, before, start := b.GetServer(helper).Store.GetUsage(), b.getDisk(helper).GetCounters(), time.Now()
	b.renewalBytes.Store(0)
	require.NoError(b.t, renewal.RenewAll(b.t.Context(), b.Session.Catalog, keyrenewal.RoundRequest{RenewsRows: renewsRows}, time.Minute, func(int64) {}))
	seconds, work := time.Since(start).Seconds(), b.getDisk(helper).GetCounters().Subtract(before)
	b.t.Logf("%s: %.1f MB/s, %d shares of %.0f MB in %.2f s; %s busy for %.2f s, %d seeks, %d flushes, %.1f MB read; %s sent and received %d bytes",
		name, float64(usage.ShareBytes)/1e6/seconds, usage.ShareCount, float64(usage.ShareBytes)/1e6, seconds,
		helper, work.BusyTime.Seconds(), work.SeekCount, work.FlushCount, float64(work.ReadBytes)/1e6, target, b.renewalBytes.Load())
}
