package audit

import (
	"maps"
	"slices"

	"github.com/tinmoor/coset/internal/coding/gf64"
	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/topology"
)

// link is the channel between two processes, and trunk is all traffic between two groups.
type (
	link  [2]topology.ServerID
	trunk [2]topology.GroupID
)

// adversary sees, for all time, everything that its servers see and all traffic on its links and trunks.
type adversary struct {
	name    string
	target  secretKind
	servers []topology.ServerID
	links   []link
	trunks  []trunk
	// seesBlinded adds every message that depends on a share, apart from the lanes: blinded key blocks, their sums, and projections.
	seesBlinded bool
}

// listOwnShares returns the share indexes that the adversary sees in writes, reads and on disk.
func (a *adversary) listOwnShares(config *topology.Config) mrlrc.ShareSet {
	servers := slices.Clone(a.servers)
	for _, l := range a.links {
		if l[0] == clientID {
			servers = append(servers, l[1])
		}
	}
	var indexes mrlrc.ShareSet
	for _, server := range servers {
		index, _ := config.GetShareIndex(server)
		indexes.Add(index)
	}
	return indexes
}

// isBlindedValue reports whether seesBlinded includes v. A relay that is also a collector can receive the blinded result before
// the last word of its pad. The regression then explains the pad as that result minus the relay's share, so the form of a pad can have
// share terms. Such a pad is excluded only if those terms cancel in every column.
func (t *transcript) isBlindedValue(v *sentVector) bool {
	if v.isLane || !v.form.dependsOnShares() {
		return false
	}
	if !v.isKeyPad {
		return true
	}
	sum := make([]uint64, t.width)
	for laneIndex, l := range t.lanes {
		for index, share := range l.shares {
			gf64.MulAdd(sum[:len(share)], share, v.form[clientID][laneIndex*len(l.shares)+index])
		}
	}
	return !isZero(sum)
}

func (a *adversary) listVisibleForms(t *transcript) []linearForm {
	servers := map[topology.ServerID]bool{}
	for _, server := range a.servers {
		servers[server] = true
	}
	var forms []linearForm
	for _, v := range t.vectors {
		if servers[v.sender] || servers[v.receiver] || a.seesBlinded && t.isBlindedValue(v) ||
			slices.Contains(a.links, link{v.sender, v.receiver}) || slices.Contains(a.links, link{v.receiver, v.sender}) ||
			slices.Contains(a.trunks, trunk{v.sender.Group, v.receiver.Group}) || slices.Contains(a.trunks, trunk{v.receiver.Group, v.sender.Group}) {
			forms = append(forms, v.form)
		}
	}
	return forms
}

// observation is what an adversary can compute from a transcript.
type observation struct {
	// combinations spans the linear combinations of a stripe's shares that the view determines. One that
	// mixes lanes is listed as its part in each lane, which can only overstate what the adversary learns.
	combinations [][]uint64
	// exposure guides the greedy search: the known dimensions of all draws, plus the
	// visible vectors that depend on shares.
	exposure int
}

// observeTranscript eliminates the randomness from the adversary's view of t. It first eliminates
// within each server's block, where most vectors lie, and then across the blocks.
func (a *adversary) observeTranscript(config *topology.Config, t *transcript) (result observation) {
	if !slices.ContainsFunc(t.lanes, func(l lane) bool { return l.kind == a.target }) {
		return result
	}
	// known has no entry for the adversary's servers, whose draws it knows entirely.
	known := map[topology.ServerID]*gf64.Basis{}
	for server, draws := range t.draws {
		if slices.Contains(a.servers, server) {
			result.exposure += len(draws)
		} else {
			known[server] = &gf64.Basis{PivotWidth: len(draws)}
		}
	}
	var mixed []linearForm
	for _, form := range a.listVisibleForms(t) {
		if len(form) > 1 || form.dependsOnShares() {
			mixed = append(mixed, form)
			continue
		}
		for block, coefficients := range form {
			if basis := known[block]; basis != nil && basis.Insert(slices.Clone(coefficients)) {
				result.exposure++
			}
		}
	}
	result.exposure += len(mixed)
	shareCount := config.CountShares()
	for _, combination := range eliminateDraws(mixed, known, len(t.lanes)*shareCount) {
		for laneIndex, l := range t.lanes {
			if part := combination[laneIndex*shareCount:][:shareCount]; l.kind == a.target && !isZero(part) {
				result.combinations = append(result.combinations, part)
			}
		}
	}
	return result
}

// eliminateDraws returns the share coefficients of the combinations of forms that involve no unknown draw.
func eliminateDraws(forms []linearForm, known map[topology.ServerID]*gf64.Basis, shareWidth int) (combinations [][]uint64) {
	blocks, drawWidth := slices.Collect(maps.Keys(known)), 0
	for _, basis := range known {
		drawWidth += basis.PivotWidth
	}
	basis := gf64.Basis{PivotWidth: drawWidth}
	for _, form := range forms {
		row := make([]uint64, drawWidth+shareWidth)
		remaining := row
		for _, block := range blocks {
			part := remaining[:known[block].PivotWidth]
			if copy(part, form[block]) > 0 {
				known[block].Reduce(part)
			}
			remaining = remaining[len(part):]
		}
		copy(remaining, form[clientID])
		if !basis.Insert(row) {
			combinations = append(combinations, remaining)
		}
	}
	return combinations
}

// adversaryView accumulates what one adversary learns about a stripe over any number of transcripts.
type adversaryView struct {
	*adversary
	span         gf64.Basis
	combinations [][]uint64
}

func newAdversaryView(config *topology.Config, a *adversary) *adversaryView {
	l := &adversaryView{adversary: a, span: gf64.Basis{PivotWidth: config.CountShares()}}
	for index := range a.listOwnShares(config).All() {
		l.addCombinations([][]uint64{newVariable(clientID, index, config.CountShares())[clientID]})
	}
	return l
}

func (l *adversaryView) addCombinations(combinations [][]uint64) {
	for _, combination := range combinations {
		if row := slices.Clone(combination); l.span.Insert(row) {
			l.combinations = append(l.combinations, row)
		}
	}
}

// observeAll returns the view of a for transcripts, and its total exposure.
func observeAll(config *topology.Config, a *adversary, transcripts []*transcript) (l *adversaryView, exposure int) {
	l = newAdversaryView(config, a)
	for _, t := range transcripts {
		observed := a.observeTranscript(config, t)
		l.addCombinations(observed.combinations)
		exposure += observed.exposure
	}
	return l, exposure
}
