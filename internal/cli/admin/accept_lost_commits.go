package admin

import (
	"github.com/spf13/cobra"

	"github.com/tinmoor/coset/internal/cli/base"
	"github.com/tinmoor/coset/internal/client/session"
	"github.com/tinmoor/coset/internal/errcode"
)

func newAcceptLostCommitsCommand(flags *base.Flags) *cobra.Command {
	var isConfirmed bool
	command := &cobra.Command{
		Use:   "accept-lost-commits --confirm",
		Short: "Unblock the buckets in which a restore or a recovery may have lost commits",
		Long:  "Unblock the buckets in which a restore or a recovery may have lost commits. Nothing is erased, so a newer backup can still be restored.",
		Args:  cobra.NoArgs,
		RunE: base.RunWithSessionAndTimeout(flags, func(command *cobra.Command, cluster *session.Session, _ []string) error {
			if !isConfirmed {
				return errcode.New(errcode.Invalid, "keys that the lost commits changed will have their old contents; to accept that, repeat the command with --confirm")
			}
			return cluster.Catalog.AcceptLostCommits(command.Context())
		}),
	}
	command.Flags().BoolVar(&isConfirmed, "confirm", false, "accept that reads return old contents")
	return command
}
