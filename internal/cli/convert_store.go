package cli

import (
	"fmt"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/tinmoor/coset/internal/config"
	"github.com/tinmoor/coset/internal/server"
	"github.com/tinmoor/coset/internal/share/store"
)

func newConvertStoreCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "convert-store SERVER_CONFIG...",
		Short: "Convert the data of stopped servers from the first release's format; this cannot be undone",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			for _, path := range paths {
				settings, err := config.LoadServer(path)
				if err != nil {
					return err
				}
				isConverted, err := store.ConvertFormat(vfs.Default, filepath.Join(settings.DataDirectory, server.ShareDirectoryName))
				if err != nil {
					return fmt.Errorf("convert the share store of %s: %w", path, err)
				}
				result := "needs no conversion"
				if isConverted {
					result = "converted"
				}
				fmt.Fprintf(command.OutOrStdout(), "%s: %s\n", settings.DataDirectory, result)
			}
			return nil
		},
	}
}
