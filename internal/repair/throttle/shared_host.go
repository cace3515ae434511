package throttle

import (
	"context"
	"math/rand/v2"
	"runtime"
	"time"

	"github.com/tinmoor/coset/internal/topology"
)

// A host with several servers, as in a test cluster, limits the CPU time of repair instead of its bytes in flight. A window's grants
// and probes would there cost more CPU time than the steps.

const (
	// Repair gets the cores of a shared host that are idle beyond idleCoreFraction. Above that utilization, the wait for a core rises steeply.
	idleCoreFraction = 0.25
	// idleSampleInterval is 10 ticks of the kernel's counters.
	idleSampleInterval = 100 * time.Millisecond
	// A grant costs the host up to maxCostFactor times its CPU time, because no step pays for wake-ups or garbage collection.
	maxCostFactor = 3
	// On a saturated host it gets minCoreFraction of the cores, and urgentCoreFactor times as much while an urgent job waits.
	minCoreFraction, urgentCoreFactor = 0.125, 4
	// minClusterCoreCount is the lowest sum over all hosts, because the handshakes of one placement cost 10 CPU-seconds
	// however small the hosts are.
	minClusterCoreCount = 2.0
	// cpuQuantum is the CPU time of the smallest grant. A step reserves half of that until its cost is known, which limits the steps that start at once.
	cpuQuantum      = 4 * time.Millisecond
	reservedCPUTime = cpuQuantum / 2
	// maxDeficit limits the pause that one expensive interval causes, and is the CPU time of the largest grant.
	maxDeficit = 50 * cpuQuantum
	// The requests of a Calls step are spread so that their receivers use callCoreFraction of the cores, or one core if that is more.
	callCoreFraction = 0.1
	// The arbiter serves the jobs that were planned within orderJitter of each other in a random order. Otherwise all cores would run
	// the servers of one placement, and more of those would be busy at once than a read has spare shares.
	orderJitter = time.Second
	// busyFractionInterval is the time constant of coreAccount.busyFraction.
	busyFractionInterval = time.Second
)

// corePolicy grants CPU time to all servers of one host, evenly spaced.
type corePolicy struct {
	minCoreCount, hostCoreCount float64
	// readIdleTime is nil if the limit is fixed at minCoreCount.
	readIdleTime func() time.Duration
	// spareCoreCount is the number of cores that the other work leaves to repair.
	spareCoreCount float64
	// idleTime was read at sampledAt, and grantedTime is the sum of the grants since then.
	idleTime, grantedTime                time.Duration
	sampledAt, nextGrantAt, lastUrgentAt time.Time
}

func newCorePolicy(config *topology.Config, hostServerCount int, cpuShare float64) *corePolicy {
	if cpuShare > 0 {
		return &corePolicy{minCoreCount: cpuShare * float64(hostServerCount)}
	}
	hostCoreCount := float64(runtime.NumCPU())
	return &corePolicy{
		minCoreCount:  max(minCoreFraction*hostCoreCount, minClusterCoreCount*float64(hostServerCount)/float64(config.CountServers())),
		hostCoreCount: hostCoreCount, readIdleTime: readIdleTime, idleTime: readIdleTime(), sampledAt: time.Now(),
	}
}

func (p *corePolicy) observeRequest(now time.Time, request *acquireRequest) {
	if request.IsUrgent {
		p.lastUrgentAt = now
	}
}

func (*corePolicy) releaseLease(time.Time, *releaseRequest) {}

// sampleIdleTime updates spareCoreCount. It starts from the rate that was granted, so a limit that was unused cannot admit a burst.
func (p *corePolicy) sampleIdleTime(now time.Time) {
	elapsed := now.Sub(p.sampledAt)
	if p.readIdleTime == nil || elapsed < idleSampleInterval {
		return
	}
	idleTime := p.readIdleTime()
	idleCoreCount := min(p.hostCoreCount, max(0, idleTime-p.idleTime).Seconds()/elapsed.Seconds())
	grantedCoreCount := p.grantedTime.Seconds() / elapsed.Seconds()
	p.spareCoreCount = grantedCoreCount + (idleCoreCount-idleCoreFraction*p.hostCoreCount)/maxCostFactor
	p.idleTime, p.grantedTime, p.sampledAt = idleTime, 0, now
}

