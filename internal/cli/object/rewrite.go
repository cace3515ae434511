package object

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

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
	restarts       bool
	options        coset.RewriteOptions
	journal        *rewriteJournal
	rewrittenCount atomic.Int64
}

func NewRewriteCommand(flags *base.Flags) *cobra.Command {
	r := new(rewriter)
	command := &cobra.Command{
		Use:   "rewrite [-r] [--reduced-only] BUCKET/KEY",
		Short: "Encode an object, or a tree of objects, again with new keys and randomness",
		Long: "Read the current and the kept versions of KEY and store each again. The old shares are erased after the\n" +
			"retention. With -r, also rewrite every key under KEY/, or every key of BUCKET if KEY is empty.\n" +
			"A write-once or versioned bucket needs its admin grant. Afterwards, back up the catalog again.\n" +
			"With -r, the same command on the same machine resumes a run that was interrupted. It skips the files that run has finished.",
		Args: cobra.ExactArgs(1),
		RunE: flags.RunWithClient(func(command *cobra.Command, client *coset.Client, arguments []string) (err error) {
			path := objectpath.Parse(arguments[0])
			if !r.isRecursive {
				if err := path.RequireKey(); err != nil {
					return err
				}
			}
			r.client = client
			r.openJournal(command, path)
			transfer := filesync.NewTreeTransfer(command.Context(), command.ErrOrStderr())
			err = transfer.Finish(r.startVersions(transfer, path))
			// The journal of a run in which single files have failed, such as locked ones, would make every later run skip the others.
			err = errors.Join(err, r.journal.closeFile(err == nil || errors.Is(err, filesync.ErrFilesFailed)))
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
	command.Flags().BoolVar(&r.restarts, "restart", false, "also rewrite the files that an interrupted run has finished")
	return command
}

// openJournal needs none for --reduced-only, which skips its own results.
func (r *rewriter) openJournal(command *cobra.Command, path objectpath.Path) {
	if !r.isRecursive || r.options.ReducedOnly {
		return
	}
	var err error
	if r.journal, err = openRewriteJournal(r.client.GetClusterID(), path, r.restarts); err != nil {
		command.PrintErrf("coset: an interruption will restart this rewrite from its first file: %v\n", err)
	} else if count := len(r.journal.previousIDs); count > 0 {
		command.PrintErrf("coset: resuming the run that stopped at %s after %d files; --restart rewrites those again\n",
			r.journal.stoppedAt.UTC().Format(time.RFC3339), count)
	}
}

// rewriteVersion is a filesync.VersionVisitor. A rewrite gives a new ID, so a rename of the old ID has preceded it. The renamed file then
// still has the old shares, and the rewrite has reached only the version that a versioned bucket has kept.
func (r *rewriter) rewriteVersion(ctx context.Context, version coset.ObjectInfo) (isHandled bool, err error) {
	options := r.options
	options.Version = version.Version
	rewritten, isRewritten, err := r.client.Rewrite(ctx, version.Bucket, version.Key, options)
	if isRewritten {
		r.rewrittenCount.Add(1)
		r.journal.addVersion(rewritten.Version)
	}
	if r.isRecursive && (errors.Is(err, coset.ErrNotFound) || errors.Is(err, coset.ErrPrecondition)) {
		// The version was destroyed or renamed since the listing.
		if _, statErr := r.client.StatVersion(ctx, version.Bucket, version.Key, version.Version); errors.Is(statErr, coset.ErrNotFound) {
			return false, statErr
		}
	}
	if err != nil {
		return false, fmt.Errorf("rewrite version %s of %s: %w", version.Version, objectpath.Path{Bucket: version.Bucket, Key: version.Key}, err)
	}
	return !isRewritten, nil
}

// startVersions starts a key's rewrites only after its last version is listed, because they change the IDs at which pages continue.
func (r *rewriter) startVersions(transfer *filesync.TreeTransfer, path objectpath.Path) error {
	var tracker *filesync.RenameTracker
	if r.isRecursive {
		var err error
		if tracker, err = filesync.NewRenameTracker(r.client, transfer, path.Bucket, path.GetDirectoryPrefix(), r.rewriteVersion); err != nil {
			return err
		}
	}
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
			switch {
			case err != nil || version.DeleteMarker || version.Alias || version.Latest && r.options.ReducedOnly && !isReduced[version.Version]:
			case r.journal.hasVersion(version.Version):
			case r.isRecursive:
				err = tracker.StartVisit(version.ObjectInfo)
			default:
				_, err = r.rewriteVersion(transfer.Ctx, version.ObjectInfo)
			}
		}
		if err != nil {
			return err
		}
	}
	if !isFound {
		return errcode.New(errcode.NotFound, "%s has no version to rewrite", path)
	}
	if r.isRecursive {
		return tracker.VisitRenamedFiles()
	}
	return nil
}
