package admin

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/cli/base"
	"github.com/tinmoor/coset/internal/client/session"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
)

// retiredDiskDocument has only the ID of a disk that left under an earlier release.
type retiredDiskDocument struct {
	ID           string    `json:"id"`
	Server       string    `json:"server,omitempty"`
	ShareIndex   *int      `json:"share_index,omitempty"`
	Reason       string    `json:"reason,omitempty"`
	RetiredAt    time.Time `json:"retired_at,omitzero"`
	ExposesFiles bool      `json:"exposes_files"`
	ExposesKeys  bool      `json:"exposes_current_keys"`
	IsDestroyed  bool      `json:"destroyed"`
	DestroyedAt  time.Time `json:"destroyed_at,omitzero"`
	DestroyedBy  string    `json:"destroyed_by,omitempty"`
	// Standby is the running machine that still has the disk.
	Standby string `json:"standby,omitempty"`
}

type retiredDisksDocument struct {
	Disks             []retiredDiskDocument `json:"disks"`
	ExposedIndexCount int                   `json:"exposed_share_index_count"`
	// FreeBlockIndexCount also counts the rows of earlier generations in the disks' free blocks.
	FreeBlockIndexCount int `json:"free_block_share_index_count"`
	// ExposedKeyIndexCount counts only the key blocks of the generations in use, and those of any that the disks can decode.
	ExposedKeyIndexCount int       `json:"exposed_key_index_count"`
	KeysRenewedAt        time.Time `json:"keys_renewed_at,omitzero"`
	// ToleratedIndexCount is the number of share indexes that reveal nothing of a file.
	ToleratedIndexCount int       `json:"tolerated_share_index_count"`
	RestorePoint        time.Time `json:"incomplete_since_restore_to,omitzero"`
}

func newRetiredDisksCommand(flags *base.Flags) *cobra.Command {
	var isJSON, isConfirmation, isDryRun bool
	command := &cobra.Command{
		Use:   "retired-disks [--confirm-destroyed ID...]",
		Short: "List the disks that have left the cluster, or record their destruction",
		Long: `List the disks that have left the cluster, with the most share indexes that they may hold of one file that still exists.
A disk counts until its destruction is recorded, which is refused while a running standby has it.

Each generation of a file is counted by itself. One that a renewal has replaced still counts if it exceeds the secrecy bound.
A renewal does not overwrite the rows that it erases, so a second count includes the disks' free blocks, and ignores renewals.

The count assumes that a running server has erased the shares that moved away from it. It can be too high: it includes
the files that were written during the server's outage or during a move. A disk that leaves after a restore of the catalog
counts for all files until release-lost-shares, and then for the placements whose shares are not all located.

The count omits disks that left before release 0.3.0, which are listed by ID only. After a restore it omits the disks that
both joined and left after the backup. On a server before release 0.5.0, it can omit a disk that left before its group reported it.`,
		RunE: base.RunWithSessionAndTimeout(flags, func(command *cobra.Command, cluster *session.Session, arguments []string) error {
			if isConfirmation != (len(arguments) > 0) {
				return errcode.New(errcode.Invalid, "--confirm-destroyed and the IDs of the disks go together; without both, the command lists the IDs")
			}
			ids, err := parseDiskIDs(arguments)
			if err == nil && isConfirmation && !isDryRun {
				err = cluster.Catalog.ConfirmDisksDestroyed(command.Context(), ids)
			}
			if err != nil {
				return err
			}
			retired, err := cluster.Catalog.ListRetiredDisks(command.Context())
			if err != nil {
				return err
			}
			standbys, err := fetchStandbyDisks(command.Context(), cluster)
			if err != nil {
				return err
			}
			if isConfirmation && isDryRun {
				return printPlannedConfirmations(command.OutOrStdout(), retired, standbys, ids)
			}
			document := newRetiredDisksDocument(retired, standbys, cluster.Credentials.GetConfig())
			if isJSON {
				return base.PrintJSON(command.OutOrStdout(), document)
			}
			return document.printTable(command.OutOrStdout())
		}),
	}
	command.Flags().BoolVar(&isJSON, "json", false, "print JSON")
	command.Flags().BoolVar(&isConfirmation, "confirm-destroyed", false, "record that the disks with these IDs are destroyed or cryptographically erased")
	base.RegisterDryRunFlag(command, &isDryRun)
	command.MarkFlagsMutuallyExclusive("json", "dry-run")
	return command
}

// fetchStandbyDisks returns the running standbys by their disks. It is empty for a caller who may not read the cluster's status.
func fetchStandbyDisks(ctx context.Context, cluster *session.Session) (map[topology.DiskID]topology.ServerID, error) {
	standbys := map[topology.DiskID]topology.ServerID{}
	if cluster.Credentials.GetSelf().RequireAuditor() != nil {
		return standbys, nil
	}
	status, err := cluster.Catalog.GetStatus(ctx)
	if err != nil {
		return nil, err
	}
	for _, standby := range status.Standbys {
		if standby.Disk != 0 {
			standbys[standby.Disk] = standby.Machine
		}
	}
	return standbys, nil
}

