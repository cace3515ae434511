package topology

import (
	"fmt"
	"time"

	"github.com/tinmoor/coset/internal/errcode"
)

// CatalogOrigin tells a catalog from another that was bootstrapped for the same cluster. Unlike Lineage.CatalogID, it outlasts every
// recovery and restore. It is 0 before catalog format 4.
//
// It is twice the Unix time in nanoseconds at which the catalog got that format, plus 1 if the catalog existed before.
type CatalogOrigin uint64

// NewCatalogOrigin returns the origin of a catalog that is bootstrapped, or upgraded to format 4, at now.
func NewCatalogOrigin(now time.Time, isUpgrade bool) CatalogOrigin {
	origin := 2 * CatalogOrigin(max(1, now.UnixNano()))
	if isUpgrade {
		origin++
	}
	return origin
}

// PredatesFormat4 reports whether the catalog has existed without an origin, and so may have backups without one.
func (o CatalogOrigin) PredatesFormat4() bool { return o == 0 || o%2 == 1 }

// LackedFormat4At reports whether the catalog was upgraded to format 4 after instant, or not yet.
func (o CatalogOrigin) LackedFormat4At(instant time.Time) bool {
	return o == 0 || o.PredatesFormat4() && instant.UnixNano() < int64(o/2)
}

func (o CatalogOrigin) String() string {
	if o == 0 {
		return "no origin"
	}
	return fmt.Sprint("origin ", time.Unix(0, int64(o/2)).UTC().Format(time.RFC3339Nano))
}

// CheckOrigin refuses the map of another catalog than expected. It accepts a nil map, and any map if expected is 0.
func (m *Map) CheckOrigin(expected CatalogOrigin) error {
	if m != nil && expected != 0 && expected != m.Origin {
		return errcode.New(errcode.Precondition, "the shares belong to the catalog with %s, and the running catalog has %s", expected, m.Origin)
	}
	return nil
}
