package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/tinmoor/coset/internal/admin/filecheck"
	"github.com/tinmoor/coset/internal/client/session"
	"github.com/tinmoor/coset/internal/errcode"
)

func newCheckCommand(flags *sharedFlags) *cobra.Command {
	var isJSON bool
	command := &cobra.Command{
		Use:   "check BUCKET/KEY",
		Short: "Verify every share of one file, parities included",
		Long:  "Authenticate every byte of a file and compare every share with it. Wrong shares are dropped and repaired.\nExits with code 4 if a share is lacking.",
		Args:  cobra.ExactArgs(1),
		RunE: runWithSession(flags, func(command *cobra.Command, cluster *session.Session, arguments []string) error {
			path := parseRemotePath(arguments[0])
			if err := path.requireKey(); err != nil {
				return err
			}
			report, err := filecheck.CheckFile(command.Context(), cluster, path.bucket, path.key, flags.timeout)
			if err != nil {
				return fmt.Errorf("check %s: %w", path, err)
			}
			output := command.OutOrStdout()
			if isJSON {
				err = printJSON(output, report)
			} else {
				for _, segment := range report.Segments {
					fmt.Fprintf(output, "segment %.16s: k=%d, %d right shares, lacking %v\n", segment.ID, segment.Dimension, segment.ShareCount, segment.Lacking)
				}
				_, err = fmt.Fprintf(output, "%s: %d bytes verified; survives any %d more server losses\n", path, report.Size, report.SurvivableLosses)
			}
			if err == nil && !report.IsComplete {
				return errcode.New(errcode.Unavailable, "%s is readable but lacks shares; repair rebuilds them on the servers that are up", path)
			}
			return err
		}),
	}
	command.Flags().BoolVar(&isJSON, "json", false, "print JSON")
	return command
}
