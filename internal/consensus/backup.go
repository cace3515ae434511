package consensus

import (
	"bufio"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"hash"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/consensus/quorum"
	"github.com/tinmoor/coset/internal/consensus/storage"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/lineage"
	"github.com/tinmoor/coset/internal/topology"
)

// A backup and a restore file are sequences of frames, each a 4-byte big-endian length and that many bytes:
//
//	backupMagic, backupHeader, chunks, an empty frame, the SHA-256 of all earlier bytes
const (
	backupMagic  = "coset catalog backup"
	maxFrameSize = 16 << 20
)

// unseenRecoveryCount is added to a restore's recovery count, because the servers that stored a recovery may all be down.
const unseenRecoveryCount = 99

type backupHeader struct {
	FormatVersion int
	Position      quorum.LogPosition
	// The other fields are set in a restore file only.
	ClusterID uint64
	Voters    []topology.ServerID
	Chain     lineage.Chain `cbor:",omitempty"`
}

// Backup writes a consistent copy of the state that includes every command committed before the call. Any member
// can serve it while the cluster runs. It ends early if ctx ends.
func (h *Host) Backup(ctx context.Context, destination io.Writer) error {
	return h.ReadLinearizable(ctx, func(reader pebble.Reader) error { return writeSnapshotBackup(ctx, reader, destination) })
}

func writeSnapshotBackup(ctx context.Context, reader pebble.Reader, destination io.Writer) error {
	applied, err := storage.ReadApplied(reader)
	if err != nil {
		return err
	}
	header := backupHeader{FormatVersion: storage.FormatVersion, Position: applied.Position}
	return writeBackup(destination, header, func(writeChunk func([]byte) error) error {
		return storage.ScanChunks(reader, func(chunk []byte) error {
			if err := ctx.Err(); err != nil {
				return err
			}
			return writeChunk(chunk)
		})
	})
}

// VerifyBackup checks the format and the checksum of a backup, and returns the log index of its state.
func VerifyBackup(backup io.Reader) (appliedIndex uint64, err error) {
	reader, header, err := openBackup(backup)
	if err != nil {
		return 0, err
	}
	return header.Position.Index, reader.readChunks(func([]byte) error { return nil })
}

// WriteRestoreFile turns a backup into the first state of a new Raft cluster with the given voters, whose lineage
// administrator signs. Each voter needs a copy of the same output as RestoreFileName, in a data directory without a catalog database.
// After an error the output is incomplete, and no server accepts it.
func WriteRestoreFile(destination io.Writer, backup io.Reader, voters []topology.ServerID, administrator *lineage.Tracker) error {
	for index, voter := range voters {
		if slices.Index(voters, voter) != index {
			return errcode.New(errcode.Invalid, "catalog voter %s is listed twice", voter)
		}
	}
	if len(voters) == 0 || len(voters) > topology.MaxVoterCount {
		return errcode.New(errcode.Invalid, "a catalog needs 1 to %d voters, not %d", topology.MaxVoterCount, len(voters))
	}
	reader, header, err := openBackup(backup)
	if err != nil {
		return err
	}
	knownIndex := max(header.Position.Index, administrator.GetState().Current.GetIndex())
	link, err := administrator.SignRecovery(knownIndex+unseenRecoveryCount*topology.RecoveryIndexStep, voters)
	if err != nil {
		return err
	}
	header.ClusterID, header.Position.Index, header.Voters, header.Chain = link.Lineage.CatalogID, link.Lineage.Index, voters, lineage.Chain{link}
	return writeBackup(destination, header, reader.readChunks)
}

