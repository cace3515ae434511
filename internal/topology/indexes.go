package topology

import "github.com/tinmoor/coset/internal/coding/mrlrc"

// GetShareIndexes returns the share indexes of those of servers that exist.
func (c *Config) GetShareIndexes(servers []ServerID) (indexes mrlrc.ShareSet) {
	for _, server := range servers {
		if index, exists := c.GetShareIndex(server); exists {
			indexes.Add(index)
		}
	}
	return indexes
}
