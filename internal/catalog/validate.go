package catalog

import (
	"cmp"
	"reflect"
	"slices"

	"github.com/tinmoor/coset/internal/catalog/keyrenewal"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/topology"
)

// Validate returns errcode.ErrInvalid unless the mutation is well formed and within the limits.
// It checks everything that does not depend on the catalog's state.
func (m *Mutation) Validate(config *topology.Config) error {
	if count := m.CountOperations(); count != 1 {
		return newInvalidError("a mutation has %d operations that this release knows; expected 1", count)
	}
	if err := cmp.Or(m.checkScopes(), m.validateTags(config), m.validateWrittenLock(), m.validateCopySource()); err != nil {
		return err
	}
	if written := m.GetWrittenSegment(); written != nil && written.Record.Descriptor.IsCopy != (m.Commit != nil && m.Commit.Original != nil) {
		return newInvalidError("exactly the head of a copy has the descriptor of one")
	}
	switch {
	case m.Commit != nil:
		return m.Commit.validate(config)
	case m.ExtendUpload != nil:
		return m.ExtendUpload.validate(config)
	case m.RenewStream != nil:
		return m.RenewStream.Validate()
	case m.CreateUpload != nil:
		return cmp.Or(ValidateKey(m.CreateUpload.Key), m.CreateUpload.Metadata.validateWithoutData(config))
	case m.RegisterPart != nil:
		part := &m.RegisterPart.Part
		return cmp.Or(ValidateKey(m.RegisterPart.Key), checkRange("part number", part.Record.PartNumber, 1, MaxPartCount),
			part.validate(config, part.Record.PartNumber))
	case m.CompleteUpload != nil:
		return m.CompleteUpload.validate(config)
	case m.RecordPartSource != nil:
		return m.RecordPartSource.Upload.Validate()
	case m.AbortUpload != nil:
		return m.AbortUpload.Validate()
	case m.SetTags != nil:
		return m.SetTags.validate()
	case m.ConfirmVersions != nil:
		return m.ConfirmVersions.validate()
	case m.Delete != nil:
		return m.Delete.validate()
	case m.CreateBucket != nil:
		return ValidateBucketName(m.CreateBucket.Name)
	case m.DeleteBucket != nil:
		return ValidateBucketName(m.DeleteBucket.Name)
	case m.ConfigureBucket != nil:
		return m.ConfigureBucket.validate()
	case m.Undelete != nil:
		return cmp.Or(ValidateBucketName(m.Undelete.Bucket), ValidateKey(m.Undelete.Key))
	case m.Purge != nil:
		return m.Purge.Validate()
	case m.SetFileTime != nil:
		return cmp.Or(ValidateBucketName(m.SetFileTime.Bucket), ValidateKey(m.SetFileTime.Key))
	case m.SetLock != nil:
		return m.SetLock.validate()
	case m.ConfirmErasure != nil:
		return m.ConfirmErasure.validate()
	case m.CreateGrant != nil:
		return m.CreateGrant.validate()
	case m.RevokeGrant != nil:
		return ValidateBucketName(m.RevokeGrant.Bucket)
	case m.AddNames != nil:
		return m.AddNames.validate()
	case m.Abandon != nil:
		return m.Abandon.validate()
	case m.Move != nil:
		return cmp.Or(CheckBatchSize(len(m.Move.Segments)), checkAcknowledgementCount(config, m.Move.Acknowledgements))
	case m.RequestRenewal != nil:
		return m.RequestRenewal.Validate(config)
	case m.StartRenewalBatch != nil:
		return keyrenewal.CheckBatchLength(len(m.StartRenewalBatch.Segments))
	case m.DecideGenerations != nil:
		return keyrenewal.CheckBatchLength(len(m.DecideGenerations.Segments))
	case m.SetGroupState != nil:
		return checkRange("group state", m.SetGroupState.State, topology.GroupActive, topology.GroupDraining)
	case m.SetRepairLimits != nil:
		return checkRange("repair limit in bytes per second", m.SetRepairLimits.BytesPerSecond, 0, 1<<62)
	case m.SetQuota != nil:
		return cmp.Or(identity.ValidateClientName(m.SetQuota.Lab), checkRange("quota in bytes", m.SetQuota.QuotaBytes, 0, 1<<62))
	case m.ConfirmDisksDestroyed != nil:
		return checkRange("disk count", len(*m.ConfirmDisksDestroyed), 1, MaxListLimit)
	case m.PublishCertificates != nil:
		return validateCertificates(*m.PublishCertificates)
	case m.RecordReads != nil:
		return cmp.Or(validateAuditRecords(*m.RecordReads), checkRange("count of call IDs", len(m.CallIDs), 0, len(*m.RecordReads)))
	default:
		return nil
	}
}

// CountOperations returns the number of pointers that are set.
func (m *Mutation) CountOperations() int {
	count := 0
	fields := reflect.ValueOf(m).Elem()
	for index := range fields.NumField() {
		if field := fields.Field(index); field.Kind() == reflect.Pointer && !field.IsNil() {
			count++
		}
	}
	return count
}

