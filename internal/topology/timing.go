package topology

import (
	"cmp"
	"time"
)

// Override returns t with the non-zero durations of overrides.
func (t Timing) Override(overrides Timing) Timing {
	t.GracePeriod = cmp.Or(overrides.GracePeriod, t.GracePeriod)
	t.Retention = cmp.Or(overrides.Retention, t.Retention)
	t.UploadWindow = cmp.Or(overrides.UploadWindow, t.UploadWindow)
	t.UploadExpiry = cmp.Or(overrides.UploadExpiry, t.UploadExpiry)
	t.SweepInterval = cmp.Or(overrides.SweepInterval, t.SweepInterval)
	t.ScrubInterval = cmp.Or(overrides.ScrubInterval, t.ScrubInterval)
	t.RenewalInterval = cmp.Or(overrides.RenewalInterval, t.RenewalInterval)
	return t
}

// GetRenewalInterval returns 0 if key blocks are renewed only on request, which is the default. A schedule keeps lost disks from adding up
// against a key, but a client of release 0.4.0 can fail a read during a round. Set one once all labs have upgraded; see journal/decisions/renewal.md.
func (t Timing) GetRenewalInterval() time.Duration { return max(0, t.RenewalInterval) }
