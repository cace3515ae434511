package service

import (
	"cmp"
	"context"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/grantaccess"
	"github.com/tinmoor/coset/internal/catalog/state/queries"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/grant"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/topology"
)

func hasAnyGrant(peer *identity.Peer, bucket string) bool {
	return peer.CanList(bucket) || peer.CanWrite(bucket)
}

func isBucketVisible(peer *identity.Peer, bucket string) bool {
	return hasAnyGrant(peer, bucket) || peer.CanOperate()
}

func requireAnyGrant(peer *identity.Peer, bucket string) error {
	return peer.RequireGrant(hasAnyGrant(peer, bucket), "read or write", bucket)
}

func requireReaderOrWriter(peer *identity.Peer, bucket string) error {
	return peer.RequireGrant(peer.CanRead(bucket) || peer.CanWrite(bucket), "read or write", bucket)
}

func requireLister(peer *identity.Peer, bucket string) error {
	return peer.RequireGrant(peer.CanList(bucket), "read or list", bucket)
}

func requireReader(peer *identity.Peer, bucket string) error {
	return peer.RequireGrant(peer.CanRead(bucket), "read", bucket)
}

func requireClient[Request any](peer *identity.Peer, _ *Request) error {
	if peer.IsServer() {
		return errcode.New(errcode.Permission, "%s is not a client", peer.GetSubject())
	}
	return nil
}

func requireServerOrOperator(peer *identity.Peer) error {
	if peer.IsServer() {
		return nil
	}
	return peer.RequireOperator()
}

func requireServerOrAuditor(peer *identity.Peer) error {
	if peer.IsServer() {
		return nil
	}
	return peer.RequireAuditor()
}

func requireGroupMember(peer *identity.Peer, group topology.GroupID) error {
	if !peer.IsServer() || peer.Server.Group != group {
		return errcode.New(errcode.Permission, "%s is not a server of group %s", peer.GetSubject(), group)
	}
	return nil
}

func authorizeLookup(peer *identity.Peer, bucket, key string, purpose catalog.LookupPurpose) error {
	if purpose.GetKind() == catalog.LookupForSummary {
		return cmp.Or(catalog.ValidateBucketName(bucket), catalog.ValidateKey(key), requireLister(peer, bucket))
	}
	return cmp.Or(catalog.ValidateBucketName(bucket), catalog.ValidateKey(key), requireReader(peer, bucket))
}

func authorizeUpload(peer *identity.Peer, upload *catalog.UploadReference) error {
	return cmp.Or(upload.Validate(), requireReaderOrWriter(peer, upload.Bucket))
}

// withGrants gives handler a caller that also has the permission which a prefix grant supplies for that one request.
func withGrants[Request, Value any](s *Service, handler func(context.Context, *identity.Peer, *Request) (*Value, error),
) func(context.Context, *identity.Peer, *Request) (*Value, error) {
	return func(ctx context.Context, peer *identity.Peer, request *Request) (*Value, error) {
		need := grantaccess.FindNeed(peer, request)
		if need == nil {
			return handler(ctx, peer, request)
		}
		peer, err := need.Apply(peer, s.grants.Check(ctx, need.Check))
		if err != nil {
			return nil, err
		}
		return handler(ctx, peer, request)
	}
}

func (s *Service) registerGrants() {
	s.grants = grantaccess.NewVoter(s.ctx, s.host, s.machine, s.checkServing, s.options.Credentials, s.options.Grants)
	registerHandler(s, catalog.EvidenceEndpoint, s.grants.HandleEvidence)
	registerQuery(s, catalog.GrantsEndpoint, requireClient,
		func(view *queries.View, peer *identity.Peer, request *catalog.ListGrantsRequest) (*catalog.Page[catalog.GrantRecord], error) {
			return s.grants.NewDecision(view).ListGrants(peer, request)
		})
	registerQuery(s, catalog.GrantEndpoint,
		func(peer *identity.Peer, request *grant.Revocation) error {
			return requireBucketAdministrator(peer, request.Bucket)
		},
		func(view *queries.View, _ *identity.Peer, request *grant.Revocation) (*catalog.GrantRecord, error) {
			if record := view.FindGrant(request.Bucket, request.ID); record != nil {
				return record, nil
			}
			return nil, catalog.NewUnknownGrantError(request.Bucket, request.ID)
		})
	registerQuery(s, catalog.RevocationsEndpoint, func(peer *identity.Peer, _ *uint64) error { return peer.RequireServer() },
		func(view *queries.View, _ *identity.Peer, sequence *uint64) (*catalog.RevocationPage, error) {
			return view.ListRevocations(*sequence), nil
		})
	registerQuery(s, catalog.UnnamedEndpoint,
		func(peer *identity.Peer, request *catalog.UnnamedRequest) error {
			return requireBucketAdministrator(peer, request.Bucket)
		},
		func(view *queries.View, _ *identity.Peer, request *catalog.UnnamedRequest) (*catalog.UnnamedPage, error) {
			decision := s.grants.NewDecision(view)
			return view.ListUnnamedSegments(request, func(name *grant.Name) bool { return decision.IsNamed(name, request.Bucket) }), nil
		})
}

func requireBucketAdministrator(peer *identity.Peer, bucket string) error {
	return cmp.Or(catalog.ValidateBucketName(bucket), peer.RequireGrant(peer.CanAdminister(bucket), "admin", bucket))
}
