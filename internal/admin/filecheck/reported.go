package filecheck

import (
	"context"
	"encoding/hex"
	"maps"
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/client/session"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/repair/scrub"
)

// ReportedFile is a version or an unfinished upload with a segment that the scrub has reported.
type ReportedFile struct {
	Bucket string `json:"bucket"`
	Key    string `json:"key"`
	// KeptVersionID is empty for the current version and for an upload.
	KeptVersionID string `json:"kept_version_id,omitempty"`
	// Report is nil if the check failed, for the reason in Error.
	*Report
	Error string `json:"error,omitempty"`
}

// CheckReportedFiles runs CheckFile on each version that has a segment with a finding of the scrub, and passes each result to
// visit. It returns the number of findings that belong to no version or upload. Those end with their retention.
func CheckReportedFiles(ctx context.Context, cluster *session.Session, timeout time.Duration,
	visit func(*ReportedFile) error) (supersededCount int, err error) {
	if err := cluster.Credentials.GetSelf().RequireAdministrator(); err != nil {
		return 0, err
	}
	findings, err := scrub.FetchFindings(ctx, cluster.Transport)
	if err != nil {
		return 0, err
	}
	buckets, isReported := map[string]bool{}, map[segment.ID]bool{}
	for _, finding := range findings {
		buckets[finding.Descriptor.Bucket], isReported[finding.Segment] = true, true
	}
	for _, bucket := range slices.Sorted(maps.Keys(buckets)) {
		for reference, err := range listReferences(ctx, cluster, bucket, timeout) {
			if errcode.GetCode(err) == errcode.BucketNotFound {
				break
			} else if err != nil {
				return 0, err
			}
			remainingCount := len(isReported)
			for _, id := range reference.Segments {
				delete(isReported, id)
			}
			if len(isReported) == remainingCount {
				continue
			}
			if err := visit(checkReference(ctx, cluster, bucket, reference, timeout)); err != nil {
				return 0, err
			}
		}
	}
	return len(isReported), nil
}

func checkReference(ctx context.Context, cluster *session.Session, bucket string, reference *catalog.SegmentReference,
	timeout time.Duration) *ReportedFile {
	file := &ReportedFile{Bucket: bucket, Key: reference.Key}
	if reference.Upload != nil {
		file.Error = "the segment belongs to an unfinished upload; complete or abort that"
		return file
	}
	if reference.KeptVersion != nil {
		file.KeptVersionID = hex.EncodeToString(reference.KeptVersion[:])
	}
	report, err := checkVersion(ctx, cluster, catalog.LookupRequest{Bucket: bucket, Key: reference.Key, Version: reference.KeptVersion}, timeout)
	if file.Report = report; err != nil {
		file.Error = err.Error()
	}
	return file
}
