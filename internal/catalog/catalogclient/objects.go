package catalogclient

import (
	"context"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
)

// Commit registers a segment and makes it the current version of a key. errcode.ErrStale means that
// the segment's placement, epoch or disks were replaced: the map is refreshed, and the caller must
// write a new segment. A segment that was refused cannot be offered again.
func (c *Client) Commit(ctx context.Context, request catalog.CommitRequest) (*catalog.VersionSummary, error) {
	return c.mutateVersion(ctx, &catalog.Mutation{Commit: &request})
}

// Delete deletes keys atomically and returns one result for each target.
func (c *Client) Delete(ctx context.Context, request catalog.DeleteRequest) ([]catalog.DeleteResult, error) {
	result, err := c.executeMutation(ctx, &catalog.Mutation{Delete: &request})
	if err != nil {
		return nil, err
	}
	if len(result.Deletes) != len(request.Targets) {
		return nil, newLengthError(len(result.Deletes), len(request.Targets))
	}
	results := make([]catalog.DeleteResult, len(result.Deletes))
	for index, outcome := range result.Deletes {
		results[index] = catalog.DeleteResult{Outcome: outcome, Version: result.DeletedVersions[index]}
	}
	return results, nil
}

// RecordPartSource precedes the transfer of a part that is a copy. It needs format 6.
func (c *Client) RecordPartSource(ctx context.Context, request catalog.PartSourceRequest) error {
	_, err := c.executeMutation(ctx, &catalog.Mutation{RecordPartSource: &request})
	if errcode.GetCode(err) == errcode.OutcomeUnknown {
		return errcode.New(errcode.Unavailable, "%v", err) // The request changes no version and no part.
	}
	return err
}

// SetFileTime changes the file time of a current version.
func (c *Client) SetFileTime(ctx context.Context, request catalog.SetFileTimeRequest) error {
	if err := c.RequireFormat6(ctx, "a file time"); err != nil {
		return err
	}
	_, err := c.executeMutation(ctx, &catalog.Mutation{SetFileTime: &request})
	return err
}

// ConfirmVersions returns the state of each version of request.
func (c *Client) ConfirmVersions(ctx context.Context, request catalog.ConfirmVersionsRequest) ([]catalog.SourceState, error) {
	result, err := c.executeMutation(ctx, &catalog.Mutation{ConfirmVersions: &request})
	if errcode.GetCode(err) == errcode.OutcomeUnknown {
		return nil, errcode.New(errcode.Unavailable, "%v", err) // The request changes nothing.
	}
	if err != nil {
		return nil, err
	}
	if len(result.SourceStates) != len(request.Versions) {
		return nil, newLengthError(len(result.SourceStates), len(request.Versions))
	}
	return result.SourceStates, nil
}

// SetTags replaces the tags of a version. Its errors are those of Commit.
func (c *Client) SetTags(ctx context.Context, request catalog.SetTagsRequest) error {
	_, err := c.executeMutation(ctx, &catalog.Mutation{SetTags: &request})
	return err
}

// ExtendRetention keeps a version readable for another Timing.Retention if it has been superseded.
// A reader calls it about every third of that time. It fails with errcode.ErrNotFound once the
// version is dead.
func (c *Client) ExtendRetention(ctx context.Context, version *catalog.Version) error {
	_, err := c.executeMutation(ctx, &catalog.Mutation{ExtendRetention: &catalog.VersionReference{Head: version.Head}})
	return err
}

// GetSegments returns the current placement of each segment, or 0 for one that is not registered.
func (c *Client) GetSegments(ctx context.Context, ids []segment.ID) ([]topology.PlacementID, error) {
	return queryBatch(ctx, c, catalog.SegmentsEndpoint, &ids, len(ids))
}

// CreateBucket creates a bucket, or fails with errcode.ErrExists.
func (c *Client) CreateBucket(ctx context.Context, name string, isWriteOnce bool) error {
	return c.CreateBucketWithSettings(ctx, catalog.CreateBucketRequest{Name: name, IsWriteOnce: isWriteOnce})
}

// CreateBucketWithSettings is CreateBucket for any request.
func (c *Client) CreateBucketWithSettings(ctx context.Context, request catalog.CreateBucketRequest) error {
	_, err := c.executeMutation(ctx, &catalog.Mutation{CreateBucket: &request})
	return err
}

// CheckBucketExists is GetBucket for a caller that only refuses a write early. It believes one voter that the bucket exists.
func (c *Client) CheckBucketExists(ctx context.Context, name string) error {
	call := newCall(c, catalog.BucketHintEndpoint, &catalog.BucketReference{Name: name}, toAnyVoter)
	call.candidates = c.listVotersNearestFirst()
	if exists, err := fetchValue(ctx, call); err != nil || *exists {
		return err
	}
	_, err := c.GetBucket(ctx, name)
	return err
}

