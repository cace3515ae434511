// Package objectrules applies the commands that change buckets, keys, versions and uploads.
package objectrules

import "github.com/tinmoor/coset/internal/catalog/state/clusterrules"

// Rules extends a transaction with the rules for objects. They register and release segments through clusterrules.
type Rules struct {
	clusterrules.Rules
	// isPurging makes retired segments die at the next tick.
	isPurging bool
}
