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

// assignOrigin gives a catalog of format 4 its origin, unless it has one.
func (t *transaction) assignOrigin(isUpgrade bool) {
	if t.cluster != nil && t.hasFormat4() && t.cluster.Map.Origin == 0 {
		t.editCluster().Map.Origin = topology.NewCatalogOrigin(t.counters.Time.ToTime(), isUpgrade)
	}
}
