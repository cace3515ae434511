package catalog

import (
	"cmp"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
)

func requireWriter(peer *identity.Peer, bucket string) error {
	return peer.RequireGrant(peer.CanWrite(bucket), "write", bucket)
}

// RequireCopier returns errcode.ErrPermission unless peer may write the head of a copy, which can name any segment of bucket.
func RequireCopier(peer *identity.Peer, bucket string) error {
	return cmp.Or(requireWriter(peer, bucket), peer.RequireGrant(peer.CanRead(bucket), "read", bucket))
}

func requireBucketAdministrator(peer *identity.Peer, bucket string) error {
	return peer.RequireGrant(peer.CanAdminister(bucket), "admin", bucket)
}

// Authorize returns errcode.ErrPermission unless peer may request the mutation, which must have
// passed Validate. The state machine also checks what depends on the map or the bucket's settings.
func (m *Mutation) Authorize(peer *identity.Peer) error {
	if m.SetsLocks() {
		if err := requireBucketAdministrator(peer, m.DescribeAccess().Bucket); err != nil {
			return err
		}
	}
	written := m.GetWrittenSegment()
	if m.ExtendUpload != nil {
		written = &m.ExtendUpload.Extent
	}
	if written != nil {
		descriptor := &written.Record.Descriptor
		if descriptor.Writer != peer.Name {
			return errcode.New(errcode.Permission, "%s cannot register a segment of the writer %.80q", peer.GetSubject(), descriptor.Writer)
		}
		if descriptor.IsCopy {
			return RequireCopier(peer, descriptor.Bucket)
		}
		return requireWriter(peer, descriptor.Bucket)
	}
	switch {
	case m.Delete != nil:
		return requireWriter(peer, m.Delete.Bucket)
	case m.Purge != nil:
		return m.Purge.Authorize(peer)
	case m.AbortUpload != nil, m.RenewStream != nil, m.Undelete != nil, m.ConfirmErasure != nil, m.SetTags != nil, m.SetFileTime != nil,
		m.ConfirmVersions != nil:
		return requireWriter(peer, m.DescribeAccess().Bucket)
	case m.RecordPartSource != nil:
		return requireWriter(peer, m.RecordPartSource.Upload.Bucket)
	case m.AddNames != nil:
		return RequireCopier(peer, m.AddNames.Bucket)
	case m.CreateBucket != nil, m.DeleteBucket != nil, m.ConfigureBucket != nil, m.CreateGrant != nil, m.RevokeGrant != nil, m.SetLock != nil:
		return requireBucketAdministrator(peer, m.DescribeAccess().Bucket)
	case m.ExtendRetention != nil:
		bucket := m.ExtendRetention.Head.Descriptor.Bucket
		return peer.RequireGrant(peer.CanRead(bucket), "read", bucket)
	case m.Abandon != nil:
		return m.Abandon.authorize(peer)
	case m.Move != nil, m.RecordReads != nil, m.StartRenewalBatch != nil, m.DecideGenerations != nil:
		return peer.RequireServer()
	case m.ConfirmCertificate != nil && m.ConfirmCertificate.Subject == peer.GetSubject():
		return nil
	case m.ApplyConfig != nil, m.PublishCertificates != nil, m.SetGroupState != nil, m.SetRepairLimits != nil, m.SetQuota != nil,
		m.ConfirmDisksDestroyed != nil, m.ConfirmAuditExport != nil, m.RecordScrubRequest != nil, m.RequestRenewal != nil:
		return peer.RequireOperator()
	default:
		return peer.RequireAdministrator()
	}
}
