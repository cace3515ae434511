package writestate

import "time"

// Deadline is the one timeout of a write, over all its attempts. Times are those of wait.GetMonotonicTime.
type Deadline struct {
	timeout time.Duration
	// advanceTime is when an attempt last got further than all before it, to furthestLength. Only that justifies
	// another attempt, so attempts that keep failing at one point end.
	advanceTime    time.Duration
	furthestLength int64
	// activityTime is when bytes last moved. It keeps the current attempt alive.
	activityTime time.Duration
}

// NewDeadline returns the Deadline of a write that starts now.
func NewDeadline(timeout, now time.Duration) *Deadline {
	return &Deadline{timeout: timeout, advanceTime: now, activityTime: now}
}

// RecordActivity records that bytes of the write moved at activityTime.
func (d *Deadline) RecordActivity(activityTime time.Duration) {
	d.activityTime = max(d.activityTime, activityTime)
}

// recordLength records that the write rule holds for the first length bytes of the payload.
func (d *Deadline) recordLength(length int64, now time.Duration) {
	if length > d.furthestLength {
		d.furthestLength, d.advanceTime = length, now
	}
}

// Restart gives the next attempt the whole timeout, although it need not get further than the last. That follows a commit of a part of
// the payload, or an attempt that has stored everything at a placement that was replaced meanwhile.
func (d *Deadline) Restart(now time.Duration) {
	d.advanceTime, d.activityTime, d.furthestLength = now, now, 0
}

// ExcludePeriod discounts a wait for which the cluster is not responsible: for the caller's reader, or behind other
// transfers that make progress.
func (d *Deadline) ExcludePeriod(startTime, endTime time.Duration) {
	for _, reference := range []*time.Duration{&d.advanceTime, &d.activityTime} {
		*reference += max(0, endTime-max(startTime, *reference))
	}
}

// GetIdleTime returns how long no bytes have moved.
func (d *Deadline) GetIdleTime(now time.Duration) time.Duration { return now - d.activityTime }

// IsExpired reports whether the current attempt must end.
func (d *Deadline) IsExpired(now time.Duration) bool { return d.GetIdleTime(now) > d.timeout }

// AllowsRetry reports whether another attempt may start.
func (d *Deadline) AllowsRetry(now time.Duration) bool { return now-d.advanceTime <= d.timeout }
