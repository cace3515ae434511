package throttle

import (
	"context"
	"time"

	"github.com/tinmoor/coset/internal/topology"
)

const (
	// stepDeposit is the credit that a step holds until its cost is known. It limits the steps that start at once.
	stepDeposit = cpuQuantum / 2
	// busyShareInterval is the time constant of coreAccount.busyShare.
	busyShareInterval = time.Second
	// maxDeficit limits the pause that one expensive interval causes.
	maxDeficit = 50 * cpuQuantum
)

// coreAccount pays for this server's steps with the grants of its machine's arbiter. The cost is measured, not estimated:
// it is the process's CPU time while a step runs. The receiver of a dial or a message works as much as its sender, and
// pays for that only if it runs a step itself, so the sender also pays for the part of the time in which it is idle.
type coreAccount struct {
	requester[struct{}]
	machine Machine
	credit  time.Duration
	// admittedCount counts the steps that hold a deposit. Of these, runningCount run, and networkCount of those have a receiver.
	admittedCount, runningCount, networkCount int
	lastChargeAt                              time.Time
	// busyShare is the fraction of the recent time in which a step ran.
	busyShare   float64
	lastCPUTime time.Duration
}

func newCoreAccount(throttle *Throttle, selector *arbiterSelector) *coreAccount {
	a := &coreAccount{machine: throttle.options.Machine}
	a.throttle, a.gate, a.selector = throttle, coreGate, selector
	a.useGrant = func(_ topology.ServerID, granted grant) {
		a.credit += min(cpuQuantum, time.Duration(granted.Amount)*time.Microsecond)
		a.admitStepsLocked()
	}
	return a
}

func (a *coreAccount) admitStepsLocked() {
	for a.credit > 0 && a.steps.getFirst() != nil {
		a.credit, a.admittedCount = a.credit-stepDeposit, a.admittedCount+1
		a.steps.finishFirst(struct{}{})
	}
	if a.admittedCount == 0 {
		a.credit = min(a.credit, cpuQuantum)
	}
	a.requestGrantLocked()
}

// admitStep takes a deposit, which returnDeposit returns.
func (a *coreAccount) admitStep(ctx context.Context, work Work) error {
	a.mutex.Lock()
	queued := a.steps.add(getPrecedence(work), 0)
	a.admitStepsLocked()
	a.mutex.Unlock()
	_, err := a.steps.wait(ctx, &a.mutex, queued)
	return err
}

func (a *coreAccount) returnDeposit() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.credit, a.admittedCount = a.credit+stepDeposit, a.admittedCount-1
	a.admitStepsLocked()
}

// countRunningStep charges the time since its last call, and adds change, which is 1 or -1, to the running steps of kind.
func (a *coreAccount) countRunningStep(kind Kind, change int) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	cpuTime, now := a.machine.ReadProcessTime(), time.Now()
	isBusy := float64(min(1, a.runningCount))
	a.busyShare += (isBusy - a.busyShare) * min(1, now.Sub(a.lastChargeAt).Seconds()/busyShareInterval.Seconds())
	a.lastChargeAt = now
	cost := convertSeconds((cpuTime - a.lastCPUTime).Seconds() * (isBusy + float64(min(1, a.networkCount))*(1-a.busyShare)))
	a.credit, a.lastCPUTime = max(-maxDeficit-time.Duration(a.admittedCount)*stepDeposit, a.credit-cost), cpuTime
	a.runningCount += change
	if kind == Dial || kind == Send {
		a.networkCount += change
	}
}
