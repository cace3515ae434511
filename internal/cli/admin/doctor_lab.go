package admin

import (
	"cmp"
	"fmt"
	"io"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/tinmoor/coset/internal/admin/health"
	"github.com/tinmoor/coset/internal/cli/base"
	"github.com/tinmoor/coset/internal/client/session"
)

func runLabCheck(command *cobra.Command, cluster *session.Session, timeout time.Duration, isJSON bool) error {
	report, err := health.CheckLab(command.Context(), cluster, timeout)
	if err != nil {
		return err
	}
	if isJSON {
		err = base.PrintJSON(command.OutOrStdout(), report)
	} else {
		err = printLabReport(command.OutOrStdout(), report)
	}
	return cmp.Or(err, newFindingsError(report.Findings))
}

func printLabReport(output io.Writer, report *health.LabReport) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "Certificate:\t%s, valid until %s\n", report.Client, report.CertificateExpiresAt.Format(time.DateOnly))
	for _, zone := range report.Zones {
		fmt.Fprintf(table, "Zone %d:\t%d of %d servers answer", zone.Zone, zone.ReachableCount, zone.ServerCount)
		if zone.ReachableCount > 0 {
			fmt.Fprintf(table, ", round trip %.1f ms", 1000*zone.RoundTripSeconds)
		}
		fmt.Fprintln(table)
	}
	if report.UploadBytesPerSecond+report.DownloadBytesPerSecond > 0 {
		fmt.Fprintf(table, "Bandwidth:\t%s up, %s down\n", humanize.SIWithDigits(8*float64(report.UploadBytesPerSecond), 1, "bit/s"),
			humanize.SIWithDigits(8*float64(report.DownloadBytesPerSecond), 1, "bit/s"))
	}
	if err := table.Flush(); err != nil {
		return err
	}
	printFindings(output, report.Findings)
	_, err := fmt.Fprintf(output, "Checked this machine's connection; problems: %d\n", len(report.Findings))
	return err
}
