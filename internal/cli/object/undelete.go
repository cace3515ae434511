package object

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/cli/base"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/objectpath"
	"github.com/tinmoor/coset/internal/wait"
)

// undeleteConcurrency is the number of keys that are restored at a time.
const undeleteConcurrency = 32

// undeletion is one run of undelete.
type undeletion struct {
	client                *coset.Client
	isRecursive, isDryRun bool
	// asOf is zero for the newest version of each deleted key.
	asOf time.Time
	// mayHaveExpired means that asOf is longer ago than the bucket's expiry.
	mayHaveExpired bool

	isFound, isIncomplete atomic.Bool
	changedKeyCount       atomic.Int64

	outputMutex         wait.Mutex
	output, errorOutput io.Writer
}

func NewUndeleteCommand(flags *base.Flags) *cobra.Command {
	var u undeletion
	command := &cobra.Command{
		Use:   "undelete [-r] [--as-of TIME] [--dry-run] BUCKET/KEY",
		Short: "Restore deleted or overwritten objects of a versioned bucket",
		Long: "Make the newest kept version of a deleted KEY current again. With --as-of, restore the version that KEY had at\n" +
			"that time, even if it was overwritten. Nothing is lost: a replaced version is kept, and keys created later stay.",
		Args: cobra.ExactArgs(1),
		RunE: flags.RunWithClient(func(command *cobra.Command, client *coset.Client, arguments []string) error {
			u.client, u.output, u.errorOutput = client, command.OutOrStdout(), command.ErrOrStderr()
			path := objectpath.Parse(arguments[0])
			if !u.isRecursive {
				if err := path.RequireKey(); err != nil {
					return err
				}
			}
			return u.restoreKeys(command.Context(), path)
		}),
	}
	command.Flags().BoolVarP(&u.isRecursive, "recursive", "r", false, "also restore every key under KEY/")
	command.Flags().BoolVar(&u.isDryRun, "dry-run", false, "print what would be restored, and change nothing")
	command.Flags().Var((*base.PastTime)(&u.asOf), "as-of", "restore the versions of this `TIME`: "+base.PastTimeUsage)
	return command
}

func (u *undeletion) restoreKeys(ctx context.Context, path objectpath.Path) error {
	bucket, err := u.client.StatBucket(ctx, path.Bucket)
	if err != nil {
		return err
	}
	u.mayHaveExpired = !u.asOf.IsZero() && bucket.VersionExpiry > 0 && time.Since(u.asOf) > bucket.VersionExpiry
	restores, restoreContext := errgroup.WithContext(ctx)
	restores.SetLimit(undeleteConcurrency)
	for history, err := range listHistories(restoreContext, u.client, path, u.isRecursive) {
		if err != nil {
			return cmp.Or(restores.Wait(), err)
		}
		restores.Go(func() error { return u.restoreFromHistory(restoreContext, history) })
	}
	if err := restores.Wait(); err != nil {
		return err
	}
	if count := u.changedKeyCount.Load(); count > 0 {
		return errcode.New(errcode.Precondition, "%d keys of %s changed during the command, and were left as they are; a repetition may replace those changes", count, path)
	}
	isIncomplete := u.isIncomplete.Load() || u.mayHaveExpired && u.isRecursive
	if !isIncomplete && u.isRecursive && !u.asOf.IsZero() {
		if isIncomplete, err = u.client.HasDestroyedVersion(ctx, path.Bucket, path.Key, u.asOf, true); err != nil {
			return err
		}
	}
	switch {
	case !u.isFound.Load():
		return errcode.New(errcode.NotFound, "%s has no version to restore; only a versioned bucket keeps them, until they expire", path)
	case isIncomplete:
		return errcode.New(errcode.NotFound, "%s may be incomplete: versions of that time may have expired or been destroyed, and only the kept ones count", path)
	}
	return nil
}

// restoreFromHistory returns only the errors that also concern the other keys.
func (u *undeletion) restoreFromHistory(ctx context.Context, history []coset.VersionInfo) (err error) {
	latest, path := history[0], objectpath.Path{Bucket: history[0].Bucket, Key: history[0].Key}
	version, isDestroyed, err := u.client.SelectVersion(ctx, history, coset.SelectVersionOptions{AsOf: u.asOf, SkipsLatestCheck: u.isRecursive})
	if err != nil {
		return err
	}
	if version != nil && !version.DeleteMarker {
		u.isFound.Store(true)
		err = u.restoreKey(ctx, version, latest)
	}
	switch {
	case isDestroyed && u.asOf.IsZero():
		u.isIncomplete.Store(true)
		return u.printLine(u.errorOutput, "coset: the version that was deleted is not kept; --as-of selects an older one: %s", path)
	case isDestroyed || version == nil && u.mayHaveExpired || errors.Is(err, coset.ErrNotFound):
		u.isIncomplete.Store(true)
		return u.printLine(u.errorOutput, "coset: no version of that time is kept: %s", path)
	case errors.Is(err, coset.ErrPrecondition):
		u.changedKeyCount.Add(1)
		return u.printLine(u.errorOutput, "coset: not restored, because it changed after the listing: %s", path)
	}
	return err
}

// restoreKey fails if the key has changed since the listing.
func (u *undeletion) restoreKey(ctx context.Context, version *coset.VersionInfo, latest coset.VersionInfo) error {
	verb, isCurrent := "would restore", version.Latest || version.IsAliasOf(latest.Version)
	if isCurrent && u.isRecursive {
		return nil
	}
	path := objectpath.Path{Bucket: version.Bucket, Key: version.Key}
	if isCurrent {
		verb = "already current:"
	} else if !u.isDryRun {
		if _, err := u.client.UndeleteIfLatest(ctx, latest.ObjectInfo, version.Version); err != nil {
			return fmt.Errorf("restore %s: %w", path, err)
		}
		verb = "restored"
	}
	return u.printLine(u.output, "%s version %s of %s: %s", verb, version.Version, version.ModifiedAt.Format(base.VersionTimeLayout), path)
}

func (u *undeletion) printLine(output io.Writer, format string, arguments ...any) error {
	u.outputMutex.Lock()
	defer u.outputMutex.Unlock()
	_, err := fmt.Fprintf(output, format+"\n", arguments...)
	return err
}
