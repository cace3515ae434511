package main

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/repair"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/test/benchmark/instrument"
)

// serverUsage holds one server process's totals.
type serverUsage struct {
	processID int
	// runnableSeconds is set only with models.
	cpuSeconds, runnableSeconds float64
	// writtenBytes counts the bytes passed to write system calls, for sockets and files.
	writtenBytes      uint64
	peakResidentBytes uint64
	repair            repair.Statistics
	model             instrument.Counters
}

// usage holds the totals of the running servers at one time.
type usage struct {
	time    time.Time
	servers map[topology.ServerID]serverUsage
	// stealSeconds is the time for which the machine's CPUs have waited for a hypervisor.
	stealSeconds      float64
	linkBytes         []int64
	gatewayCPUSeconds float64
}

func (t *testbed) readUsage(ctx context.Context) usage {
	current := usage{time: time.Now(), servers: map[topology.ServerID]serverUsage{}, linkBytes: t.network.readLinkBytes()}
	if proc, err := procfs.NewDefaultFS(); err == nil {
		stat, _ := proc.Stat() // The zero value reports no steal time.
		current.stealSeconds = stat.CPUTotal.Steal
	}
	for _, processID := range t.gatewayProcessIDs {
		if process, err := procfs.NewProc(processID); err == nil {
			stat, _ := process.Stat() // A gateway that has ended fails the load.
			current.gatewayCPUSeconds += stat.CPUTime()
		}
	}
	var mutex sync.Mutex
	var servers sync.WaitGroup
	for _, server := range t.config.ListServers() {
		servers.Go(func() {
			// A server that is stopped or paused has no totals.
			if totals, err := t.readServerUsage(ctx, server); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				current.servers[server] = totals
			}
		})
	}
	servers.Wait()
	return current
}

func (t *testbed) readServerUsage(ctx context.Context, server topology.ServerID) (totals serverUsage, err error) {
	if totals.processID, err = t.cluster.FindProcessID(server); err != nil {
		return totals, err
	}
	process, err := procfs.NewProc(totals.processID)
	if err != nil {
		return totals, err
	}
	stat, err := process.Stat()
	if err != nil || stat.State == "T" {
		return totals, cmp.Or(err, errcode.ErrUnavailable)
	}
	counters, err := process.IO()
	if err != nil {
		return totals, err
	}
	status, err := process.NewStatus()
	if err != nil {
		return totals, err
	}
	totals.peakResidentBytes = status.VmHWM
	statistics, err := t.fetchStatistics(ctx, server)
	if err != nil {
		return totals, err
	}
	totals.cpuSeconds, totals.writtenBytes, totals.repair = stat.CPUTime(), counters.WChar, *statistics
	if t.disks.isModelled {
		totals.runnableSeconds = readRunnableSeconds(totals.processID)
		totals.model, err = instrument.FetchCounters(t.getServerConfigPath(server))
	}
	return totals, err
}

func (t *testbed) fetchStatistics(ctx context.Context, server topology.ServerID) (*repair.Statistics, error) {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	return repair.StatisticsEndpoint.Call(ctx, t.admin.Transport, server, &struct{}{})
}

// findProcessUsage returns zero totals if server ran as another process.
func (u usage) findProcessUsage(server topology.ServerID, processID int) serverUsage {
	if totals := u.servers[server]; totals.processID == processID {
		return totals
	}
	return serverUsage{}
}

// consumption is the difference of two usages. It lacks what a server used between the first and its being killed.
type consumption struct {
	Seconds      float64 `json:"seconds"`
	CPUSeconds   float64 `json:"server_cpu_seconds"`
	StealSeconds float64 `json:"steal_seconds"`
	WrittenBytes uint64  `json:"written_bytes"`
	// RepairBytes and CrossGroupBytes count the headers and bodies of repair messages, once each.
	RepairBytes     int64 `json:"repair_bytes"`
	CrossGroupBytes int64 `json:"cross_group_repair_bytes"`
	// BusiestHelperRatio is the highest repair traffic, sent plus received, of a helper over the mean of all helpers.
	BusiestHelperRatio float64 `json:"busiest_helper_ratio,omitzero"`
	HelperCount        int     `json:"helper_count,omitzero"`

	Disks diskConsumption `json:"disks,omitzero"`

	groupCPUSeconds map[topology.GroupID]float64
}

// computeConsumption leaves the servers of excludedGroups out of the helpers' figures.
func computeConsumption(before, after usage, excludedGroups map[topology.GroupID]bool) consumption {
	result := consumption{Seconds: after.time.Sub(before.time).Seconds(), StealSeconds: after.stealSeconds - before.stealSeconds}
	result.Disks, result.groupCPUSeconds = computeDiskConsumption(before, after), map[topology.GroupID]float64{}
	var helperBytes, busiestBytes int64
	for server, last := range after.servers {
		first := before.findProcessUsage(server, last.processID)
		result.CPUSeconds += last.cpuSeconds - first.cpuSeconds
		result.groupCPUSeconds[server.Group] += last.cpuSeconds - first.cpuSeconds
		result.WrittenBytes += last.writtenBytes - first.writtenBytes
		result.CrossGroupBytes += last.repair.CrossGroup.SentBytes - first.repair.CrossGroup.SentBytes
		firstTraffic, lastTraffic := first.repair.SameGroup.Add(first.repair.CrossGroup), last.repair.SameGroup.Add(last.repair.CrossGroup)
		sentBytes := lastTraffic.SentBytes - firstTraffic.SentBytes
		result.RepairBytes += sentBytes
		if last.repair.GlobalHelperJobCount > first.repair.GlobalHelperJobCount && !excludedGroups[server.Group] {
			carriedBytes := sentBytes + lastTraffic.ReceivedBytes - firstTraffic.ReceivedBytes
			helperBytes, busiestBytes = helperBytes+carriedBytes, max(busiestBytes, carriedBytes)
			result.HelperCount++
		}
	}
	if helperBytes > 0 {
		result.BusiestHelperRatio = float64(busiestBytes) * float64(result.HelperCount) / float64(helperBytes)
	}
	return result
}
