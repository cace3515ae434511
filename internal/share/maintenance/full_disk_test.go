package maintenance

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/clustertest/memdisk"
	"github.com/tinmoor/coset/internal/share/store/quarantine"
)

func TestQuarantineWithoutSpaceBlocksNoPurge(t *testing.T) {
	for _, state := range []catalog.ShareState{catalog.ShareLive, catalog.ShareAbsent} {
		runFixture(t, func(f *fixture) {
			if state == catalog.ShareLive {
				require.NoError(f, f.Store.Quarantine(quarantine.Unknown, shareID))
			}
			f.device.SetFreeBytes(0)
			f.Store.GetMonitor().MeasureSpace()
			f.applyScript(script{state: state}, f.getSweepInterval())
			require.Error(f, f.CheckBarrier(BarrierID{1}))
			time.Sleep(10 * time.Second)
			require.NoError(f, f.CheckBarrier(BarrierID{1}))
			require.Equal(f, state == catalog.ShareLive, f.Store.IsQuarantined(shareID))

			f.device.SetFreeBytes(memdisk.DefaultCapacity)
			f.Store.GetMonitor().MeasureSpace()
			time.Sleep(2 * f.getSweepInterval())
			require.Equal(f, state == catalog.ShareAbsent, f.Store.IsQuarantined(shareID))
		})
	}
}
