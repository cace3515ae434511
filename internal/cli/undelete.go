package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"strings"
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

	outputMutex wait.Mutex
	output      io.Writer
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
			u.client, u.output = client, command.OutOrStdout()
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

// listPathVersions yields the versions and delete markers of path, and of the keys under it if isRecursive.
func listPathVersions(ctx context.Context, client *coset.Client, path remotePath, isRecursive bool) iter.Seq2[coset.VersionInfo, error] {
	return func(yield func(coset.VersionInfo, error) bool) {
		for version, err := range client.ListAllVersions(ctx, path.bucket, path.key) {
			if err == nil && !path.containsKey(version.Key, isRecursive) {
				if !isRecursive || version.Key > path.getDirectoryPrefix() {
					return
				}
			} else if !yield(version, err) {
				return
			}
		}
	}
}

func (p remotePath) containsKey(key string, isRecursive bool) bool {
	return key == p.key || isRecursive && strings.HasPrefix(key, p.getDirectoryPrefix())
}

// keyHistory is what undelete needs of the versions of one key.
type keyHistory struct {
	latest coset.VersionInfo
	// selected is the version or delete marker to restore, and selectedAt the time at which it became the latest.
	selected   *coset.VersionInfo
	selectedAt time.Time
}

// addVersion takes the versions of the key from the latest to the oldest.
func (h *keyHistory) addVersion(version coset.VersionInfo, asOf time.Time) {
	if asOf.IsZero() {
		if h.selected == nil && !version.DeleteMarker {
			h.selected = &version
		}
		return
	}
	for _, since := range append(version.RestoredAt, version.ModifiedAt) {
		if !since.After(asOf) && since.After(h.selectedAt) {
			h.selected, h.selectedAt = &version, since
		}
	}
}

func (u *undeletion) restoreKeys(ctx context.Context, path remotePath) error {
	restores, ctx := errgroup.WithContext(ctx)
	restores.SetLimit(undeleteConcurrency)
	var history keyHistory
	isFound := false
	finishKey := func(history keyHistory) {
		if history.selected != nil && !history.selected.DeleteMarker {
			isFound = true
			restores.Go(func() error { return u.restoreKey(ctx, history) })
		}
	}
	for version, err := range listPathVersions(ctx, u.client, path, u.isRecursive) {
		if err != nil {
			return cmp.Or(restores.Wait(), err)
		}
		if version.Key != history.latest.Key {
			finishKey(history)
			history = keyHistory{latest: version}
		}
		history.addVersion(version, u.asOf)
	}
	finishKey(history)
	if err := restores.Wait(); err != nil || isFound {
		return err
	}
	return errcode.New(errcode.NotFound, "%s has no version to restore; only a versioned bucket keeps them, until they expire", path)
}

// restoreKey fails if the key has changed since the listing.
func (u *undeletion) restoreKey(ctx context.Context, history keyHistory) error {
	version, verb := history.selected, "would restore"
	if version.Latest && u.isRecursive {
		return nil
	}
	path := remotePath{version.Bucket, version.Key}
	if version.Latest {
		verb = "already current:"
	} else if !u.isDryRun {
		conditions := coset.Conditions{IfNoneMatch: history.latest.DeleteMarker}
		if !conditions.IfNoneMatch {
			conditions.IfMatch = history.latest.Version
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
