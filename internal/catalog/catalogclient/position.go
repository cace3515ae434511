package catalogclient

import (
	"context"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
)

// promptSampleDuration is the longest query whose answer counts as given at its start.
const promptSampleDuration = 250 * time.Millisecond

// Timeline converts this process's times to catalog positions. It uses only durations, so no wall clocks need to agree.
type Timeline struct {
	sample catalog.PositionSample
	// The leader has taken sample between sentAt and receivedAt.
	sentAt, receivedAt time.Time
}

// GetAppliedPosition returns a position that has been applied, and that covers every change acknowledged before GetTimeline.
func (t *Timeline) GetAppliedPosition() catalog.Position { return t.sample.Applied }

// GetEarliestPosition returns a position that is below every change proposed after instant.
func (t *Timeline) GetEarliestPosition(instant time.Time) catalog.Position {
	return min(t.sample.Applied, t.sample.Now.Add(instant.Sub(t.receivedAt)))
}

// EstimatePosition is GetEarliestPosition for a time that is at most promptSampleDuration after instant. Unless the query was
// slower than that, the result covers every change acknowledged before instant.
func (t *Timeline) EstimatePosition(instant time.Time) catalog.Position {
	return t.GetEarliestPosition(instant.Add(min(t.receivedAt.Sub(t.sentAt), promptSampleDuration)))
}

// RequireFormat6 is that of the map, which it refreshes before it refuses.
func (c *Client) RequireFormat6(ctx context.Context, feature string) error {
	clusterMap, err := c.GetMap(ctx)
	if err == nil && !clusterMap.HasFormat6() {
		clusterMap, err = c.RefreshMap(ctx)
	}
	if err != nil {
		return err
	}
	return clusterMap.RequireFormat6(feature)
}

// GetTimeline asks the leader. It repeats a slow query once, because that may have waited for an election.
func (c *Client) GetTimeline(ctx context.Context) (*Timeline, error) {
	for isRepeated := false; ; isRepeated = true {
		sentAt := time.Now()
		sample, err := fetchValue(ctx, newCall(c, catalog.PositionEndpoint, new(catalog.Empty), toLeader))
		if err != nil {
			return nil, err
		}
		c.storeTicket(sample.Ticket)
		if receivedAt := time.Now(); isRepeated || receivedAt.Sub(sentAt) <= promptSampleDuration {
			return &Timeline{*sample, sentAt, receivedAt}, nil
		}
	}
}

type pendingLimitsKey struct{}

// pendingLimits has its limits and err once done is closed.
type pendingLimits struct {
	limits catalog.ChangeLimits
	err    error
	done   chan struct{}
}

// WithChangeLimits returns a context whose mutations have the catalog.ChangeLimits of the two times. The query of their
// positions runs in the background, at most until ctx ends.
func (c *Client) WithChangeLimits(ctx context.Context, unchangedSince, unpurgedSince time.Time) context.Context {
	pending := &pendingLimits{done: make(chan struct{})}
	go func() {
		defer close(pending.done)
		var timeline *Timeline
		if timeline, pending.err = c.GetTimeline(ctx); pending.err == nil {
			pending.limits = catalog.ChangeLimits{
				UnchangedSince: max(1, timeline.EstimatePosition(unchangedSince)), UnpurgedSince: timeline.GetEarliestPosition(unpurgedSince),
			}
		}
	}()
	return context.WithValue(ctx, pendingLimitsKey{}, pending)
}

// attachChangeLimits waits for the limits of WithChangeLimits, if ctx has any.
func attachChangeLimits(ctx context.Context, mutation *catalog.Mutation) error {
	pending, hasLimits := ctx.Value(pendingLimitsKey{}).(*pendingLimits)
	if !hasLimits || !mutation.AcceptsChangeLimits() {
		return nil
	}
	select {
	case <-pending.done:
		mutation.Limits = pending.limits
		return pending.err
	case <-ctx.Done():
		return addContextError(ctx, newUnreachableError(nil))
	}
}
