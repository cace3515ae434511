package readpin

import (
	"context"
	"time"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/gateway/s3error"
	"github.com/tinmoor/coset/internal/wait"
)

const (
	// pinMargin covers the error of GetPosition, 250 ms, and 100 ms between the clocks of the gateways that serve one URL.
	pinMargin = 350 * time.Millisecond
	// maxPinDelay is how long a request waits for a URL from a clock that is ahead. Clients time out after a minute.
	maxPinDelay = 30 * time.Second
	// positionPollInterval is a tenth of the longest time between two commands of the catalog.
	positionPollInterval = 100 * time.Millisecond
	optionalQueryTimeout = 500 * time.Millisecond
	// pinPositionCount entries take about 1 MB.
	pinPositionCount = 8192
)

// getPinTime returns the end of the second in which a URL was signed, so that the URL reads what its signer has just written.
func getPinTime(presignedAt time.Time) time.Time { return presignedAt.Add(time.Second) }

// isBeforeURL reports whether the catalog had reached position at the URL's pin time. Every result of GetPosition is a lower bound,
// and one from after an outage of all voters is too low by its duration. So the highest one counts.
func (c *Checker) isBeforeURL(ctx context.Context, position coset.Position, presignedAt time.Time) (bool, error) {
	known, _ := c.pinPositions.Get(presignedAt.Unix())
	if position <= known {
		return true, nil
	}
	estimate, err := c.catalog.GetPosition(ctx, getPinTime(presignedAt))
	if err != nil {
		return false, err
	}
	c.pinPositions.Add(presignedAt.Unix(), max(known, estimate))
	return position <= estimate, nil
}

// waitForPinTime returns once every change that counts as older than the URL is visible to a lookup.
// Otherwise the URL could read one version, and then a range of its successor.
func (c *Checker) waitForPinTime(ctx context.Context, bucket string, presignedAt time.Time) error {
	deadline := getPinTime(presignedAt).Add(pinMargin)
	if deadline.UnixNano() <= c.appliedUntil.Load() {
		return nil
	}
	if isUnpinned, err := c.isUnpinned(ctx, bucket); isUnpinned || err != nil {
		return err
	}
	if time.Until(deadline) > maxPinDelay {
		return s3error.AccessDenied.Errorf("The presigned URL is not valid yet: its date is %v ahead of the gateway's clock. Correct the signer's clock, or wait.",
			time.Until(presignedAt).Round(time.Second))
	}
	for delay := time.Until(deadline); ; delay = positionPollInterval {
		if err := wait.Sleep(ctx, delay); err != nil {
			return err
		}
		if isApplied, err := c.isAppliedUntil(ctx, deadline); err != nil {
			return err
		} else if isApplied {
			c.appliedUntil.Store(max(c.appliedUntil.Load(), deadline.UnixNano()))
			return nil
		}
	}
}

// isAppliedUntil reports whether the catalog has applied a command from after instant, and so every earlier one.
func (c *Checker) isAppliedUntil(ctx context.Context, instant time.Time) (bool, error) {
	applied, err := c.catalog.GetPosition(ctx, time.Time{})
	if err != nil {
		return false, err
	}
	position, err := c.catalog.GetPosition(ctx, instant)
	return position < applied, err
}
