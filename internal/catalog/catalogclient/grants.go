package catalogclient

import (
	"context"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/grant"
)

// CreateGrant stores a grant that this client has signed.
func (c *Client) CreateGrant(ctx context.Context, signed grant.Signed) error {
	_, err := c.executeMutation(ctx, &catalog.Mutation{CreateGrant: &catalog.CreateGrantRequest{Signed: signed, Certificates: c.credentials.GetCertificates()}})
	return err
}

// RevokeGrant succeeds also if the grant is revoked already.
func (c *Client) RevokeGrant(ctx context.Context, revocation grant.Revocation) error {
	_, err := c.executeMutation(ctx, &catalog.Mutation{RevokeGrant: &revocation})
	return err
}

// AddNames stores name statements that this client has signed.
func (c *Client) AddNames(ctx context.Context, bucket string, names []catalog.SegmentName) error {
	_, err := c.executeMutation(ctx, &catalog.Mutation{AddNames: &catalog.AddNamesRequest{Bucket: bucket, Names: names, Certificates: c.credentials.GetCertificates()}})
	return err
}

// GetEvidence calls catalog.EvidenceEndpoint. It does not verify the result.
func (c *Client) GetEvidence(ctx context.Context, request catalog.EvidenceRequest) (*grant.Evidence, error) {
	return queryVoters(ctx, c, catalog.EvidenceEndpoint, &request, findEqualValue)
}

// GetGrant returns a grant of bucket, or errcode.ErrNotFound.
func (c *Client) GetGrant(ctx context.Context, bucket string, id grant.ID) (*catalog.GrantRecord, error) {
	return queryVoters(ctx, c, catalog.GrantEndpoint, &grant.Revocation{Bucket: bucket, ID: id}, findEqualValue)
}

// ListGrants returns one page of catalog.GrantsEndpoint.
func (c *Client) ListGrants(ctx context.Context, request catalog.ListGrantsRequest) (*catalog.Page[catalog.GrantRecord], error) {
	format := newPageFormat(func(record *catalog.GrantRecord) string { return record.Signed.Grant.ComputeID().String() })
	return queryVoters(ctx, c, catalog.GrantsEndpoint, &request, format.decidePage)
}

// ListRevocations returns the next revocations after sequence.
func (c *Client) ListRevocations(ctx context.Context, sequence uint64) (*catalog.RevocationPage, error) {
	return queryVoters(ctx, c, catalog.RevocationsEndpoint, &sequence, findEqualValue)
}

// ListUnnamedSegments believes one voter, because the caller authenticates each segment, and an omission only denies a read.
func (c *Client) ListUnnamedSegments(ctx context.Context, request catalog.UnnamedRequest) (*catalog.UnnamedPage, error) {
	return queryVoter(ctx, c, catalog.UnnamedEndpoint, &request)
}
