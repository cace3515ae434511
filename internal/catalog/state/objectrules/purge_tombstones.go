package objectrules

import (
	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state/queries"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
)

func (t *Rules) storePurgeTombstone(request *catalog.PurgeRequest) {
	if !t.HasFormat5() {
		return
	}
	prefix := request.Key
	if !request.IsPrefix {
		prefix += queries.KeyTerminator
	}
	t.StoreRecord(schema.MakePurgeTombstoneKey(request.Bucket, prefix), &schema.PurgeTombstone{Position: t.Counters.Position, Time: t.Counters.Time})
	t.Counters.LastPurgePosition = t.Counters.Position
}
