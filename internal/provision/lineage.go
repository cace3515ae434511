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
	// CatalogFormat is the format that the servers read. It is 0 in the files of earlier releases.
	CatalogFormat int `json:"catalog_format"`
}

// SetLineage makes the lineage of file the one from which verification starts, and raises the catalog format to that of file.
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
	if file.CatalogFormat > topology.LatestCatalogFormat {
		return errcode.New(errcode.Config, "the lineage has catalog format %d, and this release signs up to format %d", file.CatalogFormat, topology.LatestCatalogFormat)
	}
	config := i.editConfig()
	config.Lineage, config.CatalogFormat = &file.Lineage, max(config.CatalogFormat, file.CatalogFormat)
	return nil
}

// SetMinDimension sets the lowest dimension of new segments.
func (i *Issuer) SetMinDimension(dimension int) error {
	if dimensions := i.config.ListDimensions(); !slices.Contains(dimensions, dimension) {
		return errcode.New(errcode.Invalid, "dimension %d is not one of %v", dimension, dimensions)
	}
	i.editConfig().MinDimension = dimension
	return nil
}
