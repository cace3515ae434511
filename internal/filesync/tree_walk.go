package filesync

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"strings"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/localfs"
	"github.com/tinmoor/coset/internal/objectpath"
)

// uploadFunc stores one file of a tree.
type uploadFunc func(ctx context.Context, file *localfs.InputFile, target objectpath.Path, progress *Progress) error

// transferLocalTree calls upload, in parallel, for the regular files below directory. It follows links to files, but not to directories.
func transferLocalTree(ctx context.Context, errorOutput io.Writer, directory string, target objectpath.Path, excluded excludePatterns, upload uploadFunc) error {
	directory, err := filepath.EvalSymlinks(directory)
	if err != nil {
		return err
	}
	progress := StartProgress(errorOutput, target.String(), UnknownSize)
	defer progress.Stop()
	tree := NewTreeTransfer(ctx, errorOutput)
	return tree.Finish(filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		relativePath, relativeErr := filepath.Rel(directory, path)
		switch relativePath = filepath.ToSlash(relativePath); {
		case relativeErr != nil:
			return relativeErr
		case err != nil:
		case entry.IsDir() && relativePath != "." && excluded.matchesDirectory(relativePath):
			return fs.SkipDir
		case entry.IsDir() || excluded.matchesFile(relativePath):
			return nil
		case localfs.IsTemporaryName(path):
			tree.printNotice("%q is an unfinished download, and was not stored", path)
			return nil
		}
		var info fs.FileInfo
		if err == nil {
			info, err = os.Stat(path)
		}
		if err == nil && !info.Mode().IsRegular() {
			err = newFileTypeError(path)
		}
		if err != nil {
			tree.recordResult(err)
			return nil
		}
		fileTarget := objectpath.Path{Bucket: target.Bucket, Key: target.GetDirectoryPrefix() + relativePath}
		return tree.StartFile(info.Size(), func(ctx context.Context) error {
			opened, err := os.Open(path)
			if err != nil {
				return err
			}
			defer opened.Close()
			file := localfs.NewInputFile(opened)
			if file == nil {
				return newFileTypeError(path)
			}
			if err := upload(ctx, file, fileTarget, progress); err != nil {
				return fmt.Errorf("put %.200s: %w", fileTarget, err)
			}
			return nil
		})
	}))
}

func newFileTypeError(path string) error {
	return errcode.New(errcode.Invalid, "%q is not a regular file, and was not stored", path)
}

// WholeObject pins a version whose contents the caller will read. The fetch starts during the lookup.
var WholeObject = coset.PinOptions{Length: math.MaxInt64}

// withoutPrefetch is WholeObject for a caller whose reads depend on the sealed metadata. It fetches no contents during the lookup.
var withoutPrefetch = coset.PinOptions{Length: math.MaxInt64, SelectPrefetch: func(coset.ObjectInfo) (offset, length int64) { return 0, 0 }}

// downloadFunc writes object to target.
type downloadFunc func(ctx context.Context, object *coset.PinnedVersion, target localfs.Destination, progress *Progress) error

// TransferRemoteTree calls download, in parallel, for the keys under source. Then it removes the stale temporary files of output.
func TransferRemoteTree(
	ctx context.Context, errorOutput io.Writer, client *coset.Client, source objectpath.Path, output *localfs.OutputDirectory,
	excluded excludePatterns, pinOptions coset.PinOptions, download downloadFunc,
) error {
	if err := output.Open(); err != nil {
		return err
	}
	defer output.Close()
	progress := StartProgress(errorOutput, source.String(), UnknownSize)
	tree := NewTreeTransfer(ctx, errorOutput)
	err := tree.Finish(visitKeys(tree, client, source, output.IsOptional, func(ctx context.Context, info coset.ObjectInfo) (isHandled bool, err error) {
		relativeKey := strings.TrimPrefix(info.Key, source.GetDirectoryPrefix())
		if IsDirectoryMarker(info) && relativeKey == "" || excluded.matchesFile(relativeKey) {
			return true, nil
		}
		if IsDirectoryMarker(info) {
			relativeKey = strings.TrimSuffix(relativeKey, "/")
		}
		name, err := LocalizeKey(objectpath.Path{Bucket: info.Bucket, Key: info.Key}, relativeKey)
		if err != nil {
			return true, err
		}
		if IsDirectoryMarker(info) {
			return true, output.CreateDirectory(name)
		}
		// In this order, a concurrent download of a later version counts as a change of the destination.
		target, err := output.InspectFile(name)
		if err != nil {
			return true, err
		}
		object, err := client.PinVersion(ctx, info.Bucket, info.Key, pinOptions)
		if err != nil {
			return true, err
		}
		defer object.Close()
		err = download(ctx, object, target, progress)
		if errors.Is(err, coset.ErrNotFound) {
			// The key may still exist, so this is a failure, which the tracker would take for a delete.
			tree.recordResult(err)
			return true, nil
		}
		return object.GetInfo().Version == info.Version, err
	}))
	if progress.Stop(); localfs.IsInterruption(ctx, err) {
		return err
	}
	return cmp.Or(err, output.RemoveStaleFiles(errorOutput))
}

// IsDirectoryMarker recognizes the empty object, with a key that ends in a slash, by which S3 tools mark a directory.
func IsDirectoryMarker(info coset.ObjectInfo) bool {
	return info.Size == 0 && strings.HasSuffix(info.Key, "/")
}

// ReportOmittedKey counts the key that has the name of the tree source, if any, as a failed file. rm -r deletes that key too, so no
// transfer of the tree may omit it silently.
func (t *TreeTransfer) ReportOmittedKey(client *coset.Client, source objectpath.Path) error {
	prefix := source.GetDirectoryPrefix()
	if prefix == source.Key {
		return nil
	}
	info, err := client.Stat(t.Ctx, source.Bucket, source.Key)
	if errors.Is(err, coset.ErrNotFound) || !info.Lock.IsUsable() {
		return nil
	} else if err == nil {
		t.recordResult(errcode.New(errcode.Invalid, "%s is a key as well as a prefix, and was omitted; transfer it without -r, "+
			"and name the tree as %s", source, objectpath.Path{Bucket: source.Bucket, Key: prefix}))
	}
	return err
}

// visitKeys starts visit for the keys under source, and for the new keys of files that are renamed meanwhile. isOptional means that the
// caller has found none, and reports that.
func visitKeys(tree *TreeTransfer, client *coset.Client, source objectpath.Path, isOptional bool, visit VersionVisitor) error {
	if !isOptional {
		if err := tree.ReportOmittedKey(client, source); err != nil {
			return err
		}
	}
	tracker, err := NewRenameTracker(client, tree, source.Bucket, source.GetDirectoryPrefix(), visit)
	if err != nil {
		return err
	}
	for info, err := range client.ListAll(tree.Ctx, source.Bucket, source.GetDirectoryPrefix()) {
		if err == nil {
			err = tracker.StartVisit(info)
		}
		if err != nil {
			return err
		}
	}
	return tracker.VisitRenamedFiles()
}

// LocalizeKey converts part of a key to a path that stays below the destination directory.
func LocalizeKey(source objectpath.Path, relativeKey string) (string, error) {
	name, err := filepath.Localize(relativeKey)
	if err != nil || name == "." || localfs.IsTemporaryName(name) {
		return "", errcode.New(errcode.Invalid, "%s is not a safe file name and was not fetched; get it without -r and name the file", source)
	}
	return name, nil
}
