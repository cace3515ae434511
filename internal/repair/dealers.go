package repair

import (
	"maps"
	"slices"

	"github.com/tinmoor/coset/internal/topology"
)

// DealerRule decides which servers may deal for the members of a global job, and how many pads they yield.
type DealerRule struct {
	randomCount int
	// trunkCount is the number of trunks that the adversary may observe, each in place of one server.
	trunkCount     int
	receiverGroups map[topology.GroupID]bool
	dealers        map[topology.ServerID]bool
	dealerCounts   map[topology.GroupID]int
}

// NewDealerRule returns the rule for the members of plan, with no dealer admitted yet.
func NewDealerRule(config *topology.Config, plan *Plan) *DealerRule {
	rule := &DealerRule{
		randomCount: config.RandomCount, receiverGroups: map[topology.GroupID]bool{},
		dealers: map[topology.ServerID]bool{}, dealerCounts: map[topology.GroupID]int{},
	}
	for _, server := range plan.ListMembers() {
		rule.receiverGroups[server.Group] = true
	}
	if config.TrunkGuarantee {
		rule.trunkCount = config.GetTrunkCount()
	}
	return rule
}

// Admit adds dealer if the rule allows it and no trunk then exposes two dealers, and reports whether it did.
// With such dealers the threshold is the configuration's RandomCount.
func (r *DealerRule) Admit(dealer topology.ServerID) bool {
	isSharingTrunk := r.trunkCount > 0 && (r.receiverGroups[dealer.Group] || r.dealerCounts[dealer.Group] > 0)
	return !isSharingTrunk && r.addDealer(dealer)
}

// addDealer adds dealer unless it is repeated.
func (r *DealerRule) addDealer(dealer topology.ServerID) bool {
	if r.dealers[dealer] {
		return false
	}
	r.dealers[dealer] = true
	r.dealerCounts[dealer.Group]++
	return true
}

// getThreshold returns an upper bound on the number of dealers whose words the adversary observes. A server exposes
// one dealer. A trunk exposes the dealers at each end whose other end has a receiver: those of one group without
// receivers, or those of two groups with receivers. See "Trunks" in docs/secrecy.md.
func (r *DealerRule) getThreshold() int {
	var trunkExposures, receiverGroupCounts []int
	for group, count := range r.dealerCounts {
		if r.receiverGroups[group] {
			receiverGroupCounts = append(receiverGroupCounts, count)
		} else {
			trunkExposures = append(trunkExposures, count)
		}
	}
	for pair := range slices.Chunk(sortDescending(receiverGroupCounts), 2) {
		exposure := 0
		for _, count := range pair {
			exposure += count
		}
		trunkExposures = append(trunkExposures, exposure)
	}
	threshold := r.randomCount
	for _, exposure := range sortDescending(trunkExposures)[:min(r.trunkCount, len(trunkExposures))] {
		threshold += exposure - 1
	}
	return threshold
}

func sortDescending(values []int) []int {
	slices.Sort(values)
	slices.Reverse(values)
	return values
}

// getPadCount returns the number of pads that one symbol from every dealer yields. A valid plan has at least one.
func (r *DealerRule) getPadCount() int { return len(r.dealers) - r.getThreshold() }

// GetPadCount returns the number of pads that one symbol from every dealer of plan yields, or an error if the dealers
// break a rule of the secrecy proof.
func GetPadCount(config *topology.Config, plan *Plan) (int, error) {
	if len(plan.Dealers) <= config.RandomCount || len(plan.Dealers) > MaxDealerCount {
		return 0, newPlanError("%d dealers; expected %d to %d", len(plan.Dealers), config.RandomCount+1, MaxDealerCount)
	}
	rule := NewDealerRule(config, plan)
	for _, dealer := range plan.Dealers {
		if _, exists := config.GetShareIndex(dealer); !exists {
			return 0, newPlanError("dealer %s is not in configuration %d", dealer, config.Serial)
		}
		if !rule.addDealer(dealer) {
			return 0, newPlanError("dealer %s is repeated", dealer)
		}
	}
	if rule.getPadCount() < 1 {
		return 0, newPlanError("%d servers and %d trunks can expose all %d dealers, which are in the groups %v", rule.randomCount-rule.trunkCount,
			rule.trunkCount, len(plan.Dealers), slices.Sorted(maps.Keys(rule.dealerCounts)))
	}
	return rule.getPadCount(), nil
}

// listMaskDealers returns the fewest first dealers of a valid plan of which the adversary cannot observe all. Their sum is a mask.
func listMaskDealers(config *topology.Config, plan *Plan) []topology.ServerID {
	rule := NewDealerRule(config, plan)
	for position, dealer := range plan.Dealers {
		if rule.addDealer(dealer); position >= config.RandomCount && rule.getPadCount() > 0 {
			return plan.Dealers[:position+1]
		}
	}
	return plan.Dealers
}

// SelectDealers returns dealers for the members of plan that yield about padCount pads, or as many as
// candidates allow. It prefers the earlier candidates, and returns nil if they yield no pad.
func SelectDealers(config *topology.Config, plan *Plan, candidates []topology.ServerID, padCount int) []topology.ServerID {
	rule := NewDealerRule(config, plan)
	var dealers []topology.ServerID
	for _, candidate := range candidates {
		if len(dealers) < config.RandomCount+padCount && rule.Admit(candidate) {
			dealers = append(dealers, candidate)
		}
	}
	if len(dealers) > config.RandomCount {
		return dealers
	}
	// Too few groups are up for one dealer each. The trunks get equal exposures, which rise until enough dealers
	// remain behind the trunks that the adversary cannot observe. Further pads would cost more connections than they save bytes.
	padCount = min(padCount, rule.trunkCount+1)
	for exposure := 2; exposure <= config.Shape.GroupSize && rule.getPadCount() < padCount; exposure++ {
		for _, candidate := range candidates {
			limit := exposure
			if rule.receiverGroups[candidate.Group] {
				limit /= 2
			}
			if len(dealers) < MaxDealerCount && rule.dealerCounts[candidate.Group] < limit && rule.addDealer(candidate) {
				dealers = append(dealers, candidate)
			}
		}
	}
	if rule.getPadCount() < 1 {
		return nil
	}
	return dealers
}
