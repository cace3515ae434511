package survey

import (
	"cmp"
	"slices"

	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/share/shareapi"
)

// generationAnswer holds the servers that have answered for the generation of one decision, in place of the requested one.
type generationAnswer struct {
	decision            segment.Decision
	holders, unverified mrlrc.ShareSet
}

func (r *Result) findOrAddAnswer(position int, decision segment.Decision) *generationAnswer {
	for _, answer := range r.generations[position] {
		if answer.decision.Generation == decision.Generation {
			answer.decision.Number = max(answer.decision.Number, decision.Number)
			return answer
		}
	}
	added := &generationAnswer{decision: decision}
	r.generations[position] = append(r.generations[position], added)
	return added
}

// selectGenerations gives each segment the holders of the generation that most servers have answered for. It returns request with the most
// common of the higher decisions. isNeeded means that the holders of some segment have answered for several generations.
func (r *Result) selectGenerations(request *shareapi.ProbeRequest) (repeated *shareapi.ProbeRequest, isNeeded bool) {
	if len(r.generations) == 0 {
		return nil, false
	}
	repeated = new(*request)
	repeated.Decisions = segment.DecisionList{}
	for position := range request.Segments {
		answers := r.generations[position]
		if len(answers) == 0 {
			repeated.Decisions.Add(position, request.Decisions.Get(position))
			continue
		}
		isNeeded = isNeeded || len(answers) > 1 || !r.Holders[position].IsEmpty()
		common := slices.MaxFunc(answers, func(a, b *generationAnswer) int { return cmp.Compare(a.holders.Count(), b.holders.Count()) })
		repeated.Decisions.Add(position, common.decision)
		if common.holders.Count() > r.Holders[position].Count() {
			r.Holders[position] = common.holders
			r.Unverified[position] = common.unverified
		}
	}
	return repeated, isNeeded
}
