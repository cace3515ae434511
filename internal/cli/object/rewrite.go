package object

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/spf13/cobra"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/cli/base"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/filesync"
	"github.com/tinmoor/coset/internal/objectpath"
)

// rewriter runs the rewrites of one command.
type rewriter struct {
	client         *coset.Client
	isRecursive    bool
	options        coset.RewriteOptions
	rewrittenCount atomic.Int64
}

func NewRewriteCommand(flags *base.Flags) *cobra.Command {
	r := new(rewriter)
	command := &cobra.Command{
		Use:   "rewrite [-r] [--reduced-only] BUCKET/KEY",
		Short: "Encode an object, or a tree of objects, again with new keys and randomness",
		Long: "Read the current and the kept versions of KEY and store each again. The old shares are erased after the\n" +
			"retention. With -r, also rewrite every key under KEY/, or every key of BUCKET if KEY is empty.\n" +
			"A write-once or versioned bucket needs its admin grant. Afterwards, back up the catalog again.",
		Args: cobra.ExactArgs(1),
		RunE: flags.RunWithClient(func(command *cobra.Command, client *coset.Client, arguments []string) (err error) {
			path := objectpath.Parse(arguments[0])
			if !r.isRecursive {
				if err := path.RequireKey(); err != nil {
					return err
				}
			}
			r.client = client
			transfer := filesync.NewTreeTransfer(command.Context(), command.ErrOrStderr())
			err = transfer.Finish(r.startVersions(transfer, path))
			count := r.rewrittenCount.Load()
			if err == nil || count > 0 {
				fmt.Fprintf(command.OutOrStdout(), "Files rewritten: %d\n", count)
			}
			if count > 0 {
				command.PrintErrln("coset: earlier backups of the catalog cannot restore these files; back up again with 'coset admin backup-catalog'")
			}
			return err
		}),
	}
	command.Flags().BoolVarP(&r.isRecursive, "recursive", "r", false, "rewrite every key under KEY/")
	command.Flags().BoolVar(&r.options.ReducedOnly, "reduced-only", false, "skip the files whose segments all have the full dimension")
	return command
}

func (r *rewriter) rewriteVersion(ctx context.Context, version coset.ObjectInfo) error {
	options := r.options
	options.Version = version.Version
	_, isRewritten, err := r.client.Rewrite(ctx, version.Bucket, version.Key, options)
	if isRewritten {
		r.rewrittenCount.Add(1)
	}
	if r.isRecursive && (errors.Is(err, coset.ErrNotFound) || errors.Is(err, coset.ErrPrecondition)) {
		// A version that was destroyed since the listing has no shares left to replace.
		if _, statErr := r.client.StatVersion(ctx, version.Bucket, version.Key, version.Version); errors.Is(statErr, coset.ErrNotFound) {
			return nil
		}
	}
	if err != nil {
		return fmt.Errorf("rewrite version %s of %s: %w", version.Version, objectpath.Path{Bucket: version.Bucket, Key: version.Key}, err)
	}
	return nil
}

// startVersions starts a key's rewrites only after its last version is listed, because they change the IDs at which pages continue.
func (r *rewriter) startVersions(transfer *filesync.TreeTransfer, path objectpath.Path) error {
	// This listing spares a lookup of each current version.
	isReduced := map[coset.VersionID]bool{}
	if r.options.ReducedOnly {
		for object, err := range r.client.ListReduced(transfer.Ctx, path.Bucket, path.Key) {
			if isReduced[object.Version] = true; err != nil {
				return err
			}
		}
	}
	isFound := path.Key == ""
	for history, err := range listHistories(transfer.Ctx, r.client, path, r.isRecursive) {
		for _, version := range history {
			isFound = isFound || !version.DeleteMarker
			rewrite := func(ctx context.Context) error { return r.rewriteVersion(ctx, version.ObjectInfo) }
			switch {
			case err != nil || version.DeleteMarker || version.Alias || version.Latest && r.options.ReducedOnly && !isReduced[version.Version]:
			case r.isRecursive:
				err = transfer.StartFile(version.Size, rewrite)
			default:
				err = rewrite(transfer.Ctx)
			}
		}
		if err != nil {
			return err
		}
	}
	if !isFound {
		return errcode.New(errcode.NotFound, "%s has no version to rewrite", path)
	}
	return nil
}
