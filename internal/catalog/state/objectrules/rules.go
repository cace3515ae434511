// Package objectrules applies the commands that change buckets, keys, versions and uploads.
package objectrules

import (
	"math"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state/clusterrules"
	"github.com/tinmoor/coset/internal/coding/segment"
)

// Rules extends a transaction with the rules for objects. They register and release segments through clusterrules.
type Rules struct {
	clusterrules.Rules
	// isPurging makes retired segments die at the next tick.
	isPurging bool
	// isRewritingLocked is set while a locked version gives way to its rewrite, which has its lock.
	isRewritingLocked bool
	// changedVersions holds the versions for LogChangedVersions.
	changedVersions []changedVersion
	// loggedKeys holds the key of each version that the command has logged, until LogChangedVersions has displaced its files.
	loggedKeys []catalog.KeyReference
	// isMerging is set in a command that merges the lock log into a restored state.
	isMerging bool
	// copySources holds, by head, the source of each version that the command has added as an encoded copy.
	copySources map[segment.ID]*catalog.CopySource
	// unsortedKeys holds the keys into whose history the command has inserted older versions.
	unsortedKeys map[catalog.KeyReference]*unsortedHistory
}

// limitWork returns limit from format 6 on. Before, a command has no such limit, because it must store what a voter of release 0.5.0 stores.
func (t *Rules) limitWork(limit int) int {
	if t.HasFormat6() {
		return limit
	}
	return math.MaxInt
}
