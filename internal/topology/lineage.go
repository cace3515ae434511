package topology

import (
	"fmt"
	"slices"

	"github.com/tinmoor/coset/internal/errcode"
)

const (
	// RecoveryIndexStep divides the catalog's log indexes into ranges, one for each recovery or restore. No log fills one.
	RecoveryIndexStep = 1 << 40
	// MaxRecoveryCount keeps the indexes below 2^63.
	MaxRecoveryCount = 1<<23 - 1
	// InitialCatalogID is the ID of the catalog that a new cluster bootstraps.
	InitialCatalogID = 1
	// MaxVoterCount bounds the voters of a lineage.
	MaxVoterCount = 32
)

// Lineage says which catalog is the cluster's, and who its voters are. It is immutable.
type Lineage struct {
	// CatalogID is drawn by each recovery and restore.
	CatalogID uint64 `json:"catalog_id,string"`
	// Index is the log index of the membership. It orders lineages by recovery count, and then by membership.
	Index uint64 `json:"index,string"`
	// Voters is sorted.
	Voters []ServerID `json:"voters"`
}

// NewLineage returns a lineage with a sorted copy of voters.
func NewLineage(catalogID, index uint64, voters []ServerID) *Lineage {
	return &Lineage{CatalogID: catalogID, Index: index, Voters: slices.SortedFunc(slices.Values(voters), ServerID.Compare)}
}

// CountRecoveries returns the number of recoveries and restores before a log index.
func CountRecoveries(index uint64) uint64 { return index / RecoveryIndexStep }

// GetIndex returns Index, or 0 for nil.
func (l *Lineage) GetIndex() uint64 {
	if l == nil {
		return 0
	}
	return l.Index
}

// HasVoter reports whether server is a voter.
func (l *Lineage) HasVoter(server ServerID) bool { return slices.Contains(l.Voters, server) }

// IsEqual reports whether both lineages are the same.
func (l *Lineage) IsEqual(other *Lineage) bool {
	return l.CatalogID == other.CatalogID && l.Index == other.Index && slices.Equal(l.Voters, other.Voters)
}

// IsRecovery reports whether the voters are still those that a recovery or restore named. It is false for nil.
func (l *Lineage) IsRecovery() bool { return l != nil && l.Index%RecoveryIndexStep == 0 }

// ConflictsWith reports whether two catalogs claim one position. It is false if either lineage is nil. A recovery that
// was interrupted does not conflict with one that has gone on to change its voters.
func (l *Lineage) ConflictsWith(other *Lineage) bool {
	return l != nil && other != nil && CountRecoveries(l.Index) == CountRecoveries(other.Index) && l.IsRecovery() == other.IsRecovery() &&
		(l.CatalogID != other.CatalogID || l.Index == other.Index && !l.IsEqual(other))
}

// Validate checks the ranges of the fields and the order of the voters.
func (l *Lineage) Validate() error {
	isValid := l.CatalogID != 0 && l.Index != 0 && CountRecoveries(l.Index) <= MaxRecoveryCount && len(l.Voters) > 0 && len(l.Voters) <= MaxVoterCount
	for index := 1; index < len(l.Voters); index++ {
		isValid = isValid && l.Voters[index-1].Compare(l.Voters[index]) < 0
	}
	if !isValid {
		return errcode.New(errcode.Invalid, "a lineage needs a catalog ID, an index, and 1 to %d distinct voters in ascending order", MaxVoterCount)
	}
	return nil
}

func (l *Lineage) String() string {
	return fmt.Sprintf("recovery %d, entry %d, voters %v", CountRecoveries(l.Index), l.Index%RecoveryIndexStep, l.Voters)
}

// CountLineageQuorum returns the size of a quorum if every group is an arbiter, as in a new cluster.
func (c *Config) CountLineageQuorum() int {
	return CountArbiterQuorum(len(c.Groups), c.Shape.GroupSize)
}
