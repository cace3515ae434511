package repair

import (
	"slices"

	"github.com/tinmoor/coset/internal/topology"
)

// exposure counts the words that the adversary can observe of some handlers, which are dealers and collectors. A handler
// exchanges its word only with the groups that have members.
type exposure struct {
	randomCount int
	// trunkCount is the number of trunks that the adversary may observe, each in place of one server.
	trunkCount    int
	memberGroups  []topology.GroupID
	handlerCounts map[topology.GroupID]int
}

func newExposure(config *topology.Config, plan *Plan) *exposure {
	e := &exposure{randomCount: config.RandomCount, memberGroups: listGroups(plan.ListMembers()), handlerCounts: map[topology.GroupID]int{}}
	if config.TrunkGuarantee {
		e.trunkCount = config.GetTrunkCount()
	}
	return e
}

func (e *exposure) addHandler(server topology.ServerID) { e.handlerCounts[server.Group]++ }

// getThreshold returns an upper bound on the number of words that the adversary observes. A server exposes one. A trunk exposes
// the handlers at each end whose other end has a member: those of one group without members, or those of two groups with
// members. See "Trunks" in docs/secrecy.md.
func (e *exposure) getThreshold() int {
	var trunkExposures, memberGroupCounts []int
	for group, count := range e.handlerCounts {
		if slices.Contains(e.memberGroups, group) {
			memberGroupCounts = append(memberGroupCounts, count)
		} else {
			trunkExposures = append(trunkExposures, count)
		}
	}
	for pair := range slices.Chunk(sortDescending(memberGroupCounts), 2) {
		wordCount := 0
		for _, count := range pair {
			wordCount += count
		}
		trunkExposures = append(trunkExposures, wordCount)
	}
	threshold := e.randomCount
	for _, wordCount := range sortDescending(trunkExposures)[:min(e.trunkCount, len(trunkExposures))] {
		threshold += wordCount - 1
	}
	return threshold
}

func sortDescending(values []int) []int {
	slices.Sort(values)
	slices.Reverse(values)
	return values
}

// GetThreshold returns the most words that the adversary observes, if each of handlers exchanges one with the members of plan.
// It is the configuration's RandomCount unless a trunk exposes several.
func GetThreshold(config *topology.Config, plan *Plan, handlers []topology.ServerID) int {
	e := newExposure(config, plan)
	for _, handler := range handlers {
		e.addHandler(handler)
	}
	return e.getThreshold()
}

// validateServers checks the numbers and the names of the servers that need no share.
func (p *validPlan) validateServers() error {
	if len(p.Dealers) > MaxDealerCount || len(p.Dealers) > 0 && p.DataBytes == 0 {
		return newPlanError("%d dealers for %d data bytes; the limit is %d, and 0 for key blocks alone", len(p.Dealers), p.DataBytes, MaxDealerCount)
	}
	for position, dealer := range p.Dealers {
		if slices.Contains(p.Dealers[:position], dealer) {
			return newPlanError("dealer %s is repeated", dealer)
		}
	}
	for _, server := range slices.Concat(p.Dealers, p.Processors, p.Collectors) {
		if _, exists := p.config.GetShareIndex(server); !exists {
			return newPlanError("dealer, processing node or collector %s is not in configuration %d", server, p.config.Serial)
		}
	}
	return nil
}

// resolveMaskDealers selects the fewest first dealers and collectors of which the adversary cannot observe all. Each deals a
// fresh word, and the sum of those is the mask of the check.
func (p *validPlan) resolveMaskDealers() error {
	if p.isLocal || p.DataBytes == 0 {
		return nil
	}
	e, handlers := newExposure(p.config, p.Plan), slices.Concat(p.Dealers, p.Collectors)
	for position, handler := range handlers {
		if e.addHandler(handler); position >= e.getThreshold() {
			p.maskDealers = handlers[:position+1]
			return nil
		}
	}
	return newPlanError("%d servers and %d trunks can expose all %d dealers, which are in the groups %v",
		e.randomCount-e.trunkCount, e.trunkCount, len(handlers), listGroups(handlers))
}
