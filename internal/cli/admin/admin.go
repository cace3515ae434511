// Package admin implements the commands that inspect and operate a running cluster.
package admin

import (
	"github.com/spf13/cobra"

	"github.com/tinmoor/coset/internal/cli/base"
)

func NewCommand(flags *base.Flags) *cobra.Command {
	admin := &cobra.Command{Use: "admin", Short: "Operate a running cluster, with the operate grant or an administrator's"}
	admin.AddCommand(
		newAuditLogCommand(flags),
		newConfirmAuditExportCommand(flags),
		newBackupCatalogCommand(flags),
		newListUnreadableCommand(flags),
		newQuotaCommand(flags),
		newAcceptLostCommitsCommand(flags),
		newReleaseLostSharesCommand(flags),
		newRestoreCatalogCommand(flags),
		newRetiredDisksCommand(flags),
		newSecrecyReportCommand(flags),
		newUsageCommand(flags),
		newWaitHealthyCommand(flags),
		newCheckCommand(flags),
		newApplyConfigCommand(flags),
		newFetchConfigCommand(flags),
		newFetchLineageCommand(flags),
		newPublishCertificatesCommand(flags),
		newPublishedCertificatesCommand(flags),
		newCanStopCommand(flags),
		newMaintenanceCommand(flags),
		newDrainCommand(flags),
		newRebalanceCommand(flags),
		newRenewSharesCommand(flags),
		newRepairCommand(flags),
		newRestartCommand(flags),
		newScrubCommand(flags),
		newRecoverCatalogCommand(flags),
	)
	return admin
}
