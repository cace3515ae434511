package repair

import (
	"slices"

	"github.com/tinmoor/coset/internal/coding/gf64"
	"github.com/tinmoor/coset/internal/topology"
)

// A job cuts its data blocks into lanes, and pads all of them with combinations of the same dealt words. The dealt words and
// the blinded lanes are the job's words. Any len(Plan.Dealers) of them are uniform, and one more reveals shares. So the rules
// below, which bound the words that a server or a trunk sees, are part of the secrecy proof; see docs/secrecy.md.

// laneLayout maps a job's ranges to its lanes. It depends only on the plan.
type laneLayout struct {
	laneCount int
	// laneBytes is the length of a lane and of a dealt word. The lanes end in zeros if the data blocks do not fill them.
	laneBytes int
	// keyBytes precede the first lane, in the ranges and in its messages. They have the key's pad, not that of the lane.
	keyBytes int
}

func newLaneLayout(plan *Plan, laneCount int) laneLayout {
	symbolCount := (plan.DataBytes/gf64.SymbolSize + laneCount - 1) / laneCount
	return laneLayout{laneCount: laneCount, laneBytes: symbolCount * gf64.SymbolSize, keyBytes: plan.KeyBytes}
}

// getPaddedBytes returns the length of the key blocks and all lanes.
func (l laneLayout) getPaddedBytes() int { return l.keyBytes + l.laneCount*l.laneBytes }

// getMessageBytes returns the length of one share index's part of a message of lane.
func (l laneLayout) getMessageBytes(lane int) int {
	if lane == 0 {
		return l.keyBytes + l.laneBytes
	}
	return l.laneBytes
}

// splitLanes returns the lanes of padded, which has getPaddedBytes bytes.
func (l laneLayout) splitLanes(padded []byte) [][]byte {
	return splitBytes(padded[l.keyBytes:], l.laneCount, l.laneBytes)
}

// splitMessages is splitLanes, but the first part includes the key blocks.
func (l laneLayout) splitMessages(padded []byte) [][]byte {
	messages := l.splitLanes(padded)
	messages[0] = padded[:l.getMessageBytes(0)]
	return messages
}

// resolveLanes checks the roles of a plan with targets, and sets its layout.
func (p *validPlan) resolveLanes() error {
	laneCount := len(p.Collectors)
	if p.isLocal {
		laneCount = len(p.Processors)
	}
	if laneCount < 1 || laneCount > p.config.Shape.GroupSize || laneCount > 1 && p.DataBytes == 0 || p.IsForwarded {
		return newPlanError("%d lanes for %d data bytes, or forwarded sums; expected 1 to %d lanes, and 1 for key blocks alone",
			laneCount, p.DataBytes, p.config.Shape.GroupSize)
	}
	p.laneLayout = newLaneLayout(p.Plan, laneCount)
	if err := p.validateProcessors(laneCount); err != nil {
		return err
	}
	if err := p.validateOneWordPerServer(); err != nil || p.DataBytes == 0 {
		return err
	}
	// A local job's own dealers send nothing across a trunk, and its lanes never leave the group.
	handlers := slices.DeleteFunc(slices.Concat(p.Dealers, p.Collectors), func(server topology.ServerID) bool {
		return p.isLocal && server.Group == p.Targets[0].Group
	})
	if threshold := GetThreshold(p.config, p.Plan, handlers); len(p.Dealers) < threshold {
		return newPlanError("%d dealers, but servers and trunks can expose %d of the dealers' and collectors' words", len(p.Dealers), threshold)
	}
	return nil
}

// validateProcessors requires countPerGroup consecutive processing nodes in each helping group, and no others.
func (p *validPlan) validateProcessors(countPerGroup int) error {
	groups := listGroups(p.Helpers)
	if len(p.Processors) != countPerGroup*len(groups) {
		return newPlanError("%d processing nodes; expected %d in each of %d helping groups", len(p.Processors), countPerGroup, len(groups))
	}
	for processors := range slices.Chunk(p.Processors, countPerGroup) {
		position := slices.Index(groups, processors[0].Group)
		if position < 0 || len(listGroups(processors)) > 1 {
			return newPlanError("the processing nodes %v are not in one helping group, or not its only ones", processors)
		}
		groups = slices.Delete(groups, position, position+1)
	}
	return nil
}

// validateOneWordPerServer allows a server to deal, or to serve one lane as processing node and collector.
func (p *validPlan) validateOneWordPerServer() error {
	wordsByServer := map[topology.ServerID]int{}
	laneServers := slices.Concat(p.Processors, p.Collectors)
	for position, server := range slices.Concat(laneServers, p.Dealers) {
		word := position
		if position < len(laneServers) {
			word = position % p.laneCount
		}
		if previous, hasWord := wordsByServer[server]; hasWord && previous != word {
			return newPlanError("%s is the dealer, processing node or collector of two words", server)
		}
		wordsByServer[server] = word
	}
	return nil
}

// getProcessorLane returns the lane whose processing node server is, or -1.
func (p *validPlan) getProcessorLane(server topology.ServerID) int {
	if position := slices.Index(p.Processors, server); position >= 0 {
		return position % p.laneCount
	}
	return -1
}

// listLaneProcessors returns the processing node of lane in each helping group.
func (p *validPlan) listLaneProcessors(lane int) (processors []topology.ServerID) {
	for groupProcessors := range slices.Chunk(p.Processors, p.laneCount) {
		processors = append(processors, groupProcessors[lane])
	}
	return processors
}

// listLaneSenders returns the server from which a target gets each lane.
func (p *validPlan) listLaneSenders() []topology.ServerID {
	if p.isLocal {
		return p.Processors
	}
	return p.Collectors
}

// hasParityTarget reports whether the targets are all indexes of one zone. Only then is the last one's symbol the sum of the
// others', which the collector computes so that it need not cross groups.
func (p *validPlan) hasParityTarget() bool {
	firstIndex, _ := p.config.GetShareIndex(p.targets[0])
	return !p.isLocal && p.targetIndexes == p.config.Shape.GetZoneShares(p.config.Shape.GetZone(firstIndex))
}

// getSumCount returns the number of targets, from the first on, for which a processing node computes a masked value.
func (p *validPlan) getSumCount() int {
	if p.hasParityTarget() {
		return len(p.targets) - 1
	}
	return len(p.targets)
}
