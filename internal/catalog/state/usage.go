package state

import (
	"fmt"
	"slices"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/errcode"
)

// GetUsage returns the quota and consumption of a lab.
func (v *View) GetUsage(lab string) *catalog.Usage {
	usage := &catalog.Usage{Lab: lab}
	v.loadRecord(makeNameKey(tableUsage, lab), usage)
	return usage
}

// ListUsage returns a page of the labs that have ever had a quota or a write.
func (v *View) ListUsage(startAfter string) *catalog.Page[catalog.Usage] {
	return listNamedRecords[catalog.Usage](v, tableUsage, startAfter, func(string) bool { return true })
}

func (t *transaction) updateUsage(lab string, update func(*catalog.Usage)) {
	usage := t.GetUsage(lab)
	update(usage)
	t.storeRecord(makeNameKey(tableUsage, lab), usage)
}

func (t *transaction) setQuota(request *catalog.QuotaRequest) {
	t.updateUsage(request.Lab, func(usage *catalog.Usage) { usage.QuotaBytes = request.QuotaBytes })
	t.appendAudit(catalog.AuditSetQuota, "", "", fmt.Sprintf("lab=%s quota_bytes=%d", request.Lab, request.QuotaBytes))
}

// checkQuota refuses a write that adds one charge and releases others, if the lab's consumption would
// grow beyond its quota.
func (t *transaction) checkQuota(added charge, released []charge) error {
	growth := added.Bytes
	for _, other := range released {
		if other.Lab == added.Lab {
			growth -= other.Bytes
		}
	}
	usage := t.GetUsage(added.Lab)
	if usedBytes := usage.ObjectBytes + usage.UploadBytes; usage.QuotaBytes > 0 && growth > 0 && usedBytes+growth > usage.QuotaBytes {
		return errcode.New(errcode.Quota, "lab %q uses %d of its quota of %d bytes, and the write needs %d more; delete files, abort uploads or ask for a larger quota",
			added.Lab, usedBytes, usage.QuotaBytes, growth)
	}
	return nil
}

// countObject adds (sign +1) or subtracts (sign -1) a current version. The caller stores bucket.
func (t *transaction) countObject(bucket *bucketRecord, object *objectRecord, sign int64) {
	t.trackBackupChange(bucket.Name, object.ModifiedAt, sign)
	bucket.ObjectCount += sign
	bucket.LogicalBytes += sign * object.Size
	t.counters.Totals.ObjectCount += sign
	t.counters.Totals.LogicalBytes += sign * object.Size
	t.chargeObject(object, sign)
}

// chargeObject adds (sign +1) or subtracts (sign -1) a current or kept version to the usage of its labs.
func (t *transaction) chargeObject(object *objectRecord, sign int64) {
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
func (t *transaction) countUpload(bucket *bucketRecord, upload *uploadRecord, sign int64) {
	t.trackBackupChange(bucket.Name, upload.Upload.CreatedAt, sign)
	bucket.UploadCount += sign
	t.storeBucket(bucket)
	t.counters.Totals.UploadCount += sign
	t.updateUsage(upload.Upload.Writer, func(usage *catalog.Usage) { usage.UploadCount += sign })
	for _, charge := range upload.Charges {
		t.countUploadBytes(charge.Lab, sign*charge.Bytes)
	}
}

// countPart adds (sign +1) or subtracts (sign -1) a part. The caller stores upload.
func (t *transaction) countPart(upload *uploadRecord, part *partRecord, sign int64) {
	upload.Charges = addCharge(upload.Charges, part.Charge.Lab, sign*part.Charge.Bytes)
	t.countUploadBytes(part.Charge.Lab, sign*part.Charge.Bytes)
}

func (t *transaction) countUploadBytes(lab string, bytes int64) {
	t.counters.Totals.UploadBytes += bytes
	t.updateUsage(lab, func(usage *catalog.Usage) { usage.UploadBytes += bytes })
}

func addCharge(charges []charge, lab string, bytes int64) []charge {
	index := slices.IndexFunc(charges, func(charge charge) bool { return charge.Lab == lab })
	if index < 0 {
		return append(charges, charge{Lab: lab, Bytes: bytes})
	}
	charges[index].Bytes += bytes
	return charges
}
