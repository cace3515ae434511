package transfer

import (
	"context"
	"time"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/mrlrc"
	"github.com/tinmoor/coset/internal/wait"
)

const (
	stallCheckInterval = 100 * time.Millisecond
	// stallPenalty is how long writes avoid a server that answers pings but not writes.
	stallPenalty = 10 * time.Second
)

// waitUntil waits until isReady, which it calls under the mutex, or until the attempt fails.
func (u *upload) waitUntil(ctx context.Context, canSpool bool, isReady func() bool) error {
	var ticker *time.Ticker
	for isCheckDue := false; ; {
		err := ctx.Err()
		u.mutex.Lock()
		if err == nil && isCheckDue {
			err = u.dropStalledServers(canSpool)
		}
		if err == nil {
			err = u.checkViability(canSpool)
		}
		isDone := err != nil || isReady()
		u.mutex.Unlock()
		if isDone {
			return err
		}
		if ticker == nil {
			ticker = time.NewTicker(stallCheckInterval)
			defer ticker.Stop()
		}
		select {
		case <-u.signal:
			isCheckDue = false
		case <-ticker.C:
			isCheckDue = true
		case <-ctx.Done():
		}
	}
}

// dropStalledServers drops the servers that block the attempt, so that another placement or
// dimension can be tried. A ping tells a frozen server, which gets frozenSilence, from one with a slow
// disk, which gets half the timeout.
func (u *upload) dropStalledServers(canSpool bool) error {
	idleTime := wait.GetMonotonicTime() - u.activityTime
	if idleTime < stallCheckInterval {
		return nil
	}
	var waiting, stalled mrlrc.ShareSet
	for index := range u.live.All() {
		if u.backlogBytes[index] == 0 {
			continue
		}
		waiting.Add(index)
		silence := u.engine.Transport.GetLoad(u.servers[index]).Silence
		if min(silence, idleTime) > frozenSilence+u.latency || idleTime > u.engine.Timeout/2 {
			stalled.Add(index)
		}
		u.engine.Transport.Ping(u.servers[index])
	}
	// Without a message in flight, the attempt is waiting for its own input or encoding.
	if idleTime > u.engine.Timeout && !waiting.IsEmpty() {
		return u.explainShortage(u.live.Subtract(waiting))
	}
	// If no server answers, the client is cut off. A stream that cannot be replayed needs rank k.
	remaining := u.live.Subtract(stalled)
	if remaining.IsEmpty() || canSpool && !u.hasRank(remaining) {
		return nil
	}
	for index := range stalled.All() {
		if idleTime > u.engine.Timeout/2 {
			u.engine.health.writePenalties.add(u.servers[index], stallPenalty)
		}
		u.recordFailure(index, errcode.New(errcode.Unavailable, "no answer for %s", idleTime.Round(time.Millisecond)))
	}
	return nil
}
