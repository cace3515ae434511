package catalog

import (
	"cmp"
	"context"
	"crypto/sha256"
	"slices"

	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/errcode"
)

// VersionDigest is the hash of a Version with the segment records that a lookup has selected.
type VersionDigest = [sha256.Size / 2]byte

// ComputeDigest returns the digest by which voters vouch for the version without sending it.
func (v *Version) ComputeDigest() VersionDigest {
	sum := sha256.Sum256(codec.Marshal(v))
	return VersionDigest(sum[:])
}

// lookupOutcome is what voters must agree on.
type lookupOutcome struct {
	code   errcode.Code
	digest VersionDigest
}

// Lookup returns the current version of a key, linearizably. It fails with errcode.ErrNotFound or
// errcode.ErrBucketNotFound. Resolve the segments' placements with GetPlacement.
//
// It asks a quorum of voters directly, which takes one round trip and needs no leader. If that decides nothing, it
// falls back to ReadIndex. Either way two voters must agree, so one lying follower cannot decide the result.
func (c *Client) Lookup(ctx context.Context, bucket, key string) (*Version, error) {
	return c.LookupVersion(ctx, LookupRequest{Bucket: bucket, Key: key})
}

// LookupVersion is Lookup for any version and selection of parts. A delete marker gives a DeleteMarkerError.
// The lookup of a version by its ID always uses ReadIndex, because its expiry is a tick, which has no conflict keys.
func (c *Client) LookupVersion(ctx context.Context, request LookupRequest) (*Version, error) {
	bucket, key := request.Bucket, request.Key
	if err := cmp.Or(ValidateBucketName(bucket), ValidateKey(key)); err != nil {
		return nil, err
	}
	if c.credentials.GetConfig().HasCatalogFormat4() {
		request.Purpose |= WithWriteDuration
	}
	version, err := c.findVersion(ctx, &request)
	switch code := errcode.GetCode(err); {
	case code == errcode.NotFound || code == errcode.BucketNotFound:
		return nil, NewVersionLookupError(code, bucket, key, request.Version)
	case err == nil && version.IsDeleteMarker:
		return nil, errcode.New(errcode.NotFound, "%w", &DeleteMarkerError{bucket, key, version.VersionSummary})
	default:
		return version, err
	}
}

func (c *Client) findVersion(ctx context.Context, request *LookupRequest) (*Version, error) {
	if request.Version == nil {
		stamped := StampedLookupRequest{Bucket: request.Bucket, Key: request.Key, Parts: request.Parts, Purpose: request.Purpose}
		if version, code, isDecided := (&leaderlessLookup{client: c, request: stamped}).run(ctx); isDecided && code != errcode.OK {
			return nil, NewLookupError(code, request.Bucket, request.Key)
		} else if isDecided {
			return version, nil
		}
	}
	return queryVoters(ctx, c, LookupEndpoint, request, func(versions []*Version) *Version {
		return findEqualValue(slices.DeleteFunc(versions, func(version *Version) bool { return !request.isAnsweredBy(version) }))
	})
}

// isAnsweredBy reports whether version has the requested ID, and that ID is the one of its head segment, which the writer has signed.
func (r *LookupRequest) isAnsweredBy(version *Version) bool {
	switch {
	case r.Version == nil:
		return true
	case *r.Version == NullVersion:
		return !version.IsVersioned
	default:
		hasHead := !version.IsDeleteMarker && r.Purpose.GetKind() != LookupForSummary
		return IsSameVersion(version.ID, *r.Version) && (!hasHead || IsSameVersion(GetTag(version.Head.Descriptor.ComputeID()), *r.Version))
	}
}
