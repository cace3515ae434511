// Package backup writes the catalog's backup file, and turns one into the first state of new voters.
//
// The file is one Zstandard stream of a Header, as a line of JSON, and the stream of consensus.Host.Backup.
package backup

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"io"
	"slices"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/tinmoor/coset/internal/client/session"
	"github.com/tinmoor/coset/internal/consensus/backupfile"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/lineage"
	"github.com/tinmoor/coset/internal/topology"
)

const (
	formatVersion = 1
	// maxWindowSize bounds the memory that decompression takes.
	maxWindowSize = 64 << 20
	// maxHeaderSize bounds the first line, which holds the signed configuration.
	maxHeaderSize = 16 << 20
)

// Header describes a backup.
type Header struct {
	FormatVersion int    `json:"format_version"`
	ClusterID     string `json:"cluster_id"`
	// StartedAt is the time up to which the backup has every acknowledged commit.
	StartedAt    time.Time `json:"started_at"`
	ObjectCount  int64     `json:"object_count"`
	LogicalBytes int64     `json:"logical_bytes"`
	// SignedConfig is the cluster's configuration at StartedAt. Older backups have none.
	SignedConfig []byte `json:"signed_config,omitempty"`
	// MigratedFormat is the catalog format to which Migrate has raised the state, or 0. SignedConfig keeps the earlier one.
	MigratedFormat int `json:"migrated_format,omitempty"`
}

// Write streams a backup of a running catalog to destination, and verifies its checksum on the way.
// It fails after timeout without progress.
func Write(ctx context.Context, cluster *session.Session, destination io.Writer, timeout time.Duration) (*Header, error) {
	startContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	// This fetches the newest signed configuration.
	if _, err := cluster.Catalog.RefreshMap(startContext); err != nil {
		return nil, err
	}
	started, err := cluster.Catalog.StartBackup(startContext)
	if err != nil {
		return nil, err
	}
	header := &Header{
		FormatVersion: formatVersion, ClusterID: cluster.Credentials.GetConfig().ClusterID, StartedAt: started.StartedAt.ToTime(),
		ObjectCount: started.Totals.ObjectCount, LogicalBytes: started.Totals.LogicalBytes, SignedConfig: cluster.Credentials.GetSignedConfig(),
	}
	compressor, err := zstd.NewWriter(destination, zstd.WithEncoderLevel(zstd.SpeedFastest))
	if err != nil {
		return nil, err
	}
	reader, writer := io.Pipe()
	defer reader.Close()
	go func() { writer.CloseWithError(cluster.Catalog.CopyBackup(ctx, started, writer, timeout)) }()
	if err = json.NewEncoder(compressor).Encode(header); err == nil {
		_, err = backupfile.Verify(io.TeeReader(reader, compressor))
	}
	if err == nil {
		_, err = io.Copy(io.Discard, reader) // The result of the comparison follows the last byte.
	}
	return header, cmp.Or(err, compressor.Close())
}

// Restore describes a restore file.
type Restore struct {
	Header
	// Voters are the servers that must start from the file. LiveVoterCount of them answered.
	Voters         []topology.ServerID
	LiveVoterCount int
	// ReplacedVoters are replacements that the servers have not applied, so the other voters could not reach them.
	ReplacedVoters []topology.ServerID
}

// WriteRestoreFile verifies a backup of cluster, and writes the file from which voters start a new catalog. If voters
// is empty it selects them. After an error the output is incomplete and must be discarded.
func WriteRestoreFile(ctx context.Context, cluster *session.Session, destination io.Writer, source io.Reader,
	voters []topology.ServerID) (*Restore, error) {
	decompressor, err := zstd.NewReader(source, zstd.WithDecoderMaxWindow(maxWindowSize))
	if err != nil {
		return nil, err
	}
	defer decompressor.Close()
	contents, restore := bufio.NewReaderSize(decompressor, maxHeaderSize), &Restore{Voters: voters}
	if err := cmp.Or(readHeader(contents, &restore.Header), restore.checkRestorable(cluster.Credentials.GetConfig().ClusterID)); err != nil {
		return nil, err
	}
	// The administrator's copy may be older or newer, and the backup's may be absent or from before a change of the CA.
	_ = cluster.Credentials.ApplySignedConfig(restore.SignedConfig)
	// This also brings the newest configuration and lineage.
	census := cluster.Catalog.GetLineage().TakeAdministratorCensus(ctx, cluster.Transport)
	live, replaced := census.Answered, slices.Concat(census.Applied.ListReplacedServers(cluster.Credentials.GetConfig()), census.Replacements)
	if len(voters) == 0 {
		restore.Voters = selectVoters(census.Applied, census.Count(lineage.CountLeaseEndingQuorum).Record, live)
	} else if err := checkVoters(census.Applied, voters); err != nil {
		return nil, err
	}
	for _, voter := range restore.Voters {
		if slices.Contains(live, voter) {
			restore.LiveVoterCount++
		} else if slices.Contains(replaced, voter) {
			restore.ReplacedVoters = append(restore.ReplacedVoters, voter)
		}
	}
	if err := backupfile.WriteRestoreFile(destination, contents, restore.Voters, cluster.Catalog.GetLineage()); err != nil {
		return nil, err
	}
	// The checksum of the compressed stream, which also covers the header, is at its end.
	if _, err := io.Copy(io.Discard, contents); err != nil {
		return nil, errcode.New(errcode.Invalid, "the backup is damaged: %v", err)
	}
	return restore, nil
}

func readHeader(contents *bufio.Reader, header *Header) error {
	line, err := contents.ReadSlice('\n')
	if err = cmp.Or(err, json.Unmarshal(line, header)); err != nil {
		return errcode.New(errcode.Invalid, "the file is not an intact catalog backup: %v", err)
	}
	if header.FormatVersion != formatVersion {
		return errcode.New(errcode.Invalid, "the backup has format version %d, and this release reads version %d", header.FormatVersion, formatVersion)
	}
	return nil
}

func checkVoters(config *topology.Config, voters []topology.ServerID) error {
	counts := make([]int, config.Shape.ZoneCount)
	for _, voter := range voters {
		if _, exists := config.GetAddress(voter); !exists {
			return errcode.New(errcode.Invalid, "voter %s is not in the cluster configuration; name other voters", voter)
		}
		counts[config.FindGroup(voter.Group).Zone]++
	}
	for zone, count := range counts {
		if count != topology.VotersPerZone {
			return errcode.New(errcode.Invalid, "zone %d has %d voters; each zone needs %d", zone, count, topology.VotersPerZone)
		}
	}
	return nil
}
