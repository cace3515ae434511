package topology

import "github.com/tinmoor/coset/internal/errcode"

const (
	// PreviousCatalogFormat is the format of the previous release. A catalog keeps it until the upgrade has ended.
	PreviousCatalogFormat = 5
	// LatestCatalogFormat is the format of new catalogs, and the newest that this release reads.
	LatestCatalogFormat = 6
)

// HasFormat6 reports whether the upgrade has ended, so that no voter of the previous release applies the log. It is false for nil.
func (m *Map) HasFormat6() bool { return m != nil && m.CatalogFormat >= 6 }

// RequireFormat6 returns the refusal of feature, a noun phrase, unless HasFormat6.
func (m *Map) RequireFormat6(feature string) error {
	if m.HasFormat6() {
		return nil
	}
	return errcode.New(errcode.Precondition, "%s needs catalog format 6; end the upgrade first, with 'coset cluster end-upgrade'", feature)
}

// HasCatalogFormat6 reports whether the CA has signed the end of the upgrade. The catalog follows once the configuration is applied,
// so a request to the catalog depends on Map.HasFormat6 instead.
func (c *Config) HasCatalogFormat6() bool { return c.CatalogFormat >= 6 }

// NewLegacyFormatError returns the refusal of subject, which has a catalog format below PreviousCatalogFormat.
func NewLegacyFormatError(subject string) error {
	return errcode.New(errcode.Config, "%s has a format from before the completed upgrade to release 0.5.0; "+
		"convert it with 'coset migrate' (docs/upgrading.md), or run the release that wrote it", subject)
}
