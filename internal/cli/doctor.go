package cli

import (
	"archive/zip"
	"bytes"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/tinmoor/coset/internal/atomicfile"
	"github.com/tinmoor/coset/internal/buildinfo"
	"github.com/tinmoor/coset/internal/health"
	"github.com/tinmoor/coset/internal/session"
)

func newDoctorCommand(flags *sharedFlags) *cobra.Command {
	var isJSON bool
	var bundlePath string
	command := &cobra.Command{
		Use:   "doctor",
		Short: "Check reachability, clocks, certificates, disks, the catalog and redundancy",
		Long:  "Check the cluster and print each problem with its next step. Exits with code 1 if there is a problem.",
		Args:  cobra.NoArgs,
		RunE: runWithSession(flags, func(command *cobra.Command, cluster *session.Session, _ []string) error {
			report, err := health.FetchReport(command.Context(), cluster)
			if err != nil {
				return err
			}
			findings := health.Diagnose(report, cluster.Credentials, time.Now())
			if bundlePath != "" {
				if err := writeSupportBundle(bundlePath, cluster, report, findings); err != nil {
					return err
				}
			}
			if isJSON {
				err = printJSON(command.OutOrStdout(), findings)
			} else {
				for _, finding := range findings {
					fmt.Fprintf(command.OutOrStdout(), "%s\n  Next: %s\n", finding.Problem, finding.Action)
				}
				_, err = fmt.Fprintf(command.OutOrStdout(), "Checked %d servers; problems: %d\n", report.ServersTotal, len(findings))
			}
			if err == nil && len(findings) > 0 {
				return fmt.Errorf("problems found: %d", len(findings))
			}
			return err
		}),
	}
	command.Flags().BoolVar(&isJSON, "json", false, "print JSON")
	command.Flags().StringVar(&bundlePath, "bundle", "", "also write a support bundle, a ZIP `FILE` without secrets or file names")
	return command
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
		if err := printJSON(member, value); err != nil {
			return err
		}
	}
	if err := archive.Close(); err != nil {
		return err
	}
	return atomicfile.Write(path, content.Bytes(), 0o600)
}
