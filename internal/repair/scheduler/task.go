package scheduler

import (
	"cmp"
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/membership"
	"github.com/tinmoor/coset/internal/repair/planner"
	"github.com/tinmoor/coset/internal/topology"
)

const (
	// arrivalDelay delays jobs after a member starts while others are still down. maxArrivalDelay limits the sum.
	arrivalDelay    = 4 * time.Second
	maxArrivalDelay = 10 * time.Second
)

type taskKey struct{ source, destination topology.PlacementID }

// task is the work of this group for the segments in the index of Source. If Destination differs, they move to it.
type task struct {
	planner.Route

	// isSuspended means that the group is leaving Source. It repairs nothing there, but its survey still bounds the margin.
	isSuspended     bool
	survey          surveyState
	isSurveyRunning bool
	spans           spanQueue
	// claims holds the spans of the running rounds. They are disjoint, and not in spans.
	claims []*span
	// hasWorker is set while a worker is in one of those rounds.
	hasWorker bool
	// verificationCount counts the running calls of verifyBatch.
	verificationCount int
}

func (t *task) getKey() taskKey { return taskKey{t.Source.ID, t.Destination.ID} }

func (t *task) isMove() bool { return t.Source.ID != t.Destination.ID }

// refreshTasks brings the tasks up to date with the map, the index totals and view.
func (s *Scheduler) refreshTasks(view membership.View) {
	config, clusterMap := s.options.Credentials.GetConfig(), s.options.Catalog.GetCachedMap()
	if clusterMap == nil {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	if s.areSurveysComplete() {
		s.unsurveyedSlots = nil
	}
	needsRestart := s.observeMembers(view.Members, now)
	if needsRestart {
		s.memberChangeTime = now
	}
	s.counters.sampleRate(now)
	// A restore brings back segments whose shares are gone, and need not lower a placement's last sequence.
	if clusterMap.RestoreEpoch != s.restoreEpoch {
		s.restoreEpoch, s.tasks = clusterMap.RestoreEpoch, nil
	}
	tasks := map[taskKey]*task{}
	for _, source := range clusterMap.Placements {
		if source.Validate(config) != nil {
			continue
		}
		destination := planner.FindDestination(config, clusterMap, &source, s.group)
		isSuspended := destination == nil
		if isSuspended && !source.HasGroup(s.group) {
			continue
		}
		destination = cmp.Or(destination, &source)
		key := taskKey{source.ID, destination.ID}
		current := s.tasks[key]
		// Only a restore changes the groups of a placement.
		if current == nil || !slices.Equal(current.Source.Groups, source.Groups) ||
			!slices.Equal(current.Destination.Groups, destination.Groups) {
			current = &task{Route: planner.Route{Source: source, Destination: *destination, Ordinal: planner.GetOrdinal(clusterMap, &source, s.zone)}}
		}
		current.isSuspended = isSuspended
		current.survey.needsRestart = current.survey.needsRestart || needsRestart
		current.survey.observeRenewal(s.totals[source.ID])
		current.survey.observeSequence(s.totals[source.ID].LastSequence, now)
		tasks[key] = current
	}
	s.tasks = tasks
}

func (s *Scheduler) areSurveysComplete() bool {
	for _, task := range s.tasks {
		if !task.isMove() && !task.survey.isComplete() {
			return false
		}
	}
	return true
}

// observeMembers records members, and reports whether one may have lost shares since the last call.
func (s *Scheduler) observeMembers(members []membership.Member, now time.Time) (mayLackShares bool) {
	hasArrival, hasDownMember := false, false
	for slot, member := range members {
		var previous membership.Member
		if slot < len(s.members) {
			previous = s.members[slot]
		}
		hasDownMember = hasDownMember || !member.Up
		hasArrival = hasArrival || member.Up && (!previous.Up || member.BootID != previous.BootID)
		// A disk that fills has lost nothing.
		previous.IsFull = member.IsFull
		if member.Up && member != previous {
			if mayLackShares = true; !slices.Contains(s.unsurveyedSlots, slot) {
				s.unsurveyedSlots = append(s.unsurveyedSlots, slot)
			}
		}
	}
	s.members = slices.Clone(members)
	s.recordFullMembers(now)
	switch {
	case !hasDownMember:
		s.holdEnd = time.Time{}
	case hasArrival:
		if now.Sub(s.holdStart) > 2*maxArrivalDelay {
			s.holdStart = now
		}
		s.holdEnd = now.Add(min(arrivalDelay, maxArrivalDelay-now.Sub(s.holdStart)))
	}
	return mayLackShares
}

// selectMembers returns the share indexes of the members that were up at the last call of refreshTasks and satisfy isSelected.
func (s *Scheduler) selectMembers(isSelected func(membership.Member) bool) (indexes mrlrc.ShareSet) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for slot, member := range s.members {
		if member.Up && isSelected(member) {
			indexes.Add(s.options.Credentials.GetConfig().Shape.GetIndex(s.zone, slot))
		}
	}
	return indexes
}

func (s *Scheduler) getExpectedIndexes() mrlrc.ShareSet {
	return s.selectMembers(func(membership.Member) bool { return true })
}

func (s *Scheduler) getFullIndexes() mrlrc.ShareSet {
	return s.selectMembers(func(member membership.Member) bool { return member.IsFull })
}

// listLiveMembers returns the members that are up.
func (s *Scheduler) listLiveMembers() []topology.ServerID {
	var servers []topology.ServerID
	for slot, member := range s.options.GetGroupView().Members {
		if member.Up {
			servers = append(servers, topology.ServerID{Group: s.group, Slot: uint8(slot)})
		}
	}
	return servers
}
