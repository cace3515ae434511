package audit

import (
	"cmp"
	"maps"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tinmoor/coset/internal/topology"
)

// searchAdversary greedily builds an adversary of the payload with the given numbers of servers and
// trunks. Each step adds what teaches it the most about a stripe in transcripts or, in a tie, what
// gives it the most exposure.
func searchAdversary(config *topology.Config, forms *stripeForms, transcripts []*transcript, name string, serverCount, trunkCount int) *adversary {
	servers, trunks := map[topology.ServerID]bool{}, map[trunk]bool{}
	for _, t := range transcripts {
		for _, v := range t.vectors {
			servers[v.sender], servers[v.receiver] = true, true
			if v.sender.Group != v.receiver.Group {
				trunks[trunk{min(v.sender.Group, v.receiver.Group), max(v.sender.Group, v.receiver.Group)}] = true
			}
		}
	}
	best := &adversary{name: name}
	for len(best.servers) < serverCount || len(best.trunks) < trunkCount {
		var candidates []*adversary
		for _, server := range slices.SortedFunc(maps.Keys(servers), topology.ServerID.Compare) {
			if len(best.servers) < serverCount && !slices.Contains(best.servers, server) {
				candidates = append(candidates, &adversary{name: name, servers: append(slices.Clip(best.servers), server), trunks: best.trunks})
			}
		}
		for _, t := range slices.SortedFunc(maps.Keys(trunks), func(a, b trunk) int { return slices.Compare(a[:], b[:]) }) {
			if len(best.trunks) < trunkCount && !slices.Contains(best.trunks, t) {
				candidates = append(candidates, &adversary{name: name, servers: best.servers, trunks: append(slices.Clip(best.trunks), t)})
			}
		}
		best = selectStrongest(config, forms, transcripts, candidates)
	}
	return best
}

func selectStrongest(config *topology.Config, forms *stripeForms, transcripts []*transcript, candidates []*adversary) *adversary {
	type score struct {
		candidate             *adversary
		learnedRank, exposure int
	}
	scores := make([]score, len(candidates))
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for i, candidate := range candidates {
		workers.Go(func() error {
			l, exposure := observeAll(config, candidate, transcripts)
			learnedRank, _ := forms.measureLeakage(l.combinations)
			scores[i] = score{candidate, learnedRank, exposure}
			return nil
		})
	}
	_ = workers.Wait() // The workers return no error.
	return slices.MaxFunc(scores, func(a, b score) int { return cmp.Or(a.learnedRank-b.learnedRank, a.exposure-b.exposure) }).candidate
}
