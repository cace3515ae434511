package objectrules

import (
	"fmt"
	"math"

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
	if part.Appended != nil && t.HasFormat6() {
		upload.PieceCount = max(0, upload.PieceCount+int(sign)*len(part.Appended.Pieces))
	}
}

func (t *Rules) countUploadBytes(lab string, bytes int64) {
	t.Counters.Totals.UploadBytes += bytes
	t.updateUsage(lab, func(usage *catalog.Usage) { usage.UploadBytes += bytes })
}

const (
	// streamLimitFactor is the ratio of the limit on a lab's unfinished streams to its quota. A file of the quota's size needs two
	// streams if its writer was killed, or reads it back after a loss of servers.
	streamLimitFactor = 2
	// maxExaminedStreamCount bounds the work of discardAbandonedStreams.
	maxExaminedStreamCount = 64
)

// checkStreamLimit refuses to add addedBytes to stream if the streams of its lab would exceed their limit. They have a limit of their own,
// because only the commit shows what a stream adds to the usage: it may replace a version, be a rewrite, or have lost its writer.
func (t *Rules) checkStreamLimit(bucket *schema.BucketRecord, stream *schema.UploadRecord, addedBytes int64) error {
	lab := stream.Upload.Writer
	usage := t.GetUsage(lab)
	if addedBytes == 0 || usage.QuotaBytes == 0 {
		return nil
	}
	// A lab above its quota may still overwrite its files, and a rewrite of another lab's file costs it nothing.
	baseBytes := max(usage.QuotaBytes, usage.ObjectBytes)
	if current := t.FindObject(bucket.Name, stream.Upload.Key); current != nil {
		baseBytes = max(baseBytes, current.Size)
	}
	limitBytes := streamLimitFactor * min(baseBytes, math.MaxInt64/streamLimitFactor)
	if t.getStreamBytes(lab)+addedBytes > limitBytes {
		t.discardAbandonedStreams(bucket, stream)
	}
	if streamBytes := t.getStreamBytes(lab) + addedBytes; streamBytes > limitBytes {
		return errcode.New(errcode.Quota, "the unfinished puts of lab %q would hold %d bytes, and its quota of %d bytes limits them to %d; "+
			"wait until the others have ended or timed out, or ask for a larger quota", lab, streamBytes, usage.QuotaBytes, limitBytes)
	}
	return nil
}

// discardAbandonedStreams ends the other streams with the key and the lab of stream that were not renewed for the abandon timeout.
// Their writers' timeouts would otherwise block the repetition of a killed put.
func (t *Rules) discardAbandonedStreams(bucket *schema.BucketRecord, stream *schema.UploadRecord) {
	prefix := schema.MakeNamePrefix(schema.TableStream, bucket.Name, stream.Upload.Key)
	var others []*schema.UploadRecord
	for _, other := range queries.ScanRecords[schema.UploadRecord](&t.View, prefix, schema.MakePrefixEnd(prefix)) {
		others = append(others, other)
		if len(others) == maxExaminedStreamCount {
			break
		}
	}
	for _, other := range others {
		renewalTime := other.Stream.ExpiresAt - t.getStreamLifetime(other)
		isAbandoned := t.Counters.Clock-renewalTime >= t.Config.Timing.GetAbandonTimeout()
		if isAbandoned && other.PartList != stream.PartList && other.Upload.Writer == stream.Upload.Writer {
			t.discardStream(bucket, other)
		}
	}
}

func (t *Rules) getStreamBytes(lab string) (streamBytes int64) {
	t.LoadRecord(schema.MakeNameKey(schema.TableStreamBytes, lab), &streamBytes)
	return streamBytes
}

func (t *Rules) countStreamBytes(lab string, addedBytes int64) {
	key := schema.MakeNameKey(schema.TableStreamBytes, lab)
	if streamBytes := t.getStreamBytes(lab) + addedBytes; streamBytes > 0 {
		t.StoreRecord(key, streamBytes)
	} else {
		t.DeleteRecord(key)
	}
}
