package object

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/cli/base"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/objectpath"
	"github.com/tinmoor/coset/internal/share/shareapi"
)

// purgeDocument is the record of a purge.
type purgeDocument struct {
	Time               time.Time         `json:"time"`
	Bucket             string            `json:"bucket"`
	Key                string            `json:"key"`
	IsRecursive        bool              `json:"recursive"`
	VersionCount       int               `json:"version_count"`
	DeleteMarkerCount  int               `json:"delete_marker_count"`
	UploadCount        int               `json:"upload_count"`
	SegmentCounts      map[string]int    `json:"segment_counts"`
	ServerCount        int               `json:"server_count"`
	UnconfirmedServers map[string]string `json:"unconfirmed_servers"`
	IsConfirmed        bool              `json:"confirmed"`
	// UnerasedDisks have left the cluster, and are not recorded as destroyed.
	UnerasedDisks                []unerasedDiskDocument `json:"unerased_disks"`
	QuarantinedShareCount        int                    `json:"quarantined_share_count"`
	FailedUploadRetentionSeconds int64                  `json:"failed_upload_retention_seconds"`
	RestorePoint                 time.Time              `json:"disks_incomplete_since_restore_to,omitzero"`
	// Holders holds, by purged key, the keys that still share its bytes.
	Holders map[string][]string `json:"holders,omitempty"`
	// HolderVersions is like Holders, for keys that also have other contents.
	HolderVersions map[string][]holderVersionDocument `json:"holder_versions,omitempty"`
	LockedVersions []lockedVersionDocument            `json:"locked_versions,omitempty"`
	// Copies is like Holders, for other buckets and for unfinished uploads.
	Copies map[string][]copyDocument `json:"copies,omitempty"`
}

// copyDocument is empty for the copies in buckets that the client may not read.
type copyDocument struct {
	Bucket           string `json:"bucket,omitempty"`
	Key              string `json:"key,omitempty"`
	Version          string `json:"version,omitempty"`
	Upload           string `json:"upload,omitempty"`
	HasOtherContents bool   `json:"has_other_contents,omitempty"`
}

func newCopyDocument(found coset.PurgedCopy) copyDocument {
	document := copyDocument{Bucket: found.Bucket, Key: found.Key, HasOtherContents: found.HasOtherContents}
	if found.Upload != (coset.UploadID{}) {
		document.Upload = found.Upload.String()
	} else if found.Bucket != "" {
		document.Version = found.Version.String()
	}
	return document
}

// String describes where the copy is.
func (d copyDocument) String() string {
	path := objectpath.Path{Bucket: d.Bucket, Key: d.Key}
	switch {
	case d.Bucket == "":
		return "a bucket that you may not read"
	case d.Upload != "":
		return fmt.Sprintf("the unfinished upload %s of %s", d.Upload, path)
	case d.HasOtherContents:
		return fmt.Sprintf("version %s of %s; that key also has other contents", d.Version, path)
	default:
		return path.String()
	}
}

type lockedVersionDocument struct {
	holderVersionDocument
	lockDocument
}

type holderVersionDocument struct {
	Key     string `json:"key"`
	Version string `json:"version"`
}

type unerasedDiskDocument struct {
	ID        string    `json:"id"`
	Server    string    `json:"server,omitempty"`
	RetiredAt time.Time `json:"retired_at,omitzero"`
}

