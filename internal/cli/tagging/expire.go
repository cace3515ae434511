package tagging

import (
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/cli/base"
	"github.com/tinmoor/coset/internal/objectpath"
	"github.com/tinmoor/coset/internal/search"
)

func NewExpireCommand(flags *base.Flags) *cobra.Command {
	var s selection
	var isDryRun bool
	command := &cobra.Command{
		Use:   "expire BUCKET[/DIRECTORY] --tag NAME=VALUE --older-than AGE",
		Short: "Delete the old objects that have a tag or metadata",
		Long: "Servers cannot read tags, so run this on a lab's machine, for example daily. It deletes as rm does, and prints each key.\n" +
			"An object whose version or tags change meanwhile stays. For a rule without tags, use coset bucket lifecycle.",
		Args: cobra.ExactArgs(1),
		RunE: newSearchRun(flags, func(command *cobra.Command, client *coset.Client, path objectpath.Path) error {
			matches, searchErr := s.findMatches(command, client, path.Bucket, path.GetDirectoryPrefix())
			for batch := range slices.Chunk(matches, coset.MaxPageSize) {
				if err := expireBatch(command, client, path.Bucket, batch, isDryRun); err != nil {
					return err
				}
			}
			return searchErr
		}),
	}
	s.registerFlags(command)
	base.RegisterDryRunFlag(command, &isDryRun)
	base.RequireFlags(command, "older-than")
	command.MarkFlagsOneRequired("tag", "metadata")
	return command
}

func expireBatch(command *cobra.Command, client *coset.Client, bucket string, batch []search.Match, isDryRun bool) (err error) {
	deletions, results, action := make([]coset.Deletion, len(batch)), make([]error, len(batch)), "would delete:"
	for index, match := range batch {
		deletions[index] = coset.Deletion{Key: match.Key, IfMatch: match.Version, IfTags: &match.TagsID}
	}
	if !isDryRun {
		if results, err = client.DeleteObjects(command.Context(), bucket, deletions); err != nil {
			return err
		}
		action = "deleted:"
	}
	for index, err := range results {
		if err == nil {
			_, err = fmt.Fprintln(command.OutOrStdout(), action, objectpath.Path{Bucket: bucket, Key: batch[index].Key})
		}
		if err != nil && !errors.Is(err, coset.ErrPrecondition) && !errors.Is(err, coset.ErrNotFound) {
			return err
		}
	}
	return nil
}
