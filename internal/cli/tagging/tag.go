// Package tagging implements the commands that change tags, and select objects by their tags and metadata.
package tagging

import (
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/spf13/cobra"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/cli/base"
	"github.com/tinmoor/coset/internal/objectpath"
)

// tagCall is one run of a subcommand of tag.
type tagCall struct {
	*cobra.Command
	objectpath.Path
	client  *coset.Client
	version coset.VersionID
	// operands are the arguments after BUCKET/KEY.
	operands []string
}

func NewTagCommand(flags *base.Flags) *cobra.Command {
	var version base.VersionFlag
	newSubcommand := func(usage, summary string, arguments cobra.PositionalArgs, run func(tagCall) error) *cobra.Command {
		return &cobra.Command{
			Use: usage, Short: summary, Args: arguments,
			RunE: flags.RunWithClient(func(command *cobra.Command, client *coset.Client, arguments []string) error {
				call := tagCall{Command: command, Path: objectpath.Parse(arguments[0]), client: client, operands: arguments[1:]}
				call.version = coset.VersionID(version)
				if err := call.RequireKey(); err != nil {
					return err
				}
				return run(call)
			}),
		}
	}
	get := newSubcommand("get [--json] BUCKET/KEY", "Print the tags, one NAME=VALUE per line", cobra.ExactArgs(1), tagCall.printTags)
	get.Flags().Bool("json", false, "print a JSON object")
	command := &cobra.Command{
		Use:   "tag",
		Short: "Show and change the sealed tags of an object",
		Long: fmt.Sprintf("Tags belong to one version, and follow its copies and renames. A version has at most %d, with names of up to\n"+
			"%d characters and values of up to %d. A change needs the write grant; set and rm also need read.",
			coset.MaxTagCount, coset.MaxTagNameLength, coset.MaxTagValueLength),
	}
	command.PersistentFlags().Var(&version, "version", "select the version with this `ID`, from ls --versions")
	command.AddCommand(get,
		newSubcommand("set BUCKET/KEY NAME=VALUE...", "Add or change tags, and keep the others", cobra.MinimumNArgs(2), tagCall.setTags),
		newSubcommand("rm BUCKET/KEY NAME...", "Remove tags, and keep the others", cobra.MinimumNArgs(2), tagCall.removeTags),
		newSubcommand("replace BUCKET/KEY [NAME=VALUE...]", "Replace all tags; without a pair, remove them all", cobra.MinimumNArgs(1), tagCall.replaceTags))
	return command
}

func (c tagCall) printTags() error {
	tags, _, err := c.client.GetTags(c.Context(), c.Bucket, c.Key, c.version)
	if err != nil {
		return err
	}
	if isJSON, _ := c.Flags().GetBool("json"); isJSON {
		document := coset.Tags{}
		maps.Copy(document, tags)
		return base.PrintJSON(c.OutOrStdout(), document)
	}
	text := ""
	for _, name := range slices.Sorted(maps.Keys(tags)) {
		text += objectpath.QuoteKey(name) + "=" + objectpath.QuoteKey(tags[name]) + "\n"
	}
	_, err = io.WriteString(c.OutOrStdout(), text)
	return err
}

func (c tagCall) parseTags() (coset.Tags, error) {
	var tags base.TagsFlag
	for _, pair := range c.operands {
		if err := tags.Set(pair); err != nil {
			return nil, err
		}
	}
	return coset.Tags(tags), nil
}

func (c tagCall) setTags() error {
	added, err := c.parseTags()
	if err == nil {
		_, err = c.client.UpdateTags(c.Context(), c.Bucket, c.Key, c.version, func(tags coset.Tags) { maps.Copy(tags, added) })
	}
	return err
}

func (c tagCall) removeTags() error {
	var absent []string
	_, err := c.client.UpdateTags(c.Context(), c.Bucket, c.Key, c.version, func(tags coset.Tags) {
		absent = slices.DeleteFunc(slices.Clone(c.operands), func(name string) bool {
			_, exists := tags[name]
			return exists
		})
		maps.DeleteFunc(tags, func(name, _ string) bool { return slices.Contains(c.operands, name) })
	})
	if err == nil && len(absent) > 0 {
		c.PrintErrf("coset: warning: %s had no tags named %q\n", c.Path, absent)
	}
	return err
}

func (c tagCall) replaceTags() error {
	tags, err := c.parseTags()
	if err == nil {
		_, err = c.client.PutTags(c.Context(), c.Bucket, c.Key, c.version, tags)
	}
	return err
}
