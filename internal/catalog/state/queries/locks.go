package queries

import (
	"github.com/tinmoor/coset/internal/catalog/objectlock"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
)

// ListDueLockEnds returns the earliest of those that are due at now, up to limit.
func (v *View) ListDueLockEnds(now objectlock.Time, limit int) (ends []schema.LockEnd) {
	for _, end := range ScanRecords[schema.LockEnd](v, schema.MakeKey(schema.TableLockEnd), schema.MakeKey(schema.TableLockEnd, uint64(now)+1)) {
		if ends = append(ends, *end); len(ends) == limit {
			break
		}
	}
	return ends
}
