package planner

import (
	"slices"

	"github.com/tinmoor/coset/internal/repair"
	"github.com/tinmoor/coset/internal/topology"
)

// RetryState is what failed attempts have shown about a batch's participants. No change affects its copies.
type RetryState struct {
	// Variation, unless it is 0, seeds the choice of all roles.
	Variation uint64
	// MismatchCount counts the attempts that have failed their check.
	MismatchCount int
	// Accusations name the holders that contradicted the others or failed. One is not enough: a lying dealer can frame any.
	Accusations FailureCounts
	// WrongHelpers are the last choice as helpers, the most recent last. They remain witnesses.
	WrongHelpers []topology.ServerID
	// Rejecters are the targets that have rejected a job that others accepted.
	Rejecters []topology.ServerID
	// OmitsRelays is that of repair.RoleOptions.
	OmitsRelays bool
}

// RecordMismatch records an attempt that has failed its check. variation is random.
func (r *RetryState) RecordMismatch(mismatch *repair.MismatchError, variation uint64) {
	r.Variation, r.WrongHelpers = variation, slices.Concat(r.WrongHelpers, mismatch.WrongHelpers)
	r.MismatchCount++
	r.Accusations.AddServers(mismatch.WrongHolders...)
}
