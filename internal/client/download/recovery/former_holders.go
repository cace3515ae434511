package recovery

import (
	"context"
	"maps"
	"slices"

	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/wait"
)

// MaxSelectionCount limits the selections of former holders that a read tries. It covers two former groups in each of 5 zones,
// or three in each of 2.
const MaxSelectionCount = 3 * 3 * 3 * 3 * 3

// selectFormerHolders is called when no subset of the shares of servers is authentic. The source of a move keeps a share that
// differs from its successor's, and either may be right. It returns errOtherHolders if there is another selection to try.
func (s *Search) selectFormerHolders(ctx context.Context, servers []topology.ServerID) (err error) {
	h := s.Holders
	h.mutex.Lock()
	placementServers, selections := h.placementServers, h.selections
	isSearchDue := len(selections) == 0 && (h.selectionTime == 0 || wait.GetMonotonicTime()-h.selectionTime >= holderSearchInterval)
	h.mutex.Unlock()
	if isSearchDue && placementServers != nil {
		if selections, err = s.listSelections(ctx, placementServers); err != nil {
			return err
		}
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if !slices.Equal(h.servers, servers) {
		return errOtherHolders
	}
	if isSearchDue || len(selections) > 0 {
		h.selectionTime = wait.GetMonotonicTime()
	}
	if len(selections) == 0 {
		return nil
	}
	h.foundHolders, h.selections, h.failedShares = selections[0], selections[1:], mrlrc.ShareSet{}
	h.setServersLocked(h.placementServers)
	return errOtherHolders
}

// listSelections returns the values of foundHolders to try. Each zone takes either its group of the placement, or one result
// of listZoneSelections. The last selection is the placement.
func (s *Search) listSelections(ctx context.Context, placementServers []topology.ServerID) ([]map[int]topology.ServerID, error) {
	shape := s.Code.GetShape()
	formerGroups := make([][]map[int]topology.ServerID, shape.ZoneCount)
	for answer := range s.queryOtherGroups(ctx, placementServers, shape.GetAllShares()) {
		if answer.err != nil {
			return nil, answer.err
		}
		if holders := answer.getVerifiedHolders(); len(holders) > 0 {
			zone := shape.GetZone(answer.holders.ListIndexes()[0])
			formerGroups[zone] = append(formerGroups[zone], holders)
		}
	}
	selections := []map[int]topology.ServerID{{}}
	for _, groups := range formerGroups {
		var extended []map[int]topology.ServerID
		for _, holders := range listZoneSelections(groups) {
			for _, selection := range selections {
				selection = maps.Clone(selection)
				maps.Copy(selection, holders)
				extended = append(extended, selection)
			}
		}
		selections = append(extended, selections...)
		selections = selections[:min(len(selections), MaxSelectionCount)]
	}
	if len(selections) == 1 {
		return nil, nil
	}
	return selections, nil
}

// listZoneSelections returns the distinct results of taking each index from its first holder, over all orders of groups. The
// oldest holder of an index has the right share, but nothing records the order of the moves.
func listZoneSelections(groups []map[int]topology.ServerID) []map[int]topology.ServerID {
	selections := groups
	for range len(groups) - 1 {
		var extended []map[int]topology.ServerID
		for _, selection := range selections {
			for _, next := range extendSelection(selection, groups) {
				isListed := slices.ContainsFunc(extended, func(other map[int]topology.ServerID) bool { return maps.Equal(other, next) })
				if !isListed && len(extended) < MaxSelectionCount {
					extended = append(extended, next)
				}
			}
		}
		selections = extended
	}
	return selections
}

// extendSelection returns selection with the further indexes of each of groups that has some, or else selection alone.
func extendSelection(selection map[int]topology.ServerID, groups []map[int]topology.ServerID) (extended []map[int]topology.ServerID) {
	for _, holders := range groups {
		next := maps.Clone(holders)
		if maps.Copy(next, selection); len(next) > len(selection) {
			extended = append(extended, next)
		}
	}
	if extended == nil {
		return append(extended, selection)
	}
	return extended
}
