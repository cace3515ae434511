package admin

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/tinmoor/coset/internal/admin/fleet"
	"github.com/tinmoor/coset/internal/admin/secrecy"
	"github.com/tinmoor/coset/internal/cli/base"
	"github.com/tinmoor/coset/internal/client/session"
)

func newSecrecyReportCommand(flags *base.Flags) *cobra.Command {
	var isJSON bool
	var issuedDirectories []string
	command := &cobra.Command{
		Use:   "secrecy-report [--json] [--issued DIRECTORY]...",
		Short: "Show what secrecy depends on in this cluster, and who can read every file; the audit grant suffices",
		Long: `Show the thresholds, shared hosts, entropy sources, retired disks, reduced files, limited keys, and everyone who can read
every file. It changes nothing, and exits with 0 whatever it finds.

The cluster knows only the certificates that were published. --issued adds the others.`,
		Args: cobra.NoArgs,
		RunE: base.RunWithSession(flags, func(command *cobra.Command, cluster *session.Session, _ []string) error {
			if err := cluster.Credentials.GetSelf().RequireAuditor(); err != nil {
				return err
			}
			operator := &fleet.Operator{Session: cluster, Timeout: flags.Timeout}
			certificates, err := operator.CollectCertificates(command.Context(), issuedDirectories)
			if err != nil {
				return err
			}
			ctx, cancel := context.WithTimeout(command.Context(), flags.Timeout)
			defer cancel()
			report, err := secrecy.FetchReport(ctx, cluster, certificates)
			switch {
			case err != nil:
				return err
			case isJSON:
				return base.PrintJSON(command.OutOrStdout(), report)
			}
			return report.WriteText(command.OutOrStdout())
		}),
	}
	command.Flags().BoolVar(&isJSON, "json", false, "print JSON")
	command.Flags().StringArrayVar(&issuedDirectories, "issued", nil, "a ca/issued `DIRECTORY`, whose certificates count although they are not published")
	return command
}
