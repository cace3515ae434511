package throttle

import (
	"context"
	"runtime"
	"time"

	"github.com/tinmoor/coset/internal/topology"
)

// A host with several servers, as in a test cluster, limits the CPU time of repair instead of its bytes in flight. A window's grants
// and probes would there cost more CPU time than the steps. The limit is fixed, because one that follows the idle cores lets the host's
// bursts delay its own replies to clients; see journal/decisions/fair-links.md.

const (
	// Repair gets defaultCoreFraction of a shared host's cores, and urgentCoreFactor times as much while an urgent job waits.
	defaultCoreFraction, urgentCoreFactor = 0.125, 4
	// minClusterCoreCount is the lowest sum over all hosts, because the handshakes of one placement cost 10 CPU-seconds
	// however small the hosts are.
	minClusterCoreCount = 2.0
	// cpuQuantum is the CPU time of one grant. A step reserves half of that until its cost is known, which limits the steps that start at once.
	cpuQuantum      = 4 * time.Millisecond
	reservedCPUTime = cpuQuantum / 2
	// maxDeficit limits the pause that one expensive interval causes.
	maxDeficit = 50 * cpuQuantum
	// busyFractionInterval is the time constant of coreAccount.busyFraction.
	busyFractionInterval = time.Second
)

// corePolicy grants CPU time to all servers of one host, evenly spaced.
type corePolicy struct {
	coreCount                 float64
	nextGrantAt, lastUrgentAt time.Time
}

func getCoreCount(config *topology.Config, hostServerCount int, cpuShare float64) float64 {
	if cpuShare > 0 {
		return cpuShare * float64(hostServerCount)
	}
	return max(defaultCoreFraction*float64(runtime.NumCPU()), minClusterCoreCount*float64(hostServerCount)/float64(config.CountServers()))
}

func (p *corePolicy) observeRequest(now time.Time, request *acquireRequest) {
	if request.IsUrgent {
		p.lastUrgentAt = now
	}
}

func (*corePolicy) releaseLease(time.Time, *releaseRequest) {}

func (p *corePolicy) tryGrant(now time.Time, _ string, _ int) (granted grant, retryAt time.Time) {
	if retryAt = p.nextGrantAt.Add(-timerAllowance); now.Before(retryAt) {
		return grant{}, retryAt
	}
	coreCount := p.coreCount
	if now.Sub(p.lastUrgentAt) < maxAcquireWait {
		coreCount *= urgentCoreFactor
	}
	p.nextGrantAt = getLater(now, p.nextGrantAt).Add(convertSeconds(cpuQuantum.Seconds() / coreCount))
	return grant{ByteCount: 1}, time.Time{}
}

// coreAccount pays for this server's steps with its host's grants. The cost is the process's CPU time while a step runs. The receiver of
// a dial or a message works as much as its sender, and pays for that only if it runs a step itself, so the sender also pays for the
// part of the time in which it is idle. The requester's mutex guards the fields.
type coreAccount struct {
	*requester
	credit time.Duration
	// admittedCount counts the steps that hold a reservation. Of these, runningCount run, and networkCount of those have a receiver.
	admittedCount, runningCount, networkCount int
	lastChargeAt                              time.Time
	// busyFraction is the fraction of the recent time in which a step ran.
	busyFraction float64
	lastCPUTime  time.Duration
}

func newCoreAccount(host *requester) *coreAccount {
	a := &coreAccount{requester: host}
	a.useGrant = func(topology.ServerID, *grant) {
		a.credit += cpuQuantum
		a.admitStepsLocked()
	}
	return a
}

func (a *coreAccount) admitStepsLocked() {
	for a.credit > 0 && a.steps.getFirst() != nil {
		a.credit, a.admittedCount = a.credit-reservedCPUTime, a.admittedCount+1
		a.steps.finishFirst(leasePart{})
	}
	if a.admittedCount == 0 {
		a.credit = min(a.credit, cpuQuantum)
	}
	a.requestGrantLocked()
}

// admitStep waits for credit, and then for admitRest.
func (a *coreAccount) admitStep(ctx context.Context, work Work, permit *Permit, admitRest func() error) error {
	stopWait := measureWait(&permit.Waits[Host])
	a.mutex.Lock()
	queued := a.steps.add(GetOrderTime(work), 1)
	queued.work = work
	a.admitStepsLocked()
	a.mutex.Unlock()
	_, err := a.steps.wait(ctx, &a.mutex, queued)
	if stopWait(); err != nil {
		return err
	}
	if err := admitRest(); err != nil {
		a.endReservation()
		return err
	}
	a.countRunningStep(work.Kind, 1)
	finish := permit.Finish
	permit.Finish = func(err error) {
		finish(err)
		a.countRunningStep(work.Kind, -1)
		a.endReservation()
	}
	return nil
}

func (a *coreAccount) endReservation() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.credit, a.admittedCount = a.credit+reservedCPUTime, a.admittedCount-1
	a.admitStepsLocked()
}

// countRunningStep charges the time since its last call, and adds change, which is 1 or -1, to the running steps of kind.
func (a *coreAccount) countRunningStep(kind Kind, change int) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	cpuTime, now := a.throttle.options.ReadProcessTime(), time.Now()
	isBusy := float64(min(1, a.runningCount))
	a.busyFraction += (isBusy - a.busyFraction) * min(1, now.Sub(a.lastChargeAt).Seconds()/busyFractionInterval.Seconds())
	a.lastChargeAt = now
	cost := convertSeconds((cpuTime - a.lastCPUTime).Seconds() * (isBusy + float64(min(1, a.networkCount))*(1-a.busyFraction)))
	a.credit, a.lastCPUTime = max(-maxDeficit-time.Duration(a.admittedCount)*reservedCPUTime, a.credit-cost), cpuTime
	a.runningCount += change
	if kind == Dial || kind == Send {
		a.networkCount += change
	}
}
