package topology

import "cmp"

const (
	// OrdinaryFileBytes is the size of a large genome file.
	OrdinaryFileBytes = 2_000_000_000
	// A small disk is nearly full only with less than 1/nearlyFullDivisor of its size left for shares.
	nearlyFullDivisor = 20
)

// ComputeSpareBytes returns what a disk of totalBytes has left of availableBytes after its share of an ordinary file. The result
// is negative if the disk is nearly full, and 0 only if totalBytes is 0, which means unknown.
func (c *Config) ComputeSpareBytes(availableBytes, totalBytes int64) int64 {
	if totalBytes <= 0 {
		return 0
	}
	return cmp.Or(availableBytes-min(OrdinaryFileBytes/int64(c.Dimension-c.RandomCount), totalBytes/nearlyFullDivisor), 1)
}
