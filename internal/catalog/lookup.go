package catalog

import (
	"cmp"
	"context"
	"crypto/sha256"
	"slices"

	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/wait"
)

// maxConfirmationCount is the number of voters that one attempt asks through ReadIndex for two equal answers.
const maxConfirmationCount = 3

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
	var backoff wait.Backoff
	for {
		version, code, isDecided, err := c.attemptLookup(ctx, &request)
		switch {
		case err != nil:
			return nil, err
		case isDecided && code != errcode.OK:
			return nil, NewVersionLookupError(code, bucket, key, request.Version)
		case isDecided && version.IsDeleteMarker:
			return nil, errcode.New(errcode.NotFound, "%w", &DeleteMarkerError{bucket, key, version.VersionSummary})
		case isDecided:
			return version, nil
		}
		if wait.Sleep(ctx, backoff.GetNextDelay(maxRetryDelay)) != nil {
			return nil, addContextError(ctx, errcode.New(errcode.Unavailable, "the catalog's voters give different answers for key %q", key))
		}
	}
}

func (c *Client) attemptLookup(ctx context.Context, request *LookupRequest) (_ *Version, _ errcode.Code, isDecided bool, _ error) {
	if request.Version == nil {
		stamped := StampedLookupRequest{Bucket: request.Bucket, Key: request.Key, Parts: request.Parts, Purpose: request.Purpose}
		if version, code, isDecided := (&leaderlessLookup{client: c, request: stamped}).run(ctx); isDecided {
			return version, code, true, nil
		}
	}
	return c.lookUpByReadIndex(ctx, request)
}

// lookUpByReadIndex asks one voter after another until two agree. Honest answers differ only around a write to the key.
func (c *Client) lookUpByReadIndex(ctx context.Context, request *LookupRequest) (_ *Version, _ errcode.Code, isDecided bool, _ error) {
	call := newCall(c, LookupEndpoint, request, toAnyVoter)
	var outcomes []lookupOutcome
	for range maxConfirmationCount {
		version, err := fetchValue(ctx, call)
		outcome := lookupOutcome{code: errcode.GetCode(err)}
		if err == nil {
			outcome.digest = version.ComputeDigest()
		} else if outcome.code != errcode.NotFound && outcome.code != errcode.BucketNotFound {
			return nil, outcome.code, false, err
		}
		if slices.Contains(outcomes, outcome) {
			return version, outcome.code, true, nil
		}
		outcomes = append(outcomes, outcome)
	}
	return nil, errcode.Unavailable, false, nil
}
