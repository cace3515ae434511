package catalogclient

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/errcode"
)

// lookupOutcome is what voters must agree on.
type lookupOutcome struct {
	code   errcode.Code
	digest catalog.VersionDigest
}

// Lookup returns the current version of a key, linearizably. It fails with errcode.ErrNotFound or
// errcode.ErrBucketNotFound. Resolve the segments' placements with GetPlacement.
//
// It asks a quorum of voters directly, which takes one round trip and needs no leader. If that decides nothing, it
// falls back to ReadIndex. Either way two voters must agree, so one lying follower cannot decide the result.
func (c *Client) Lookup(ctx context.Context, bucket, key string) (*catalog.Version, error) {
	return c.LookupVersion(ctx, catalog.LookupRequest{Bucket: bucket, Key: key})
}

// LookupVersion is Lookup for any version and selection of parts. A delete marker gives a DeleteMarkerError.
// The lookup of a version by its ID always uses ReadIndex, because its expiry is a tick, which has no conflict keys.
func (c *Client) LookupVersion(ctx context.Context, request catalog.LookupRequest) (*catalog.Version, error) {
	bucket, key := request.Bucket, request.Key
	if err := cmp.Or(catalog.ValidateBucketName(bucket), catalog.ValidateKey(key)); err != nil {
		return nil, err
	}
	request.Purpose |= catalog.WithWriteDuration | catalog.WithKeyHistory | catalog.WithSources
	// The CA signs the end of an upgrade only when every voter runs the new release.
	if c.credentials.GetConfig().HasCatalogFormat6() || c.GetCachedMap().HasFormat6() {
		request.Purpose |= catalog.WithFileTime
	}
	version, err := c.findVersion(c.startQuery(ctx), &request)
	switch code := errcode.GetCode(err); {
	case code == errcode.NotFound || code == errcode.BucketNotFound:
		return nil, catalog.NewVersionLookupError(code, bucket, key, request.Version)
	case err == nil && version.IsDeleteMarker:
		return nil, errcode.New(errcode.NotFound, "%w", &catalog.DeleteMarkerError{Bucket: bucket, Key: key, Marker: version.VersionSummary})
	default:
		return version, err
	}
}

func (c *Client) findVersion(ctx context.Context, request *catalog.LookupRequest) (*catalog.Version, error) {
	if request.Version != nil {
		return c.queryVersion(ctx, request)
	}
	stamped := catalog.StampedLookupRequest{Bucket: request.Bucket, Key: request.Key, Parts: request.Parts, Purpose: request.Purpose}
	var lookup *leaderlessLookup
	var version *catalog.Version
	var code errcode.Code
	var isDecided bool
	for lookup == nil || !isDecided && lookup.needsRepetition() {
		if err := c.gate.WaitForQuorum(ctx); err != nil {
			return nil, addContextError(ctx, err)
		}
		lookup = &leaderlessLookup{client: c, request: stamped}
		version, code, isDecided = lookup.run(ctx)
		if !isDecided && lookup.needsRepetition() {
			lateContext, cancel := context.WithTimeout(ctx, leaderlessTimeout)
			version, code, isDecided = lookup.waitForLateDecision(lateContext)
			cancel()
		}
	}
	if !isDecided {
		// Overloaded voters refuse the fallback, but still answer the requests that they have. The first decision counts.
		queryContext, cancel := context.WithCancel(context.WithValue(ctx, preferredVotersKey{}, lookup.listKnownVoters(lookup.namedVoters)))
		var lateDecision sync.WaitGroup
		lateDecision.Go(func() {
			if version, code, isDecided = lookup.waitForLateDecision(queryContext); isDecided {
				cancel()
			}
		})
		queried, err := c.queryVersion(queryContext, request)
		cancel()
		if lateDecision.Wait(); !isDecided {
			return queried, err
		}
	}
	if code != errcode.OK {
		return nil, catalog.NewLookupError(code, request.Bucket, request.Key)
	}
	return version, nil
}

// queryVersion is the lookup with ReadIndex.
func (c *Client) queryVersion(ctx context.Context, request *catalog.LookupRequest) (*catalog.Version, error) {
	return queryVoters(ctx, c, catalog.LookupEndpoint, request, func(versions []*catalog.Version) *catalog.Version {
		return findEqualValue(slices.DeleteFunc(versions, func(version *catalog.Version) bool { return !request.IsAnsweredBy(version) }))
	})
}