func (w *WrittenSegment) validate(config *topology.Config, expectedPartNumber int) error {
	if w.Record.Descriptor.IsExtent {
		return newInvalidError("an extent is neither a head nor a part")
	}
	return w.validateLimits(config, expectedPartNumber)
}

func (w *WrittenSegment) validateLimits(config *topology.Config, expectedPartNumber int) error {
	record := &w.Record
	if !slices.Contains(config.ListWriteDimensions(), record.Descriptor.Dimension) {
		return newInvalidError("dimension %d is not one of %v", record.Descriptor.Dimension, config.ListWriteDimensions())
	}
	return cmp.Or(
		ValidateBucketName(record.Descriptor.Bucket),
		checkRange("length of the name's proof", len(w.NameProof), 0, segment.NameProofSize),
		checkRange("length of the replacement's proof", len(w.ReplacementProof), 0, segment.NameProofSize),
		checkRange("data length", record.DataLength, 0, MaxDataLength),
		checkRange("trailer length", record.TrailerLength, 0, MaxTrailerLength),
		checkRange("part number", record.PartNumber, expectedPartNumber, expectedPartNumber),
		checkAcknowledgementCount(config, w.Acknowledgements))
}

func (w *WrittenSegment) validateWithoutData(config *topology.Config) error {
	return cmp.Or(w.validate(config, 0), checkRange("data length of a metadata segment", w.Record.DataLength, 0, 0))
}

func (r *CompleteUploadRequest) validate(config *topology.Config) error {
	if bucket := r.Head.Record.Descriptor.Bucket; bucket != r.Upload.Bucket {
		return newInvalidError("the head segment is for bucket %.80q, but the upload is in %.80q", bucket, r.Upload.Bucket)
	}
	for index := 1; index < len(r.Parts); index++ {
		if r.Parts[index].Number <= r.Parts[index-1].Number {
			return newInvalidError("part %d follows part %d; part numbers must ascend", r.Parts[index].Number, r.Parts[index-1].Number)
		}
	}
	headErr := r.Head.validateWithoutData(config)
	if r.Manifest != nil {
		headErr = r.Head.validate(config, 0) // Its data is the manifest's pages.
	}
	return cmp.Or(r.Upload.Validate(), headErr, r.Manifest.validate(), checkRange("part count", len(r.Parts), 1, MaxPartCount))
}

// Validate returns errcode.ErrInvalid unless the bucket name and the key are valid.
func (r *UploadReference) Validate() error {
	return cmp.Or(ValidateBucketName(r.Bucket), ValidateKey(r.Key))
}

func (r *ConfirmVersionsRequest) validate() error {
	for _, named := range r.Versions {
		if err := ValidateKey(named.Key); err != nil {
			return err
		}
	}
	return cmp.Or(ValidateBucketName(r.Bucket), checkRange("version count", len(r.Versions), 1, MaxConfirmedVersionCount))
}

func (r *DeleteRequest) validate() error {
	for _, target := range r.Targets {
		if err := ValidateKey(target.Key); err != nil {
			return err
		}
	}
	return cmp.Or(ValidateBucketName(r.Bucket), checkRange("key count", len(r.Targets), 0, MaxDeleteCount))
}

// Validate returns errcode.ErrInvalid unless the request is within the limits. A Limit above
// MaxListLimit is valid and means MaxListLimit.
func (r *ListRequest) Validate() error {
	longest := max(len(r.Prefix), len(r.Delimiter), len(r.StartAfter))
	return cmp.Or(ValidateBucketName(r.Bucket), checkRange("length of the prefix, delimiter or start key", longest, 0, 2*MaxKeyLength))
}

// validateAuditRecords bounds the records of a voter, so that every page of the audit log fits in a reply.
func validateAuditRecords(records []AuditRecord) error {
	const maxTextLength = MaxKeyLength + MaxPersonLength + 256
	for _, record := range records {
		length := len(record.Caller) + len(record.Bucket) + len(record.Key) + len(record.Detail)
		if err := checkRange("length of an audit record", length, 0, maxTextLength); err != nil {
			return err
		}
	}
	return CheckBatchSize(len(records))
}

// CheckBatchSize returns errcode.ErrInvalid if size exceeds MaxSegmentBatchSize.
func CheckBatchSize(size int) error {
	return checkRange("batch size", size, 0, MaxSegmentBatchSize)
}

func checkAcknowledgementCount(config *topology.Config, acknowledgements []topology.DiskID) error {
	return checkRange("acknowledgement count", len(acknowledgements), config.CountShares(), config.CountShares())
}

func checkRange[Number cmp.Ordered](name string, value, minimum, maximum Number) error {
	if value < minimum || value > maximum {
		return newInvalidError("%s is %v; it must be between %v and %v", name, value, minimum, maximum)
	}
	return nil
}

func newInvalidError(format string, arguments ...any) error {
	return errcode.New(errcode.Invalid, format, arguments...)
}
