package commands

import "github.com/tinmoor/coset/internal/catalog"

// Result is the result of a command.
type Result struct {
	catalog.MutationResult
	// HasBacklog means that a tick, or the end of locks, left due work for the next one.
	HasBacklog bool
	// KeepsBackedUpVersions means that the request was executed now, and has removed no current version that a backup may have.
	KeepsBackedUpVersions bool
	// MayHaveLoggedLockedVersion means that the request may have added a change of a version with a lock to the lock log.
	MayHaveLoggedLockedVersion bool
}
