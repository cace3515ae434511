package catalog

import "github.com/tinmoor/coset/internal/topology"

// getVoters returns the servers whose answers count in a confirmed query.
func (c *Client) getVoters() []topology.ServerID {
	if clusterMap := c.GetCachedMap(); clusterMap != nil && len(clusterMap.Voters) > 0 {
		return clusterMap.Voters
	}
	return c.credentials.GetConfig().InitialVoters
}
