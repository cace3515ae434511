package state

import (
	"slices"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
)

// ListReducedObjects filters a page of ListObjects. It ends the page early once it has read catalog.MaxSegmentBatchSize segments.
func (v *View) ListReducedObjects(request *catalog.ListRequest, fullDimension int) (*catalog.ListResponse, error) {
	page, err := v.ListObjects(request)
	if err != nil {
		return nil, err
	}
	if !slices.ContainsFunc(v.getCluster().Map.Placements, func(placement topology.Placement) bool {
		return v.GetPlacementTotals(placement.ID).CountReducedSegments(fullDimension) > 0
	}) {
		return new(catalog.ListResponse), nil
	}
	response, segmentCount := &catalog.ListResponse{IsTruncated: page.IsTruncated, NextStartAfter: page.NextStartAfter}, 0
	for _, object := range page.Objects {
		version, err := v.GetVersion(request.Bucket, object.Key)
		if err != nil {
			return nil, err
		}
		segments := append(version.Parts, version.Head)
		if slices.ContainsFunc(segments, func(record catalog.SegmentRecord) bool { return record.Descriptor.Dimension < fullDimension }) {
			response.Objects = append(response.Objects, object)
		}
		if segmentCount += len(segments); segmentCount >= catalog.MaxSegmentBatchSize {
			response.IsTruncated, response.NextStartAfter = true, object.Key
			break
		}
	}
	return response, nil
}

// checkReplacement returns the reason why object cannot replace previous, which may be nil. The object of a rewrite takes over
// the charges and the modification time, so that neither a quota nor a synchronization sees a change.
//
// The catalog cannot compare contents, so in a write-once or versioned bucket only an administrator's claim of a rewrite counts.
func (t *transaction) checkReplacement(bucket *bucketRecord, key string, previous, object *objectRecord, condition catalog.Condition) error {
	err := checkCondition(bucket, key, previous, condition)
	if !isRewrite(condition) {
		return err
	}
	switch code, denial := errcode.GetCode(err), checkDestruction(bucket, t.request.IsBucketAdministrator, "a rewrite"); {
	case code != errcode.OK && code != errcode.WriteOnce:
		return err
	case denial != nil:
		return denial
	case object.Size != previous.Size:
		return errcode.New(errcode.Invalid, "the rewrite of key %q has %d bytes; expected %d", key, object.Size, previous.Size)
	}
	object.Charges, object.ModifiedAt = previous.Charges, previous.ModifiedAt
	object.IsVersioned, object.RestoredAt = previous.IsVersioned, previous.RestoredAt
	return nil
}

func isRewrite(condition catalog.Condition) bool {
	return condition.IsRewrite && condition.IfMatch != nil
}
