package cli

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/spf13/cobra"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/errcode"
)

// rewriter runs the rewrites of one command.
type rewriter struct {
	client         *coset.Client
	options        coset.RewriteOptions
	rewrittenCount atomic.Int64
}

func newRewriteCommand(flags *sharedFlags) *cobra.Command {
	var isRecursive bool
	r := new(rewriter)
	command := &cobra.Command{
		Use:   "rewrite [-r] [--reduced-only] BUCKET/KEY",
		Short: "Encode an object, or a tree of objects, again with new keys and randomness",
		Long: "Read the current version of KEY and store it again, unless it changes meanwhile. The old shares are erased after the\n" +
			"retention. With -r, also rewrite every key under KEY/, or every key of BUCKET if KEY is empty.\n" +
			"A write-once bucket needs its admin grant.",
		Args: cobra.ExactArgs(1),
		RunE: flags.runWithClient(func(command *cobra.Command, client *coset.Client, arguments []string) (err error) {
			path := parseRemotePath(arguments[0])
			if r.client = client; isRecursive {
				transfer := newTreeTransfer(command.Context(), command.ErrOrStderr())
				err = transfer.finish(r.startTree(transfer, path))
			} else if err = path.requireKey(); err == nil {
				err = r.rewriteKey(command.Context(), path)
			}
			if count := r.rewrittenCount.Load(); err == nil || count > 0 {
				fmt.Fprintf(command.OutOrStdout(), "Files rewritten: %d\n", count)
			}
			return err
		}),
	}
	command.Flags().BoolVarP(&isRecursive, "recursive", "r", false, "rewrite every key under KEY/")
	command.Flags().BoolVar(&r.options.ReducedOnly, "reduced-only", false, "skip the files whose segments all have the full dimension")
	return command
}

func (r *rewriter) rewriteKey(ctx context.Context, path remotePath) error {
	_, isRewritten, err := r.client.Rewrite(ctx, path.bucket, path.key, r.options)
	if err != nil {
		return fmt.Errorf("rewrite %s: %w", path, err)
	}
	if isRewritten {
		r.rewrittenCount.Add(1)
	}
	return nil
}

func (r *rewriter) startTree(transfer *treeTransfer, path remotePath) error {
	startObject := func(object coset.ObjectInfo) error {
		return transfer.startFile(object.Size, func(ctx context.Context) error {
			// A key that was deleted since the listing has no shares left to replace.
			if err := r.rewriteKey(ctx, remotePath{bucket: object.Bucket, key: object.Key}); !errors.Is(err, coset.ErrNotFound) {
				return err
			}
			return nil
		})
	}
	prefix, list, isFound := path.getDirectoryPrefix(), r.client.ListAll, path.key == ""
	if prefix != path.key {
		object, err := r.client.Stat(transfer.ctx, path.bucket, path.key)
		if isFound = err == nil; isFound {
			err = startObject(object)
		}
		if err != nil && !errors.Is(err, coset.ErrNotFound) {
			return err
		}
	}
	if !isFound {
		page, err := r.client.List(transfer.ctx, path.bucket, coset.ListOptions{Prefix: prefix, Limit: 1})
		if err != nil {
			return err
		}
		if len(page.Objects) == 0 {
			return errcode.New(errcode.NotFound, "no key is at or under %s", path)
		}
	}
	if r.options.ReducedOnly {
		list = r.client.ListReduced
	}
	for object, err := range list(transfer.ctx, path.bucket, prefix) {
		if err == nil {
			err = startObject(object)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