// purgePath prints a record that includes the counts of earlier, and stores it there.
func (r *removal) purgePath(ctx context.Context, path objectpath.Path, earlier *coset.PurgeRecord) error {
	record, err := r.client.Purge(ctx, path.Bucket, path.Key, coset.PurgeOptions{Recursive: r.isRecursive})
	record.VersionCount += earlier.VersionCount
	record.DeleteMarkerCount += earlier.DeleteMarkerCount
	record.UploadCount += earlier.UploadCount
	for key, count := range earlier.SegmentCounts {
		record.SegmentCounts[key] += count
	}
	*earlier = record
	if err != nil && record.VersionCount+record.DeleteMarkerCount+record.UploadCount+len(record.SegmentCounts)+len(record.Holders)+len(record.HolderVersions)+
		len(record.LockedVersions)+len(record.Copies) == 0 {
		return err
	}
	retention := r.client.GetFailedUploadRetention()
	document := purgeDocument{
		time.Now().UTC(), path.Bucket, path.Key, r.isRecursive, record.VersionCount, record.DeleteMarkerCount, record.UploadCount,
		record.SegmentCounts, record.ServerCount, record.UnconfirmedServers, err == nil,
		[]unerasedDiskDocument{}, record.QuarantinedShareCount, int64(retention.Seconds()), record.RestorePoint, record.Holders,
		map[string][]holderVersionDocument{}, nil, map[string][]copyDocument{},
	}
	for key, copies := range record.Copies {
		for _, found := range copies {
			document.Copies[key] = append(document.Copies[key], newCopyDocument(found))
		}
	}
	for _, locked := range record.LockedVersions {
		document.LockedVersions = append(document.LockedVersions, lockedVersionDocument{holderVersionDocument{locked.Key, locked.Version.String()}, newLockDocument(locked.Lock)})
	}
	for key, holders := range record.HolderVersions {
		for _, holder := range holders {
			document.HolderVersions[key] = append(document.HolderVersions[key], holderVersionDocument{holder.Key, holder.Version.String()})
		}
	}
	for _, disk := range record.UnerasedDisks {
		document.UnerasedDisks = append(document.UnerasedDisks, unerasedDiskDocument(disk))
	}
	if r.isJSON {
		return cmp.Or(base.PrintJSON(r.output, document), err)
	}
	output := bufio.NewWriter(r.output)
	fmt.Fprintf(output, "purge of %s at %s\nremoved: %d versions, %d delete markers, %d unfinished uploads\n",
		path, document.Time.Format(time.RFC3339), record.VersionCount, record.DeleteMarkerCount, record.UploadCount)
	for _, key := range slices.Sorted(maps.Keys(record.SegmentCounts)) {
		fmt.Fprintf(output, "segments: %d of %s\n", record.SegmentCounts[key], objectpath.Path{Bucket: path.Bucket, Key: key})
	}
	for _, locked := range record.LockedVersions {
		fmt.Fprintf(output, "not erased: version %s of %s, which is withdrawn and locked (%s)\n", locked.Version, objectpath.Path{Bucket: path.Bucket, Key: locked.Key}, locked.Lock)
	}
	for _, server := range slices.Sorted(maps.Keys(record.UnconfirmedServers)) {
		fmt.Fprintf(output, "unconfirmed: %s: %s\n", server, objectpath.QuoteKey(record.UnconfirmedServers[server]))
	}
	for _, key := range slices.Sorted(maps.Keys(record.Holders)) {
		for _, holder := range record.Holders[key] {
			fmt.Fprintf(output, "not erased: the bytes of %s, which %s shares\n", objectpath.Path{Bucket: path.Bucket, Key: key},
				objectpath.Path{Bucket: path.Bucket, Key: cmp.Or(holder, "...")})
		}
	}
	for _, key := range slices.Sorted(maps.Keys(record.HolderVersions)) {
		for _, holder := range record.HolderVersions[key] {
			fmt.Fprintf(output, "not erased: the bytes of %s, which version %s of %s shares; that key also has other contents\n",
				objectpath.Path{Bucket: path.Bucket, Key: key}, holder.Version, objectpath.Path{Bucket: path.Bucket, Key: holder.Key})
		}
	}
	for _, key := range slices.Sorted(maps.Keys(document.Copies)) {
		for _, found := range document.Copies[key] {
			fmt.Fprintf(output, "not erased: the copy of %s in %s\n", objectpath.Path{Bucket: path.Bucket, Key: key}, found)
		}
	}
	for _, disk := range record.UnerasedDisks {
		origin := "left before the upgrade"
		if disk.Server != "" {
			origin = fmt.Sprintf("of %s left at %s", disk.Server, disk.RetiredAt.Format(time.RFC3339))
		}
		fmt.Fprintf(output, "not erased: disk %s %s, and is not recorded as destroyed\n", disk.ID, origin)
	}
	fmt.Fprint(output, base.DescribeUnrecordedDisks(record.RestorePoint))
	fmt.Fprintf(output, "failed uploads: if one that is still running fails, its shares remain for up to %.0f days of a server's uptime\n",
		math.Ceil(retention.Hours()/24))
	if record.QuarantinedShareCount > 0 {
		fmt.Fprintf(output, "not erased: %d quarantined shares that belong to no key; they are of failed uploads, or of versions of any key "+
			"whose deletion their server missed, and remain for up to %.0f days of uptime\n", record.QuarantinedShareCount, shareapi.QuarantineDuration.Hours()/24)
	}
	if err != nil {
		fmt.Fprintln(output, "erasure: NOT confirmed; repeat the command")
	} else {
		fmt.Fprintf(output, "erasure: confirmed by all %d servers\n", record.ServerCount)
	}
	return cmp.Or(output.Flush(), err)
}

