package cli

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/errcode"
)

func (s *syncCommand) downloadTree(command *cobra.Command, source remotePath, directory string) error {
	page, err := s.client.List(command.Context(), source.bucket, coset.ListOptions{Prefix: source.getDirectoryPrefix(), Limit: 1})
	if err != nil || len(page.Objects) == 0 && source.key != "" {
		return cmp.Or(err, errcode.New(errcode.NotFound, "no key starts with %s/", source))
	}
	return transferRemoteTree(command, s.client, source, directory, s.isDryRun, s.downloadFile)
}

// downloadFile gets a nil root in a dry run into a directory that does not exist.
func (s *syncCommand) downloadFile(ctx context.Context, object *coset.PinnedVersion, root *os.Root, name string, progress *progress) error {
	metadata, err := object.ReadMetadata(ctx)
	if err != nil {
		return err
	}
	info, modifiedAt, isUnchanged := object.GetInfo(), parseModificationTime(metadata), false
	if modifiedAt.IsZero() {
		modifiedAt = info.ModifiedAt
	}
	if root != nil {
		local, err := root.Stat(name)
		isUnchanged = err == nil && local.Mode().IsRegular() && local.Size() == info.Size && isSameTime(local.ModTime(), modifiedAt)
	}
	return s.copyIfChanged(isUnchanged, "download", remotePath{info.Bucket, info.Key}, func() (err error) {
		if info.Size <= 2*resumeSize {
			err = replaceFile(root, name, newDownload(ctx, object, 0, info.Size, progress))
		} else {
			err = resumeDownload(ctx, object, root, name, progress)
		}
		if err != nil {
			return err
		}
		return root.Chtimes(name, time.Time{}, modifiedAt)
	})
}

// partialFile is a download that can be continued. Its name ends in the version, and in the number of bytes that are on the disk.
type partialFile struct {
	*newFile
	root *os.Root
	// stem is the name without that number.
	stem                string
	syncedSize, written int64
}

func (f *partialFile) getName() string { return f.stem + strconv.FormatInt(f.syncedSize, 10) }

func (f *partialFile) Write(data []byte) (int, error) {
	count, err := f.newFile.Write(data)
	if f.written += int64(count); err != nil || f.written-f.syncedSize < resumeSize {
		return count, err
	}
	if err := f.file.Sync(); err != nil {
		return count, err
	}
	previousName := f.getName()
	f.syncedSize = f.written
	return count, f.root.Rename(previousName, f.getName())
}

// findPartialFile returns the partial download of version for name, without opening it, and removes those of other versions.
func findPartialFile(root *os.Root, name string, version coset.VersionID) (*partialFile, error) {
	directory, nameHash := filepath.Dir(name), sha256.Sum256([]byte(filepath.Base(name)))
	prefix := filepath.Join(directory, fmt.Sprintf("%s%x-", temporaryPrefix, nameHash[:12]))
	partial := &partialFile{root: root, stem: prefix + version.String() + "-"}
	entries, err := fs.ReadDir(root.FS(), filepath.ToSlash(directory))
	for _, entry := range entries {
		path := filepath.Join(directory, entry.Name())
		if !strings.HasPrefix(path, prefix) {
			continue
		}
		size, sizeErr := strconv.ParseInt(strings.TrimPrefix(path, partial.stem), 10, 64)
		if info, infoErr := entry.Info(); sizeErr == nil && infoErr == nil && size > 0 && info.Size() >= size && partial.syncedSize == 0 {
			partial.syncedSize, partial.written = size, size
		} else {
			err = errors.Join(err, root.Remove(path))
		}
	}
	return partial, err
}

// resumeDownload is replaceFile that keeps its temporary file after an error, and continues an earlier one.
func resumeDownload(ctx context.Context, object *coset.PinnedVersion, root *os.Root, name string, progress *progress) error {
	partial, err := findPartialFile(root, name, object.GetInfo().Version)
	if err != nil {
		return err
	}
	flags := os.O_APPEND
	if partial.syncedSize == 0 {
		flags |= os.O_CREATE | os.O_EXCL
	}
	if partial.newFile, err = openReplacement(root, name, partial.getName(), flags); err != nil {
		return err
	}
	// After a power loss, the bytes beyond the last sync may be wrong.
	if err = partial.file.Truncate(partial.syncedSize); err == nil && partial.syncedSize < object.GetInfo().Size {
		err = newDownload(ctx, object, partial.syncedSize, object.GetInfo().Size-partial.syncedSize, progress)(partial)
	}
	return partial.finish(root, partial.getName(), name, err)
}
