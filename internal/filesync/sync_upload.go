package filesync

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/localfs"
	"github.com/tinmoor/coset/internal/metadata"
	"github.com/tinmoor/coset/internal/objectpath"
)

// maxUploadAttempts limits how often sync compares and uploads a file whose key other clients write meanwhile.
const maxUploadAttempts = 5

// fileUpload is the state of one file during its comparisons and uploads.
type fileUpload struct {
	file     *localfs.InputFile
	target   objectpath.Path
	progress *Progress
	// conditions name the version of the last comparison. They also cover a purge between that and the commit.
	conditions coset.Conditions
	// conflictCount counts the attempts that another client's write has failed.
	conflictCount int
	// isObjectNewer means that the compared version has a later time than the file.
	isObjectNewer bool
	// unfinished is the multipart upload of the last attempt, if any.
	unfinished coset.Upload
	// journal is nil if the client may read the whole bucket. session is the journal's for the last attempt.
	journal *journalEntry
	session uint64
	// comparedSession is that of the version which the journal has compared, or 0.
	comparedSession uint64
	// isReadDenied is set once the lookup of target was refused.
	isReadDenied bool
}

// getConditions returns the conditions of the commit.
func (u *fileUpload) getConditions() coset.Conditions {
	conditions := u.conditions
	conditions.WriterSession = u.session
	return conditions
}

func (s *Syncer) UploadTree(ctx context.Context, directory string, target objectpath.Path) error {
	if info, err := os.Stat(directory); err != nil || !info.IsDir() {
		return cmp.Or(err, errcode.New(errcode.Invalid, "%q is not a directory; use 'coset put' for one file", directory))
	}
	bucket, err := s.Client.StatBucket(ctx, target.Bucket)
	if err != nil {
		return err
	}
	defer s.writeDeferredRecords()
	err = transferLocalTree(ctx, s.ErrorOutput, directory, target, s.Excluded, func(ctx context.Context, file *localfs.InputFile, target objectpath.Path, progress *Progress) error {
		upload := &fileUpload{file: file, target: target, progress: progress}
		if !s.Client.CanRead(bucket.Name) {
			var err error
			if upload.journal, err = s.loadJournalEntry(target); err != nil {
				return err
			}
		}
		return s.syncFile(ctx, upload, bucket)
	})
	if err != nil && !errors.Is(err, ErrFilesFailed) {
		return err
	}
	return cmp.Or(s.confirmUnchanged(ctx, bucket.Name), err)
}

// confirmUnchanged fails unless each unchanged file is as safe as an upload would have made it. It reports the others.
func (s *Syncer) confirmUnchanged(ctx context.Context, bucket string) error {
	versions := s.unchangedVersions
	s.unchangedVersions = nil
	if len(versions) == 0 || s.IsDryRun {
		return nil
	}
	results, err := s.Client.ConfirmVersions(ctx, bucket, versions)
	if err != nil {
		return fmt.Errorf("confirm the unchanged files: %w", err)
	}
	failureCount := 0
	summaryErr := ErrFilesFailed
	for index, err := range results {
		// A version that has ended since its comparison is like an upload that another client has replaced.
		if err == nil || errors.Is(err, coset.ErrNotFound) {
			continue
		}
		fmt.Fprintf(s.ErrorOutput, "coset: put %.200s: %v\n", objectpath.Path{Bucket: bucket, Key: versions[index].Key}, err)
		failureCount++
		if errors.Is(err, coset.ErrUnavailable) {
			summaryErr = errcode.New(errcode.Unavailable, "%w", ErrFilesFailed)
		}
	}
	if failureCount == 0 {
		return nil
	}
	s.actionCounts[actionUnchanged] -= failureCount
	return fmt.Errorf("%d of the %d unchanged %w", failureCount, len(versions), summaryErr)
}

// syncFile replaces only the version that it has compared. After a conflict with another client, it compares again.
func (s *Syncer) syncFile(ctx context.Context, upload *fileUpload, bucket coset.BucketInfo) error {
	for ; ; upload.conflictCount++ {
		previous := upload.conditions
		action, err := s.compareStoredObject(ctx, upload, bucket)
		if err == nil && action == actionCopy && upload.conflictCount > 0 && upload.conditions != previous && upload.isObjectNewer {
			err = errcode.New(errcode.Precondition, "another client stored newer contents during the upload; repeat the command to replace them")
		}
		if err == nil && action == actionCopy && !s.IsDryRun {
			err = s.uploadFile(ctx, upload)
			upload.removeObsoleteAttempt(err)
			hasLostParts := catalog.IsDegradedSourcesError(err) && upload.unfinished != coset.Upload{}
			if hasLostParts {
				// Neither the next attempt nor the next run may continue these parts.
				err = errors.Join(err, s.abortUpload(ctx, upload))
			}
			if (isWriteConflict(err) || hasLostParts) && upload.conflictCount+1 < maxUploadAttempts {
				continue
			} else if err == nil || upload.conflictCount < maxSharedAttempts {
				// The upload is complete, or the next run continues it.
				upload.unfinished = coset.Upload{}
			}
		}
		if !localfs.IsInterruption(ctx, err) {
			// No run will continue these parts, and their key may be purged.
			err = errors.Join(err, s.abortUpload(ctx, upload))
		}
		if err != nil {
			return err
		}
		if action == actionUnchanged {
			s.mutex.Lock()
			s.unchangedVersions = append(s.unchangedVersions, coset.KeyVersion{Key: upload.target.Key, Version: upload.conditions.IfMatch})
			s.mutex.Unlock()
		}
		return s.recordAction(action, "upload", upload.target)
	}
}

