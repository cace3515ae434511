package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/errcode"
)

// uploadFunc stores one file of a tree.
type uploadFunc func(ctx context.Context, file *inputFile, target remotePath, progress *progress) error

// transferLocalTree calls upload, in parallel, for the regular files below directory. It follows links to files, but not to directories.
func transferLocalTree(command *cobra.Command, directory string, target remotePath, excluded excludePatterns, upload uploadFunc) error {
	directory, err := filepath.EvalSymlinks(directory)
	if err != nil {
		return err
	}
	progress := startProgress(command.ErrOrStderr(), target.String(), unknownSize)
	defer progress.stop()
	tree := newTreeTransfer(command.Context(), command.ErrOrStderr())
	return tree.finish(filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		relativePath, relativeErr := filepath.Rel(directory, path)
		switch relativePath = filepath.ToSlash(relativePath); {
		case relativeErr != nil:
			return relativeErr
		case err != nil:
		case entry.IsDir() && relativePath != "." && excluded.matchesDirectory(relativePath):
			return fs.SkipDir
		case entry.IsDir() || excluded.matchesFile(relativePath):
			return nil
		case isTemporaryName(path):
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
		fileTarget := remotePath{target.bucket, target.getDirectoryPrefix() + relativePath}
		return tree.startFile(info.Size(), func(ctx context.Context) error {
			opened, err := os.Open(path)
			if err != nil {
				return err
			}
			defer opened.Close()
			file := newInputFile(opened)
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

var wholeObject = coset.PinOptions{Length: math.MaxInt64}

// downloadFunc writes object to target.
type downloadFunc func(ctx context.Context, object *coset.PinnedVersion, target destination, progress *progress) error

// transferRemoteTree calls download, in parallel, for the keys under source. Then it removes the stale temporary files of output.
func transferRemoteTree(
	command *cobra.Command, client *coset.Client, source remotePath, output *outputDirectory, excluded excludePatterns, download downloadFunc,
) error {
	if err := output.open(); err != nil {
		return err
	}
	defer output.close()
	progress := startProgress(command.ErrOrStderr(), source.String(), unknownSize)
	err := visitKeys(command, client, source, output.isOptional, func(ctx context.Context, info coset.ObjectInfo, relativeKey string) error {
		if isDirectoryMarker(info) && relativeKey == "" || excluded.matchesFile(relativeKey) {
			return nil
		}
		if isDirectoryMarker(info) {
			relativeKey = strings.TrimSuffix(relativeKey, "/")
		}
		name, err := localizeKey(remotePath{info.Bucket, info.Key}, relativeKey)
		if err != nil {
			return err
		}
		if isDirectoryMarker(info) {
			return output.createDirectory(name)
		}
		// In this order, a concurrent download of a later version counts as a change of the destination.
		target, err := output.inspectFile(name)
		if err != nil {
			return err
		}
		object, err := client.PinVersion(ctx, info.Bucket, info.Key, wholeObject)
		if err != nil {
			return err
		}
		defer object.Close()
		return download(ctx, object, target, progress)
	})
	if progress.stop(); isInterruption(command.Context(), err) {
		return err
	}
	return cmp.Or(err, output.removeStaleFiles(command.ErrOrStderr()))
}

// isDirectoryMarker recognizes the empty object, with a key that ends in a slash, by which S3 tools mark a directory.
func isDirectoryMarker(info coset.ObjectInfo) bool {
	return info.Size == 0 && strings.HasSuffix(info.Key, "/")
}

// visitKeys calls visit, in parallel, for the keys under source. isOptional means that the caller has found none, and reports that.
func visitKeys(
	command *cobra.Command, client *coset.Client, source remotePath, isOptional bool,
	visit func(ctx context.Context, info coset.ObjectInfo, relativeKey string) error,
) error {
	prefix, tree := source.getDirectoryPrefix(), newTreeTransfer(command.Context(), command.ErrOrStderr())
	if prefix != source.key && !isOptional {
		// rm -r deletes this key too, so a download must not omit it silently.
		if _, err := client.Stat(tree.ctx, source.bucket, source.key); err == nil {
			tree.recordResult(errcode.New(errcode.Invalid, "%s is a key as well as a prefix, and was not fetched; get it without -r, "+
				"and name the tree as %s", source, remotePath{source.bucket, prefix}))
		} else if !errors.Is(err, coset.ErrNotFound) {
			return tree.finish(err)
		}
	}
	for info, err := range client.ListAll(tree.ctx, source.bucket, prefix) {
		if err == nil {
			err = tree.startFile(info.Size, func(ctx context.Context) error { return visit(ctx, info, strings.TrimPrefix(info.Key, prefix)) })
		}
		if err != nil {
			return tree.finish(err)
		}
	}
	return tree.finish(nil)
}
