package upload

import (
	"cmp"

	"github.com/tinmoor/coset/internal/client/transfer"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/wait"
)

// reclaimInterval is the period of reclaimMemory while a batch has a pending call.
const reclaimInterval = transfer.FrozenTimeout / 3

// reclaimMemory cancels the calls of b that the write rule has not needed for transfer.FrozenTimeout, and drops their servers, if
// transfers wait for memory. Calls to a frozen server would otherwise keep their reservations until its connection is closed.
// It runs on a timer, because the attempt may have finished, or may be blocked in its input.
func (b *writeBatch) reclaimMemory() {
	a, u, now := b.attempt, b.attempt.uploader, wait.GetMonotonicTime()
	a.mutex.Lock()
	defer a.mutex.Unlock()
	pending := b.GetPending()
	if pending.IsEmpty() {
		return
	}
	b.reclaimTimer.Reset(reclaimInterval)
	live := pending.Intersect(a.state.GetLive())
	if b.flight.IsQueued() || !live.IsEmpty() && !a.state.CanSpare(live) {
		return
	}
	b.optionalTime = cmp.Or(b.optionalTime, now)
	if now-b.optionalTime < transfer.FrozenTimeout+u.Window.GetEstimate().GetLateDelay() || !u.Budget.HasWaiters() {
		return
	}
	for index := range pending.All() {
		a.recordErrorLocked(index, errcode.New(errcode.Unavailable, "no answer to a write while transfers waited for memory"))
		u.Transport.CancelCall(a.servers[index], &b.calls[index])
	}
	a.state.DropServers(pending, now)
	wait.SendSignal(a.signal)
}
