package admin

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/tinmoor/coset/internal/cli/base"
	"github.com/tinmoor/coset/internal/client/session"
	"github.com/tinmoor/coset/internal/repair/scrub"
)

func newScrubCommand(flags *base.Flags) *cobra.Command {
	return &cobra.Command{
		Use:   "scrub",
		Short: "Start checking that the shares of every segment agree",
		Long: "Start the periodic codeword check of every placement now, unverified shares first. No server learns " +
			"another's share. Follow it with coset status, and correct what it finds with coset admin check --reported.",
		Args: cobra.NoArgs,
		RunE: base.RunWithSession(flags, func(command *cobra.Command, cluster *session.Session, _ []string) error {
			ctx, cancel := context.WithTimeout(command.Context(), flags.Timeout)
			defer cancel()
			clusterMap, err := cluster.Catalog.RefreshMap(ctx)
			if err == nil {
				err = cluster.Catalog.RecordScrubRequest(ctx)
			}
			if err == nil {
				err = scrub.StartPasses(ctx, cluster.Transport, clusterMap)
			}
			if err == nil {
				_, err = fmt.Fprintln(command.OutOrStdout(), "the scrub has started; coset status shows the time of the last complete check")
			}
			return err
		}),
	}
}
