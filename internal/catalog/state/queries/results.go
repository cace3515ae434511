package queries

import (
	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
)

// GetResult returns the stored result of a mutation of caller.
func (v *View) GetResult(caller string, reference *catalog.ResultReference) *catalog.StoredResult {
	key := schema.MakeResultKey(caller, reference.RequestID)
	if descriptor := reference.Descriptor; descriptor != nil {
		key = schema.MakeTombstoneKey(descriptor.ComputeID(), descriptor.UploadEpoch)
	}
	stored := new(catalog.StoredResult)
	v.LoadRecord(key, &stored.Result)
	return stored
}
