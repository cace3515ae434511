package cli

import (
	"fmt"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/tinmoor/coset/internal/catalog/migrate"
	"github.com/tinmoor/coset/internal/provision"
)

func newMigrateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "migrate",
		Short: "Convert a stopped cluster or a backup of an earlier release",
		Long: `Convert a stopped cluster or a backup of an earlier release. Stop the clients, then stop all servers cleanly, and run:

  coset migrate export EXPORTS SERVER_CONFIG     on each server
  coset migrate convert EXPORTS FILE             on the CA's machine, with the files of all servers in EXPORTS
  coset migrate install FILE SERVER_CONFIG       on each server; this cannot be undone

Repeat a step that was interrupted.`,
	}
	command.AddCommand(
		newServerStepCommand("export EXPORTS SERVER_CONFIG...", "Copy the catalog state of stopped servers into the directory EXPORTS", "exported", migrate.Export),
		newConvertCommand(),
		newServerStepCommand("install FILE SERVER_CONFIG...", "Convert the data of stopped servers; this cannot be undone", "migrated", migrate.Install),
		&cobra.Command{
			Use: "backup BACKUP OUTPUT", Short: "Convert a backup of the catalog", Args: cobra.ExactArgs(2),
			RunE: func(command *cobra.Command, paths []string) error {
				if err := migrate.ConvertBackup(paths[0], paths[1]); err != nil {
					return err
				}
				_, err := fmt.Fprintf(command.OutOrStdout(), "Wrote %s, which 'coset admin restore-catalog' accepts.\n", paths[1])
				return err
			},
		})
	return command
}

func newServerStepCommand(use, short, outcome string, runStep func(files vfs.FS, configPath, path string) error) *cobra.Command {
	return &cobra.Command{Use: use, Short: short, Args: cobra.MinimumNArgs(2), RunE: func(command *cobra.Command, paths []string) error {
		for _, configPath := range paths[1:] {
			if err := runStep(vfs.Default, configPath, paths[0]); err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "%s: %s\n", configPath, outcome)
		}
		return nil
	}}
}

func newConvertCommand() *cobra.Command {
	var directory string
	var options migrate.ConvertOptions
	command := &cobra.Command{
		Use: "convert EXPORTS FILE", Short: "Convert the most recent catalog state in EXPORTS, and sign the result", Args: cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, paths []string) error {
			options.AuthorityDirectory, options.ExportDirectory, options.OutputPath = filepath.Join(directory, provision.AuthorityDirectoryName), paths[0], paths[1]
			source, err := migrate.Convert(options)
			if err != nil {
				return err
			}
			_, err = fmt.Fprintf(command.OutOrStdout(), "Converted the catalog of %s.\nNext, on each server: coset migrate install %s SERVER_CONFIG\n", source, paths[1])
			return err
		},
	}
	command.Flags().StringVar(&directory, "dir", ".", "`DIRECTORY` that holds ca/")
	command.Flags().StringSliceVar(&options.LostTargets, "lost", nil, "`SERVERS`, groups or zones that have no export, because they are lost or not installed")
	return command
}
