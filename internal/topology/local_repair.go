package topology

import (
	"cmp"

	"github.com/tinmoor/coset/internal/errcode"
)

// GetLocalRepairThreshold returns the number of a group's servers from which its local repairs hide the payload.
func (c *Config) GetLocalRepairThreshold() int { return cmp.Or(c.LocalRepairThreshold, c.RandomCount) }

// validateLocalRepair allows one threshold below RandomCount, because the transcripts of two would add up. That one needs the
// trunk guarantee, without which a link inside a group can show a whole share in a global repair.
func (c *Config) validateLocalRepair() error {
	threshold, lowThreshold := c.GetLocalRepairThreshold(), c.RandomCount-c.GetTrunkCount()
	switch {
	case c.RandomCount > c.Shape.GroupSize-2:
		return errcode.New(errcode.Config, "groups of %d are too small for %d random symbols", c.Shape.GroupSize, c.RandomCount)
	case threshold != c.RandomCount && threshold != lowThreshold:
		return errcode.New(errcode.Config, "the local repair threshold is %d; expected %d or %d", threshold, c.RandomCount, lowThreshold)
	case threshold != c.RandomCount && !c.TrunkGuarantee:
		return errcode.New(errcode.Config, "the local repair threshold %d needs the trunk guarantee, and so %d groups; there are %d",
			threshold, TrunkGuaranteeGroupCount, len(c.Groups))
	}
	return nil
}
