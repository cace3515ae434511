package admin

import (
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/tinmoor/coset/internal/admin/health"
	"github.com/tinmoor/coset/internal/cli/base"
	"github.com/tinmoor/coset/internal/client/session"
	"github.com/tinmoor/coset/internal/errcode"
)

func NewStatusCommand(flags *base.Flags) *cobra.Command {
	var isJSON, isCheck bool
	command := &cobra.Command{
		Use:   "status",
		Short: "Show servers, space, safety margin and repair progress",
		Args:  cobra.NoArgs,
		RunE: base.RunWithSessionAndTimeout(flags, func(command *cobra.Command, cluster *session.Session, _ []string) error {
			report, err := health.FetchReportWithRetry(command.Context(), cluster)
			if err != nil {
				return err
			}
			if isJSON {
				err = base.PrintJSON(command.OutOrStdout(), report)
			} else {
				err = printStatus(command.OutOrStdout(), report)
			}
			switch {
			case err == nil && report.CatalogError != "":
				return errcode.New(errcode.Unavailable, "%s (%s); %s", report.GetVerdict().Cause, report.CatalogError, report.AdviseOnQuorum())
			case err == nil && isCheck && !report.Healthy:
				return errcode.New(errcode.Unavailable, "the cluster is not healthy: %s", report.GetVerdict().Cause)
			default:
				return err
			}
		}),
	}
	command.Flags().BoolVar(&isJSON, "json", false, "print JSON")
	command.Flags().BoolVar(&isCheck, "check", false, "exit with code 4 unless the cluster is healthy")
	return command
}

func printStatus(output io.Writer, report *health.Report) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	verdict := report.GetVerdict()
	switch {
	case report.IsCallerCutOff:
		fmt.Fprintf(table, "State:\tunknown (%s)\n", verdict.Cause)
	case report.CatalogError != "":
		fmt.Fprintf(table, "State:\tunavailable (%s)\n", strings.TrimSuffix(verdict.Cause, health.RefusalSuffix))
	default:
		fmt.Fprintf(table, "State:\t%s; %s\n", verdict.Level, report.DescribeMargin())
		if verdict.Cause != "" {
			fmt.Fprintf(table, "Cause:\t%s\n", verdict.Cause)
		}
	}
	fmt.Fprintf(table, "Servers:\t%d of %d up\n", report.ServersUp, report.ServersTotal)
	if spares := report.DescribeSpares(); spares != "" {
		fmt.Fprintf(table, "Spares:\t%s\n", spares)
	}
	fmt.Fprintf(table, "Space:\t%s stored, %s free of %s\n", health.FormatBytes(report.StoredBytes), health.FormatBytes(report.FreeBytes), health.FormatBytes(report.TotalBytes))
	if report.CatalogError == "" {
		fmt.Fprintf(table, "Files:\t%s (%s)\n", humanize.Comma(report.ObjectCount), health.FormatBytes(report.LogicalBytes))
		fmt.Fprintf(table, "Catalog:\tleader %s, %d voters\n", report.Leader, len(report.Voters))
		fmt.Fprintf(table, "Repair:\t%s\n", formatRepair(report))
		fmt.Fprintf(table, "Scrub:\t%s\n", report.Scrub.Format(time.Now()))
	}
	if renewal := report.Renewal.Format(time.Now()); renewal != "" {
		fmt.Fprintf(table, "Renewal:\t%s\n", renewal)
	}
	if count := report.ReducedDimensionSegmentCount; count > 0 {
		fmt.Fprintf(table, "Reduced:\t%s below the full dimension; see coset rewrite --reduced-only\n",
			health.FormatCount(count, "segment is", "segments are"))
	}
	for _, stall := range report.Repair.Stalls {
		fmt.Fprintf(table, "Stalled:\t%s\n", stall)
	}
	for _, bottleneck := range report.Repair.Bottlenecks {
		fmt.Fprintf(table, "Limited by:\t%s\n", bottleneck)
	}
	if len(report.Repair.LateGroups) > 0 {
		fmt.Fprintf(table, "Late:\tthe rebuild of %s is behind repair_deadline\n", strings.Join(report.Repair.LateGroups, ", "))
	}
	var zones [][]string
	for _, group := range report.Groups {
		zones = append(zones, make([][]string, max(0, group.Zone+1-len(zones)))...)
		text := fmt.Sprintf("%s %d/%d", group.ID, group.ServersUp, len(group.Servers))
		if group.State != "" && group.State != "active" {
			text += " (" + group.State + ")"
		}
		zones[group.Zone] = append(zones[group.Zone], text)
	}
	for zone, groups := range zones {
		fmt.Fprintf(table, "Zone %d:\t%s\n", zone, strings.Join(groups, "  "))
	}
	for _, finding := range report.ListServerFindings(time.Now()) {
		fmt.Fprintf(table, "Warning:\t%s\n", finding.Problem)
	}
	return table.Flush()
}

func formatRepair(report *health.Report) string {
	repair := report.Repair
	var parts []string
	if repair.IsPaused {
		parts = append(parts, "paused")
	}
	if !repair.IsSurveyComplete {
		parts = append(parts, "surveying")
	}
	if report.DegradedSegmentCount > 0 {
		parts = append(parts, health.FormatCount(report.DegradedSegmentCount, "degraded segment", "degraded segments"))
	}
	if repair.EstimatedSeconds > 0 {
		parts = append(parts, fmt.Sprintf("%s left at %s/s, about %s", health.FormatBytes(repair.RemainingBytes),
			health.FormatBytes(repair.BytesPerSecond), time.Duration(repair.EstimatedSeconds)*time.Second))
	} else if repair.RemainingBytes > 0 {
		parts = append(parts, health.FormatBytes(repair.RemainingBytes)+" left, no estimate yet")
	}
	if repair.MovingPlacementCount > 0 {
		parts = append(parts, health.FormatCount(repair.MovingPlacementCount, "placement moving", "placements moving"))
	}
	if len(parts) == 0 {
		return "idle"
	}
	return strings.Join(parts, "; ")
}
