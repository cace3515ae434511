package filesync

import (
	"cmp"
	"context"
	"errors"
	"io"
	"path/filepath"
	"strings"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/localfs"
	"github.com/tinmoor/coset/internal/metadata"
	"github.com/tinmoor/coset/internal/objectpath"
)

func (s *Syncer) DownloadTree(ctx context.Context, source objectpath.Path, directory string) error {
	page, err := s.Client.List(ctx, source.Bucket, coset.ListOptions{Prefix: source.GetDirectoryPrefix(), Limit: 1})
	if err != nil {
		return err
	}
	if len(page.Objects) == 0 && source.Key != "" {
		err = errcode.New(errcode.NotFound, "no key starts with %s/", source)
	}
	// Without keys, the directory may still hold unfinished downloads of purged ones.
	output := &localfs.OutputDirectory{Path: directory, IsDryRun: s.IsDryRun, IsOptional: err != nil}
	defer localfs.WaitForRecordSlack(directory)
	return cmp.Or(TransferRemoteTree(ctx, s.ErrorOutput, s.Client, source, output, s.Excluded, withoutPrefetch, s.downloadFile), err)
}

func (s *Syncer) downloadFile(ctx context.Context, object *coset.PinnedVersion, target localfs.Destination, progress *Progress) error {
	entries, err := object.ReadMetadata(ctx)
	if err != nil {
		return err
	}
	info, action := object.GetInfo(), actionCopy
	storedTime, _ := getStoredTime(object, entries)
	if s.MinAge.isTooRecent(storedTime) {
		action = actionSkip
	} else if target.HasFile() {
		if action, err = s.compareLocalFile(ctx, filePair{object: object, metadata: entries, sourceTime: storedTime}, target); err != nil {
			return err
		}
	}
	if action == actionCopy && !s.IsDryRun {
		write := func(offset int64, output io.Writer) error { return CopyObject(ctx, object, offset, output, progress) }
		attributes := localfs.FileAttributes{Mode: metadata.ParseMode(entries), ModifiedAt: storedTime, Version: info.Version}
		if err := localfs.ResumeDownload(ctx, target, attributes, write); err != nil {
			return err
		}
	}
	return s.recordAction(action, "download", objectpath.Path{Bucket: info.Bucket, Key: info.Key})
}

// compareLocalFile completes pair with the existing file of target, and selects the action.
func (s *Syncer) compareLocalFile(ctx context.Context, pair filePair, target localfs.Destination) (syncAction, error) {
	opened, err := target.OpenFile()
	if err != nil {
		return actionCopy, err
	}
	defer opened.Close()
	if pair.file = localfs.NewInputFile(opened); pair.file == nil {
		return actionCopy, target.WrapError(localfs.ErrNotRegularFile)
	}
	pair.destinationTime = pair.file.Info.ModTime()
	pair.needsEqualTimes = metadata.IsSameTime(pair.sourceTime, pair.destinationTime) || !s.isLinkToOtherKey(ctx, pair.object.GetInfo(), target)
	pair.isTimeConclusive = pair.isKnownEqual()
	// The download record of a concurrent run changes the stamp, which must not fail the comparison.
	stamp := pair.file.ChangeStamp
	pair.file.ChangeStamp = ""
	action, err := s.selectAction(ctx, pair)
	if err != nil || action == actionSkip {
		return action, err
	}
	if action == actionCopy {
		err = pair.file.RequireNoWriter(s.MinAge.getQuietPeriod())
		if errors.Is(err, localfs.ErrOpenForWriting) && !s.IsDryRun && pair.file.Info.Size() == pair.object.GetInfo().Size {
			// The writer may be a download of the same contents that has just renamed its file. The rename decides.
			err = nil
		}
		return action, err
	}
	// A concurrent run may have written the compared file since target was inspected.
	if err = target.ClaimUnchangedFile(pair.file.Info); errors.Is(err, localfs.ErrDestinationChanged) {
		// The download replaces nothing, and succeeds only if the new file has the object's contents.
		return actionCopy, nil
	} else if err == nil {
		s.recordComparison(pair, stamp)
	}
	return action, err
}

// isLinkToOtherKey reports whether symbolic links lead from the path of info to that of another key, whose time the file then has.
func (s *Syncer) isLinkToOtherKey(ctx context.Context, info coset.ObjectInfo, target localfs.Destination) bool {
	name, err := target.ResolveLinks()
	prefix, hasName := strings.CutSuffix(info.Key, filepath.ToSlash(target.RequestedName))
	if err != nil || !hasName || filepath.ToSlash(name) == filepath.ToSlash(target.RequestedName) {
		return false
	}
	_, err = s.Client.Stat(ctx, info.Bucket, prefix+filepath.ToSlash(name))
	return err == nil
}
