package object

import (
	"context"
	"fmt"
	"path"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/cli/base"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/filesync"
	"github.com/tinmoor/coset/internal/objectpath"
)

// copier is one run of cp or mv.
type copier struct {
	client              *coset.Client
	name                string
	isRecursive, isMove bool
}

func NewCopyCommand(flags *base.Flags) *cobra.Command {
	return (&copier{name: "cp"}).newCommand(flags, "Copy an object, or a tree of objects, to another key")
}

func NewMoveCommand(flags *base.Flags) *cobra.Command {
	return (&copier{name: "mv", isMove: true}).newCommand(flags, "Rename an object, or a tree of objects")
}

func (c *copier) newCommand(flags *base.Flags, summary string) *cobra.Command {
	command := &cobra.Command{
		Use:   c.name + " [-r] BUCKET/KEY BUCKET/KEY",
		Short: summary,
		Long: summary + ". A destination that is a bucket or ends in a slash gets the source's name.\n" +
			"With -r, each key SOURCE/NAME becomes DESTINATION/NAME. Existing keys are overwritten.\n" +
			"Within a bucket no file bytes are transferred, and each rename is atomic. A copy counts for the quota like its original.",
		Args: cobra.ExactArgs(2),
		RunE: flags.RunWithClient(func(command *cobra.Command, client *coset.Client, arguments []string) error {
			source, destination := objectpath.Parse(arguments[0]), objectpath.Parse(arguments[1])
			if c.client = client; c.isRecursive {
				transfer := filesync.NewTreeTransfer(command.Context(), command.ErrOrStderr())
				return transfer.Finish(c.startTree(transfer, source, destination))
			}
			if err := source.RequireKey(); err != nil {
				return err
			}
			if destination.Key == destination.GetDirectoryPrefix() {
				destination.Key += path.Base(source.Key)
			}
			_, err := c.copyObject(command.Context(), source, destination)
			return err
		}),
	}
	command.Flags().BoolVarP(&c.isRecursive, "recursive", "r", false, "take every key under the source")
	return command
}

// copyObject returns the version of source that it has copied.
func (c *copier) copyObject(ctx context.Context, source, destination objectpath.Path) (coset.VersionID, error) {
	if source == destination {
		return coset.VersionID{}, errcode.New(errcode.Invalid, "%s is both the source and the destination", source)
	}
	object, err := c.client.OpenObject(ctx, source.Bucket, source.Key)
	if err == nil {
		defer object.Close()
		_, err = c.client.Copy(ctx, object, destination.Bucket, destination.Key, coset.CopyOptions{Move: c.isMove})
	}
	if err != nil {
		return coset.VersionID{}, fmt.Errorf("%s %s to %s: %w", c.name, source, destination, err)
	}
	return object.GetInfo().Version, nil
}

// newTreeVisitor returns a visitor that copies the current version of a key. If that is not the listed one, the listed one may have been renamed.
func (c *copier) newTreeVisitor(source, destination objectpath.Path) filesync.VersionVisitor {
	return func(ctx context.Context, listed coset.ObjectInfo) (bool, error) {
		key := destination.GetDirectoryPrefix() + strings.TrimPrefix(listed.Key, source.GetDirectoryPrefix())
		copied, err := c.copyObject(ctx, objectpath.Path{Bucket: source.Bucket, Key: listed.Key}, objectpath.Path{Bucket: destination.Bucket, Key: key})
		return copied == listed.Version, err
	}
}

// startTree refuses trees of which one contains the other. Their listing would meet its own copies, or a copy replace a later source.
func (c *copier) startTree(transfer *filesync.TreeTransfer, source, destination objectpath.Path) error {
	from, to := source.GetDirectoryPrefix(), destination.GetDirectoryPrefix()
	if source.Bucket == destination.Bucket && (strings.HasPrefix(from, to) || strings.HasPrefix(to, from)) {
		return errcode.New(errcode.Invalid, "one of %s and %s contains the other; use a third name in between", source, destination)
	}
	tracker, err := filesync.NewRenameTracker(c.client, transfer, source.Bucket, from, c.newTreeVisitor(source, destination))
	if err != nil {
		return err
	}
	isFound := source.Key == ""
	for object, err := range c.client.ListAll(transfer.Ctx, source.Bucket, from) {
		if isFound = true; err == nil {
			err = tracker.StartVisit(object)
		}
		if err != nil {
			return err
		}
	}
	if !isFound {
		return errcode.New(errcode.NotFound, "no key is under %s", source)
	}
	if err := tracker.VisitRenamedFiles(); err != nil {
		return err
	}
	return transfer.ReportOmittedKey(c.client, source)
}