// convertGrantSize takes the ByteCount of a request or grant. Servers of release 0.5.0 send small numbers, which mean cpuQuantum.
func convertGrantSize(nanoseconds int) time.Duration {
	return min(maxDeficit, max(cpuQuantum, time.Duration(nanoseconds)))
}

func (p *corePolicy) tryGrant(now time.Time, _ string, nanoseconds int) (granted grant, retryAt time.Time) {
	if retryAt = p.nextGrantAt.Add(-timerAllowance); now.Before(retryAt) {
		return grant{}, retryAt
	}
	p.sampleIdleTime(now)
	minCoreCount := p.minCoreCount
	if now.Sub(p.lastUrgentAt) < maxAcquireWait {
		minCoreCount *= urgentCoreFactor
	}
	cpuTime := convertGrantSize(nanoseconds)
	p.grantedTime += cpuTime
	p.nextGrantAt = getLater(now, p.nextGrantAt).Add(convertSeconds(cpuTime.Seconds() / max(minCoreCount, p.spareCoreCount)))
	return grant{ByteCount: int(cpuTime)}, time.Time{}
}

// coreAccount pays for this server's steps with its host's grants. The cost is the process's CPU time while a step runs. The receiver of
// a dial or a message works as much as its sender, and pays for that only if it runs a step itself, so the sender also pays for the
// part of the time in which it is idle. The requester's mutex guards the fields.
type coreAccount struct {
	*requester
	credit time.Duration
	// transitTime is that of the last grant.
	transitTime time.Duration
	// admittedCount counts the steps that hold a reservation. Of these, runningCount run, and networkCount of those have a receiver.
	admittedCount, runningCount, networkCount int
	lastChargeAt                              time.Time
	// busyFraction is the fraction of the recent time in which a step ran.
	busyFraction float64
	lastCPUTime  time.Duration
}

func newCoreAccount(host *requester) *coreAccount {
	a := &coreAccount{requester: host}
	a.completeRequest = func(request *acquireRequest) {
		request.ByteCount = int(min(maxDeficit, a.computeRequiredTime()))
		request.OrderNanoseconds += int64(rand.N(orderJitter))
	}
	a.useGrant = func(_ topology.ServerID, granted *grant) {
		a.credit += convertGrantSize(granted.ByteCount)
		a.transitTime = granted.transitTime
		a.admitStepsLocked()
	}
	return a
}

// computeRequiredTime returns the CPU time that admits the first step, and keeps one core busy with the others during the next request.
// On a host without free cores, that request takes many times cpuQuantum.
func (a *coreAccount) computeRequiredTime() time.Duration {
	followingTime := time.Duration(len(a.steps.waiters)+a.admittedCount-1) * reservedCPUTime
	return a.steps.getFirst().work.CPUTime + reservedCPUTime - a.credit + min(a.transitTime, followingTime)
}

// admitStepsLocked charges a step of Calls in advance, so that the arbiter delays the steps of other servers while its receivers work.
func (a *coreAccount) admitStepsLocked() {
	for first := a.steps.getFirst(); first != nil && a.credit > first.work.CPUTime; first = a.steps.getFirst() {
		a.credit -= first.work.CPUTime + reservedCPUTime
		a.admittedCount++
		a.steps.finishFirst(leasePart{})
	}
	if a.admittedCount == 0 && a.steps.getFirst() == nil {
		a.credit = min(a.credit, max(cpuQuantum, min(a.transitTime, maxDeficit)))
	}
	a.requestGrantLocked()
}

// admitStep waits for credit, and then for admitRest.
func (a *coreAccount) admitStep(ctx context.Context, work Work, permit *Permit, admitRest func() error) error {
	if work.Kind == Calls {
		// Their receivers may hold a job that waits for them.
		work.Priority.RiskLevel = maxLevel
		work.CPUTime = min(work.CPUTime, maxDeficit-reservedCPUTime)
		permit.Duration = convertSeconds(work.CPUTime.Seconds() / max(1, callCoreFraction*float64(runtime.NumCPU())))
	}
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
