package transfer

import (
	"time"

	"github.com/tinmoor/coset/internal/client/session"
	"github.com/tinmoor/coset/internal/wait"
)

const (
	// DrainTimeout is the longest wait of Drain, which does not wait for a server that is silent for drainResponseTimeout.
	DrainTimeout         = 3 * time.Second
	drainResponseTimeout = 200 * time.Millisecond
	drainPingDelay       = drainResponseTimeout / 8
)

// StartBackgroundWork counts a batch or a report that Drain waits for, until FinishBackgroundWork.
func (e *Engine) StartBackgroundWork() { e.backgroundCount.Add(1) }

// FinishBackgroundWork ends the work of one StartBackgroundWork.
func (e *Engine) FinishBackgroundWork() {
	if e.backgroundCount.Add(-1) == 0 {
		wait.SendSignal(e.idleSignal)
	}
}

// Drain waits briefly for the shares of finished writes that are still in flight, each of which
// would otherwise need a repair. It does not wait for a server that the map lists as down, such as a very slow one.
func (e *Engine) Drain(cluster *session.Session) {
	lateDelay := e.Window.GetEstimate().GetLateDelay()
	deadline := wait.GetMonotonicTime() + DrainTimeout
	for e.backgroundCount.Load() > 0 && wait.GetMonotonicTime() < deadline {
		isAnyResponsive, clusterMap := false, cluster.Catalog.GetCachedMap()
		for _, server := range cluster.Credentials.GetConfig().ListServers() {
			if clusterMap != nil && !clusterMap.GetServer(server).Up {
				continue
			}
			if load := e.Transport.GetLoad(server); load.PendingCallCount > 0 && load.UnresponsiveDuration < max(drainResponseTimeout, lateDelay) {
				isAnyResponsive = true
				if load.UnresponsiveDuration > drainPingDelay {
					e.Transport.Ping(server)
				}
			}
		}
		if !isAnyResponsive {
			return
		}
		select {
		case <-e.idleSignal:
		case <-time.After(drainPingDelay):
		}
	}
}
