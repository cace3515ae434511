package cli

import (
	"cmp"
	"context"
	"os"
	"time"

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
	return cmp.Or(transferRemoteTree(command, s.client, source, output, s.excluded, s.downloadFile), err)
}

func (s *syncCommand) downloadFile(ctx context.Context, object *coset.PinnedVersion, output *outputDirectory, name string, progress *progress) error {
	metadata, err := object.ReadMetadata(ctx)
	if err != nil {
		return err
	}
	info, action := object.GetInfo(), actionCopy
	storedTime, _ := getStoredTime(object, metadata)
	if s.minAge.isTooRecent(storedTime) {
		action = actionSkip
	} else if output.root != nil {
		if action, err = s.compareLocalFile(ctx, filePair{object: object, metadata: metadata, sourceTime: storedTime}, output.root, name); err != nil {
			return err
		}
	}
	return s.runAction(action, "download", remotePath{info.Bucket, info.Key}, func() error {
		return resumeDownload(ctx, object, output, name, fileAttributes{parseMode(metadata), storedTime, info.Version}, progress)
	})
}

// compareLocalFile completes pair with the file name, if that can be read, and selects the action.
func (s *syncCommand) compareLocalFile(ctx context.Context, pair filePair, root *os.Root, name string) (syncAction, error) {
	if info, err := root.Stat(name); err != nil || !info.Mode().IsRegular() {
		return actionCopy, nil
	}
	opened, err := root.Open(name)
	if err != nil {
		return actionCopy, err
	}
	defer opened.Close()
	if pair.file = newInputFile(opened); pair.file == nil {
		return actionCopy, nil
	}
	pair.destinationTime, pair.needsEqualTimes = pair.file.info.ModTime(), true
	var changedAt time.Time
	pair.file.changeStamp, changedAt = getChangeState(opened)
	isSourceFile := pair.file.changeStamp == pair.metadata[changeStampName]
	pair.isTimeConclusive = isSourceFile || isUnchangedDownload(pair.file, changedAt, pair.object.GetInfo())
	action, err := s.selectAction(ctx, pair)
	if err == nil && action == actionUnchanged && !pair.isTimeConclusive && !s.isDryRun {
		writeDownloadRecord(opened, pair.object.GetInfo().Version)
	}
	return action, err
}
