package scheduler

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/tinmoor/coset/internal/repair"
	"github.com/tinmoor/coset/internal/topology"
)

const (
	// suspicionDuration is how long a server that failed a job is the last choice for a role.
	suspicionDuration = 30 * time.Second
	// messageCostBytes is the number of bytes whose transfer costs as much as one more message.
	messageCostBytes = 23 << 10
	// balancedPadCount is the number of pads from which a dealer carries no more bytes than a processing node.
	balancedPadCount = 7
	// maxDealerCount limits the connections of a job.
	maxDealerCount = 35
	// firstProcessorSlot is where the rotation of a group's processing nodes begins. It is above the slots that deal
	// for the placements of a lost group, so in a short rebuild no server has both roles.
	firstProcessorSlot = topology.PlacementsPerGroup + 1
)

// suspects remembers when each server last failed a job.
type suspects struct {
	mutex    sync.Mutex
	failedAt map[topology.ServerID]time.Time
}

func (s *suspects) add(server topology.ServerID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.failedAt == nil {
		s.failedAt = map[topology.ServerID]time.Time{}
	}
	s.failedAt[server] = time.Now()
}

// sortLast moves the suspects among servers to the end, the most recent last.
func (s *suspects) sortLast(servers []topology.ServerID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for server, failedAt := range s.failedAt {
		if time.Since(failedAt) > suspicionDuration {
			delete(s.failedAt, server)
		}
	}
	if len(s.failedAt) > 0 {
		slices.SortStableFunc(servers, func(a, b topology.ServerID) int { return s.failedAt[a].Compare(s.failedAt[b]) })
	}
}

// planJob selects the participants of one attempt. Apart from the processing nodes they are the same for all of
// a task's jobs until one fails, so that connections are reused.
func (s *Scheduler) planJob(task *task, batch *batch, ranges *jobRanges, failureCount int) (*repair.Job, error) {
	s.mutex.Lock()
	rotation := task.rotation
	task.rotation++
	retryLevel := failureCount + task.claimed.failureCount
	s.mutex.Unlock()
	return s.buildJob(task, batch, ranges, rotation, retryLevel)
}

func (s *Scheduler) buildJob(task *task, batch *batch, ranges *jobRanges, rotation, retryLevel int) (*repair.Job, error) {
	s.mutex.Lock()
	variation := task.variation
	s.mutex.Unlock()
	config := s.options.Credentials.GetConfig()
	plan := repair.Plan{Dimension: batch.code.GetDimension(), IsForwarded: s.options.IsForwarded}
	for index := range batch.targets.All() {
		plan.Targets = append(plan.Targets, task.destination.GetServer(config, index))
	}
	plan.Helpers = s.selectHelpers(config, task, batch, variation)
	if batch.others.IsEmpty() {
		// A group's placements have the same local helpers.
		rotation += task.ordinal
	}
	plan.Processors = repair.SelectProcessors(plan.Helpers, rotation)
	// A forwarded value ends its path in the targets' group, if that helps.
	slices.Reverse(plan.Processors)
	job := repair.NewJob(plan, ranges.items, ranges.descriptors)
	job.Priority = getPriority(batch, retryLevel)
	if job.Plan.DataBytes == 0 {
		return job, nil
	}
	var err error
	job.Plan.Dealers, err = s.selectDealers(config, task, &job.Plan, variation)
	return job, err
}

// selectHelpers prefers this group, then whole groups, so that few masked values cross groups.
func (s *Scheduler) selectHelpers(config *topology.Config, task *task, batch *batch, variation uint64) []topology.ServerID {
	shape := config.Shape
	var candidates []topology.ServerID
	for index := range batch.members.All() {
		candidates = append(candidates, task.destination.GetServer(config, index))
	}
	for zoneStep := range shape.ZoneCount {
		for slotStep := range shape.GroupSize {
			index := shape.GetIndex((task.ordinal+zoneStep)%shape.ZoneCount, (firstProcessorSlot+slotStep)%shape.GroupSize)
			if batch.others.Has(index) {
				candidates = append(candidates, task.source.GetServer(config, index))
			}
		}
	}
	s.orderCandidates(candidates, variation)
	preference := make([]int, len(candidates))
	for position, server := range candidates {
		preference[position], _ = config.GetShareIndex(server)
	}
	// A batch's holders always determine its targets.
	selected, _ := batch.code.SelectHelpers(preference, batch.targets)
	var helpers []topology.ServerID
	for position, server := range candidates {
		if selected.Has(preference[position]) {
			helpers = append(helpers, server)
		}
	}
	return helpers
}

func (s *Scheduler) selectDealers(config *topology.Config, task *task, plan *repair.Plan, variation uint64) ([]topology.ServerID, error) {
	candidates := config.ListGroupServers(s.group)
	if !repair.NewDealerRule(config, plan).IsLocal {
		candidates = s.listGlobalDealers(config, task)
	}
	s.orderCandidates(candidates, variation)
	dealers := repair.SelectDealers(config, plan, candidates, getDealerCount(config.RandomCount, plan.DataBytes)-config.RandomCount)
	if dealers == nil {
		return nil, fmt.Errorf("the %d servers that are up are too few, or in too few groups, to deal secret pads", len(candidates))
	}
	return dealers, nil
}

// listGlobalDealers returns the live servers, one of each group before a second of any. The placements of one
// group start at different slots, so that a server deals for at most one of them.
func (s *Scheduler) listGlobalDealers(config *topology.Config, task *task) []topology.ServerID {
	clusterMap := s.options.Catalog.GetCachedMap()
	groupCount, groupSize := len(config.Groups), config.Shape.GroupSize
	candidates := make([]topology.ServerID, 0, config.CountServers())
	for slotStep := range groupSize {
		for groupStep := range groupCount {
			server := topology.ServerID{
				Group: config.Groups[(task.ordinal*groupCount/topology.PlacementsPerGroup+groupStep)%groupCount].ID,
				Slot:  uint8((task.ordinal + slotStep) % groupSize),
			}
			if clusterMap.GetServer(server).Up {
				candidates = append(candidates, server)
			}
		}
	}
	return candidates
}

// getDealerCount minimizes a receiver's cost N * (messageCostBytes + dataBytes/(N-threshold)) over the dealer count N.
func getDealerCount(threshold, dataBytes int) int {
	padCount := int(math.Round(math.Sqrt(float64(threshold*dataBytes) / messageCostBytes)))
	if dataBytes >= minSplitBytes/minJobCount {
		padCount = max(padCount, balancedPadCount)
	}
	return threshold + cmp.Or(min(padCount, max(maxDealerCount-threshold, 1)), 1)
}

// orderCandidates permutes servers as a function of variation, unless that is 0. It then moves the catalog's voters, for
// which every read waits, to the end, and the suspects behind them.
func (s *Scheduler) orderCandidates(servers []topology.ServerID, variation uint64) {
	if variation != 0 {
		rand.New(rand.NewPCG(variation, 0)).Shuffle(len(servers), func(a, b int) { servers[a], servers[b] = servers[b], servers[a] })
	}
	for _, voter := range s.options.Catalog.GetCachedMap().Voters {
		if position := slices.Index(servers, voter); position >= 0 {
			copy(servers[position:], servers[position+1:])
			servers[len(servers)-1] = voter
		}
	}
	s.suspects.sortLast(servers)
}
