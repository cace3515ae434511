package catalog

import (
	"github.com/tinmoor/coset/internal/transport"
)

const (
	// AuditCapacity is the number of records that the audit log keeps at least.
	AuditCapacity = 100_000_000
	// AuditWarningCount is the number of unexported records from which doctor warns.
	AuditWarningCount = AuditCapacity / 2
)

// AuditAction names what an audit record's caller did.
type AuditAction string

// The audited actions. A request that was denied is recorded as AuditDenied.
const (
	AuditRead                AuditAction = "read"
	AuditWrite               AuditAction = "write"
	AuditRewrite             AuditAction = "rewrite"
	AuditDelete              AuditAction = "delete"
	AuditCreateUpload        AuditAction = "create-upload"
	AuditAbortUpload         AuditAction = "abort-upload"
	AuditCreateBucket        AuditAction = "create-bucket"
	AuditDeleteBucket        AuditAction = "delete-bucket"
	AuditApplyConfig         AuditAction = "apply-config"
	AuditSetGroupState       AuditAction = "set-group-state"
	AuditSetRepairLimits     AuditAction = "set-repair-limits"
	AuditSetQuota            AuditAction = "set-quota"
	AuditBackup              AuditAction = "backup"
	AuditRestore             AuditAction = "restore"
	AuditRecoverCatalog      AuditAction = "recover-catalog"
	AuditReleaseLostShares   AuditAction = "release-lost-shares"
	AuditAcceptLostCommits   AuditAction = "accept-lost-commits"
	AuditPublishCertificates AuditAction = "publish-certificates"
	AuditSetGrants           AuditAction = "set-grants"
	AuditRevoke              AuditAction = "revoke"
	AuditConfirmExport       AuditAction = "confirm-export"
	AuditStat                AuditAction = "stat"
	AuditList                AuditAction = "list"
	AuditDenied              AuditAction = "denied"
	AuditConfigureBucket     AuditAction = "configure-bucket"
	AuditDeleteVersion       AuditAction = "delete-version"
	AuditExpireVersion       AuditAction = "expire-version"
	AuditUndelete            AuditAction = "undelete"
	AuditPurge               AuditAction = "purge"
	AuditConfirmErasure      AuditAction = "confirm-erasure"
	AuditConfirmDestroyed    AuditAction = "confirm-destroyed"
	AuditRequestScrub        AuditAction = "request-scrub"
	AuditRequestRenewal      AuditAction = "request-renewal"
	AuditChangeHolder        AuditAction = "change-holder"
	AuditCreateGrant         AuditAction = "create-grant"
	AuditRevokeGrant         AuditAction = "revoke-grant"
	AuditSetTags             AuditAction = "set-tags"
	AuditSetFileTime         AuditAction = "set-file-time"
	AuditExpire              AuditAction = "expire"
	AuditSetLock             AuditAction = "set-lock"
	AuditWithdraw            AuditAction = "withdraw"
	// AuditAdminister is only the detail of a denial: an action or a query for the cluster's administrators or servers.
	AuditAdminister AuditAction = "administer"
)

// AuditActions lists every action.
var AuditActions = []AuditAction{
	AuditRead, AuditWrite, AuditRewrite, AuditDelete, AuditCreateUpload, AuditAbortUpload, AuditCreateBucket, AuditDeleteBucket,
	AuditApplyConfig, AuditSetGroupState, AuditSetRepairLimits, AuditSetQuota, AuditBackup, AuditRestore, AuditReleaseLostShares, AuditPublishCertificates,
	AuditStat, AuditList, AuditDenied, AuditConfigureBucket, AuditDeleteVersion, AuditExpireVersion, AuditUndelete, AuditPurge,
	AuditConfirmErasure, AuditConfirmDestroyed, AuditSetGrants, AuditRevoke, AuditConfirmExport, AuditAcceptLostCommits, AuditRecoverCatalog, AuditRequestScrub,
	AuditChangeHolder, AuditRequestRenewal, AuditSetTags, AuditSetFileTime, AuditExpire,
	AuditCreateGrant, AuditRevokeGrant, AuditSetLock, AuditWithdraw,
}

