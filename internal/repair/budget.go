package repair

import (
	"cmp"
	"context"
	"math/rand/v2"
	"runtime"
	"sync"
	"time"

	"github.com/tinmoor/coset/internal/wait"
)

const (
	// minPause is the shortest wait for the CPU share, because a wait has a cost too.
	minPause = 15 * time.Millisecond
	// clientIdleTimeout is the time without a client request after which repair has no CPU limit.
	clientIdleTimeout = 5 * time.Second
	// defaultCPUFraction of a machine's cores is the sum of its servers' default Budget.MinCPUShare.
	defaultCPUFraction = 0.1
	// minClusterCoreCount is the lowest sum of the default shares of all servers, even under saturation. The handshakes
	// of one placement cost 10 CPU-seconds and each batch one more, however small the machines are.
	minClusterCoreCount = 1.0
	// lowestCPUShare is the lowest Budget.MinCPUShare, at which the largest job still ends in time.
	lowestCPUShare = 0.005
	// While clients are active, the CPU share grows or shrinks by one step per adjustmentInterval.
	// It returns to the minimum after shareResetTimeout without repair.
	growthFactor       = 2
	shrinkFactor       = 0.4
	adjustmentInterval = time.Second
	shareResetTimeout  = time.Minute
	// maxUtilization is the busy fraction of the machine's CPUs above which the share shrinks.
	maxUtilization = 0.2
	// Above saturationUtilization, where every core that repair takes lengthens the clients' queues, the share may shrink
	// to saturationFactor times Budget.MinCPUShare. That ends after maxYieldDuration, so that lasting overload cannot starve repair.
	maxYieldDuration      = 45 * time.Second
	saturationUtilization = 0.8
	saturationFactor      = 0.5
	// The share also shrinks if client reads take longer than latencyFactor times their usual time plus latencySlack.
	latencyFactor = 1.2
	latencySlack  = time.Millisecond
	// latencySmoothing is the reciprocal of the weight of one read in the usual time.
	latencySmoothing = 64

	// MinByteRate is the lowest network or disk budget, at which the largest job still ends in time.
	MinByteRate = 2 << 20
)

// workClass separates kinds of work, so that none waits for another.
type workClass int

const (
	// helperWork is that of helpers, processing nodes and targets in global jobs, and dealerWork that of their dealers.
	helperWork workClass = iota
	dealerWork
	localWork
	workClassCount
)

// work is one step of a role.
type work struct {
	cpuSeconds              float64
	networkBytes, diskBytes int
}

// Budget admits a server's repair work against its CPU, network and disk budgets. Set the fields before the first use.
type Budget struct {
	// MinCPUShare is the number of cores that repair gets however busy clients keep the server, short of saturation. Zero selects the default.
	MinCPUShare float64
	// MachineServerCount is the number of servers that share this machine's cores. Zero means 1.
	MachineServerCount int
	// ClusterServerCount is the number of servers that share minClusterCoreCount. Zero means no such minimum.
	ClusterServerCount int
	// NetworkRate limits the bytes that repair sends per second, and DiskRate those that it reads and writes.
	// Zero means no limit; any other value counts as at least MinByteRate.
	NetworkRate, DiskRate int64
	// ReadUtilization returns the busy fraction of the CPUs that the process may use, since its previous call. Nil means 0.
	ReadUtilization func() float64

	cpu           [workClassCount]wait.Limiter
	network, disk wait.Limiter

	mutex                     sync.Mutex
	cpuShare                  float64
	adjustedAt, lastRequestAt time.Time
	// usualLatency averages the client reads outside repair. latencySum and readCount cover those since adjustedAt.
	usualLatency, latencySum time.Duration
	readCount                int
	// wasLimited means that work has waited for the CPU share since adjustedAt. An unused share does not grow.
	wasLimited bool
	// yieldDuration is the time spent below the minimum share since repair was last idle for shareResetTimeout.
	yieldDuration time.Duration
}

// ObserveClientRequest records a client's request, and the time that the server took for it if it was a read.
func (b *Budget) ObserveClientRequest(isRead bool, latency time.Duration) {
	now := time.Now()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.lastRequestAt = now
	switch {
	case !isRead:
	case b.usualLatency == 0:
		b.usualLatency = latency
	case now.Sub(b.adjustedAt) > 3*adjustmentInterval:
		b.usualLatency += (latency - b.usualLatency) / latencySmoothing
	default:
		b.latencySum += latency
		b.readCount++
	}
}

