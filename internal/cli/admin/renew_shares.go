package admin

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/tinmoor/coset/internal/admin/health"
	"github.com/tinmoor/coset/internal/catalog/keyrenewal"
	"github.com/tinmoor/coset/internal/cli/base"
	"github.com/tinmoor/coset/internal/client/session"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/renewal"
)

// renewalReportInterval is the least time between two lines of progress.
const renewalReportInterval = 5 * time.Second

func newRenewSharesCommand(flags *base.Flags) *cobra.Command {
	var isKeysOnly bool
	command := &cobra.Command{
		Use:   "renew-shares --keys-only",
		Short: "Replace the shares of every file's key, so that old disks cannot be combined with new ones",
		Long: `Have the servers replace the shares of every file's key by fresh ones, and erase the old. No client takes part, and no file changes.
The command returns when every segment that existed at its start is renewed. The work continues if it is interrupted.`,
		Args: cobra.NoArgs,
		RunE: base.RunWithSession(flags, func(command *cobra.Command, cluster *session.Session, _ []string) error {
			if !isKeysOnly {
				return errcode.New(errcode.Invalid, "this release renews only the shares of keys; pass --keys-only, or encode the files again with coset rewrite")
			}
			reportTime := time.Now()
			err := renewal.RenewAll(command.Context(), cluster.Catalog, keyrenewal.RoundRequest{}, flags.Timeout, func(dueCount int64) {
				if time.Since(reportTime) >= renewalReportInterval {
					reportTime = time.Now()
					fmt.Fprintln(command.ErrOrStderr(), health.FormatCount(dueCount, "segment is", "segments are"), "left")
				}
			})
			if err == nil {
				_, err = fmt.Fprintln(command.OutOrStdout(), "the key shares of every segment are renewed")
			}
			return err
		}),
	}
	command.Flags().BoolVar(&isKeysOnly, "keys-only", false, "renew only the shares of the keys")
	return command
}
