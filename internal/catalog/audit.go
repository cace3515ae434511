package catalog

import "context"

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
	// AuditAdminister is only the detail of a denial: an action or a query for the cluster's administrators or servers.
	AuditAdminister AuditAction = "administer"
)

// AuditActions lists every action.
var AuditActions = []AuditAction{
	AuditRead, AuditWrite, AuditRewrite, AuditDelete, AuditCreateUpload, AuditAbortUpload, AuditCreateBucket, AuditDeleteBucket,
	AuditApplyConfig, AuditSetGroupState, AuditSetRepairLimits, AuditSetQuota, AuditBackup, AuditRestore, AuditReleaseLostShares, AuditPublishCertificates,
	AuditStat, AuditList, AuditDenied, AuditConfigureBucket, AuditDeleteVersion, AuditExpireVersion, AuditUndelete, AuditPurge,
	AuditConfirmErasure, AuditConfirmDestroyed, AuditSetGrants, AuditRevoke, AuditConfirmExport, AuditAcceptLostCommits, AuditRecoverCatalog, AuditRequestScrub,
}

// AuditRecord is one entry of the audit log.
type AuditRecord struct {
	_        struct{} `cbor:",toarray"`
	Sequence uint64
	Time     Timestamp
	Caller   string
	Action   AuditAction
	Bucket   string
	Key      string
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
}

// AuditPage holds the matching records among the next MaxSegmentBatchSize. It may be empty and truncated.
type AuditPage struct {
	Records           []AuditRecord
	IsTruncated       bool
	NextAfterSequence uint64
}

// ConfirmAuditExport records that the audit log is stored elsewhere up to sequence. It deletes nothing.
func (c *Client) ConfirmAuditExport(ctx context.Context, sequence uint64) error {
	_, err := c.executeMutation(ctx, &Mutation{ConfirmAuditExport: &sequence})
	return err
}

// RecordScrubRequest adds the caller's request for a scrub to the audit log. It does nothing before format 4.
func (c *Client) RecordScrubRequest(ctx context.Context) error {
	if !c.credentials.GetConfig().HasCatalogFormat4() {
		return nil
	}
	_, err := c.executeMutation(ctx, &Mutation{RecordScrubRequest: &Empty{}})
	return err
}

// AuditBackupSnapshot is how a voter reports that the backup with the record's Time has its snapshot. The log omits it.
const AuditBackupSnapshot AuditAction = "backup-snapshot"
