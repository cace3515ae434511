package admin

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/tinmoor/coset/internal/admin/health"
	"github.com/tinmoor/coset/internal/cli/base"
	"github.com/tinmoor/coset/internal/client/session"
)

// waitReportInterval is the time between two progress lines of wait-healthy.
const waitReportInterval = 5 * time.Second

func newWaitHealthyCommand(flags *base.Flags) *cobra.Command {
	return &cobra.Command{
		Use:   "wait-healthy",
		Short: "Wait until every live segment has all its shares",
		Long:  "Wait until the servers answer that they hold every share of every live segment. Fails after --timeout without repair progress.",
		Args:  cobra.NoArgs,
		RunE: base.RunWithSession(flags, func(command *cobra.Command, cluster *session.Session, _ []string) error {
			lastReport := time.Now()
			err := health.WaitUntilHealthy(command.Context(), cluster, flags.Timeout, func(report *health.Report) {
				if time.Since(lastReport) >= waitReportInterval && report.CatalogError == "" {
					lastReport = time.Now()
					command.PrintErrf("%d of %d servers up; repair: %s\n", report.ServersUp, report.ServersTotal, formatRepair(report))
				}
			})
			if err == nil {
				_, err = fmt.Fprintln(command.OutOrStdout(), "healthy: every live segment has all its shares")
			}
			return err
		}),
	}
}
