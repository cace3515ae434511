package coset

import (
	"context"
	"iter"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/grant"
	"github.com/tinmoor/coset/internal/grant/owner"
)

type (
	// GrantID identifies a grant within its bucket.
	GrantID = grant.ID
	// GrantActions is a set of what a grant allows. No action includes another.
	GrantActions = grant.Actions
)

// The actions of a grant. GrantRead covers current versions. GrantWrite allows puts, uploads and deletes, but destroys no kept version.
const (
	GrantRead  = grant.Read
	GrantList  = grant.List
	GrantWrite = grant.Write
)

// Grant gives another lab access to part of a bucket.
type Grant struct {
	Bucket string
	// Prefix "A/" covers the keys below A/, "A" also the key A, and neither covers AB. "" covers the bucket.
	Prefix string
	// Recipient is the name in the other lab's certificate.
	Recipient string
	Actions   GrantActions
	// ExpiresAt is at most 10 years ahead, and is rounded down to a second.
	ExpiresAt time.Time
	// TrustsLimitedKeys is required if a limited key without this access to Bucket can certify Recipient. Its holder can then use the grant.
	TrustsLimitedKeys bool
}

// GrantInfo describes a stored grant.
type GrantInfo struct {
	Grant
	ID        GrantID
	Creator   string
	CreatedAt time.Time
	Revoked   bool
	// InForce is also false after the expiry, while Creator is no administrator of the bucket, and after a revocation of Recipient's key.
	InForce bool
}

func (c *Client) getOwner() *owner.Owner {
	return &owner.Owner{Session: c.cluster, Downloader: c.downloader, Timeout: c.engine.Timeout}
}

// CreateGrant signs and stores a grant. It needs the bucket's admin grant. For GrantRead it first reads one row of each segment
// below the prefix that release 0.4.0 has written.
func (c *Client) CreateGrant(ctx context.Context, given Grant) (GrantID, error) {
	unsigned := grant.Grant{Bucket: given.Bucket, Prefix: given.Prefix, Recipient: given.Recipient, Actions: given.Actions, ExpiresAt: given.ExpiresAt.Unix()}
	unsigned.TrustsLimitedKeys = given.TrustsLimitedKeys
	if err := catalog.ValidateGrant(&unsigned); err != nil {
		return GrantID{}, err
	}
	if lifetime := time.Until(unsigned.GetExpiry()); lifetime <= 0 || lifetime > grant.MaxLifetime {
		return GrantID{}, errcode.New(errcode.Invalid, "the grant expires at %s; expected a time within the next 10 years", unsigned.GetExpiry().Format(time.RFC3339))
	}
	if given.Actions&GrantRead != 0 {
		if err := c.getOwner().NameSegments(ctx, given.Bucket, given.Prefix); err != nil {
			return GrantID{}, err
		}
	}
	// The map brings the newest signed configuration, whose revocations the grant counts.
	if err := runCatalog(ctx, c, func(ctx context.Context, _ struct{}) error { _, err := c.cluster.Catalog.RefreshMap(ctx); return err }, struct{}{}); err != nil {
		return GrantID{}, err
	}
	if err := unsigned.CheckRecipientKeys(c.cluster.Credentials.GetConfig()); err != nil {
		return GrantID{}, err
	}
	signed := grant.Sign(c.cluster.Credentials, unsigned)
	return signed.Grant.ComputeID(), runCatalog(ctx, c, c.cluster.Catalog.CreateGrant, signed)
}

// RevokeGrant returns nil once the grant works nowhere, also on open connections, and no restore of the catalog can bring it back.
// It needs the bucket's admin grant, and may be repeated.
func (c *Client) RevokeGrant(ctx context.Context, bucket string, id GrantID) error {
	return c.getOwner().RevokeGrant(ctx, bucket, id)
}

// ListGrants yields the grants of bucket in order of ID, until a day after their expiry. Any lab but an administrator gets only its own.
func (c *Client) ListGrants(ctx context.Context, bucket string) iter.Seq2[GrantInfo, error] {
	return func(yield func(GrantInfo, error) bool) {
		var err error
		request := catalog.ListGrantsRequest{Bucket: bucket}
		for page := (&catalog.Page[catalog.GrantRecord]{IsTruncated: true}); err == nil && page.IsTruncated; request.StartAfter = page.NextStartAfter {
			if page, err = callCatalog(ctx, c, c.cluster.Catalog.ListGrants, request); err != nil {
				break
			}
			for _, record := range page.Items {
				if !yield(newGrantInfo(&record), nil) {
					return
				}
			}
		}
		if err != nil {
			yield(GrantInfo{}, err)
		}
	}
}

func newGrantInfo(record *catalog.GrantRecord) GrantInfo {
	stored := &record.Signed.Grant
	return GrantInfo{
		Grant: Grant{
			Bucket: stored.Bucket, Prefix: stored.Prefix, Recipient: stored.Recipient, Actions: stored.Actions, ExpiresAt: stored.GetExpiry(),
			TrustsLimitedKeys: stored.TrustsLimitedKeys,
		},
		ID: stored.ComputeID(), Creator: record.Creator, CreatedAt: record.CreatedAt.ToTime(), Revoked: record.RevocationSequence != 0, InForce: record.IsInForce,
	}
}

// findWriteScope returns the scope of a grant that lets this client write key, or zero if its certificate does.
func (c *Client) findWriteScope(ctx context.Context, bucket, key string) (segment.Scope, error) {
	if c.cluster.Credentials.GetSelf().CanWrite(bucket) {
		return segment.Scope{}, nil
	}
	evidence, grantErr := callCatalog(ctx, c, c.cluster.Catalog.GetEvidence,
		catalog.EvidenceRequest{Recipient: c.cluster.Credentials.GetSelf().Name, Bucket: bucket, Key: key})
	if grantErr == nil {
		return segment.ComputeScope(evidence.Signed.Grant.Prefix), nil
	} else if code := errcode.GetCode(grantErr); code != errcode.Permission && code != errcode.Precondition {
		return segment.Scope{}, grantErr
	}
	// The operator may have published a certificate with the grant. If the catalog cannot tell, the refusal stands.
	renewalContext, cancel := context.WithTimeout(ctx, min(c.engine.Timeout, 2*time.Second))
	defer cancel()
	_ = c.cluster.Catalog.RenewCertificate(renewalContext)
	self := c.cluster.Credentials.GetSelf()
	err := self.RequireGrant(self.CanWrite(bucket), "write", bucket)
	if err != nil && errcode.GetCode(grantErr) == errcode.Permission {
		err = errcode.New(errcode.Permission, "%v (%v)", err, grantErr) // The voters have recorded this denial.
	} else if err != nil {
		c.cluster.Catalog.ReportDenial(ctx, catalog.Access{Action: catalog.AuditWrite, Bucket: bucket, Key: key})
	}
	return segment.Scope{}, err
}
