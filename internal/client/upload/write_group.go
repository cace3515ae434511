package upload

import (
	"context"
	"sync"
	"time"
)

const (
	// A write of at most maxGroupedSize bytes may join a group, if at least minGroupedTransferCount transfers run.
	maxGroupedSize          = 256 << 10
	minGroupedTransferCount = 16
	// writeRoundTripCount counts the shares, the commit, its replication and its confirmation.
	writeRoundTripCount = 4
	// A group stays open for 1/groupDelayDivisor of the latency that a write has beyond its round trips, within these bounds.
	groupDelayDivisor = 6
	minGroupDelay     = time.Millisecond
	maxGroupDelay     = 25 * time.Millisecond
	// latencySmoothingDivisor is the reciprocal of the weight of a new sample in the moving average.
	latencySmoothingDivisor = 16
)

// writeGroups collects concurrent small writes into groups, which use one placement and send their shares at the same time.
// A server then needs one wake-up and one fsync for all of them, which cost far more than the shares themselves. The groups
// grow with the load, and a client with few writes has none.
type writeGroups struct {
	mutex sync.Mutex
	// open is the target of the group that takes members. It has no sendSignal if there is none.
	open target
	// latency is the moving average of the duration of small writes.
	latency time.Duration
}

func (g *writeGroups) recordLatency(latency time.Duration) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.latency += (latency - g.latency) / latencySmoothingDivisor
}

func (g *writeGroups) findOpenGroup() (open target, exists bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.open, g.open.sendSignal != nil
}

// joinGroup returns the target of the open group. Without one it returns selected, for which it opens a group if the latency allows a delay.
func (g *writeGroups) joinGroup(selected target, roundTrip time.Duration) target {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.open.sendSignal == nil {
		delay := min((g.latency-writeRoundTripCount*roundTrip)/groupDelayDivisor, maxGroupDelay)
		if delay < minGroupDelay {
			return selected
		}
		g.open = selected
		g.open.sendSignal = make(chan struct{})
		time.AfterFunc(delay, g.closeGroup)
	}
	return g.open
}

func (g *writeGroups) closeGroup() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	close(g.open.sendSignal)
	g.open = target{}
}

// selectGroupedTarget is selectTarget that joins a group if canGroup is set and the load justifies one.
func (u *Uploader) selectGroupedTarget(ctx context.Context, canGroup bool, seed uint64) (target, error) {
	if !canGroup || u.Budget.GetTransferCount() < minGroupedTransferCount {
		return u.selectTarget(ctx, seed)
	}
	if open, exists := u.writeGroups.findOpenGroup(); exists {
		return open, nil
	}
	selected, err := u.selectTarget(ctx, seed)
	// A lower dimension needs a fresh map for each write.
	if err != nil || selected.dimension < selected.config.Dimension {
		return selected, err
	}
	return u.writeGroups.joinGroup(selected, u.Window.GetEstimate().RoundTrip), nil
}
