package state

import (
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
)

// CheckOrigin is that of the catalog's map. Its code is errcode.Invalid, at which a client stops asking other voters.
func (v *View) CheckOrigin(expected topology.CatalogOrigin) error {
	if err := v.getCluster().Map.CheckOrigin(expected); err != nil {
		return errcode.New(errcode.Invalid, "%v", err)
	}
	return nil
}
