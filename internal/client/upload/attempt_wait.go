package upload

import (
	"context"
	"fmt"
	"time"

	"github.com/tinmoor/coset/internal/client/memory"
	"github.com/tinmoor/coset/internal/client/transfer"
	"github.com/tinmoor/coset/internal/client/upload/writestate"
	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/wait"
)

const (
	// An attempt in which no byte has moved for stallDelay pings its servers every pingInterval, until it can tell which
	// are to blame. One that has sent nothing only checks its deadline, after idleCheckDelay.
	stallDelay         = transfer.FrozenTimeout / 2
	pingInterval       = 100 * time.Millisecond
	idleCheckDelay     = time.Second
	controlServerCount = 5
)

// waitUntilStored returns nil once the durable shares satisfy the write rule.
func (a *attempt) waitUntilStored(ctx context.Context) error {
	outcome := writestate.Pending
	err := a.waitUntil(ctx, nil, func() bool {
		outcome = a.state.GetOutcome()
		return outcome != writestate.Pending
	})
	if err != nil || outcome == writestate.Stored {
		return err
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.explainShortageLocked(a.state.GetStored())
}

// waitUntil waits until isReady, which it calls under the mutex, or until the attempt fails.
// reservation is the one for which it waits, or nil.
func (a *attempt) waitUntil(ctx context.Context, reservation *memory.Reservation, isReady func() bool) error {
	var timer *time.Timer
	for checkTime, hasChecked := wait.GetMonotonicTime(), false; ; {
		isDone, checkDelay, err := a.evaluateState(isReady)
		if isDone || err != nil {
			return err
		}
		if timer == nil {
			timer = time.NewTimer(checkDelay)
			defer timer.Stop()
		} else if hasChecked {
			timer.Reset(checkDelay)
		}
		hasChecked = false
		select {
		case <-a.signal:
		case <-ctx.Done():
			return ctx.Err()
		case <-timer.C:
			if err := a.checkProgress(checkTime, reservation != nil); err != nil {
				return err
			}
			checkTime, hasChecked = wait.GetMonotonicTime(), true
		}
	}
}

// evaluateState also returns how soon the attempt may count as stalled.
func (a *attempt) evaluateState(isReady func() bool) (isDone bool, checkDelay time.Duration, err error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.extent != nil {
		a.extent.startCommitLocked()
	}
	switch {
	case a.err != nil:
		return false, 0, a.err
	case !a.state.CanSpare(mrlrc.ShareSet{}):
		return false, 0, a.explainShortageLocked(a.state.GetLive())
	case a.state.IsIdle():
		return isReady(), idleCheckDelay, nil
	}
	return isReady(), max(pingInterval, min(stallDelay, a.uploader.Timeout/4)-a.deadline.GetIdleTime(wait.GetMonotonicTime())), nil
}

// checkProgress updates the deadline, and drops the servers that hold the attempt up if that helps: if it can do without
// them, or if another placement or the map's lower dimension can. Otherwise the attempt keeps waiting for them.
func (a *attempt) checkProgress(previousCheckTime time.Duration, isWaitingForMemory bool) error {
	blockers, canSpare, err := a.findBlockers(previousCheckTime, isWaitingForMemory)
	if err != nil || blockers.IsEmpty() {
		return err
	}
	if !canSpare {
		a.uploader.startMapRefresh()
		for index := range blockers.All() {
			a.uploader.Health.RecordFault(a.servers[index], transfer.WriteOperation)
		}
		if other, err := a.uploader.findBestTarget(a.uploader.catalog.GetCachedMap()); err != nil || other.needsAvoidedServers {
			return nil
		}
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for index := range blockers.All() {
		a.uploader.Health.RecordSevereFault(a.servers[index], transfer.WriteOperation)
		a.recordErrorLocked(index, errcode.New(errcode.Unavailable, "no answer to a write"))
	}
	a.state.DropServers(blockers, wait.GetMonotonicTime())
	return nil
}

func (a *attempt) findBlockers(previousCheckTime time.Duration, isQueued bool) (blockers mrlrc.ShareSet, canSpare bool, err error) {
	u, now := a.uploader, wait.GetMonotonicTime()
	frozenDelay := transfer.FrozenTimeout + u.Window.GetEstimate().GetLateDelay()
	a.mutex.Lock()
	defer a.mutex.Unlock()
	isSent := true
	for _, batch := range a.sentBatches {
		isSent = isSent && !batch.flight.IsQueued()
		a.deadline.RecordActivity(u.GetProgressTime(&batch.flight, a.servers, batch.GetPending()))
	}
	if (isQueued || !isSent) && now-u.Window.GetDeliveryTime() < frozenDelay {
		a.deadline.ExcludePeriod(previousCheckTime, now)
	}
	waiting := a.state.GetWaiting()
	switch isExpired := a.deadline.IsExpired(now); {
	case isExpired && !waiting.IsEmpty():
		return blockers, false, newUnreachableError(a.config, a.servers, waiting)
	case isExpired && isQueued:
		return blockers, false, errcode.New(errcode.Unavailable, "it waited for memory behind other writes, which made no progress either")
	case !isSent || a.deadline.GetIdleTime(now) < pingInterval:
		return blockers, false, nil
	}
	observation := a.observeServersLocked(waiting, frozenDelay, now)
	blockers = a.state.SelectBlockers(observation, now)
	if canSpare = a.state.CanSpare(blockers); canSpare && !isQueued && !a.renewal.hasFinalBatch && (a.extent == nil || len(a.extent.syncs) == 0) {
		// Unless their shares hold the memory for which it waits, they delay nothing yet, and may still catch up.
		return mrlrc.ShareSet{}, true, nil
	}
	return blockers, canSpare, nil
}

// observeServersLocked also sends the pings that the next observation needs. A waiting server's pong tells a slow disk
// from a frozen process, and those of controlServerCount others tell both from a congested link.
func (a *attempt) observeServersLocked(waiting mrlrc.ShareSet, frozenDelay, now time.Duration) writestate.Observation {
	u, observation := a.uploader, writestate.Observation{FrozenDelay: frozenDelay}
	for index := range waiting.All() {
		if transfer.IsUnresponsive(u.GetLoad(a.servers[index], a.clusterMap.GetServer(a.servers[index]).Up), frozenDelay) {
			observation.Unresponsive.Add(index)
		}
		u.Transport.Ping(a.servers[index])
	}
	others, idleStart := a.state.GetLive().Subtract(waiting).ListIndexes(), now-a.deadline.GetIdleTime(now)
	for position := 0; position < len(others); position += len(others)/controlServerCount + 1 {
		if server := a.servers[others[position]]; u.Transport.GetLoad(server).ReadTime >= idleStart+pingInterval {
			observation.IsLinkAlive = true
		} else {
			u.Transport.Ping(server)
		}
	}
	return observation
}

func (a *attempt) explainShortageLocked(shares mrlrc.ShareSet) error {
	return a.failures.NewSummaryError(a.config.Shape, fmt.Sprintf(
		"only %d of %d servers accept the shares, too few to survive the loss of a group plus %d servers",
		shares.Count(), len(a.servers), topology.ExtraLossCount))
}
