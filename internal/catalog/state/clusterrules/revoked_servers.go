package clusterrules

import (
	"slices"

	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/topology"
)

// A revoked server keeps taking shares from clients with an older configuration, but nobody can read them. The catalog does
// not know a server's certificate, so one with a revocation counts only while its group reports it as up.

func getRevocation(config *topology.Config, server topology.ServerID) uint64 {
	return config.Revocations[new(identity.NewServerPeer(server, 0)).GetSubject()]
}

func (t *Rules) mayBeRevoked(server topology.ServerID) bool {
	return !t.Cluster.Map.GetServer(server).Up && getRevocation(t.Config, t.Cluster.Map.GetHolder(server)) != 0
}

// markRevokedServers marks the servers down whose certificates next revokes.
func (t *Rules) markRevokedServers(next *topology.Config) {
	for _, server := range t.Config.ListServers() {
		if holder := t.Cluster.Map.GetHolder(server); getRevocation(next, holder) != getRevocation(t.Config, holder) {
			group := t.EditCluster().Map.FindGroup(server.Group)
			group.Servers = slices.Clone(group.Servers)
			group.Servers[server.Slot].Up = false
		}
	}
}
