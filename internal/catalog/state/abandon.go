package state

import (
	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/errcode"
)

// abandonSegments stores a refusal as the tombstone of each segment that has none. Every registration in an open epoch
// leaves a tombstone, so a registered segment is never affected.
func (t *transaction) abandonSegments(request *catalog.AbandonRequest) {
	for _, descriptor := range request.Descriptors {
		id, epoch := descriptor.ComputeID(), descriptor.UploadEpoch
		key := makeTombstoneKey(id, epoch)
		if epoch < t.cluster.Map.FirstOpenEpoch || epoch > t.cluster.Map.UploadEpoch || t.loadRecord(key, new(catalog.MutationResult)) {
			continue
		}
		t.storeRecord(key, &catalog.MutationResult{Code: errcode.Stale, Message: "the attempt was abandoned before its commit; write again"})
		t.declareDead(id, request.Placement)
	}
}
