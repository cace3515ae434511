package repair

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tinmoor/coset/internal/repair/throttle"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

// maxFragmentBytes bounds what a receiver holds of one sender outside the reservations of its jobs. A whole message could also
// exceed the transport's limit.
const maxFragmentBytes = 1 << 20

// Throttle decides when a step may use a core, the disk or a link. It is all that the protocols know of pacing.
type Throttle interface {
	// AdmitWork returns when work may start.
	AdmitWork(ctx context.Context, work throttle.Work) (throttle.Permit, error)
}

// noThrottle admits everything at once.
type noThrottle struct{}

func (noThrottle) AdmitWork(ctx context.Context, work throttle.Work) (throttle.Permit, error) {
	return throttle.Permit{ByteCount: work.ByteCount, Finish: func(error) {}}, ctx.Err()
}

// pacer runs the steps of one job under a Throttle.
type pacer struct {
	throttle Throttle
	client   *transport.Client
	priority throttle.Priority
	start    time.Time

	waitingCount atomic.Int32
	wasAdmitted  atomic.Bool
	waits        waitTotals
}

func (p *Participant) newPacer(priority throttle.Priority) *pacer {
	return &pacer{throttle: p.options.Throttle, client: p.options.Client, priority: priority, start: time.Now()}
}

func (p *pacer) admitWork(ctx context.Context, work throttle.Work) (throttle.Permit, error) {
	p.waitingCount.Add(1)
	defer p.waitingCount.Add(-1)
	defer p.wasAdmitted.Store(true)
	work.Priority, work.JobStart = p.priority, p.start
	permit, err := p.throttle.AdmitWork(ctx, work)
	p.waits.addWaits(permit.Waits, work.Peer.Group)
	return permit, err
}

// takeActivity reports whether a step waits for the throttle, or has left it since the previous call.
func (p *pacer) takeActivity() bool {
	isWaiting := p.waitingCount.Load() > 0
	return p.wasAdmitted.Swap(false) || isWaiting
}

// runStep runs step, which is of kind Compute or Disk and must not wait for a message, once the throttle admits it.
func (p *pacer) runStep(ctx context.Context, kind throttle.Kind, byteCount int, step func() error) error {
	permit, err := p.admitWork(ctx, throttle.Work{Kind: kind, ByteCount: byteCount})
	if err == nil {
		err = step()
		permit.Finish(err)
	}
	return err
}

// runDiskStep is runStep for a call of the store, which gets the order of this job among those that wait for the disk.
func (p *pacer) runDiskStep(ctx context.Context, byteCount int, step func(order int64)) error {
	return p.runStep(ctx, throttle.Disk, byteCount, func() error {
		p.waitingCount.Add(1)
		defer p.waitingCount.Add(-1)
		start := time.Now()
		step(throttle.GetOrderTime(throttle.Work{Priority: p.priority, JobStart: p.start}).UnixNano())
		p.waits.addWaits(throttle.Waits{throttle.Storage: time.Since(start)}, 0)
		return nil
	})
}

// openConnection returns once there is a connection to peer.
func (p *pacer) openConnection(ctx context.Context, peer topology.ServerID) error {
	if p.client.GetLoad(peer).IsConnected {
		return nil
	}
	permit, err := p.admitWork(ctx, throttle.Work{Kind: throttle.Dial, Peer: peer})
	if err == nil {
		err = p.client.Connect(ctx, peer, transport.Background)
		permit.Finish(err)
	}
	return err
}

// sendFragments sends body to peer in consecutive fragments, as the throttle admits them, each in the message that
// newMessage returns, and waits until all have been accepted. The transport keeps their order.
func (p *pacer) sendFragments(ctx context.Context, peer topology.ServerID, body []byte, hasOtherSenders bool,
	newMessage func(offset int, fragment []byte) transport.Message) error {
	if err := p.openConnection(ctx, peer); err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	// The transport borrows body until every call is done.
	var pending sync.WaitGroup
	for offset := 0; offset < len(body); {
		permit, err := p.admitWork(ctx, throttle.Work{Kind: throttle.Send, Peer: peer, ByteCount: len(body) - offset, HasOtherSenders: hasOtherSenders})
		if err != nil {
			cancel(err)
			break
		}
		var unacknowledgedBytes atomic.Int64
		unacknowledgedBytes.Store(int64(permit.ByteCount))
		for fragment := range slices.Chunk(body[offset:][:permit.ByteCount], maxFragmentBytes) {
			pending.Add(1)
			p.client.Go(ctx, peer, &transport.Call{Request: newMessage(offset, fragment), OnDone: func(call *transport.Call) {
				defer pending.Done()
				call.Response.Body.Release()
				if call.Err != nil {
					cancel(call.Err)
				}
				if unacknowledgedBytes.Add(-int64(len(fragment))) == 0 {
					permit.Finish(context.Cause(ctx))
				}
			}}, nil)
			offset += len(fragment)
		}
		if permit.IsSerial {
			pending.Wait()
		}
	}
	pending.Wait()
	return context.Cause(ctx)
}

// A request costs its receiver about messageCPUTime, and itemCPUTime for each segment that it names. Only the order of magnitude matters.
const messageCPUTime, itemCPUTime = 200 * time.Microsecond, 4 * time.Microsecond

// AdmitCalls waits until limiter, which may be nil, admits messageCount requests that name itemCount segments in all. It returns
// the time over which the caller must spread them.
func AdmitCalls(ctx context.Context, limiter Throttle, messageCount, itemCount int) (time.Duration, error) {
	if limiter == nil || messageCount == 0 {
		return 0, nil
	}
	cpuTime := time.Duration(messageCount)*messageCPUTime + time.Duration(itemCount)*itemCPUTime
	permit, err := limiter.AdmitWork(ctx, throttle.Work{Kind: throttle.Calls, CPUTime: cpuTime, JobStart: time.Now()})
	if err == nil {
		permit.Finish(nil)
	}
	return permit.Duration, err
}

// Pacer runs the steps of other background work, such as renewal, at the priority of a scrub.
type Pacer struct{ pacer *pacer }

// NewPacer returns a Pacer for work that starts now.
func NewPacer(limiter Throttle, client *transport.Client) Pacer {
	return Pacer{&pacer{throttle: limiter, client: client, start: time.Now()}}
}

// RunStep runs step once the throttle admits it.
func (p Pacer) RunStep(ctx context.Context, kind throttle.Kind, byteCount int, step func() error) error {
	return p.pacer.runStep(ctx, kind, byteCount, step)
}

// RunDiskStep is RunStep for a call of the store, which gets the order of this work.
func (p Pacer) RunDiskStep(ctx context.Context, byteCount int, step func(order int64)) error {
	return p.pacer.runDiskStep(ctx, byteCount, step)
}

// SendFragments sends body to peer in the fragments that the throttle admits, and waits until all have been accepted.
func (p Pacer) SendFragments(ctx context.Context, peer topology.ServerID, body []byte, newMessage func(offset int, fragment []byte) transport.Message) error {
	return p.pacer.sendFragments(ctx, peer, body, false, newMessage)
}
