package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/filecheck"
	"github.com/tinmoor/coset/internal/session"
)

type unreadableKeyDocument filecheck.UnreadableKey

func (d unreadableKeyDocument) String() string {
	kind := "version"
	if d.UploadID != "" {
		kind = "upload " + d.UploadID
	}
	return fmt.Sprintf("rank %2d of %d  %s  %s", d.Rank, d.Dimension, kind, quoteKey(d.Bucket+"/"+d.Key))
}

func newListUnreadableCommand(flags *sharedFlags) *cobra.Command {
	var isJSON bool
	command := &cobra.Command{
		Use:   "list-unreadable",
		Short: "List the keys and unfinished uploads that have too few shares to be read",
		Long: "Ask the servers for the shares of every segment, and list the keys and unfinished uploads that have too few.\n" +
			"Exits with code 4 if there are any.",
		Args: cobra.NoArgs,
		RunE: runWithSession(flags, func(command *cobra.Command, cluster *session.Session, _ []string) error {
			keyCount, hasSilentServers := 0, false
			keys := filecheck.ListUnreadableKeys(command.Context(), cluster, flags.timeout)
			err := printListing(command.OutOrStdout(), isJSON, keys, func(key filecheck.UnreadableKey) unreadableKeyDocument {
				keyCount, hasSilentServers = keyCount+1, hasSilentServers || key.SilentServerCount > 0
				return unreadableKeyDocument(key)
			})
			switch {
			case err != nil:
				return err
			case hasSilentServers:
				return errcode.New(errcode.Unavailable, "unreadable keys: %d; some of their servers do not answer, so start these with their disks "+
					"before you delete a key", keyCount)
			case keyCount > 0:
				return errcode.New(errcode.Unavailable, "unreadable keys: %d; all their servers answer, so write the keys again or delete them, "+
					"and abort the uploads", keyCount)
			}
			_, err = fmt.Fprintln(command.ErrOrStderr(), "Every key is readable.")
			return err
		}),
	}
	command.Flags().BoolVar(&isJSON, "json", false, "print JSON")
	return command
}
