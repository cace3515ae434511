package topology

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tinmoor/coset/internal/errcode"
)

const staleAuthorityAdvice = "it was signed from an outdated copy of ca/; run 'coset admin fetch-config FILE' and 'coset cluster update-ca FILE'"

// CheckSuccessor returns an error if next would restore a trust that c has withdrawn: a revoked certificate, a retired CA
// or the voters of an earlier lineage. It ignores the revocations of limited keys, which every process merges.
func (c *Config) CheckSuccessor(next *Config) error {
	c, next = c.GetRootConfig(), next.GetRootConfig()
	// A backup or a client may still have a configuration from before format 4, whose successors could drop these lists.
	requiresLists := c.CatalogFormat >= 4
	for _, subject := range slices.Sorted(maps.Keys(c.Revocations)) {
		hasLists := containsAll(next.RevokedKeys[subject], c.RevokedKeys[subject]) && next.HasWithdrawalsOf(c, subject)
		if requiresLists && !hasLists || next.Revocations[subject] < c.Revocations[subject] {
			return errcode.New(errcode.Precondition, "configuration %d drops the revocation of %s that configuration %d has: %s",
				next.Serial, subject, c.Serial, staleAuthorityAdvice)
		}
	}
	if next.Lineage.GetIndex() < c.Lineage.GetIndex() {
		return errcode.New(errcode.Precondition, "configuration %d has an older catalog lineage than configuration %d: it was signed by an earlier release, or %s",
			next.Serial, c.Serial, staleAuthorityAdvice)
	}
	if next.CatalogFormat < c.CatalogFormat {
		return errcode.New(errcode.Precondition, "configuration %d has an older catalog format than configuration %d: it was signed by an earlier release, or %s",
			next.Serial, c.Serial, staleAuthorityAdvice)
	}
	// Authorities lists the newest CA first, so an unknown one after a known one is older.
	isOlder := false
	for _, authority := range next.Authorities {
		isKnown := c.HasAuthority(authority)
		if isOlder && !isKnown {
			return errcode.New(errcode.Precondition, "configuration %d trusts a CA that configuration %d has retired: %s",
				next.Serial, c.Serial, staleAuthorityAdvice)
		}
		isOlder = isKnown
	}
	return nil
}

// CheckConfigChange returns an error if a catalog with this map and the configuration current refuses next. isFromLostHistory means
// that the catalog was restored, and that the lost one has accepted next after changes that this map lacks.
func (m *Map) CheckConfigChange(current, next *Config, isFromLostHistory bool) error {
	if next.Serial <= current.Serial {
		return errcode.New(errcode.Precondition, "the configuration has serial %d, and the cluster already has another with serial %d", next.Serial, current.Serial)
	}
	if next.ClusterID != current.ClusterID || next.Shape != current.Shape || next.Dimension != current.Dimension || next.RandomCount != current.RandomCount {
		return errcode.New(errcode.Invalid, "the cluster ID and the code parameters cannot change")
	}
	for _, group := range current.Groups {
		kept := next.FindGroup(group.ID)
		switch {
		case kept != nil && kept.Zone != group.Zone:
			return errcode.New(errcode.Invalid, "group %s cannot change from zone %d to zone %d", group.ID, group.Zone, kept.Zone)
		case kept != nil || isFromLostHistory:
		case slices.ContainsFunc(m.Placements, func(placement Placement) bool { return placement.HasGroup(group.ID) }):
			return errcode.New(errcode.Precondition, "group %s is still in a placement; drain it before it is removed", group.ID)
		case slices.ContainsFunc(m.Voters, func(voter ServerID) bool { return voter.Group == group.ID }):
			return errcode.New(errcode.Precondition, "group %s still has a catalog voter; drain it and wait until the voter is replaced", group.ID)
		case m.Arbiters.HasGroup(group.ID):
			return errcode.New(errcode.Precondition, "group %s still counts for a cold start of the catalog; drain it and wait until the drain ends", group.ID)
		}
	}
	if isFromLostHistory && m.HasFormat6() {
		return current.CheckSuccessor(next)
	}
	return cmp.Or(m.checkSpareAddresses(current, next), current.CheckSuccessor(next))
}

// HasAuthority reports whether c trusts the CA with the given DER certificate.
func (c *Config) HasAuthority(certificate []byte) bool {
	return slices.ContainsFunc(c.Authorities, func(authority []byte) bool { return slices.Equal(authority, certificate) })
}

// HasWithdrawalsOf reports whether c has every withdrawal of a grant of subject that other has.
func (c *Config) HasWithdrawalsOf(other *Config, subject string) bool {
	return containsAll(c.Withdrawals[subject], other.Withdrawals[subject])
}

func containsAll(values, required []uint64) bool {
	return !slices.ContainsFunc(required, func(value uint64) bool { return !slices.Contains(values, value) })
}
