package main

import (
	"fmt"

	"github.com/prometheus/procfs"

	"github.com/tinmoor/coset/internal/topology"
)

// timeSplit divides the time of a server, as fractions of a period. Computing and disk work may overlap, so Waiting is a lower bound.
type timeSplit struct {
	Computing float64 `json:"computing"`
	Disk      float64 `json:"disk"`
	Waiting   float64 `json:"waiting"`
	// Runnable sums the time for which the server's threads have waited for a core. It shows that the host is the limit.
	Runnable float64 `json:"runnable"`
}

// timeSplits describes the servers that have done at least a tenth of the work of the busiest one.
type timeSplits struct {
	ServerCount int       `json:"server_count"`
	Mean        timeSplit `json:"mean"`
	// BusiestDisk is the split of the server whose disk has worked longest.
	BusiestDisk timeSplit `json:"busiest_disk"`
}

// readRunnableSeconds returns the time for which the threads of a process have waited for a core, or 0.
func readRunnableSeconds(processID int) (seconds float64) {
	threads, _ := procfs.AllThreads(processID)
	for _, thread := range threads {
		statistics, _ := thread.Schedstat() // The thread may have ended.
		seconds += float64(statistics.WaitingNanoseconds) / 1e9
	}
	return seconds
}

// listWork returns the seconds of each server between two usages.
func listWork(before, after usage) map[topology.ServerID]timeSplit {
	work := map[topology.ServerID]timeSplit{}
	for server, last := range after.servers {
		first := before.findProcessUsage(server, last.processID)
		work[server] = timeSplit{
			Computing: last.cpuSeconds - first.cpuSeconds, Disk: last.model.Disk.Subtract(first.model.Disk).BusyTime.Seconds(),
			Runnable: max(0, last.runnableSeconds-first.runnableSeconds),
		}
	}
	return work
}

func (s timeSplit) addScaled(other timeSplit, factor float64) timeSplit {
	return timeSplit{s.Computing + factor*other.Computing, s.Disk + factor*other.Disk, s.Waiting + factor*other.Waiting, s.Runnable + factor*other.Runnable}
}

// computeTimeSplits takes the result of listWork, for a period of seconds.
func computeTimeSplits(work map[topology.ServerID]timeSplit, seconds float64) (splits timeSplits) {
	var maxSeconds float64
	for _, server := range work {
		maxSeconds = max(maxSeconds, server.Computing+server.Disk)
	}
	var total timeSplit
	for _, server := range work {
		if server.Computing+server.Disk < maxSeconds/10 {
			continue
		}
		split := timeSplit{}.addScaled(server, 1/seconds)
		split.Waiting = max(0, 1-split.Computing-split.Disk)
		if total, splits.ServerCount = total.addScaled(split, 1), splits.ServerCount+1; split.Disk >= splits.BusiestDisk.Disk {
			splits.BusiestDisk = split
		}
	}
	splits.Mean = timeSplit{}.addScaled(total, 1/float64(max(1, splits.ServerCount)))
	return splits
}

func (s timeSplit) String() string {
	return fmt.Sprintf("%.0f%% computing, %.0f%% disk, %.0f%% waiting (threads waited %.0f%% for a core)", 100*s.Computing, 100*s.Disk, 100*s.Waiting, 100*s.Runnable)
}

func (s timeSplits) formatSummary() string {
	return fmt.Sprintf("\n  time of %d working servers: %s; of the one with the busiest disk: %s", s.ServerCount, s.Mean, s.BusiestDisk)
}
