package cli

import (
	"cmp"
	"context"
	"errors"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/errcode"
)

func (s *syncCommand) downloadTree(command *cobra.Command, source remotePath, directory string) error {
	page, err := s.client.List(command.Context(), source.bucket, coset.ListOptions{Prefix: source.getDirectoryPrefix(), Limit: 1})
	if err != nil {
		return err
	}
	if len(page.Objects) == 0 && source.key != "" {
		err = errcode.New(errcode.NotFound, "no key starts with %s/", source)
	}
	// Without keys, the directory may still hold unfinished downloads of purged ones.
	output := &outputDirectory{path: directory, isDryRun: s.isDryRun, isOptional: err != nil}
	defer waitForRecordSlack(directory)
	return cmp.Or(transferRemoteTree(command, s.client, source, output, s.excluded, s.downloadFile), err)
}

func (s *syncCommand) downloadFile(ctx context.Context, object *coset.PinnedVersion, target destination, progress *progress) error {
	metadata, err := object.ReadMetadata(ctx)
	if err != nil {
		return err
	}
	info, action := object.GetInfo(), actionCopy
	storedTime, _ := getStoredTime(object, metadata)
	if s.minAge.isTooRecent(storedTime) {
		action = actionSkip
	} else if target.previous != nil {
		if action, err = s.compareLocalFile(ctx, filePair{object: object, metadata: metadata, sourceTime: storedTime}, target); err != nil {
			return err
		}
	}
	if action == actionCopy && !s.isDryRun {
		if err := resumeDownload(ctx, object, target, fileAttributes{parseMode(metadata), storedTime, info.Version}, progress); err != nil {
			return err
		}
	}
	return s.recordAction(action, "download", remotePath{info.Bucket, info.Key})
}

// compareLocalFile completes pair with the existing file of target, and selects the action.
func (s *syncCommand) compareLocalFile(ctx context.Context, pair filePair, target destination) (syncAction, error) {
	opened, err := target.root.Open(target.name)
	if err != nil {
		return actionCopy, err
	}
	defer opened.Close()
	if pair.file = newInputFile(opened); pair.file == nil {
		return actionCopy, target.wrapError(errNotRegularFile)
	}
	pair.destinationTime = pair.file.info.ModTime()
	pair.needsEqualTimes = isSameTime(pair.sourceTime, pair.destinationTime) || !s.isLinkToOtherKey(ctx, pair.object.GetInfo(), target)
	pair.isTimeConclusive = pair.isKnownEqual()
	// The download record of a concurrent run changes the stamp, which must not fail the comparison.
	stamp := pair.file.changeStamp
	pair.file.changeStamp = ""
	action, err := s.selectAction(ctx, pair)
	if err != nil || action == actionSkip {
		return action, err
	}
	if action == actionCopy {
		err = pair.file.requireNoWriter(s.minAge.getQuietPeriod())
		if errors.Is(err, errOpenForWriting) && !s.isDryRun && pair.file.info.Size() == pair.object.GetInfo().Size {
			// The writer may be a download of the same contents that has just renamed its file. The rename decides.
			err = nil
		}
		return action, err
	}
	// A concurrent run may have written the compared file since target was inspected.
	target.previous = pair.file.info
	if err = target.tree.claims.claimFile(&target, nil); errors.Is(err, errDestinationChanged) {
		// The download replaces nothing, and succeeds only if the new file has the object's contents.
		return actionCopy, nil
	} else if err == nil {
		s.recordComparison(pair, stamp)
	}
	return action, err
}

// isLinkToOtherKey reports whether symbolic links lead from the path of info to that of another key, whose time the file then has.
func (s *syncCommand) isLinkToOtherKey(ctx context.Context, info coset.ObjectInfo, target destination) bool {
	name, err := resolveName(target.root, target.name)
	prefix, hasName := strings.CutSuffix(info.Key, filepath.ToSlash(target.requestedName))
	if err != nil || !hasName || filepath.ToSlash(name) == filepath.ToSlash(target.requestedName) {
		return false
	}
	_, err = s.client.Stat(ctx, info.Bucket, prefix+filepath.ToSlash(name))
	return err == nil
}
