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
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/tinmoor/coset/internal/consensus"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/session"
	"github.com/tinmoor/coset/internal/topology"
)

const (
	formatVersion = 1
	// maxWindowSize bounds the memory that decompression takes.
	maxWindowSize = 64 << 20
)

// Header describes a backup.
type Header struct {
	FormatVersion int    `json:"format_version"`
	ClusterID     string `json:"cluster_id"`
	// StartedAt is the time up to which the backup has every acknowledged commit.
	StartedAt    time.Time `json:"started_at"`
	ObjectCount  int64     `json:"object_count"`
	LogicalBytes int64     `json:"logical_bytes"`
}

// Write streams a backup of a running catalog to destination, and verifies its checksum on the way.
// It fails after timeout without progress.
func Write(ctx context.Context, cluster *session.Session, destination io.Writer, timeout time.Duration) (*Header, error) {
	startContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	started, err := cluster.Catalog.StartBackup(startContext)
	if err != nil {
		return nil, err
	}
	header := &Header{
		FormatVersion: formatVersion, ClusterID: cluster.Credentials.GetConfig().ClusterID, StartedAt: started.StartedAt.ToTime(),
		ObjectCount: started.Totals.ObjectCount, LogicalBytes: started.Totals.LogicalBytes,
	}
	compressor, err := zstd.NewWriter(destination, zstd.WithEncoderLevel(zstd.SpeedFastest))
	if err != nil {
		return nil, err
	}
	reader, writer := io.Pipe()
	defer reader.Close()
	go func() { writer.CloseWithError(cluster.Catalog.CopyBackup(ctx, started, writer, timeout)) }()
	if err = json.NewEncoder(compressor).Encode(header); err == nil {
		_, err = consensus.VerifyBackup(io.TeeReader(reader, compressor))
	}
	return header, cmp.Or(err, compressor.Close())
}

// WriteRestoreFile verifies a backup of the cluster of config, and writes the file from which voters start
// a new catalog. After an error the output is incomplete and must be discarded.
func WriteRestoreFile(destination io.Writer, source io.Reader, config *topology.Config, voters []topology.ServerID) (*Header, error) {
	if err := checkVoters(config, voters); err != nil {
		return nil, err
	}
	decompressor, err := zstd.NewReader(source, zstd.WithDecoderMaxWindow(maxWindowSize))
	if err != nil {
		return nil, err
	}
	defer decompressor.Close()
	contents, header := bufio.NewReader(decompressor), new(Header)
	line, err := contents.ReadSlice('\n')
	if err = cmp.Or(err, json.Unmarshal(line, header)); err != nil {
		return nil, errcode.New(errcode.Invalid, "the file is not an intact catalog backup: %v", err)
	}
	if header.FormatVersion != formatVersion {
		return nil, errcode.New(errcode.Invalid, "the backup has format version %d, and this release reads version %d", header.FormatVersion, formatVersion)
	}
	if header.ClusterID != config.ClusterID {
		return nil, errcode.New(errcode.Invalid, "the backup is of cluster %q, but the configuration is for cluster %q", header.ClusterID, config.ClusterID)
	}
	if err := consensus.WriteRestoreFile(destination, contents, voters); err != nil {
		return nil, err
	}
	// The checksum of the compressed stream, which also covers the header, is at its end.
	if _, err := io.Copy(io.Discard, contents); err != nil {
		return nil, errcode.New(errcode.Invalid, "the backup is damaged: %v", err)
	}
	return header, nil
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
