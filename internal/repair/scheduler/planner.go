package scheduler

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/repair"
	"github.com/tinmoor/coset/internal/topology"
)

const (
	// messageCostBytes is the number of bytes whose transfer costs as much as one more message.
	messageCostBytes = 23 << 10
	// balancedPadCount is the number of pads from which a dealer carries no more bytes than a processing node.
	balancedPadCount = 7
	// maxDealerCount limits the connections of a job.
	maxDealerCount = 35
	// dealerSlotStride is a power of 2, so that it visits every slot of an odd group size.
	dealerSlotStride = 4
	// firstProcessorSlot is where the rotation of a group's processing nodes begins. It is above the slots that deal
	// for the placements of a lost group, so in a short rebuild no server has both roles.
	firstProcessorSlot = topology.PlacementsPerGroup + 1
)

// jobPlanner selects the participants of a job. It performs no I/O and reads no clock. Apart from the processing nodes
// they are the same for all of a task's jobs until one fails, so that connections are reused.
type jobPlanner struct {
	config              *topology.Config
	clusterMap          *topology.Map
	source, destination *topology.Placement
	// ordinal is that of the task, and rejecters that of the batch.
	ordinal   int
	rejecters []topology.ServerID
	retryState
	// failedAt holds the suspects.
	failedAt    map[topology.ServerID]time.Time
	isForwarded bool
	// omitsRelays is set during a relayBackoff.
	omitsRelays bool
}

func (s *Scheduler) newJobPlanner(task *task, batch *batch, current retryState) *jobPlanner {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return &jobPlanner{
		config: s.options.Credentials.GetConfig(), clusterMap: s.options.Catalog.GetCachedMap(),
		source: &task.source, destination: &task.destination, ordinal: task.ordinal, rejecters: batch.rejecters, retryState: current,
		failedAt: s.suspects.getFailureTimes(), isForwarded: s.options.IsForwarded, omitsRelays: s.relayBackoff.isActive(),
	}
}

// planJob plans the attempt that follows failureCount failed ones.
func (s *Scheduler) planJob(task *task, batch *batch, ranges *repair.Ranges, failureCount int, current retryState) (*repair.Job, error) {
	s.mutex.Lock()
	rotation := task.rotation
	task.rotation++
	urgencyLevel := failureCount + task.claimed.failureCount
	if s.deadline.isLate {
		urgencyLevel++
	}
	s.mutex.Unlock()
	job, err := s.newJobPlanner(task, batch, current).buildJob(batch, ranges, rotation)
	job.Priority = getPriority(batch, urgencyLevel)
	return job, err
}

// buildJob returns the job for ranges of batch. After an error the job has no dealers.
func (p *jobPlanner) buildJob(batch *batch, ranges *repair.Ranges, rotation int) (job *repair.Job, err error) {
	plan := repair.Plan{
		Dimension: batch.code.GetDimension(), IsForwarded: p.isForwarded, Targets: p.selectTargets(batch), Helpers: p.selectHelpers(batch),
	}
	if plan.IsLocal() {
		plan.Threshold = p.config.GetLocalRepairThreshold()
		return repair.NewJob(plan, ranges.Items, ranges.Descriptors), nil
	}
	plan.Witnesses = p.selectWitnesses(batch, plan.Helpers)
	plan.Processors = repair.SelectProcessors(plan.Helpers, rotation)
	p.orderProcessors(&plan, rotation)
	job = repair.NewJob(plan, ranges.Items, ranges.Descriptors)
	if job.Plan.DataBytes > 0 {
		job.Plan.Dealers, err = p.selectDealers(&job.Plan)
	}
	if err != nil {
		// A group with only witnesses may be the one that the dealers lack.
		job.Plan.Witnesses = slices.DeleteFunc(job.Plan.Witnesses, func(witness topology.ServerID) bool {
			return !slices.ContainsFunc(plan.Helpers, func(helper topology.ServerID) bool { return helper.Group == witness.Group })
		})
		job.Plan.Dealers, err = p.selectDealers(&job.Plan)
	}
	job.Plan.AddRelays(p.config, p.isRelayAvailable)
	return job, err
}

// isRelayAvailable is false for all relays after a mismatch, so that a lying one cannot frame a holder twice.
func (p *jobPlanner) isRelayAvailable(relay topology.ServerID) bool {
	return p.variation == 0 && !p.omitsRelays && p.clusterMap.GetServer(relay).Up && p.failedAt[relay].IsZero()
}

// orderProcessors gives each job's forwarded value another path, so that the jobs load all links between zones equally.
// The path ends in the targets' group, if that helps.
func (p *jobPlanner) orderProcessors(plan *repair.Plan, rotation int) {
	slices.Reverse(plan.Processors)
	path := plan.Processors
	if last := len(path) - 1; path[last].Group == plan.Targets[0].Group {
		path = path[:last]
	}
	rand.New(rand.NewPCG(uint64(p.ordinal), uint64(rotation))).Shuffle(len(path), func(a, b int) { path[a], path[b] = path[b], path[a] })
}