// DeleteBucket deletes a bucket and aborts its unfinished uploads. It fails with errcode.ErrNotEmpty
// if the bucket has a key, a kept version or a delete marker.
func (c *Client) DeleteBucket(ctx context.Context, name string) error {
	_, err := c.executeMutation(ctx, &catalog.Mutation{DeleteBucket: &catalog.BucketReference{Name: name}})
	return err
}

// CreateUpload starts a multipart upload. Its errors are those of Commit.
func (c *Client) CreateUpload(ctx context.Context, request catalog.CreateUploadRequest) error {
	_, err := c.executeMutation(ctx, &catalog.Mutation{CreateUpload: &request})
	return err
}

// RegisterPart adds a part to an upload. Its errors are those of Commit, and errcode.ErrUploadNotFound.
func (c *Client) RegisterPart(ctx context.Context, request catalog.RegisterPartRequest) (*catalog.Part, error) {
	result, err := c.executeMutation(ctx, &catalog.Mutation{RegisterPart: &request})
	if err != nil {
		return nil, err
	}
	return &catalog.Part{Segment: request.Part.Record, ModifiedAt: result.Time}, nil
}

// GetUpload returns an unfinished or recently completed upload.
func (c *Client) GetUpload(ctx context.Context, upload catalog.UploadReference) (*catalog.Upload, error) {
	return queryVoters(ctx, c, catalog.UploadEndpoint, &upload, findEqualValue)
}

// CompleteUpload makes an upload the current version of its key. If the upload has already completed
// with the same parts, it returns that version and changes nothing. Its errors are those of
// RegisterPart, and errcode.ErrInvalidPart.
func (c *Client) CompleteUpload(ctx context.Context, request catalog.CompleteUploadRequest) (*catalog.VersionSummary, error) {
	return c.mutateVersion(ctx, &catalog.Mutation{CompleteUpload: &request})
}

// AbortUpload frees an unfinished upload. A completed one yields errcode.ErrUploadNotFound.
func (c *Client) AbortUpload(ctx context.Context, upload catalog.UploadReference) error {
	_, err := c.executeMutation(ctx, &catalog.Mutation{AbortUpload: &upload})
	return err
}

func (c *Client) mutateVersion(ctx context.Context, mutation *catalog.Mutation) (*catalog.VersionSummary, error) {
	result, err := c.executeMutation(ctx, mutation)
	if err != nil {
		return nil, err
	}
	if result.Version == nil {
		return nil, errcode.New(errcode.OutcomeUnknown, "outcome unknown: the catalog's reply has no version")
	}
	return result.Version, nil
}

// AbandonSegments sends an AbandonRequest. The caller must be the segments' writer or a server.
func (c *Client) AbandonSegments(ctx context.Context, request catalog.AbandonRequest) error {
	_, err := c.executeMutation(ctx, &catalog.Mutation{Abandon: &request})
	return err
}

// GetExpiryRules returns those of a bucket. Any grant on it suffices.
func (c *Client) GetExpiryRules(ctx context.Context, bucket string) (*catalog.ExpiryRules, error) {
	return queryVoters(ctx, c, catalog.ExpiryRulesEndpoint, &catalog.BucketReference{Name: bucket}, findEqualValue)
}

// GetCORS returns the CORS rules of a bucket. Any grant on it suffices.
func (c *Client) GetCORS(ctx context.Context, bucket string) (*catalog.CORSConfiguration, error) {
	return queryVoters(ctx, c, catalog.CORSEndpoint, &catalog.CORSRequest{Name: bucket}, findEqualValue)
}

// GetPartPages returns pages of a version, or none once the version's retention has ended.
func (c *Client) GetPartPages(ctx context.Context, request catalog.PartPagesRequest) ([]catalog.PartPage, error) {
	pages, err := queryVoter(ctx, c, catalog.PartPagesEndpoint, &request)
	if err != nil {
		return nil, err
	}
	return *pages, nil
}

// ConfigureBucket changes the settings of a bucket. The caller must administer it.
func (c *Client) ConfigureBucket(ctx context.Context, request catalog.ConfigureBucketRequest) error {
	_, err := c.executeMutation(ctx, &catalog.Mutation{ConfigureBucket: &request})
	return err
}

// Undelete makes a kept version current, and returns it.
func (c *Client) Undelete(ctx context.Context, request catalog.UndeleteRequest) (*catalog.VersionSummary, error) {
	return c.mutateVersion(ctx, &catalog.Mutation{Undelete: &request})
}
