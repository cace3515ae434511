package provision

import (
	"slices"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
)

// LineageFile carries the catalog's lineage from the cluster to the offline CA, as JSON.
type LineageFile struct {
	ClusterID string `json:"cluster_id"`
	topology.Lineage
}

// SetLineage makes the lineage of file the one from which verification starts.
func (i *Issuer) SetLineage(file *LineageFile) error {
	if file.ClusterID != i.config.ClusterID {
		return errcode.New(errcode.Config, "the lineage is of cluster %q, and this CA is that of cluster %q", file.ClusterID, i.config.ClusterID)
	}
	if err := file.Validate(); err != nil {
		return err
	}
	if file.Index < i.config.Lineage.GetIndex() {
		return errcode.New(errcode.Precondition, "the configuration already has a later lineage (%s); fetch it again", i.config.Lineage)
	}
	i.editConfig().Lineage = &file.Lineage
	return nil
}

// EndUpgrade raises the catalog format, so that no server of release 0.5.0 can run once the configuration is applied.
func (i *Issuer) EndUpgrade() error {
	if i.config.CatalogFormat < topology.PreviousCatalogFormat {
		return topology.NewLegacyFormatError("the configuration of this CA")
	}
	if !i.config.HasCatalogFormat6() {
		i.editConfig().CatalogFormat = topology.LatestCatalogFormat
	}
	return nil
}

// SignMigration returns the configuration that Commit will write, with the latest catalog format, and with anchor unless that is nil.
func (i *Issuer) SignMigration(anchor *topology.Lineage) ([]byte, error) {
	if anchor != nil {
		config := i.editConfig()
		config.Lineage, config.CatalogFormat = anchor, topology.LatestCatalogFormat
	}
	if err := i.EndUpgrade(); err != nil || !i.isConfigChanged {
		return i.signed, err
	}
	return i.authority.SignConfig(i.config)
}

// SetMinDimension sets the lowest dimension of new segments.
func (i *Issuer) SetMinDimension(dimension int) error {
	if dimensions := i.config.ListDimensions(); !slices.Contains(dimensions, dimension) {
		return errcode.New(errcode.Invalid, "dimension %d is not one of %v", dimension, dimensions)
	}
	i.editConfig().MinDimension = dimension
	return nil
}
