package cli

import (
	"cmp"
	"context"
	"errors"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/errcode"
)

// deletionConcurrency pages are deleted while the next is listed. More gain little, and delay other clients' commits.
const deletionConcurrency = 2

func newRemoveCommand(flags *sharedFlags) *cobra.Command {
	var isRecursive bool
	command := &cobra.Command{
		Use:   "rm [-r] BUCKET/KEY",
		Short: "Delete an object, or a tree of objects",
		Long:  "Delete KEY. With -r, also delete every key under KEY/, or every key of BUCKET if KEY is empty.",
		Args:  cobra.ExactArgs(1),
		RunE: flags.runWithClient(func(command *cobra.Command, client *coset.Client, arguments []string) error {
			path := parseRemotePath(arguments[0])
			if isRecursive {
				return removeTree(command.Context(), client, path)
			}
			if err := path.requireKey(); err != nil {
				return err
			}
			return client.Delete(command.Context(), path.bucket, path.key)
		}),
	}
	command.Flags().BoolVarP(&isRecursive, "recursive", "r", false, "delete every key under KEY/")
	return command
}

func removeTree(ctx context.Context, client *coset.Client, path remotePath) error {
	options := coset.ListOptions{Prefix: path.getDirectoryPrefix()}
	isFound := path.key == ""
	if options.Prefix != path.key {
		err := client.Delete(ctx, path.bucket, path.key)
		if isFound = err == nil; !isFound && !errors.Is(err, coset.ErrNotFound) {
			return err
		}
	}
	deletions, deletionContext := errgroup.WithContext(ctx)
	deletions.SetLimit(deletionConcurrency)
	var listErr error
	for page := (coset.ListPage{Truncated: true}); page.Truncated && listErr == nil; options.StartAfter = page.NextStartAfter {
		page, listErr = client.List(deletionContext, path.bucket, options)
		keys := make([]coset.Deletion, len(page.Objects))
		for index, object := range page.Objects {
			keys[index].Key, isFound = object.Key, true
		}
		deletions.Go(func() error {
			// The only result for a single key is that another client deleted it first.
			_, err := client.DeleteObjects(ctx, path.bucket, keys)
			return err
		})
	}
	if err := cmp.Or(deletions.Wait(), listErr); err != nil {
		return err
	}
	if !isFound {
		return errcode.New(errcode.NotFound, "no key is at or under %s", path)
	}
	return nil
}