// AuditRecord is one entry of the audit log.
type AuditRecord struct {
	_        struct{} `cbor:",toarray"`
	Sequence uint64
	Time     Timestamp
	// Caller is a result of FormatCaller.
	Caller string
	Action AuditAction
	Bucket string
	Key    string
	// Detail is the version ID of an action on a version, the action that was denied, or the parameters of another.
	Detail string
}

// AuditQuery selects audit records. An empty field matches every record.
type AuditQuery struct {
	AfterSequence uint64
	Since         Timestamp
	Caller        string
	Action        AuditAction
	Bucket        string
	KeyPrefix     string
	Person        string `cbor:",omitempty"`
}

// AuditPage holds the matching records among the next MaxSegmentBatchSize. It may be empty and truncated.
type AuditPage struct {
	Records           []AuditRecord
	IsTruncated       bool
	NextAfterSequence uint64
}

// AuditBackupSnapshot is how a voter reports that the backup with the record's Time has its snapshot. The log omits it.
const AuditBackupSnapshot AuditAction = "backup-snapshot"

// DenialEndpoint adds a request that the caller has refused by itself, for lack of a grant, to the audit log.
var DenialEndpoint = newEndpoint[Access, Empty](0x253, transport.Interactive)

// Access is what the audit log records of a denied request.
type Access struct {
	Action AuditAction
	Bucket string
	Key    string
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
	case m.ExtendUpload != nil:
		return Access{AuditWrite, m.ExtendUpload.Extent.Record.Descriptor.Bucket, m.ExtendUpload.Key}
	case m.RecordPartSource != nil:
		return Access{AuditWrite, m.RecordPartSource.Upload.Bucket, m.RecordPartSource.Upload.Key}
	case m.RenewStream != nil:
		return Access{AuditWrite, m.RenewStream.Bucket, m.RenewStream.Key}
	case m.CompleteUpload != nil:
		return Access{AuditWrite, m.CompleteUpload.Upload.Bucket, m.CompleteUpload.Upload.Key}
	case m.AbortUpload != nil:
		return Access{AuditAbortUpload, m.AbortUpload.Bucket, m.AbortUpload.Key}
	case m.Delete != nil && len(m.Delete.Targets) > 0:
		return Access{AuditDelete, m.Delete.Bucket, m.Delete.Targets[0].Key}
	case m.Delete != nil:
		return Access{Action: AuditDelete, Bucket: m.Delete.Bucket}
	case m.ConfirmVersions != nil && len(m.ConfirmVersions.Versions) > 0:
		return Access{AuditWrite, m.ConfirmVersions.Bucket, m.ConfirmVersions.Versions[0].Key}
	case m.SetTags != nil:
		return Access{AuditSetTags, m.SetTags.Bucket, m.SetTags.Key}
	case m.Undelete != nil:
		return Access{AuditUndelete, m.Undelete.Bucket, m.Undelete.Key}
	case m.Purge != nil:
		return Access{AuditPurge, m.Purge.Bucket, m.Purge.Key}
	case m.SetFileTime != nil:
		return Access{AuditSetFileTime, m.SetFileTime.Bucket, m.SetFileTime.Key}
	case m.SetLock != nil:
		return Access{AuditSetLock, m.SetLock.Bucket, m.SetLock.Key}
	case m.ConfirmErasure != nil:
		return Access{Action: AuditConfirmErasure, Bucket: m.ConfirmErasure.Bucket}
	case m.CreateBucket != nil:
		return Access{Action: AuditCreateBucket, Bucket: m.CreateBucket.Name}
	case m.DeleteBucket != nil:
		return Access{Action: AuditDeleteBucket, Bucket: m.DeleteBucket.Name}
	case m.ConfigureBucket != nil:
		return Access{Action: AuditConfigureBucket, Bucket: m.ConfigureBucket.Name}
	case m.CreateGrant != nil:
		return Access{AuditCreateGrant, m.CreateGrant.Signed.Grant.Bucket, m.CreateGrant.Signed.Grant.Prefix}
	case m.AddNames != nil:
		return Access{Action: AuditCreateGrant, Bucket: m.AddNames.Bucket}
	case m.RevokeGrant != nil:
		return Access{Action: AuditRevokeGrant, Bucket: m.RevokeGrant.Bucket}
	case m.ExtendRetention != nil:
		return Access{Action: AuditRead, Bucket: m.ExtendRetention.Head.Descriptor.Bucket}
	default:
		return Access{Action: AuditAdminister}
	}
}