// getCPUShare returns the cores that repair may use now, or 0 for no limit.
func (b *Budget) getCPUShare() float64 {
	now := time.Now()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if elapsed := now.Sub(b.adjustedAt); elapsed >= adjustmentInterval {
		b.adjustShare(elapsed)
		b.adjustedAt, b.latencySum, b.readCount = now, 0, 0
	}
	if now.Sub(b.lastRequestAt) > clientIdleTimeout {
		return 0
	}
	return b.cpuShare
}

func (b *Budget) getMinCPUShare(coreCount float64, isYielding bool) float64 {
	ownCoreCount := min(coreCount, float64(runtime.NumCPU())/float64(max(1, b.MachineServerCount)))
	share := max(lowestCPUShare, cmp.Or(b.MinCPUShare, defaultCPUFraction*ownCoreCount))
	if isYielding {
		share *= saturationFactor
	}
	if b.MinCPUShare == 0 && b.ClusterServerCount > 0 {
		share = max(share, minClusterCoreCount/float64(b.ClusterServerCount))
	}
	return share
}

func (b *Budget) adjustShare(elapsed time.Duration) {
	utilization := 0.0
	if b.ReadUtilization != nil {
		utilization = b.ReadUtilization()
	}
	if elapsed > shareResetTimeout {
		b.yieldDuration = 0
	}
	isYielding := utilization > saturationUtilization && b.yieldDuration < maxYieldDuration
	if isYielding {
		b.yieldDuration += min(elapsed, 2*adjustmentInterval)
	}
	coreCount := float64(runtime.GOMAXPROCS(0))
	minCPUShare := b.getMinCPUShare(coreCount, isYielding)
	areReadsSlow := b.readCount > 0 && b.latencySum/time.Duration(b.readCount) > time.Duration(latencyFactor*float64(b.usualLatency))+latencySlack
	switch {
	case elapsed > shareResetTimeout:
		b.cpuShare = minCPUShare
	case utilization > maxUtilization || areReadsSlow:
		b.cpuShare = max(minCPUShare, b.cpuShare*shrinkFactor)
	case b.wasLimited:
		b.cpuShare = max(minCPUShare, min(coreCount, b.cpuShare*growthFactor))
	}
	b.wasLimited = false
}

// admitWork returns when step may run. A random part of its CPU cost is paid in advance, so that the
// participants of a job, which start together, do not all compute at the same moment.
func (b *Budget) admitWork(ctx context.Context, class workClass, step work) error {
	leadingCost := step.cpuSeconds * rand.Float64()
	err := b.admitCPU(ctx, &b.cpu[class], leadingCost, step.cpuSeconds-leadingCost)
	if err == nil {
		err = admitBytes(ctx, &b.network, step.networkBytes, b.NetworkRate)
	}
	if err == nil {
		err = admitBytes(ctx, &b.disk, step.diskBytes, b.DiskRate)
	}
	return err
}

// AdmitCoordination returns when the CPU share has covered the earlier steps of the stream that limiter spaces. The next
// step then waits for cpuSeconds, which is this step's cost on all servers divided by the width of the stream.
func (b *Budget) AdmitCoordination(ctx context.Context, limiter *wait.Limiter, cpuSeconds float64) error {
	return b.admitCPU(ctx, limiter, 0, cpuSeconds)
}

func (b *Budget) admitCPU(ctx context.Context, limiter *wait.Limiter, leadingCost, trailingCost float64) error {
	checkCount := 0
	return limiter.Admit(ctx, leadingCost, trailingCost, minPause, func() float64 {
		if checkCount++; checkCount > 1 {
			b.mutex.Lock()
			b.wasLimited = true
			b.mutex.Unlock()
		}
		return b.getCPUShare()
	})
}

func admitBytes(ctx context.Context, limiter *wait.Limiter, byteCount int, rate int64) error {
	if rate <= 0 || byteCount == 0 {
		return nil
	}
	return limiter.Admit(ctx, 0, float64(byteCount), 0, func() float64 { return float64(max(rate, MinByteRate)) })
}

// getBacklogLimit returns the bytes of job buffers that the budgets can process in half of MaxJobDuration.
func (b *Budget) getBacklogLimit() int {
	bytesPerSecond := float64(DefaultMemoryLimit)
	if share := b.getCPUShare(); share > 0 {
		bytesPerSecond = share / sentByteCost
	}
	for _, rate := range []int64{b.NetworkRate, b.DiskRate} {
		if rate > 0 {
			bytesPerSecond = min(bytesPerSecond, float64(max(rate, MinByteRate)))
		}
	}
	return int(bytesPerSecond * MaxJobDuration.Seconds() / 2)
}