// printPlannedConfirmations fails as the catalog would if one of ids is not in retired, or is in standbys.
func printPlannedConfirmations(output io.Writer, retired *catalog.RetiredDisks, standbys map[topology.DiskID]topology.ServerID, ids []topology.DiskID) error {
	var plan strings.Builder
	for _, id := range ids {
		index := slices.IndexFunc(retired.Disks, func(disk catalog.RetiredDisk) bool { return disk.ID == id })
		if index < 0 {
			return catalog.NewNotRetiredError(id)
		}
		if machine, isInUse := standbys[id]; isInUse {
			return catalog.NewStandbyDiskError(id, machine)
		}
		fmt.Fprintf(&plan, "Would record disk %s of %s as destroyed.\n", catalog.FormatDiskID(id), cmp.Or(retired.Disks[index].GetServerName(), "an unknown server"))
	}
	_, err := fmt.Fprintf(output, "%sDry run: nothing was changed.\n", &plan)
	return err
}

func parseDiskIDs(arguments []string) (ids []topology.DiskID, err error) {
	for _, argument := range arguments {
		id, err := strconv.ParseUint(strings.TrimSpace(argument), 16, 64)
		if err != nil {
			return nil, errcode.New(errcode.Invalid, "%.40q is not a disk ID; coset admin retired-disks lists them as 16 hexadecimal digits", argument)
		}
		ids = append(ids, topology.DiskID(id))
	}
	return ids, nil
}

func newRetiredDisksDocument(retired *catalog.RetiredDisks, standbys map[topology.DiskID]topology.ServerID, config *topology.Config) *retiredDisksDocument {
	document := &retiredDisksDocument{Disks: []retiredDiskDocument{}, ExposedIndexCount: retired.ExposedIndexCount, ToleratedIndexCount: config.RandomCount}
	document.RestorePoint, document.ExposedKeyIndexCount = retired.GetRestorePoint(), retired.ExposedIndexCount
	document.FreeBlockIndexCount = max(retired.FreeBlockIndexCount, retired.ExposedIndexCount)
	if retired.KeysRenewedAt != 0 {
		document.KeysRenewedAt, document.ExposedKeyIndexCount = retired.KeysRenewedAt.ToTime(), retired.ExposedKeyIndexCount
	}
	for _, disk := range retired.Disks {
		entry := retiredDiskDocument{
			ID: catalog.FormatDiskID(disk.ID), Server: disk.GetServerName(), Reason: disk.Reason, RetiredAt: disk.GetRetirementTime(),
			ExposesFiles: disk.ExposesFiles, ExposesKeys: disk.ExposesFiles && !disk.HasOnlyOldKeys, IsDestroyed: disk.DestroyedBy != "", DestroyedBy: disk.DestroyedBy,
		}
		if disk.Server != nil {
			entry.ShareIndex = &disk.ShareIndex
		}
		if machine, isInUse := standbys[disk.ID]; isInUse {
			entry.Standby = machine.String()
		}
		if entry.IsDestroyed {
			entry.DestroyedAt = disk.DestroyedAt.ToTime()
		}
		document.Disks = append(document.Disks, entry)
	}
	return document
}

func (d *retiredDisksDocument) printTable(output io.Writer) error {
	if len(d.Disks) == 0 {
		_, err := fmt.Fprint(output, cmp.Or(base.DescribeUnrecordedDisks(d.RestorePoint), "No disk has left the cluster.\n"))
		return err
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "DISK\tSERVER\tRETIRED\tREASON\tSTATE")
	for _, disk := range d.Disks {
		retiredAt, state := disk.RetiredAt.Format(time.RFC3339), "holds no share of an existing file in its present generation"
		switch {
		case disk.IsDestroyed:
			state = fmt.Sprintf("destroyed, recorded by %s on %s", disk.DestroyedBy, disk.DestroyedAt.Format(time.DateOnly))
		case disk.ExposesFiles && !disk.ExposesKeys:
			state = "holds shares of existing files, with key shares of an old generation"
		case disk.ExposesFiles:
			state = "holds shares of existing files"
		case disk.Server == "":
			state = "unknown, and not counted"
		}
		if disk.Standby != "" {
			state = "in use by the running standby " + disk.Standby + "; " + state
		}
		if disk.Server == "" {
			retiredAt = "before the upgrade"
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\n", disk.ID, cmp.Or(disk.Server, "-"), retiredAt, cmp.Or(disk.Reason, "-"), state)
	}
	fmt.Fprintf(table, "\nExposed share indexes of any one file: %s.\n", d.describeCount(d.ExposedIndexCount))
	if d.FreeBlockIndexCount > d.ExposedIndexCount {
		fmt.Fprintf(table, "With the renewed rows in the disks' free blocks: %s.\n", d.describeCount(d.FreeBlockIndexCount))
	}
	if !d.KeysRenewedAt.IsZero() {
		fmt.Fprintf(table, "Of its key since the renewal of %s: at most %d.\n", d.KeysRenewedAt.Format(time.DateOnly), d.ExposedKeyIndexCount)
	}
	fmt.Fprint(table, base.DescribeUnrecordedDisks(d.RestorePoint))
	return table.Flush()
}

func (d *retiredDisksDocument) describeCount(indexCount int) string {
	if indexCount > d.ToleratedIndexCount {
		return fmt.Sprintf("at most %d, which exceeds the secrecy bound of %d", indexCount, d.ToleratedIndexCount)
	}
	return fmt.Sprintf("at most %d, of the %d that reveal nothing", indexCount, d.ToleratedIndexCount)
}
