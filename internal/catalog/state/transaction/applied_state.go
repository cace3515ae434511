package transaction

import (
	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state/queries"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/topology"
)

// AppliedState is the part of the state that stays in memory between commands.
type AppliedState struct {
	// Cluster is nil before the first Initialization. A command that changes it replaces it.
	Cluster         *schema.ClusterRecord
	Config          *topology.Config
	SignedConfig    []byte
	Counters        schema.Counters
	CachedCounters  queries.CounterCache
	HasClockReading bool
	// GrantGeneration is not stored. It rises with every change of the grants or their signers, and with every load.
	GrantGeneration uint64
	// ChangedKeys has the keys that have entered a change log since the state was last published, and an empty key for a log that has ended.
	ChangedKeys []catalog.KeyReference
}
