package grant

import (
	"slices"

	"github.com/tinmoor/coset/internal/topology"
)

// A revocation is stored once, for all but fewer than the lowest dimension of the share indexes, every server of that index has it.
// The other servers cannot serve a read, even together with a lying leader. A restored leader asks one server of each of so many
// indexes that RandomCount+1 of them have every stored revocation. With 75 indexes these are 38 and 50, which have 13 in common.

// GetStoringIndexCount returns the number of share indexes whose servers must all store a revocation.
func GetStoringIndexCount(config *topology.Config) int {
	return config.CountShares() - slices.Min(config.ListDimensions()) + 2
}

// GetSurveyIndexCount returns the number of share indexes from which a restored leader collects revocations.
func GetSurveyIndexCount(config *topology.Config) int {
	return min(config.CountShares(), config.CountShares()-GetStoringIndexCount(config)+config.RandomCount+1)
}

// ListServersByIndex returns the servers of config for each share index.
func ListServersByIndex(config *topology.Config) [][]topology.ServerID {
	servers := make([][]topology.ServerID, config.CountShares())
	for _, server := range config.ListServers() {
		index, _ := config.GetShareIndex(server)
		servers[index] = append(servers[index], server)
	}
	return servers
}
