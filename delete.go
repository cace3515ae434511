package coset

import (
	"context"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/objectlock"
	"github.com/tinmoor/coset/internal/errcode"
)

// DeleteResult is the result of one Deletion.
type DeleteResult struct {
	// Err is nil, ErrNotFound, ErrPrecondition, ErrPermission, ErrLocked or, for a malformed key and for Deletion.MayEndMove, ErrInvalid.
	Err error
	// Info is the delete marker that was added, or what Deletion.Version selected. Otherwise it is zero.
	Info ObjectInfo
}

// Delete deletes key, or returns ErrNotFound. A versioned bucket keeps the version, behind a delete marker.
// Open Objects keep their version; see Object.
func (c *Client) Delete(ctx context.Context, bucket, key string) error {
	results, err := c.DeleteObjects(ctx, bucket, []Deletion{{Key: key}})
	if err != nil {
		return err
	}
	return results[0]
}

// DeleteObjects is DeleteVersions that returns only the error of each deletion.
func (c *Client) DeleteObjects(ctx context.Context, bucket string, deletions []Deletion) ([]error, error) {
	results, err := c.DeleteVersions(ctx, bucket, deletions)
	if err != nil {
		return nil, err
	}
	return convertSlice(results, func(result DeleteResult) error { return result.Err }), nil
}

// DeleteVersions deletes up to MaxPageSize keys or versions in one atomic step. It returns one result per deletion.
func (c *Client) DeleteVersions(ctx context.Context, bucket string, deletions []Deletion) ([]DeleteResult, error) {
	if err := validatePage(bucket, len(deletions)); err != nil {
		return nil, err
	}
	request := catalog.DeleteRequest{Bucket: bucket}
	results := convertSlice(deletions, func(deletion Deletion) DeleteResult {
		err := catalog.ValidateKey(deletion.Key)
		if err == nil {
			c.versions.Remove(bucket, deletion.Key)
			request.Targets = append(request.Targets, catalog.DeleteTarget{
				Key: deletion.Key, IfMatch: toOptionalTag(deletion.IfMatch),
				Version: toVersionSelector(deletion.Version), MarksAbsentKey: deletion.MarkAbsentKey, MayEndMove: deletion.MayEndMove,
				IfTags:             (*catalog.Tag)(deletion.IfTags),
				BypassesGovernance: deletion.BypassGovernance,
			})
		}
		return DeleteResult{Err: err}
	})
	if len(request.Targets) == 0 {
		return results, nil
	}
	outcomes, err := callCatalog(ctx, c, c.cluster.Catalog.Delete, request)
	if err != nil {
		return nil, err
	}
	for index, deletion := range deletions {
		if results[index].Err == nil {
			results[index], outcomes = newDeleteResult(bucket, deletion, outcomes[0]), outcomes[1:]
		}
	}
	return results, nil
}

func newDeleteResult(bucket string, deletion Deletion, outcome catalog.DeleteResult) (result DeleteResult) {
	switch outcome.Outcome {
	case catalog.DeleteKeyNotFound:
		result.Err = catalog.NewVersionLookupError(errcode.NotFound, bucket, deletion.Key, toVersionSelector(deletion.Version))
	case catalog.DeletePreconditionFailed:
		result.Err = errcode.New(errcode.Precondition, "the current version of key %q is not %s", deletion.Key, deletion.IfMatch)
		if deletion.IfTags != nil {
			result.Err = errcode.New(errcode.Precondition, "the current version of key %q or its tags have changed", deletion.Key)
		}
	case catalog.DeleteWouldEndMove:
		result.Err = errcode.New(errcode.Invalid,
			"key %q was just copied onto itself, so this delete may end a move and remove the only copy; to delete the key, repeat the command", deletion.Key)
	case catalog.DeleteDenied:
		if locked := outcome.Version; locked != nil {
			return DeleteResult{Err: objectlock.NewLockedError("its deletion", deletion.Key, locked.ID, locked.Lock)}
		}
		result.Err = errcode.New(errcode.Permission, "bucket %q is versioned; the deletion of a version needs its admin grant", bucket)
	}
	if outcome.Version != nil {
		result.Info = newObjectInfo(bucket, deletion.Key, *outcome.Version)
	}
	return result
}
