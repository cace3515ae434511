package cli

import (
	"fmt"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/tinmoor/coset/internal/buildinfo"
)

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print the release, commit and platform of this binary",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			_, err := fmt.Fprintf(command.OutOrStdout(), "coset %s commit %s %s/%s %s\n",
				buildinfo.GetRelease(), buildinfo.GetCommit(), runtime.GOOS, runtime.GOARCH, runtime.Version())
			return err
		},
	}
}
