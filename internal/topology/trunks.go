package topology

import "github.com/tinmoor/coset/internal/errcode"

// GetTrunkCount returns the number of trunks that the trunk guarantee covers, each in place of one of RandomCount servers.
func (c *Config) GetTrunkCount() int { return c.RandomCount / 2 }

// CountGroupsWithoutLargestZone returns the number of groups that remain after the loss of any one zone, and the zone
// whose loss leaves that few.
func (c *Config) CountGroupsWithoutLargestZone() (groupCount, largestZone int) {
	for zone := range c.Shape.ZoneCount {
		if len(c.ListZoneGroups(zone)) > len(c.ListZoneGroups(largestZone)) {
			largestZone = zone
		}
	}
	return len(c.Groups) - len(c.ListZoneGroups(largestZone)), largestZone
}

// ValidateTrunkLayout checks that a cluster with the trunk guarantee can run a global repair while any one zone is down.
// Some dealers must be behind none of the observed trunks. A trunk exposes two groups with helpers or targets, of which
// each live zone has at most two, or one other group.
//
// It is not part of Validate, because a signed configuration with fewer groups stays usable.
func (c *Config) ValidateTrunkLayout() error {
	requiredCount := c.Shape.ZoneCount - 1 + c.GetTrunkCount() + 1
	if groupCount, zone := c.CountGroupsWithoutLargestZone(); c.TrunkGuarantee && groupCount < requiredCount {
		return errcode.New(errcode.Config, "only %d of the %d groups are outside zone %d; with the trunk guarantee, repair needs %d while "+
			"that zone is down; put more groups in the other zones", groupCount, len(c.Groups), zone, requiredCount)
	}
	return nil
}
