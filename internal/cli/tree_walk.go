package cli

import (
	"context"
	"errors"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/errcode"
)

// transferLocalTree calls transfer, in parallel, for the regular files below directory. It follows links to files, but not to directories.
func transferLocalTree(
	command *cobra.Command, directory string, target remotePath, transfer func(ctx context.Context, path string, target remotePath, progress *progress) error,
) error {
	directory, err := filepath.EvalSymlinks(directory)
	if err != nil {
		return err
	}
	progress := startProgress(command.ErrOrStderr(), target.String(), unknownSize)
	defer progress.stop()
	tree := newTreeTransfer(command.Context(), command.ErrOrStderr())
	return tree.finish(filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() {
			return nil
		}
		var info fs.FileInfo
		if err == nil {
			info, err = os.Stat(path)
		}
		if err == nil && !info.Mode().IsRegular() {
			err = errcode.New(errcode.Invalid, "%q is not a regular file, and was not stored", path)
		}
		if err != nil {
			tree.recordResult(err)
			return nil
		}
		relativePath, err := filepath.Rel(directory, path)
		if err != nil {
			return err
		}
		fileTarget := remotePath{target.bucket, target.getDirectoryPrefix() + filepath.ToSlash(relativePath)}
		return tree.startFile(info.Size(), func(ctx context.Context) error { return transfer(ctx, path, fileTarget, progress) })
	}))
}

var wholeObject = coset.PinOptions{Length: math.MaxInt64}

// downloadFunc writes object to name, whose directory exists below root.
type downloadFunc func(ctx context.Context, object *coset.PinnedVersion, root *os.Root, name string, progress *progress) error

// transferRemoteTree calls download, in parallel, for the keys under source. A dry run creates no directory, and passes a nil root if there is none.
func transferRemoteTree(command *cobra.Command, client *coset.Client, source remotePath, directory string, isDryRun bool, download downloadFunc) error {
	if !isDryRun {
		if err := os.MkdirAll(directory, 0o777); err != nil {
			return err
		}
	}
	// The root also keeps a symbolic link below the directory from redirecting a write.
	root, err := os.OpenRoot(directory)
	if err == nil {
		defer root.Close()
	} else if !isDryRun || !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	createDirectory := func(name string) error {
		if isDryRun {
			return nil
		}
		return root.MkdirAll(name, 0o777)
	}
	progress := startProgress(command.ErrOrStderr(), source.String(), unknownSize)
	defer progress.stop()
	return visitKeys(command, client, source, func(ctx context.Context, info coset.ObjectInfo, relativeKey string) error {
		if isDirectoryMarker(info) && relativeKey == "" {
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
			return createDirectory(name)
		}
		object, err := client.PinVersion(ctx, info.Bucket, info.Key, wholeObject)
		if err != nil {
			return err
		}
		defer object.Close()
		if err := createDirectory(filepath.Dir(name)); err != nil {
			return err
		}
		return download(ctx, object, root, name, progress)
	})
}

// isDirectoryMarker recognizes the empty object, with a key that ends in a slash, by which S3 tools mark a directory.
func isDirectoryMarker(info coset.ObjectInfo) bool {
	return info.Size == 0 && strings.HasSuffix(info.Key, "/")
}

// visitKeys calls visit, in parallel, for the keys under source.
func visitKeys(command *cobra.Command, client *coset.Client, source remotePath, visit func(ctx context.Context, info coset.ObjectInfo, relativeKey string) error) error {
	prefix, tree := source.getDirectoryPrefix(), newTreeTransfer(command.Context(), command.ErrOrStderr())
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