// isWriteConflict reports whether err results from another client's change of the key, or of the multipart upload.
func isWriteConflict(err error) bool {
	return slices.ContainsFunc([]error{coset.ErrPrecondition, coset.ErrNotFound, coset.ErrWriteOnce, coset.ErrInvalidPart, coset.ErrUploadNotFound},
		func(conflict error) bool { return errors.Is(err, conflict) })
}

// compareStoredObject selects the action for file, or refuses it.
func (s *Syncer) compareStoredObject(ctx context.Context, upload *fileUpload, bucket coset.BucketInfo) (syncAction, error) {
	file := upload.file
	if s.MinAge.isTooRecent(file.Info.ModTime()) {
		return actionSkip, nil
	}
	if upload.journal != nil && s.isReadDenied.Load() {
		// Prefix grants may allow the read of some keys only, so another key's denial is no reason to replace this one.
		if action, err := s.compareWithJournal(ctx, upload, bucket); !errors.Is(err, errNotInJournal) {
			return action, err
		}
	}
	// A prefix grant may allow the read.
	object, err := s.Client.PinVersion(ctx, bucket.Name, upload.target.Key, withoutPrefetch)
	if errors.Is(err, coset.ErrNotFound) || errors.Is(err, coset.ErrPermission) && s.isWithdrawn(ctx, upload.target) {
		return s.selectNewKey(ctx, upload)
	} else if errors.Is(err, coset.ErrPermission) && upload.journal != nil {
		s.isReadDenied.Store(true)
		upload.isReadDenied = true
		return s.compareWithJournal(ctx, upload, bucket)
	} else if err != nil {
		return actionCopy, err
	}
	defer object.Close()
	if !object.GetInfo().Lock.IsUsable() {
		return s.selectNewKey(ctx, upload) // An administrator can read a withdrawn version.
	}
	upload.conditions = coset.Conditions{IfMatch: object.GetInfo().Version, IfNotPurged: true, IgnoresPurgesUntil: s.IgnoresPurgesUntil}
	pair := filePair{file: file, object: object, sourceTime: file.Info.ModTime()}
	if pair.metadata, err = object.ReadMetadata(ctx); err != nil {
		return actionCopy, err
	}
	var hasSealedTime bool
	pair.destinationTime, hasSealedTime = getStoredTime(object, pair.metadata)
	upload.isObjectNewer = pair.isDestinationNewer()
	pair.needsEqualTimes = hasSealedTime && !bucket.WriteOnce
	pair.isTimeConclusive = pair.isKnownEqual()
	action, err := s.selectAction(ctx, pair)
	if err == nil && action == actionUnchanged && !pair.isTimeConclusive && pair.metadata[metadata.SHA256Name] == "" && file.Info.Size() > 2*localfs.ResumeSize {
		// This spares the next run the download of a large object.
		s.deferRecord(pair)
	}
	if err == nil && action == actionCopy {
		if err = file.RequireNoWriter(s.MinAge.getQuietPeriod()); err == nil && bucket.WriteOnce {
			err = errcode.New(errcode.WriteOnce, "the key has other contents, and bucket %q is write-once; use another key", bucket.Name)
		}
	}
	return action, err
}

// selectNewKey is compareStoredObject for a key that does not exist.
func (s *Syncer) selectNewKey(ctx context.Context, upload *fileUpload) (syncAction, error) {
	upload.conditions = coset.Conditions{IfNoneMatch: true, IfNotPurged: true, IgnoresPurgesUntil: s.IgnoresPurgesUntil}
	return actionCopy, cmp.Or(s.requireNotPurged(ctx, upload.target), upload.file.RequireNoWriter(s.MinAge.getQuietPeriod()))
}

// isWithdrawn tells the refused read of a withdrawn version from a missing grant.
func (s *Syncer) isWithdrawn(ctx context.Context, target objectpath.Path) bool {
	info, err := s.Client.Stat(ctx, target.Bucket, target.Key)
	return err == nil && !info.Lock.IsUsable()
}

func (s *Syncer) requireNotPurged(ctx context.Context, target objectpath.Path) error {
	purgedAt, err := s.Client.GetPurgeRequestTime(ctx, target.Bucket, target.Key)
	if err != nil || !purgedAt.After(s.IgnoresPurgesUntil) {
		return err
	}
	return errcode.New(errcode.Precondition, "the key was purged at %s, by name or with its prefix; remove or --exclude the file, "+
		"store it with 'coset put', or pass --ignore-purges-until %s", purgedAt.Format(time.RFC3339), purgedAt.Add(time.Second).Format(time.RFC3339))
}

func (s *Syncer) uploadFile(ctx context.Context, upload *fileUpload) error {
	if upload.journal != nil && s.isReadDenied.Load() {
		if err := s.startJournalEntry(ctx, upload); err != nil {
			return err
		}
	}
	file := upload.file
	entries := coset.Metadata{
		metadata.ModificationTimeName: metadata.FormatModificationTime(file.Info.ModTime()), metadata.ModeName: metadata.FormatMode(file.Info.Mode()), metadata.ChangeStampName: file.ChangeStamp,
	}
	if file.Info.Size() > 2*localfs.ResumeSize {
		return s.uploadParts(ctx, upload, entries)
	}
	put := &Uploader{Client: s.Client, sealsSHA256: true, Options: coset.PutOptions{Conditions: upload.getConditions(), Metadata: entries}}
	if _, err := file.Seek(0, io.SeekStart); err != nil {
		return err
	}
	return put.putRegularFile(ctx, file, upload.target, upload.progress)
}
