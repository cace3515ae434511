package admin

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/tinmoor/coset/internal/admin/health"
	"github.com/tinmoor/coset/internal/atomicfile"
	"github.com/tinmoor/coset/internal/catalog/backup"
	"github.com/tinmoor/coset/internal/catalog/recovery"
	"github.com/tinmoor/coset/internal/cli/base"
	"github.com/tinmoor/coset/internal/client/session"
	"github.com/tinmoor/coset/internal/consensus"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
)

func newBackupCatalogCommand(flags *base.Flags) *cobra.Command {
	return &cobra.Command{
		Use:   "backup-catalog FILE",
		Short: "Write a consistent backup of the running catalog",
		Long:  "Write a consistent backup of the running catalog. It holds names, sizes and the audit log, but no file contents.",
		Args:  cobra.ExactArgs(1),
		RunE: base.RunWithSession(flags, func(command *cobra.Command, cluster *session.Session, arguments []string) error {
			var header *backup.Header
			err := atomicfile.WriteFrom(arguments[0], 0o600, func(file io.Writer) (err error) {
				header, err = backup.Write(command.Context(), cluster, file, flags.Timeout)
				return err
			})
			if err == nil {
				_, err = fmt.Fprintf(command.OutOrStdout(), "Wrote %s: %s.\n", arguments[0], describeBackup(header))
			}
			return err
		}),
	}
}

func describeBackup(header *backup.Header) string {
	return fmt.Sprintf("%d objects (%s), with every commit up to %s", header.ObjectCount, health.FormatBytes(header.LogicalBytes), header.StartedAt.Format(time.RFC3339))
}

type restoreCommand struct {
	voterNames, fenced []string
	isConfirmed        bool
}

func newRestoreCatalogCommand(flags *base.Flags) *cobra.Command {
	restore := new(restoreCommand)
	command := &cobra.Command{
		Use:   "restore-catalog [--confirm] [--fenced SERVERS] [--voters SERVER,...] BACKUP OUTPUT",
		Short: "Prepare a new catalog from a backup, after the loss of the voters",
		Long: "Verify BACKUP and state the time to which it returns. With --confirm, also write OUTPUT, from which each\n" +
			"new voter starts. The command refuses while the cluster's catalog answers.",
		Args: cobra.ExactArgs(2),
		RunE: base.RunWithSession(flags, restore.run),
	}
	command.Flags().BoolVar(&restore.isConfirmed, "confirm", false, "accept the loss of the commits after the backup")
	registerFencedFlag(command, &restore.fenced)
	command.Flags().StringSliceVar(&restore.voterNames, "voters", nil, "the new voters, 2 per zone (default: servers that answer)")
	return command
}

func (r *restoreCommand) run(command *cobra.Command, cluster *session.Session, arguments []string) error {
	voters, err := r.parseVoters()
	if err := cmp.Or(err, cluster.Credentials.GetSelf().RequireAdministrator(), checkDistinctFiles(arguments[0], arguments[1])); err != nil {
		return err
	}
	source, err := os.Open(arguments[0])
	if err != nil {
		return err
	}
	defer source.Close()
	var restore *backup.Restore
	convert := func(destination io.Writer) (err error) {
		restore, err = backup.WriteRestoreFile(command.Context(), cluster, destination, source, voters)
		if err == nil && r.isConfirmed && len(restore.ReplacedVoters) > 0 {
			return errcode.New(errcode.Invalid, "the voters %v are replacements that the servers have not applied; name them with --fenced, or select other voters",
				restore.ReplacedVoters)
		}
		return err
	}
	if !r.isConfirmed {
		err = convert(io.Discard)
	} else if err = recovery.PrepareRestore(command.Context(), cluster, r.fenced, command.OutOrStdout()); err == nil {
		err = atomicfile.WriteFrom(arguments[1], 0o600, convert)
	}
	if err != nil {
		return err
	}
	fmt.Fprintf(command.OutOrStdout(), `The backup is intact: %s.
The restore returns every key to %s:
  - A key that was created later does not exist.
  - A key that was overwritten or deleted later has its OLD contents again, or is unreadable if its shares are gone.
`, describeBackup(&restore.Header), restore.StartedAt.Format(time.RFC3339))
	if !r.isConfirmed {
		return errcode.New(errcode.Invalid, "nothing was written; to accept that loss, repeat the command with --confirm")
	}
	return printRestoreSteps(command.OutOrStdout(), arguments[1], restore)
}

func checkDistinctFiles(backupPath, outputPath string) error {
	backupInfo, backupErr := os.Stat(backupPath)
	if outputInfo, err := os.Stat(outputPath); cmp.Or(backupErr, err) == nil && os.SameFile(backupInfo, outputInfo) {
		return errcode.New(errcode.Invalid, "OUTPUT %s is the backup itself; name another file", outputPath)
	}
	return nil
}

func printRestoreSteps(output io.Writer, path string, restore *backup.Restore) error {
	fmt.Fprintf(output, "Wrote %s. Of its %d voters, %d answer now.\n", path, len(restore.Voters), restore.LiveVoterCount)
	if restore.LiveVoterCount < len(restore.Voters) {
		fmt.Fprintln(output, "If the others cannot be started, start the servers that can and repeat this command, or use --voters.")
	}
	_, err := fmt.Fprintf(output, `Next:
  1. Stop the new voters, and every server that still has catalog state. Move the directory %q out of their data directories.
  2. Copy the file into the data directory of each new voter, under the name %q: %v
  3. Start the servers. The catalog finds the shares that have moved since the backup.
  4. Run 'coset admin accept-lost-commits --confirm'. Until then, buckets that may have changed since the backup refuse reads.
  5. Run 'coset admin list-unreadable', and write again or delete the keys that it lists as lost. Do not lock them: a lock prevents the deletion.
  6. Run 'coset admin publish-certificates ca/issued', for limited keys too, so that labs and servers can fetch their newer certificates.
  7. Repeat the writes, deletes, bucket settings, quotas and maintenance marks that came after the backup.
  8. Run 'coset admin release-lost-shares --confirm' once no newer backup can turn up. Then repeat the purges and drains.
The list of retired disks lacks any disk that both joined and left after the backup.
`, consensus.DatabaseDirectoryName, consensus.RestoreFileName, restore.Voters)
	return err
}

func (r *restoreCommand) parseVoters() ([]topology.ServerID, error) {
	voters := make([]topology.ServerID, len(r.voterNames))
	for index, name := range r.voterNames {
		if err := voters[index].UnmarshalText([]byte(name)); err != nil {
			return nil, err
		}
	}
	return voters, nil
}

func newReleaseLostSharesCommand(flags *base.Flags) *cobra.Command {
	var isConfirmed bool
	command := &cobra.Command{
		Use:   "release-lost-shares --confirm",
		Short: "Let servers delete the shares that were written after a restored backup",
		Long: "Let servers delete the shares of writes that the catalog does not know: those that a restore has lost, and quarantined ones.\n" +
			"No share of a key in the catalog is affected. This includes accept-lost-commits, and resumes the expiry of versions and uploads.",
		Args: cobra.NoArgs,
		RunE: base.RunWithSessionAndTimeout(flags, func(command *cobra.Command, cluster *session.Session, _ []string) error {
			if !isConfirmed {
				return errcode.New(errcode.Invalid, "a newer backup cannot bring these files back afterwards; to accept that, repeat the command with --confirm")
			}
			return cluster.Catalog.ReleaseLostShares(command.Context())
		}),
	}
	command.Flags().BoolVar(&isConfirmed, "confirm", false, "accept that the shares are deleted permanently")
	return command
}
