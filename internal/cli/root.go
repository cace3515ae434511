// Package cli implements the coset command line.
package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/tinmoor/coset/internal/buildinfo"
	"github.com/tinmoor/coset/internal/fdlimit"
)

func newRootCommand() *cobra.Command {
	flags := new(sharedFlags)
	root := &cobra.Command{
		Use:           "coset",
		Short:         "Store files so that they survive machine loss and stay secret from the servers",
		Version:       buildinfo.GetVersion(),
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	flags.registerFlags(root)
	root.AddCommand(
		newPutCommand(flags),
		newGetCommand(flags),
		newSyncCommand(flags),
		newCheckMD5Command(flags),
		newListCommand(flags),
		newStatCommand(flags),
		newRemoveCommand(flags),
		newRewriteCommand(flags),
		newUndeleteCommand(flags),
		newBucketCommand(flags),
		newAdminCommand(flags),
		newGatewayCommand(flags),
		newBenchCommand(flags),
		newClusterCommand(),
		newDevCommand(),
		newServerCommand(flags),
		newConvertStoreCommand(),
		newStatusCommand(flags),
		newDoctorCommand(flags),
		newDashboardCommand(flags),
		newVersionCommand(),
	)
	return root
}

func newAdminCommand(flags *sharedFlags) *cobra.Command {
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
		newRepairCommand(flags),
		newRestartCommand(flags),
		newScrubCommand(flags),
		newRecoverCatalogCommand(flags),
	)
	return admin
}

// RunCommand runs the command line in arguments, without the program name, and returns the exit code.
func RunCommand(ctx context.Context, arguments []string, stdin io.Reader, stdout, stderr io.Writer) int {
	root := newRootCommand()
	root.SetArgs(append([]string{}, arguments...))
	root.SetIn(stdin)
	root.SetOut(stdout)
	root.SetErr(stderr)
	root.InitDefaultCompletionCmd()
	hasStarted := false
	trackStart(root, &hasStarted)

	command, err := root.ExecuteContextC(ctx)
	printMessage := func(message string) {
		_ = runUntilInterrupted(ctx, errorOutputTimeout, func() error {
			_, printErr := fmt.Fprintln(stderr, "coset:", message)
			return printErr
		})
	}
	// status succeeds although it lists servers as unreachable.
	if fdlimit.TakeDialFailure() && (err != nil || command.Name() == "status") {
		printMessage(fmt.Sprintf("this process ran out of file descriptors, so servers may only seem down; RLIMIT_NOFILE is %d, raise it with ulimit -n",
			fdlimit.GetLimit()))
	}
	if err == nil {
		return exitSuccess
	}
	printMessage(err.Error())
	if !hasStarted {
		fmt.Fprintf(stderr, "Run '%s --help' for usage.\n", command.CommandPath())
		return exitUsage
	}
	return getExitCode(err)
}

// trackStart sets hasStarted when a command's own code begins, so that all earlier
// errors count as usage errors. It also makes a missing or unknown subcommand one.
func trackStart(command *cobra.Command, hasStarted *bool) {
	for _, child := range command.Commands() {
		trackStart(child, hasStarted)
	}
	run := command.RunE
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if run != nil {
			*hasStarted = true
			return run(command, arguments)
		}
		if len(arguments) > 0 {
			return fmt.Errorf("unknown command %q for %q", arguments[0], command.CommandPath())
		}
		command.PrintErr(command.UsageString(), "\n")
		return fmt.Errorf("%q needs a command", command.CommandPath())
	}
}
