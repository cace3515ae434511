package clusterrules

import (
	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/errcode"
)

// AbandonSegments stores a refusal as the tombstone of each segment that has none. Every registration in an open epoch
// leaves a tombstone, so a registered segment is never affected.
func (t *Rules) AbandonSegments(request *catalog.AbandonRequest) {
	for _, descriptor := range request.Descriptors {
		id, epoch := descriptor.ComputeID(), descriptor.UploadEpoch
		key := schema.MakeTombstoneKey(id, epoch)
		if epoch < t.Cluster.Map.FirstOpenEpoch || epoch > t.Cluster.Map.UploadEpoch || t.LoadRecord(key, new(catalog.MutationResult)) {
			continue
		}
		t.StoreRecord(key, &catalog.MutationResult{Code: errcode.Stale, Message: "the attempt was abandoned before its commit; write again"})
		t.DeclareDead(id, request.Placement)
	}
}
