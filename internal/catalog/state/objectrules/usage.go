package objectrules

import (
	"fmt"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state/queries"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/errcode"
)

func (t *Rules) updateUsage(lab string, update func(*catalog.Usage)) {
	usage := t.GetUsage(lab)
	update(usage)
	t.StoreRecord(schema.MakeNameKey(schema.TableUsage, lab), usage)
}

func (t *Rules) SetQuota(request *catalog.QuotaRequest) {
	t.updateUsage(request.Lab, func(usage *catalog.Usage) { usage.QuotaBytes = request.QuotaBytes })
	t.AppendAudit(catalog.AuditSetQuota, "", "", fmt.Sprintf("lab=%s quota_bytes=%d", request.Lab, request.QuotaBytes))
}

// checkQuota refuses a write that adds one charge and releases others, if the lab's consumption would
// grow beyond its quota.
func (t *Rules) checkQuota(added schema.Charge, released []schema.Charge) error {
	return t.checkQuotaExcluding(0, added, released)
}

// checkQuotaExcluding is checkQuota for a write that is already charged streamBytes, which added replaces.
func (t *Rules) checkQuotaExcluding(streamBytes int64, added schema.Charge, released []schema.Charge) error {
	growth := added.Bytes
	for _, other := range released {
		if other.Lab == added.Lab {
			growth -= other.Bytes
		}
	}
	usage := t.GetUsage(added.Lab)
	if usedBytes := usage.ObjectBytes + usage.UploadBytes - streamBytes; usage.QuotaBytes > 0 && growth > 0 && usedBytes+growth > usage.QuotaBytes {
		return errcode.New(errcode.Quota, "lab %q uses %d of its quota of %d bytes, and the write needs %d more; delete files, abort uploads or ask for a larger quota",
			added.Lab, usedBytes, usage.QuotaBytes, growth)
	}
	return nil
}

// countObject adds (sign +1) or subtracts (sign -1) a current version. The caller stores bucket.
func (t *Rules) countObject(bucket *schema.BucketRecord, object *schema.ObjectRecord, sign int64) {
	t.trackBackupChange(bucket.Name, object.ModifiedAt, sign)
	bucket.ObjectCount += sign
	bucket.LogicalBytes += sign * object.Size
	t.Counters.Totals.ObjectCount += sign
	t.Counters.Totals.LogicalBytes += sign * object.Size
	t.chargeObject(object, sign)
}

// chargeObject adds (sign +1) or subtracts (sign -1) a current or kept version to the usage of its labs.
func (t *Rules) chargeObject(object *schema.ObjectRecord, sign int64) {
	for index, charge := range object.Charges {
		t.updateUsage(charge.Lab, func(usage *catalog.Usage) {
			usage.ObjectBytes += sign * charge.Bytes
			if index == 0 {
				usage.ObjectCount += sign
			}
		})
	}
}

// countUpload adds (sign +1) or subtracts (sign -1) an unfinished upload, and stores bucket.
func (t *Rules) countUpload(bucket *schema.BucketRecord, upload *schema.UploadRecord, sign int64) {
	t.trackBackupChange(bucket.Name, upload.Upload.CreatedAt, sign)
	bucket.UploadCount += sign
	t.storeBucket(bucket)
	t.Counters.Totals.UploadCount += sign
	t.updateUsage(upload.Upload.Writer, func(usage *catalog.Usage) { usage.UploadCount += sign })
	for _, charge := range upload.Charges {
		t.countUploadBytes(charge.Lab, sign*charge.Bytes)
	}
}

// countPart adds (sign +1) or subtracts (sign -1) a part. The caller stores upload.
func (t *Rules) countPart(upload *schema.UploadRecord, part *schema.PartRecord, sign int64) {
	upload.Charges = queries.AddCharge(upload.Charges, part.Charge.Lab, sign*part.Charge.Bytes)
	t.countUploadBytes(part.Charge.Lab, sign*part.Charge.Bytes)
}

func (t *Rules) countUploadBytes(lab string, bytes int64) {
	t.Counters.Totals.UploadBytes += bytes
	t.updateUsage(lab, func(usage *catalog.Usage) { usage.UploadBytes += bytes })
}
