package service

import (
	"context"

	"github.com/cockroachdb/pebble/v2"
)

// checkBootstrap calls Options.CheckBootstrap if the catalog has no state once the commands of earlier terms are applied.
func (c *controller) checkBootstrap(ctx context.Context) error {
	s := c.service
	if s.options.CheckBootstrap == nil {
		return nil
	}
	if err := s.host.ReadLinearizable(ctx, func(pebble.Reader) error { return nil }); err != nil || s.machine.GetSummary() != nil {
		return err
	}
	return s.options.CheckBootstrap(ctx)
}