// listPurge prints what purgePath would remove or confirm. With only the read grant, it prints the former, and fails as purgePath would.
func (r *removal) listPurge(ctx context.Context, path objectpath.Path) error {
	listErr := r.listRecords(ctx, path)
	if listErr != nil && !isMissing(listErr) {
		return listErr
	}
	for _, listing := range []struct {
		action   string
		listKeys func(context.Context, string, string, coset.PurgeOptions) ([]string, error)
	}{
		{"confirm an unconfirmed purge", r.client.ListUnconfirmedPurges},
		{"name the copy or new name of a former key", r.client.ListFormerKeys},
	} {
		keys, err := listing.listKeys(ctx, path.Bucket, path.Key, coset.PurgeOptions{Recursive: r.isRecursive})
		if err != nil {
			return err
		}
		for _, key := range keys {
			if _, err := fmt.Fprintf(r.output, "would %s: %s\n", listing.action, objectpath.Path{Bucket: path.Bucket, Key: key}); err != nil {
				return err
			}
			listErr = nil
		}
	}
	return listErr
}

func isMissing(err error) bool {
	return errors.Is(err, coset.ErrNotFound) || errors.Is(err, coset.ErrBucketNotFound)
}

// listRecords prints what purgePath would remove.
func (r *removal) listRecords(ctx context.Context, path objectpath.Path) error {
	count := 0
	for version, err := range listPathVersions(ctx, r.client, path, r.isRecursive) {
		if err != nil {
			return err
		}
		kind := "version"
		if count++; version.DeleteMarker {
			kind = "delete marker"
		} else if version.Lock.HasLegalHold || version.Lock.Until.After(time.Now()) {
			// Scripts take the path from after the line's first colon, so the lock has a date without a time of day.
			until := version.Lock.Until.UTC()
			lock := strings.Replace(version.Lock.String(), until.Format(time.RFC3339), until.Format(time.DateOnly), 1)
			kind = fmt.Sprintf("at the end of its lock (%s) version", lock)
		}
		if _, err := fmt.Fprintf(r.output, "would purge %s %s: %s\n", kind, version.Version, objectpath.Path{Bucket: path.Bucket, Key: version.Key}); err != nil {
			return err
		}
	}
	options := coset.ListUploadsOptions{Prefix: path.Key}
	for page := (coset.UploadPage{Truncated: true}); page.Truncated; {
		var err error
		if page, err = r.client.ListUploads(ctx, path.Bucket, options); err != nil {
			return err
		}
		for _, upload := range page.Uploads {
			if options.StartAfterKey, options.StartAfterID = upload.Key, upload.ID; path.ContainsKey(upload.Key, r.isRecursive) {
				if _, err := fmt.Fprintf(r.output, "would purge upload %s: %s\n", upload.ID, objectpath.Path{Bucket: path.Bucket, Key: upload.Key}); err != nil {
					return err
				}
				count++
			}
		}
	}
	if count == 0 {
		return errcode.New(errcode.NotFound, "%s has no version, delete marker or unfinished upload", path)
	}
	return nil
}
