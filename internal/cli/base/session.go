package base

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/tinmoor/coset/internal/client/session"
)

// sessionCommand is the body of a command that calls the cluster without the client library.
type sessionCommand func(command *cobra.Command, cluster *session.Session, arguments []string) error

// RunWithSession returns a RunE that connects to the cluster of --config and calls run.
func RunWithSession(flags *Flags, run sessionCommand) func(*cobra.Command, []string) error {
	return limitShutdown(func(command *cobra.Command, arguments []string) error {
		settings, err := flags.LoadClientConfig()
		if err != nil {
			return err
		}
		settings.DialContext = getDialContext(command.Context())
		cluster, err := session.Open(settings)
		if err != nil {
			return err
		}
		defer func() { WarnBeforeExpiry(command.ErrOrStderr(), cluster.Credentials.GetSelf().NotAfter) }()
		defer cluster.Close()
		return run(command, cluster, arguments)
	})
}

// RunWithSessionAndTimeout is RunWithSession for a command whose context ends after --timeout.
func RunWithSessionAndTimeout(flags *Flags, run sessionCommand) func(*cobra.Command, []string) error {
	return RunWithSession(flags, func(command *cobra.Command, cluster *session.Session, arguments []string) error {
		ctx, cancel := context.WithTimeout(command.Context(), flags.Timeout)
		defer cancel()
		command.SetContext(ctx)
		return run(command, cluster, arguments)
	})
}
