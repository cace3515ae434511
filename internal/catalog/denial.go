package catalog

import (
	"context"
	"time"

	"github.com/tinmoor/coset/internal/transport"
)

// denialReportTimeout bounds the delay that a report adds to a refusal.
const denialReportTimeout = time.Second

// DenialEndpoint adds a request that the caller has refused by itself, for lack of a grant, to the audit log.
var DenialEndpoint = newEndpoint[Access, Empty](0x253, transport.Interactive)

// Access is what the audit log records of a denied request.
type Access struct {
	Action AuditAction
	Bucket string
	Key    string
}

// ReportDenial tries to add a request to the audit log that the client will not send, because it lacks the grant.
func (c *Client) ReportDenial(ctx context.Context, access Access) {
	ctx, cancel := context.WithTimeout(ctx, denialReportTimeout)
	defer cancel()
	_, _ = queryVoter(ctx, c, DenialEndpoint, &access) // The refusal stands in any case.
}

// DescribeAccess returns what the mutation attempts. Of several keys it names the first.
func (m *Mutation) DescribeAccess() Access {
	switch {
	case m.Commit != nil:
		return Access{AuditWrite, m.Commit.Head.Record.Descriptor.Bucket, m.Commit.Key}
	case m.CreateUpload != nil:
		return Access{AuditCreateUpload, m.CreateUpload.Metadata.Record.Descriptor.Bucket, m.CreateUpload.Key}
	case m.RegisterPart != nil:
		return Access{AuditWrite, m.RegisterPart.Part.Record.Descriptor.Bucket, m.RegisterPart.Key}
	case m.CompleteUpload != nil:
		return Access{AuditWrite, m.CompleteUpload.Upload.Bucket, m.CompleteUpload.Upload.Key}
	case m.AbortUpload != nil:
		return Access{AuditAbortUpload, m.AbortUpload.Bucket, m.AbortUpload.Key}
	case m.Delete != nil && len(m.Delete.Targets) > 0:
		return Access{AuditDelete, m.Delete.Bucket, m.Delete.Targets[0].Key}
	case m.Delete != nil:
		return Access{Action: AuditDelete, Bucket: m.Delete.Bucket}
	case m.Undelete != nil:
		return Access{AuditUndelete, m.Undelete.Bucket, m.Undelete.Key}
	case m.Purge != nil:
		return Access{AuditPurge, m.Purge.Bucket, m.Purge.Key}
	case m.ConfirmErasure != nil:
		return Access{Action: AuditConfirmErasure, Bucket: m.ConfirmErasure.Bucket}
	case m.CreateBucket != nil:
		return Access{Action: AuditCreateBucket, Bucket: m.CreateBucket.Name}
	case m.DeleteBucket != nil:
		return Access{Action: AuditDeleteBucket, Bucket: m.DeleteBucket.Name}
	case m.ConfigureBucket != nil:
		return Access{Action: AuditConfigureBucket, Bucket: m.ConfigureBucket.Name}
	case m.ExtendRetention != nil:
		return Access{Action: AuditRead, Bucket: m.ExtendRetention.Head.Descriptor.Bucket}
	default:
		return Access{Action: AuditAdminister}
	}
}
