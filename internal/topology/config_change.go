package topology

import (
	"maps"
	"slices"

	"github.com/tinmoor/coset/internal/errcode"
)

const staleAuthorityAdvice = "it was signed from an outdated copy of ca/; run 'coset admin fetch-config FILE' and 'coset cluster update-ca FILE'"

// CheckSuccessor returns an error if next would restore a trust that c has withdrawn: a revoked certificate, a retired CA
// or the voters of an earlier lineage.
func (c *Config) CheckSuccessor(next *Config) error {
	for _, subject := range slices.Sorted(maps.Keys(c.Revocations)) {
		if next.Revocations[subject] < c.Revocations[subject] {
			return errcode.New(errcode.Precondition, "configuration %d drops the revocation of %s that configuration %d has: %s",
				next.Serial, subject, c.Serial, staleAuthorityAdvice)
		}
	}
	if next.Lineage.GetIndex() < c.Lineage.GetIndex() {
		return errcode.New(errcode.Precondition, "configuration %d has an older catalog lineage than configuration %d: it was signed by an earlier release, or %s",
			next.Serial, c.Serial, staleAuthorityAdvice)
	}
	if next.GetCatalogFormat() < c.GetCatalogFormat() {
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

// HasAuthority reports whether c trusts the CA with the given DER certificate.
func (c *Config) HasAuthority(certificate []byte) bool {
	return slices.ContainsFunc(c.Authorities, func(authority []byte) bool { return slices.Equal(authority, certificate) })
}
