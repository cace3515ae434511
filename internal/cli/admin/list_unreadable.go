package admin

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/tinmoor/coset/internal/admin/filecheck"
	"github.com/tinmoor/coset/internal/admin/health"
	"github.com/tinmoor/coset/internal/cli/base"
	"github.com/tinmoor/coset/internal/client/session"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/objectpath"
)

type unreadableKeyDocument struct {
	filecheck.UnreadableKey
	IsLost bool `json:"lost"`
}

func (d unreadableKeyDocument) String() string {
	state, kind := "unavailable", "version"
	if d.IsLost {
		state = "lost"
	}
	if d.UploadID != "" {
		kind = "upload " + d.UploadID
	} else if d.KeptVersionID != "" {
		kind = "kept version " + d.KeptVersionID
	}
	if d.IsTagsOnly {
		kind = "only the tags of " + kind
	}
	return fmt.Sprintf("%-11s  rank %2d of %d  %s  %s", state, d.Rank, d.Dimension, kind, objectpath.QuoteKey(d.Bucket+"/"+d.Key))
}

func newListUnreadableCommand(flags *base.Flags) *cobra.Command {
	var isJSON bool
	command := &cobra.Command{
		Use:   "list-unreadable",
		Short: "List the keys and unfinished uploads that have too few shares to be read",
		Long: "Ask the servers for the shares of every segment, and list the keys and unfinished uploads that have too few.\n" +
			"Exits with code 4 if there are any.",
		Args: cobra.NoArgs,
		RunE: base.RunWithSession(flags, func(command *cobra.Command, cluster *session.Session, _ []string) error {
			keyCount, lostCount, silentServerCount, standbyCount := 0, 0, 0, 0
			keys := filecheck.ListUnreadableKeys(command.Context(), cluster, flags.Timeout)
			err := base.PrintListing(command.OutOrStdout(), isJSON, keys, func(key filecheck.UnreadableKey) unreadableKeyDocument {
				keyCount, silentServerCount = keyCount+1, max(silentServerCount, key.SilentServerCount)
				if key.IsLost() {
					lostCount++
				} else {
					standbyCount = max(standbyCount, key.StandbyCount)
				}
				return unreadableKeyDocument{key, key.IsLost()}
			})
			switch {
			case err != nil:
				return err
			case silentServerCount > 0:
				return errcode.New(errcode.Unavailable, "unreadable keys: %d; servers that do not answer and may hold their shares: %d; "+
					"start those with their disks before you delete a key", keyCount, silentServerCount)
			case standbyCount > 0:
				return errcode.New(errcode.Unavailable, "unreadable keys: %d, of which lost: %d; for the rest, %s", keyCount, lostCount, health.StandbyAdvice)
			case lostCount < keyCount:
				return errcode.New(errcode.Unavailable, "unreadable keys: %d, of which lost: %d; other groups hold the shares of the rest, "+
					"so keep those keys and repeat the command later", keyCount, lostCount)
			case keyCount > 0:
				return errcode.New(errcode.Unavailable, "lost keys: %d; every server answers, so write them again or delete them, "+
					"and abort the uploads; where only the tags are lost, keep the key and run coset tag replace; "+
					"a locked version can be deleted only after its retention date, and with its legal hold off", keyCount)
			}
			return printReadableVerdict(command, cluster, flags.Timeout)
		}),
	}
	command.Flags().BoolVar(&isJSON, "json", false, "print JSON")
	return command
}

// printReadableVerdict is called if every key has enough shares.
func printReadableVerdict(command *cobra.Command, cluster *session.Session, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(command.Context(), timeout)
	defer cancel()
	status, err := cluster.Catalog.GetStatus(ctx)
	if err != nil {
		return err
	}
	verdict := "Every key is readable."
	if len(status.BlockedBuckets) > 0 {
		verdict = "Every key is readable once its bucket is unblocked: see 'coset doctor' and 'coset admin accept-lost-commits'."
	}
	_, err = fmt.Fprintln(command.ErrOrStderr(), verdict)
	return err
}
