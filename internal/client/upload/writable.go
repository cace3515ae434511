package upload

import (
	"context"
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/client/transfer"
	"github.com/tinmoor/coset/internal/share/shareapi"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/wait"
)

// unwritableLifetime is the time for which a server that has not confirmed CheckWritable is not asked again.
const unwritableLifetime = time.Minute

// correctMap returns a copy of clusterMap that also lists the servers that say themselves that they accept shares. One server
// reports for its whole group, and could otherwise lower the dimension of every new segment. Only mapRefresh may call it.
func (u *Uploader) correctMap(ctx context.Context, clusterMap *topology.Map) *topology.Map {
	corrected, now := *clusterMap, wait.GetMonotonicTime()
	corrected.Groups = slices.Clone(clusterMap.Groups)
	var unlisted []topology.ServerID
	for position := range corrected.Groups {
		group := &corrected.Groups[position]
		group.Servers = slices.Clone(group.Servers)
		for slot, status := range group.Servers {
			server := topology.ServerID{Group: group.ID, Slot: uint8(slot)}
			if status.Up && !status.Full {
				delete(u.unwritableUntil, server)
			} else if now >= u.unwritableUntil[server] {
				unlisted = append(unlisted, server)
			}
		}
	}
	ctx, cancel := context.WithTimeout(ctx, transfer.FrozenTimeout+u.Window.GetEstimate().GetLateDelay())
	defer cancel()
	shareapi.CheckWritable.CallServers(ctx, u.Transport, unlisted, &struct{}{}, func(server topology.ServerID, _ *struct{}, err error) bool {
		if status := &corrected.FindGroup(server.Group).Servers[server.Slot]; err == nil {
			status.Up, status.Full = true, false
		} else {
			u.unwritableUntil[server] = now + unwritableLifetime
		}
		return true
	})
	return &corrected
}
