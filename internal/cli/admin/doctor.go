package admin

import (
	"archive/zip"
	"bytes"
	"cmp"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/tinmoor/coset/internal/admin/health"
	"github.com/tinmoor/coset/internal/atomicfile"
	"github.com/tinmoor/coset/internal/buildinfo"
	"github.com/tinmoor/coset/internal/cli/base"
	"github.com/tinmoor/coset/internal/client/session"
)

func NewDoctorCommand(flags *base.Flags) *cobra.Command {
	var isJSON, isLabCheck bool
	var bundlePath string
	command := &cobra.Command{
		Use:   "doctor",
		Short: "Check reachability, clocks, certificates, disks, the catalog and redundancy",
		Long: "Check the cluster and print each problem with its next step. Exits with code 1 if there is a problem.\n" +
			"Without the operate grant, or with --lab, check this machine's certificate and its link to each zone.",
		Args: cobra.NoArgs,
		RunE: base.RunWithSession(flags, func(command *cobra.Command, cluster *session.Session, _ []string) error {
			if isLabCheck || bundlePath == "" && cluster.Credentials.GetSelf().RequireOperator() != nil {
				return runLabCheck(command, cluster, flags.Timeout, isJSON)
			}
			report, err := health.FetchReportWithRetry(command.Context(), cluster)
			if err != nil {
				return err
			}
			findings := health.Diagnose(report, cluster.Credentials, time.Now())
			if report.CatalogError == "" {
				findings = append(findings, health.CheckLabCertificates(command.Context(), cluster, flags.Timeout)...)
			}
			if bundlePath != "" {
				if err := writeSupportBundle(bundlePath, cluster, report, findings); err != nil {
					return err
				}
			}
			if isJSON {
				err = base.PrintJSON(command.OutOrStdout(), findings)
			} else {
				printFindings(command.OutOrStdout(), findings)
				_, notes := report.CheckEncryption()
				if !cluster.Credentials.GetConfig().HasCatalogFormat6() {
					notes = append(notes, health.Finding{
						Problem: "the upgrade has not ended, so the protections that need the new catalog format are off",
						Action:  "once every server runs this release, run 'coset cluster end-upgrade' (docs/upgrading.md)",
					})
				}
				if report.CatalogError == "" {
					notes = append(notes, health.CheckUnsignedSegments(command.Context(), cluster, flags.Timeout)...)
				}
				for _, note := range notes {
					fmt.Fprintf(command.OutOrStdout(), "Note: %s; %s\n", note.Problem, note.Action)
				}
				for _, bottleneck := range report.Repair.Bottlenecks {
					fmt.Fprintf(command.OutOrStdout(), "Note: what limits the rebuild of %s\n", bottleneck)
				}
				_, err = fmt.Fprintf(command.OutOrStdout(), "Checked %d servers; problems: %d\n", report.ServersTotal, len(findings))
			}
			return cmp.Or(err, newFindingsError(findings))
		}),
	}
	command.Flags().BoolVar(&isJSON, "json", false, "print JSON")
	command.Flags().StringVar(&bundlePath, "bundle", "", "also write a support bundle, a ZIP `FILE` without secrets or file names")
	command.Flags().BoolVar(&isLabCheck, "lab", false, "check this machine's connection, as for a lab, in place of the cluster")
	command.MarkFlagsMutuallyExclusive("lab", "bundle")
	return command
}

func printFindings(output io.Writer, findings []health.Finding) {
	for _, finding := range findings {
		fmt.Fprintf(output, "%s\n  Next: %s\n", finding.Problem, finding.Action)
	}
}

func newFindingsError(findings []health.Finding) error {
	if len(findings) == 0 {
		return nil
	}
	return fmt.Errorf("problems found: %d", len(findings))
}

// writeSupportBundle stores the report, the findings and the cluster's shape. None holds a key, a share or a file name.
func writeSupportBundle(path string, cluster *session.Session, report *health.Report, findings []health.Finding) error {
	config := cluster.Credentials.GetConfig()
	var content bytes.Buffer
	archive := zip.NewWriter(&content)
	for name, value := range map[string]any{
		"status.json":   report,
		"findings.json": findings,
		"map.json":      cluster.Catalog.GetCachedMap(),
		"cluster.json":  map[string]any{"client_version": buildinfo.GetVersion(), "groups": config.Groups, "timing": config.Timing},
	} {
		member, err := archive.CreateHeader(&zip.FileHeader{Name: name, Method: zip.Deflate, Modified: time.Now()})
		if err != nil {
			return err
		}
		if err := base.PrintJSON(member, value); err != nil {
			return err
		}
	}
	if err := archive.Close(); err != nil {
		return err
	}
	return atomicfile.Write(path, content.Bytes(), 0o600)
}
