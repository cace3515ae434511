package admin

import (
	"github.com/spf13/cobra"

	"github.com/tinmoor/coset/internal/catalog/recovery"
	"github.com/tinmoor/coset/internal/cli/base"
	"github.com/tinmoor/coset/internal/client/session"
)

func newRecoverCatalogCommand(flags *base.Flags) *cobra.Command {
	var isConfirmed bool
	var fenced []string
	command := &cobra.Command{
		Use:   "recover-catalog [--confirm] [--fenced SERVERS]",
		Short: "Rebuild the catalog from its surviving voters, after the loss of its quorum",
		Long: "Fence the missing voters and rebuild the catalog from the surviving ones, without a backup. If commits may be lost,\n" +
			"as in a cold start with too few voters, report the last recovered commit and proceed only with --confirm.\n" +
			"Half of the installed servers plus 8 must answer, also with --confirm. A server with an empty disk counts.",
		Args: cobra.NoArgs,
		RunE: base.RunWithSession(flags, func(command *cobra.Command, cluster *session.Session, _ []string) error {
			options := recovery.Options{IsConfirmed: isConfirmed, Fenced: fenced, Timeout: flags.Timeout, Output: command.OutOrStdout()}
			return recovery.RecoverCatalog(command.Context(), cluster, options)
		}),
	}
	command.Flags().BoolVar(&isConfirmed, "confirm", false, "accept the loss of the commits after the last recovered one")
	registerFencedFlag(command, &fenced)
	return command
}

func registerFencedFlag(command *cobra.Command, fenced *[]string) {
	command.Flags().StringSliceVar(fenced, "fenced", nil,
		"state that the previous machines of `SERVERS` (such as g03s07,g04,z1) are off, and apply their replacements from this client's configuration")
}