// restoreFromFile writes the first state of a restored voter, unless an earlier start has.
func (n *node) restoreFromFile(path string) error {
	file, err := n.options.FS.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	reader, header, err := openBackup(file)
	if err != nil {
		return err
	}
	if header.ClusterID == 0 {
		return errcode.New(errcode.Config, "%s is a plain backup; convert it with the restore command", path)
	}
	state, err := storage.ReadState(n.database.DB)
	switch {
	case err != nil:
		return storage.ClassifyDamage(err)
	case !n.acceptsRestore(&header):
		n.logger.Error("the restore file is ignored: the cluster has a later lineage, or its signer is unknown, revoked or expired", "path", path)
		return nil
	case state.Identity.ClusterID == header.ClusterID:
		n.options.Lineage.AddChains(header.Chain)
		return nil
	case state.Identity.Member != 0:
		return errcode.New(errcode.Config, "both %s and the database %s exist; remove one of them", path, n.database.directory)
	}
	return n.createState(header.ClusterID, header.Voters, header.Position, func(builder *storage.TableBuilder) error {
		err := reader.readChunks(builder.AddChunk)
		if err == nil {
			n.options.Lineage.AddChains(header.Chain)
		}
		return err
	})
}

// acceptsRestore reports whether the lineage of a restore file would become the current one.
func (n *node) acceptsRestore(header *backupHeader) bool {
	if slices.ContainsFunc(header.Chain, func(link lineage.Link) bool { return n.options.Lineage.CheckRecoverySigner(&link) != nil }) {
		return false
	}
	next := n.options.Lineage.GetState().AddChains(header.Chain)
	return !next.HasConflict() && next.Current.Index == header.Position.Index && next.Current.CatalogID == header.ClusterID
}

func writeBackup(destination io.Writer, header backupHeader, forEachChunk func(func([]byte) error) error) error {
	checksum := sha256.New()
	buffered := bufio.NewWriter(destination)
	writer := io.MultiWriter(buffered, checksum)
	writeFrame := func(frame []byte) error {
		if err := binary.Write(writer, binary.BigEndian, uint32(len(frame))); err != nil {
			return err
		}
		_, err := writer.Write(frame)
		return err
	}
	if err := errors.Join(writeFrame([]byte(backupMagic)), writeFrame(codec.Marshal(header))); err != nil {
		return err
	}
	if err := forEachChunk(writeFrame); err != nil {
		return err
	}
	return errors.Join(writeFrame(nil), writeFrame(checksum.Sum(nil)), buffered.Flush())
}

type backupReader struct {
	source   io.Reader
	checksum hash.Hash
	frame    []byte
}

func openBackup(source io.Reader) (reader *backupReader, header backupHeader, err error) {
	checksum := sha256.New()
	reader = &backupReader{source: io.TeeReader(bufio.NewReader(source), checksum), checksum: checksum}
	if err := reader.readFrame(); err != nil || string(reader.frame) != backupMagic {
		return nil, header, errors.Join(errcode.New(errcode.Invalid, "the input is not a catalog backup"), err)
	}
	if err := reader.readFrame(); err != nil {
		return nil, header, err
	}
	if err := codec.Unmarshal(reader.frame, &header); err != nil {
		return nil, header, err
	}
	if header.FormatVersion != storage.FormatVersion {
		return nil, header, errcode.New(errcode.Invalid, "the catalog backup has format version %d, but this program reads version %d",
			header.FormatVersion, storage.FormatVersion)
	}
	return reader, header, nil
}

func (r *backupReader) readFrame() error {
	var size uint32
	err := binary.Read(r.source, binary.BigEndian, &size)
	if err == nil && size > maxFrameSize {
		return errcode.New(errcode.Invalid, "the catalog backup has a frame of %d bytes; the limit is %d", size, maxFrameSize)
	}
	if err == nil {
		r.frame = slices.Grow(r.frame[:0], int(size))[:size]
		_, err = io.ReadFull(r.source, r.frame)
	}
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return errcode.New(errcode.Invalid, "the catalog backup is truncated")
	}
	return err
}

// readChunks passes each chunk to visit, which must not retain it, and verifies the checksum after the last one.
func (r *backupReader) readChunks(visit func([]byte) error) error {
	for {
		if err := r.readFrame(); err != nil {
			return err
		}
		if len(r.frame) == 0 {
			break
		}
		if err := visit(r.frame); err != nil {
			return err
		}
	}
	expected := r.checksum.Sum(nil)
	if err := r.readFrame(); err != nil {
		return err
	}
	if !slices.Equal(r.frame, expected) {
		return errcode.New(errcode.Invalid, "the catalog backup does not match its checksum")
	}
	return nil
}
