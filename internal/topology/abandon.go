package topology

import "time"

// minAbandonTimeout keeps a short retention from ending the uploads of slow clients.
const minAbandonTimeout = 15 * time.Second

// GetAbandonTimeout returns how long an upload may be silent, or complete and unregistered, before servers discard it.
// It is half the retention, which leaves the other half for the erasure.
func (t Timing) GetAbandonTimeout() time.Duration { return max(t.Retention/2, minAbandonTimeout) }
