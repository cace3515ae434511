package backup

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tinmoor/coset/internal/client/session"
	"github.com/tinmoor/coset/internal/share/shareapi"
	"github.com/tinmoor/coset/internal/share/survey"
	"github.com/tinmoor/coset/internal/topology"
)

// serverProbeTimeout is the time after which a silent server counts as down.
const serverProbeTimeout = 3 * time.Second

// findLiveServers returns the servers that answer, without the catalog. It also gives cluster the newest signed
// configuration that any of them has, so that a removed group is left out.
func findLiveServers(ctx context.Context, cluster *session.Session) map[topology.ServerID]bool {
	for {
		config, isLive := cluster.Credentials.GetConfig(), map[topology.ServerID]bool{}
		var probes sync.WaitGroup
		var mutex sync.Mutex
		for _, server := range config.ListServers() {
			probes.Go(func() {
				result := survey.ProbeServers(ctx, cluster.Transport, config, []topology.ServerID{server}, &shareapi.ProbeRequest{}, serverProbeTimeout)
				if result.Answered.IsEmpty() {
					return
				}
				fetchContext, cancel := context.WithTimeout(ctx, serverProbeTimeout)
				defer cancel()
				// A server without a map fails the call after it has passed on its configuration.
				_, _ = cluster.Catalog.FetchMapFrom(fetchContext, server)
				mutex.Lock()
				defer mutex.Unlock()
				isLive[server] = true
			})
		}
		probes.Wait()
		if cluster.Credentials.GetConfig().Serial == config.Serial {
			return isLive
		}
	}
}

// selectVoters returns topology.VotersPerZone servers of each zone: live ones where there are any, then in different
// groups, then of the highest slots, because the lowest coordinate their groups.
func selectVoters(config *topology.Config, isLive map[topology.ServerID]bool) (voters []topology.ServerID) {
	for zone := range config.Shape.ZoneCount {
		var candidates []topology.ServerID
		for slot := config.Shape.GroupSize - 1; slot >= 0; slot-- {
			for _, group := range config.ListZoneGroups(zone) {
				candidates = append(candidates, topology.ServerID{Group: group, Slot: uint8(slot)})
			}
		}
		getPenalty := func(server topology.ServerID) (penalty int) {
			if !isLive[server] {
				penalty += 2
			}
			if slices.ContainsFunc(voters, func(voter topology.ServerID) bool { return voter.Group == server.Group }) {
				penalty++
			}
			return penalty
		}
		for range topology.VotersPerZone {
			best := slices.MinFunc(candidates, func(a, b topology.ServerID) int { return getPenalty(a) - getPenalty(b) })
			voters, candidates = append(voters, best), slices.DeleteFunc(candidates, func(server topology.ServerID) bool { return server == best })
		}
	}
	return voters
}
