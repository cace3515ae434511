// Package clusterrules applies the commands that change the cluster: its configuration, servers, disks, certificates,
// placements and the segments in them. It changes no bucket or key.
package clusterrules

import (
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/catalog/state/transaction"
	"github.com/tinmoor/coset/internal/topology"
)

// Rules extends a transaction with the rules for the cluster.
type Rules struct {
	transaction.Transaction
	histories map[topology.PlacementID]*schema.PlacementHistory
}
