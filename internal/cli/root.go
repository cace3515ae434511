// Package cli implements the coset command line: the root command, and the commands that start servers.
package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/tinmoor/coset/internal/buildinfo"
	"github.com/tinmoor/coset/internal/cli/admin"
	"github.com/tinmoor/coset/internal/cli/base"
	"github.com/tinmoor/coset/internal/cli/ca"
	"github.com/tinmoor/coset/internal/cli/object"
	"github.com/tinmoor/coset/internal/cli/sharing"
	"github.com/tinmoor/coset/internal/cli/tagging"
	"github.com/tinmoor/coset/internal/fdlimit"
)

func newRootCommand() *cobra.Command {
	flags := new(base.Flags)
	root := &cobra.Command{
		Use:           "coset",
		Short:         "Store files so that they survive machine loss and stay secret from the servers",
		Version:       buildinfo.GetVersion(),
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	flags.RegisterFlags(root)
	root.AddCommand(
		object.NewPutCommand(flags),
		object.NewGetCommand(flags),
		object.NewSyncCommand(flags),
		object.NewCheckMD5Command(flags),
		object.NewListCommand(flags),
		object.NewStatCommand(flags),
		object.NewCopyCommand(flags),
		object.NewMoveCommand(flags),
		object.NewRemoveCommand(flags),
		object.NewRewriteCommand(flags),
		object.NewUndeleteCommand(flags),
		object.NewRetentionCommand(flags),
		object.NewLegalHoldCommand(flags),
		object.NewBucketCommand(flags),
		object.NewWatchCommand(flags),
		tagging.NewTagCommand(flags),
		tagging.NewFindCommand(flags),
		tagging.NewExpireCommand(flags),
		sharing.NewGrantCommand(flags),
		admin.NewCommand(flags),
		newGatewayCommand(flags),
		newMountCommand(flags),
		newBenchCommand(flags),
		ca.NewCommand(),
		newDevCommand(),
		newServerCommand(flags),
		newMigrateCommand(),
		admin.NewStatusCommand(flags),
		admin.NewDoctorCommand(flags),
		admin.NewDashboardCommand(flags),
		newVersionCommand(),
	)
	return root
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
		_ = base.RunUntilInterrupted(ctx, base.ErrorOutputTimeout, func() error {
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
		return base.ExitSuccess
	}
	printMessage(err.Error())
	if !hasStarted {
		fmt.Fprintf(stderr, "Run '%s --help' for usage.\n", command.CommandPath())
		return base.ExitUsage
	}
	return base.GetExitCode(err)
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
