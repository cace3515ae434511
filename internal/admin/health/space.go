package health

import (
	"slices"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
)

var errNearlyFull = errcode.New(errcode.NoSpace, "too many servers are so full that only small files fit; delete objects or add a group")

// checkWritable is clusterMap.CheckWritable that also fails if an ordinary file does not fit. A server counts as full
// in the map only for some seconds after a refusal, because smaller writes may still succeed. With errNearlyFull, it sets IsNearlyFull.
func (r *Report) checkWritable(config *topology.Config, clusterMap *topology.Map) error {
	if err := clusterMap.CheckWritable(config); err != nil {
		return err
	}
	adjusted := *clusterMap
	adjusted.Groups = nil
	for _, group := range clusterMap.Groups {
		group.Servers = slices.Clone(group.Servers)
		adjusted.Groups = append(adjusted.Groups, group)
	}
	var fullServers []*ServerReport
	for server := range r.AllServers() {
		if group := adjusted.FindGroup(server.ID.Group); group != nil && int(server.ID.Slot) < len(group.Servers) &&
			config.ComputeSpareBytes(server.FreeBytes-server.ReservedBytes, server.TotalBytes) < 0 {
			group.Servers[server.ID.Slot].Full, fullServers = true, append(fullServers, server)
		}
	}
	if adjusted.CheckWritable(config) != nil {
		for _, server := range fullServers {
			server.IsNearlyFull = true
		}
		return errNearlyFull
	}
	return nil
}
