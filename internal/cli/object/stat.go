package object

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

func NewStatCommand(flags *base.Flags) *cobra.Command {
	var isJSON bool
	command := &cobra.Command{
		Use:   "stat [--json] BUCKET/KEY",
		Short: "Print the verified size, version, metadata and tags of an object",
		Args:  cobra.ExactArgs(1),
		RunE: flags.RunWithClient(func(command *cobra.Command, client *coset.Client, arguments []string) error {
			path := objectpath.Parse(arguments[0])
			if err := path.RequireKey(); err != nil {
				return err
			}
			object, err := client.OpenVersion(command.Context(), path.Bucket, path.Key, coset.LookupOptions{MetadataOnly: true})
			if err != nil {
				return err
			}
			defer object.Close()
			document := newObjectDocument(object.GetInfo())
			if document.Metadata, err = object.ReadMetadata(command.Context()); err != nil {
				return fmt.Errorf("read the metadata of %s: %w", path, err)
			}
			if document.Tags, err = object.ReadTags(command.Context()); err != nil {
				return fmt.Errorf("%s: %w", path, err)
			}
			if isJSON {
				return base.PrintJSON(command.OutOrStdout(), document)
			}
			text := fmt.Sprintf("bucket:   %s\nkey:      %s\nsize:     %d\nmodified: %s\nversion:  %s\nparts:    %d\n",
				document.Bucket, objectpath.QuoteKey(document.Key), document.Size, document.ModifiedAt.Format(base.VersionTimeLayout), document.Version, document.PartCount)
			if lock := object.GetInfo().Lock; lock.IsWithdrawn {
				text += fmt.Sprintf("lock:     %s; purged when that ends\n", lock)
			} else if lock != (coset.Lock{}) {
				text += fmt.Sprintf("lock:     %s\n", lock)
			}
			for _, name := range slices.Sorted(maps.Keys(document.Metadata)) {
				text += fmt.Sprintf("metadata: %s=%s\n", objectpath.QuoteKey(name), objectpath.QuoteKey(document.Metadata[name]))
			}
			for _, name := range slices.Sorted(maps.Keys(document.Tags)) {
				text += fmt.Sprintf("tag:      %s=%s\n", objectpath.QuoteKey(name), objectpath.QuoteKey(document.Tags[name]))
			}
			_, err = io.WriteString(command.OutOrStdout(), text)
			return err
		}),
	}
	command.Flags().BoolVar(&isJSON, "json", false, "print JSON")
	return command
}
