package admin

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/tinmoor/coset/internal/admin/health"
	"github.com/tinmoor/coset/internal/catalog/keyrenewal"
	"github.com/tinmoor/coset/internal/cli/base"
	"github.com/tinmoor/coset/internal/client/session"
	"github.com/tinmoor/coset/internal/renewal"
	"github.com/tinmoor/coset/internal/topology"
)

// renewalReportInterval is the least time between two lines of progress.
const renewalReportInterval = 5 * time.Second

func newRenewSharesCommand(flags *base.Flags) *cobra.Command {
	var isKeysOnly bool
	var request keyrenewal.RoundRequest
	var serverNames []string
	command := &cobra.Command{
		Use:   "renew-shares",
		Short: "Replace the shares of all files, so that old disks cannot be combined with new ones",
		Long: `Have the servers replace the shares of all files by fresh ones, and erase the old. No client takes part, and no file changes.
The command returns when every segment that existed at its start is renewed, and the running standbys have erased their old shares.
It fails if retired disks and servers that are down keep enough old shares to decode a file. The work continues if it is interrupted, and obeys the limits of repair.

--servers and --retired-disks select the placements whose files are renewed whole. The keys of all other files are renewed too.`,
		Args: cobra.NoArgs,
		RunE: base.RunWithSession(flags, func(command *cobra.Command, cluster *session.Session, _ []string) error {
			for _, name := range serverNames {
				server, err := topology.ParseServerID(name)
				if err != nil {
					return err
				}
				request.Servers = append(request.Servers, server)
			}
			request.RenewsRows = !isKeysOnly
			reportTime := time.Now()
			err := renewal.RenewAll(command.Context(), cluster.Catalog, request, flags.Timeout, func(dueCount int64) {
				if time.Since(reportTime) >= renewalReportInterval {
					reportTime = time.Now()
					fmt.Fprintln(command.ErrOrStderr(), health.FormatCount(dueCount, "segment is", "segments are"), "left")
				}
			})
			if err == nil {
				_, err = fmt.Fprintln(command.OutOrStdout(), "the shares are renewed")
			}
			return err
		}),
	}
	command.Flags().BoolVar(&isKeysOnly, "keys-only", false, "renew only the shares of the keys, which takes a thousandth of the work")
	command.Flags().StringSliceVar(&serverNames, "servers", nil, "renew the files that these servers hold, such as g03s07,g12s00")
	command.Flags().BoolVar(&request.SelectsRetiredDisks, "retired-disks", false, "renew the files of which retired disks hold shares")
	command.MarkFlagsMutuallyExclusive("keys-only", "servers")
	command.MarkFlagsMutuallyExclusive("keys-only", "retired-disks")
	return command
}