// selectHelpers returns independent holders that determine the batch's targets.
func (p *jobPlanner) selectHelpers(batch *batch) []topology.ServerID {
	candidates := p.removeExcluded(batch.code, p.listHolders(batch.members, batch.others), batch.targets)
	p.orderCandidates(candidates)
	for _, server := range p.wrongHelpers {
		moveToEnd(candidates, server)
	}
	preference := make([]int, len(candidates))
	for position, server := range candidates {
		preference[position], _ = p.config.GetShareIndex(server)
	}
	// A batch's holders always determine its targets.
	selected, _ := batch.code.SelectHelpers(preference, batch.targets)
	basis := p.config.Shape.SelectIndependent(preference, batch.code.GetDimension())
	if !selected.Subtract(batch.members).IsEmpty() && basis.Count() == batch.code.GetDimension() {
		// The zone's other group may suffice, but only k helpers determine the witnesses.
		selected = basis
	}
	var helpers []topology.ServerID
	for position, server := range candidates {
		if selected.Has(preference[position]) {
			selected.Remove(preference[position])
			helpers = append(helpers, server)
		}
	}
	return helpers
}

// listHolders returns this group's holders, then the fuller group of each zone, then the zones' other groups, so that
// few masked values cross groups.
func (p *jobPlanner) listHolders(members mrlrc.ShareSet, others remoteHolders) []topology.ServerID {
	shape := p.config.Shape
	var first, last []topology.ServerID
	for index := range members.All() {
		first = append(first, p.destination.GetServer(p.config, index))
	}
	listServers := func(placement *topology.Placement, indexes mrlrc.ShareSet, zone int) (servers []topology.ServerID) {
		for slotStep := range shape.GroupSize {
			if index := shape.GetIndex(zone, (firstProcessorSlot+slotStep)%shape.GroupSize); indexes.Has(index) {
				servers = append(servers, placement.GetServer(p.config, index))
			}
		}
		return servers
	}
	for zoneStep := range shape.ZoneCount {
		zone := (p.ordinal + zoneStep) % shape.ZoneCount
		larger, smaller := listServers(p.source, others.atSource, zone), listServers(others.successor, others.atSuccessor, zone)
		if len(larger) < len(smaller) {
			larger, smaller = smaller, larger
		}
		first, last = append(first, larger...), append(last, smaller...)
	}
	return append(first, last...)
}

func (p *jobPlanner) selectDealers(plan *repair.Plan) ([]topology.ServerID, error) {
	candidates := p.listGlobalDealers()
	p.orderCandidates(candidates)
	if len(plan.Targets) > 1 {
		// The targets of all placements receive more than any other participant.
		moveGroupToEnd(candidates, plan.Targets[0].Group)
	}
	padCount := getPadCount(p.config.RandomCount, plan.DataBytes)
	// A suspect that is its group's only candidate would be selected despite its position.
	unsuspected := slices.DeleteFunc(slices.Clone(candidates), func(server topology.ServerID) bool { return !p.failedAt[server].IsZero() })
	for _, servers := range [][]topology.ServerID{unsuspected, candidates} {
		if dealers := repair.SelectDealers(p.config, plan, servers, padCount); dealers != nil {
			return dealers, nil
		}
	}
	return nil, fmt.Errorf("the %d servers that are up are too few, or in too few groups, to deal secret pads", len(candidates))
}

// listGlobalDealers returns the live servers, one of each group before a second of any. The placements of one
// group start at different slots, so that a server deals for at most one of them.
func (p *jobPlanner) listGlobalDealers() []topology.ServerID {
	groupCount, groupSize := len(p.config.Groups), p.config.Shape.GroupSize
	candidates := make([]topology.ServerID, 0, p.config.CountServers())
	// Where a group has several dealers, those of the next placements lie between them.
	stride := dealerSlotStride
	if groupSize%2 == 0 {
		stride = 1
	}
	for slotStep := range groupSize {
		for groupStep := range groupCount {
			server := topology.ServerID{
				Group: p.config.Groups[(p.ordinal*groupCount/topology.PlacementsPerGroup+groupStep)%groupCount].ID,
				Slot:  uint8((p.ordinal + slotStep*stride) % groupSize),
			}
			if p.clusterMap.GetServer(server).Up {
				candidates = append(candidates, server)
			}
		}
	}
	return candidates
}

// getPadCount minimizes a receiver's cost N * (messageCostBytes + dataBytes/(N-threshold)) over the dealer count N,
// and returns N - threshold.
func getPadCount(threshold, dataBytes int) int {
	padCount := int(math.Round(math.Sqrt(float64(threshold*dataBytes) / messageCostBytes)))
	if dataBytes >= minSplitBytes/minJobCount {
		padCount = max(padCount, balancedPadCount)
	}
	return max(1, min(padCount, maxDealerCount-threshold))
}

// orderCandidates permutes servers as a function of variation, unless that is 0. It then moves the catalog's voters, for
// which every read waits, to the end, and the suspects behind them, the most recent last.
func (p *jobPlanner) orderCandidates(servers []topology.ServerID) {
	if p.variation != 0 {
		rand.New(rand.NewPCG(p.variation, 0)).Shuffle(len(servers), func(a, b int) { servers[a], servers[b] = servers[b], servers[a] })
	}
	for _, voter := range p.clusterMap.Voters {
		moveToEnd(servers, voter)
	}
	if len(p.failedAt) > 0 {
		slices.SortStableFunc(servers, func(a, b topology.ServerID) int { return p.failedAt[a].Compare(p.failedAt[b]) })
	}
}

func moveToEnd(servers []topology.ServerID, server topology.ServerID) {
	if position := slices.Index(servers, server); position >= 0 {
		copy(servers[position:], servers[position+1:])
		servers[len(servers)-1] = server
	}
}

func moveGroupToEnd(servers []topology.ServerID, group topology.GroupID) {
	for _, server := range slices.Clone(servers) {
		if server.Group == group {
			moveToEnd(servers, server)
		}
	}
}
