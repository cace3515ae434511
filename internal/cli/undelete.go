package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/errcode"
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

	outputMutex         wait.Mutex
	output, errorOutput io.Writer
}

func newUndeleteCommand(flags *sharedFlags) *cobra.Command {
	var u undeletion
	command := &cobra.Command{
		Use:   "undelete [-r] [--as-of TIME] [--dry-run] BUCKET/KEY",
		Short: "Restore deleted or overwritten objects of a versioned bucket",
		Long: "Make the newest kept version of a deleted KEY current again. With --as-of, restore the version that KEY had at\n" +
			"that time, even if it was overwritten. Nothing is lost: a replaced version is kept, and keys created later stay.",
		Args: cobra.ExactArgs(1),
		RunE: flags.runWithClient(func(command *cobra.Command, client *coset.Client, arguments []string) error {
			u.client, u.output, u.errorOutput = client, command.OutOrStdout(), command.ErrOrStderr()
			path := parseRemotePath(arguments[0])
			if !u.isRecursive {
				if err := path.requireKey(); err != nil {
					return err
				}
			}
			return u.restoreKeys(command.Context(), path)
		}),
	}
	command.Flags().BoolVarP(&u.isRecursive, "recursive", "r", false, "also restore every key under KEY/")
	command.Flags().BoolVar(&u.isDryRun, "dry-run", false, "print what would be restored, and change nothing")
	command.Flags().Var((*pastTime)(&u.asOf), "as-of", "restore the versions of this `TIME`: "+pastTimeUsage)
	return command
}

// selectVersion returns the entry of a history that was the latest at asOf, or the newest version if asOf is zero. It returns nil
// if there is none. isDestroyed means that the key is known to have had another entry then.
func selectVersion(history []coset.VersionInfo, asOf time.Time) (selected *coset.VersionInfo, isDestroyed bool) {
	var selectedAt time.Time
	for _, version := range history {
		if asOf.IsZero() && !version.DeleteMarker {
			return &version, false
		}
		for _, since := range append(version.RestoredAt, version.ModifiedAt) {
			if !since.After(asOf) && since.After(selectedAt) {
				selected, selectedAt = &version, since
			}
		}
	}
	if selected != nil && !selected.ReplacedAt.IsZero() && !selected.ReplacedAt.After(asOf) {
		return nil, true
	}
	return selected, false
}

func (u *undeletion) restoreKeys(ctx context.Context, path remotePath) error {
	bucket, err := u.client.StatBucket(ctx, path.bucket)
	if err != nil {
		return err
	}
	mayHaveExpired := !u.asOf.IsZero() && bucket.VersionExpiry > 0 && time.Since(u.asOf) > bucket.VersionExpiry
	restores, ctx := errgroup.WithContext(ctx)
	restores.SetLimit(undeleteConcurrency)
	isFound, isIncomplete := false, mayHaveExpired && u.isRecursive
	for history, err := range listHistories(ctx, u.client, path, u.isRecursive) {
		if err != nil {
			return cmp.Or(restores.Wait(), err)
		}
		switch version, isDestroyed := selectVersion(history, u.asOf); {
		case isDestroyed || version == nil && mayHaveExpired:
			isIncomplete = true
			fmt.Fprintf(u.errorOutput, "coset: no version of that time is kept: %s\n", remotePath{path.bucket, history[0].Key})
		case version != nil && !version.DeleteMarker:
			isFound = true
			restores.Go(func() error { return u.restoreKey(ctx, version, history[0]) })
		}
	}
	switch err := restores.Wait(); {
	case err != nil || isFound && !isIncomplete:
		return err
	case isFound:
		return errcode.New(errcode.NotFound, "%s may be incomplete: versions of %s may have expired or been destroyed, and only the kept ones count",
			path, u.asOf.UTC().Format(time.RFC3339))
	}
	return errcode.New(errcode.NotFound, "%s has no version to restore; only a versioned bucket keeps them, until they expire", path)
}

// restoreKey fails if the key has changed since the listing.
func (u *undeletion) restoreKey(ctx context.Context, version *coset.VersionInfo, latest coset.VersionInfo) error {
	verb, isCurrent := "would restore", version.Latest || version.IsAliasOf(latest.Version)
	if isCurrent && u.isRecursive {
		return nil
	}
	path := remotePath{version.Bucket, version.Key}
	if isCurrent {
		verb = "already current:"
	} else if !u.isDryRun {
		conditions := coset.Conditions{IfNoneMatch: latest.DeleteMarker}
		if !conditions.IfNoneMatch {
			conditions.IfMatch = latest.Version
		}
		if _, err := u.client.Undelete(ctx, path.bucket, path.key, version.Version, conditions); errors.Is(err, coset.ErrPrecondition) {
			return fmt.Errorf("%s was written meanwhile; repeat the command: %w", path, err)
		} else if err != nil {
			return fmt.Errorf("restore %s: %w", path, err)
		}
		verb = "restored"
	}
	u.outputMutex.Lock()
	defer u.outputMutex.Unlock()
	_, err := fmt.Fprintf(u.output, "%s version %s of %s: %s\n", verb, version.Version, version.ModifiedAt.Format(time.RFC3339), path)
	return err
}
