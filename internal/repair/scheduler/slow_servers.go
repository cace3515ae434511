package scheduler

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tinmoor/coset/internal/repair"
	"github.com/tinmoor/coset/internal/topology"
)

// A job lasts as long as its slowest steps, so one slow machine or lossy connection would set the rate of a whole rebuild.
// The code in this file finds that machine, and keeps it out of the roles that others can take.

const (
	// A step is an outlier if it takes outlierFactor times as long as the outlierQuantile of the steps of the other servers.
	// That quantile is about the step of a dealer or a processing node, which send the most.
	outlierFactor, outlierQuantile = 2, 0.9
	// Shorter steps than minOutlierDuration are no outliers. A server is slow once its outliers add up to minSlowDelay, because
	// a single pause costs less than a lane and the connections of a replacement.
	minOutlierDuration, minSlowDelay = 250 * time.Millisecond, 2 * time.Second
	// Only a role shows whether a server is still slow. It gets one after slowDurationFactor times the delay that it has caused, within
	// these bounds. So those trials cost a small part of the rebuild's time.
	slowDurationFactor               = 10
	minSlowDuration, maxSlowDuration = 30 * time.Second, 10 * time.Minute
	// Each slow server of a group costs its jobs a lane, so a group has at most maxSlowServerCount. That also bounds the
	// harm of a participant that reports false steps.
	maxSlowServerCount = 2
)

// reportedStep is the slowest step of one participant.
type reportedStep struct {
	server topology.ServerID
	repair.Step
}

func (s reportedStep) hasServer(server topology.ServerID) bool {
	return s.server == server || s.Peer == server
}

// findSlowServer returns the server that has delayed a job, and the duration of its slowest step. That is 0 if no server stands out.
func findSlowServer(plan *repair.Plan, steps []reportedStep) (topology.ServerID, time.Duration) {
	if len(plan.Targets) == 0 || len(steps) == 0 {
		return topology.ServerID{}, 0
	}
	steps = slices.SortedFunc(slices.Values(steps), func(a, b reportedStep) int { return cmp.Compare(a.Milliseconds, b.Milliseconds) })
	slowest := steps[len(steps)-1]
	// A local job reads the disks of all members, whatever their roles.
	if plan.IsLocal() && slowest.Peer == slowest.server && slices.Contains(plan.Helpers, slowest.server) {
		return topology.ServerID{}, 0
	}
	// A slow receiver delays several senders. If no other sender has met it, the sender is the slow one.
	server := slowest.server
	isDelayedByPeer := func(step reportedStep) bool {
		return step.hasServer(slowest.Peer) && outlierFactor*step.GetDuration() > slowest.GetDuration()
	}
	if slices.ContainsFunc(steps[:len(steps)-1], isDelayedByPeer) {
		server = slowest.Peer
	}
	others := slices.DeleteFunc(steps, func(step reportedStep) bool { return step.hasServer(server) })
	threshold := minOutlierDuration
	if len(others) > 0 {
		usual := others[int(outlierQuantile*float64(len(others)-1))]
		threshold = max(threshold, outlierFactor*usual.GetDuration())
	}
	if slowest.GetDuration() <= threshold {
		return topology.ServerID{}, 0
	}
	return server, slowest.GetDuration()
}

// slowServers remembers the results of findSlowServer.
type slowServers struct {
	mutex   sync.Mutex
	records map[topology.ServerID]slowRecord
}

// slowRecord sums the outliers of a server since foundAt.
type slowRecord struct {
	foundAt time.Time
	// delay includes half of that of a recent earlier record.
	delay time.Duration
}

func (r slowRecord) getDuration() time.Duration {
	return min(max(slowDurationFactor*r.delay, minSlowDuration), maxSlowDuration)
}

func (r slowRecord) isActive(now time.Time) bool { return now.Sub(r.foundAt) < r.getDuration() }

func (s *slowServers) addServer(now time.Time, server topology.ServerID, stepDuration time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.records == nil {
		s.records = map[topology.ServerID]slowRecord{}
	}
	maps.DeleteFunc(s.records, func(_ topology.ServerID, record slowRecord) bool {
		return now.Sub(record.foundAt) > 2*record.getDuration()
	})
	record := s.records[server]
	if !record.isActive(now) {
		record = slowRecord{foundAt: now, delay: record.delay / 2}
	}
	record.delay += stepDuration
	s.records[server] = record
}

// listServers returns the slowest maxSlowServerCount of each group, the slowest first.
func (s *slowServers) listServers(now time.Time) (servers []topology.ServerID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	compareServers := func(a, b topology.ServerID) int {
		return cmp.Or(cmp.Compare(s.records[b].delay, s.records[a].delay), a.Compare(b))
	}
	groupCounts := map[topology.GroupID]int{}
	for _, server := range slices.SortedFunc(maps.Keys(s.records), compareServers) {
		record := s.records[server]
		if record.isActive(now) && record.delay >= minSlowDelay && groupCounts[server.Group] < maxSlowServerCount {
			groupCounts[server.Group]++
			servers = append(servers, server)
		}
	}
	return servers
}
