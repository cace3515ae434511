package topology

import "time"

// minAbandonTimeout keeps a short retention from ending the uploads of slow clients.
const minAbandonTimeout = 15 * time.Second

// GetAbandonTimeout returns how long an upload may be silent, or complete and unregistered, before servers discard it.
// It is half the retention, which leaves the other half for the erasure.
func (t Timing) GetAbandonTimeout() time.Duration { return max(t.Retention/2, minAbandonTimeout) }

// GetStreamLifetime returns how long the catalog keeps a stream that is not renewed. That covers an outage of writerTimeout, and
// half an abandon timeout for the intervals to the renewals before and after it. UploadExpiry limits what a writer can ask for.
func (t Timing) GetStreamLifetime(writerTimeout time.Duration) time.Duration {
	abandonTimeout := t.GetAbandonTimeout()
	return max(abandonTimeout, min(writerTimeout, t.UploadExpiry)+abandonTimeout/2)
}
