package grantaccess

import (
	"slices"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state/queries"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/grant"
	"github.com/tinmoor/coset/internal/identity"
)

// Need is what a request lacks in its caller's certificate, and a prefix grant may supply.
type Need struct {
	Bucket     string
	Permission identity.Permission
	// Check returns nil if the caller's grants allow the request.
	Check func(*Decision) error
}

// FindNeed returns nil if peer's certificate decides the request. So it does for every kind of request that is not listed here.
// request need not be valid.
func FindNeed(peer *identity.Peer, request any) *Need {
	if peer.Kind != identity.Client {
		return nil
	}
	switch request := request.(type) {
	case *catalog.StampedLookupRequest:
		if !peer.CanRead(request.Bucket) {
			return findLookupNeed(peer, &catalog.LookupRequest{Bucket: request.Bucket, Key: request.Key, Purpose: request.Purpose})
		}
	case *catalog.LookupRequest:
		return findLookupNeed(peer, request)
	case *catalog.Mutation:
		return findMutationNeed(peer, request)
	case *catalog.ListRequest:
		if !peer.CanList(request.Bucket) && request.Validate() == nil {
			return &Need{request.Bucket, identity.List, func(d *Decision) error { return d.checkListing(peer.Name, request, grant.List) }}
		}
	case *catalog.ListUploadsRequest:
		if !peer.CanRead(request.Bucket) && !peer.CanWrite(request.Bucket) && request.Validate() == nil {
			return &Need{request.Bucket, identity.Write, func(d *Decision) error { return d.checkListing(peer.Name, &request.ListRequest, grant.Write) }}
		}
	case *catalog.ListPartsRequest:
		return FindNeed(peer, &request.Upload)
	case *catalog.UploadReference:
		if !peer.CanRead(request.Bucket) && !peer.CanWrite(request.Bucket) && request.Validate() == nil {
			return &Need{request.Bucket, identity.Write, func(d *Decision) error { return d.checkKey(peer.Name, request.Bucket, request.Key, grant.Write) }}
		}
	case *catalog.CORSRequest:
		return FindNeed(peer, (*catalog.BucketReference)(request))
	case *catalog.BucketReference:
		if !peer.CanList(request.Name) && !peer.CanWrite(request.Name) {
			return &Need{request.Name, identity.List, func(d *Decision) error { return d.checkBucket(peer.Name, request.Name, grant.AllActions) }}
		}
	}
	return nil
}

// findLookupNeed also lets a writer without any other permission ask for the summary of a key, unless another lab has written it.
func findLookupNeed(peer *identity.Peer, request *catalog.LookupRequest) *Need {
	bucket, key := request.Bucket, request.Key
	if catalog.ValidateKey(key) != nil {
		return nil
	}
	if request.Purpose.GetKind() != catalog.LookupForSummary {
		if peer.CanRead(bucket) {
			return nil
		}
		return &Need{bucket, identity.Read, func(d *Decision) error {
			if err := d.checkKey(peer.Name, bucket, key, grant.Read); err != nil {
				return err
			}
			return d.checkSelection(request)
		}}
	}
	if peer.CanList(bucket) {
		return nil
	}
	return &Need{bucket, identity.List, func(d *Decision) error {
		actions, object := grant.Read|grant.List, d.FindObject(bucket, key)
		if object == nil || object.Charges[0].Lab == peer.Name {
			if actions |= grant.Write; peer.CanWrite(bucket) {
				return d.checkSelection(request)
			}
		}
		if err := d.checkKey(peer.Name, bucket, key, actions); err != nil {
			return err
		}
		return d.checkSelection(request)
	}}
}

// checkSelection refuses the lookup of a kept version. A purge marker only tells a writer not to store the key again.
func (d *Decision) checkSelection(request *catalog.LookupRequest) error {
	if request.Version == nil || slices.Contains(queries.PurgeMarkerKinds, *request.Version) {
		return nil
	}
	if object := d.FindObject(request.Bucket, request.Key); object != nil &&
		(catalog.GetTag(object.Head) == *request.Version || *request.Version == catalog.NullVersion && !object.IsVersioned) {
		return nil
	}
	return errcode.New(errcode.Permission, "only the bucket's read grant covers other versions than the current one")
}

func findMutationNeed(peer *identity.Peer, mutation *catalog.Mutation) *Need {
	bucket := mutation.DescribeAccess().Bucket
	if mutation.Abandon != nil && len(mutation.Abandon.Descriptors) > 0 {
		bucket = mutation.Abandon.Descriptors[0].Bucket
	}
	switch {
	case mutation.CountOperations() != 1:
		return nil
	case mutation.ExtendRetention != nil && !peer.CanRead(bucket):
		return &Need{bucket, identity.Read, func(d *Decision) error {
			_, err := d.findSegmentGrant(peer.Name, bucket, mutation.ExtendRetention.Head.Descriptor.ComputeID())
			return err
		}}
	case mutation.ExtendRetention != nil || peer.CanWrite(bucket) || !mutation.MayUseGrant():
		return nil
	case mutation.Abandon != nil:
		return &Need{bucket, identity.Write, func(d *Decision) error { return d.checkBucket(peer.Name, bucket, grant.Write) }}
	}
	keys := mutation.ListGrantableKeys()
	if len(keys) > catalog.MaxDeleteCount || slices.ContainsFunc(keys, func(key string) bool { return catalog.ValidateKey(key) != nil }) {
		return nil
	}
	return &Need{bucket, identity.Write, func(d *Decision) error {
		for _, key := range keys {
			if err := d.checkKey(peer.Name, bucket, key, grant.Write); err != nil {
				return err
			}
		}
		return nil
	}}
}

// Apply returns the caller for one request whose Check has returned checkErr. Without any grant that is peer, whom the handler refuses.
func (n *Need) Apply(peer *identity.Peer, checkErr error) (*identity.Peer, error) {
	if isNoGrant(checkErr) {
		return peer, nil
	} else if checkErr != nil {
		return nil, checkErr
	}
	extended := *peer
	extended.Grants = peer.Grants.Union(identity.Grants{n.Bucket: n.Permission})
	return &extended, nil
}
