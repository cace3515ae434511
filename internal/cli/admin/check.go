package admin

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/tinmoor/coset/internal/admin/filecheck"
	"github.com/tinmoor/coset/internal/cli/base"
	"github.com/tinmoor/coset/internal/client/session"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/objectpath"
)

func newCheckCommand(flags *base.Flags) *cobra.Command {
	var isJSON, isReported bool
	command := &cobra.Command{
		Use:   "check {BUCKET/KEY | --reported}",
		Short: "Verify every share of a file, parities included",
		Long: "Authenticate every byte of a file and compare every share with it. Wrong shares are quarantined and repaired.\n" +
			"Exits with code 4 if a share is lacking.",
		Args: func(command *cobra.Command, arguments []string) error {
			if isReported {
				return cobra.NoArgs(command, arguments)
			}
			return cobra.ExactArgs(1)(command, arguments)
		},
		RunE: base.RunWithSession(flags, func(command *cobra.Command, cluster *session.Session, arguments []string) error {
			if isReported {
				return checkReportedFiles(command, cluster, flags.Timeout, isJSON)
			}
			path := objectpath.Parse(arguments[0])
			if err := path.RequireKey(); err != nil {
				return err
			}
			report, err := filecheck.CheckFile(command.Context(), cluster, path.Bucket, path.Key, flags.Timeout)
			if err != nil {
				return fmt.Errorf("check %s: %w", path, err)
			}
			if isJSON {
				err = base.PrintJSON(command.OutOrStdout(), report)
			} else {
				err = printCheckReport(command.OutOrStdout(), path.String(), report)
			}
			return cmp.Or(err, explainCheckReport(path.String(), report))
		}),
	}
	command.Flags().BoolVar(&isJSON, "json", false, "print JSON")
	command.Flags().BoolVar(&isReported, "reported", false, "check every file in which the scrub has found wrong shares")
	return command
}

func printCheckReport(output io.Writer, name string, report *filecheck.Report) error {
	for _, segment := range report.Segments {
		fmt.Fprintf(output, "segment %.16s: k=%d, %d right shares, lacking %v\n", segment.ID, segment.Dimension, segment.ShareCount, segment.Lacking)
	}
	_, err := fmt.Fprintf(output, "%s: %d bytes verified; survives any %d more server losses\n", name, report.Size, report.SurvivableLosses)
	return err
}

// explainCheckReport returns nil if the file has all its shares.
func explainCheckReport(name string, report *filecheck.Report) error {
	switch {
	case report.NeedsRewrite:
		return fmt.Errorf("%s needs shares outside its placement, or has wrong ones that cannot be identified; "+
			"run coset rewrite on it before you stop any server", name)
	case !report.IsComplete:
		return errcode.New(errcode.Unavailable, "%s is readable but lacks shares; repair rebuilds them on the servers that are up", name)
	default:
		return nil
	}
}

// checkReportedFiles goes on after a file that fails, and returns the gravest failure.
func checkReportedFiles(command *cobra.Command, cluster *session.Session, timeout time.Duration, isJSON bool) error {
	var failure, incomplete error
	files := []*filecheck.ReportedFile{}
	supersededCount, err := filecheck.CheckReportedFiles(command.Context(), cluster, timeout, func(file *filecheck.ReportedFile) error {
		name := objectpath.Path{Bucket: file.Bucket, Key: file.Key}.String()
		if files = append(files, file); file.KeptVersionID != "" {
			name += " (version " + file.KeptVersionID + ")"
		}
		switch {
		case file.Report == nil:
			failure = errors.Join(failure, fmt.Errorf("check %s: %s", name, file.Error))
			return nil
		case file.NeedsRewrite:
			failure = errors.Join(failure, explainCheckReport(name, file.Report))
		default:
			incomplete = cmp.Or(incomplete, explainCheckReport(name, file.Report))
		}
		if isJSON {
			return nil
		}
		return printCheckReport(command.OutOrStdout(), name, file.Report)
	})
	if err == nil && isJSON {
		err = base.PrintJSON(command.OutOrStdout(), files)
	} else if err == nil {
		_, err = fmt.Fprintf(command.OutOrStdout(), "reported files: %d; reported segments that are superseded and will be deleted: %d\n",
			len(files), supersededCount)
	}
	return cmp.Or(err, failure, incomplete)
}
