// Package backupfile reads and writes the backups and restore files of a replicated state.
package backupfile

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
//	backupMagic, Header, chunks, an empty frame, the SHA-256 of all earlier bytes
const (
	backupMagic  = "coset catalog backup"
	maxFrameSize = 16 << 20
)

// unseenRecoveryCount is added to a restore's recovery count, because the servers that stored a recovery may all be down.
const unseenRecoveryCount = 99

// Header describes the state in a file.
type Header struct {
	FormatVersion int
	Position      quorum.LogPosition
	// The other fields are set in a restore file only.
	ClusterID uint64
	Voters    []topology.ServerID
	Chain     lineage.Chain `cbor:",omitempty"`
}

// WriteSnapshot writes the state in reader as a backup at its applied position. It ends early if ctx ends.
func WriteSnapshot(ctx context.Context, reader pebble.Reader, destination io.Writer) error {
	applied, err := storage.ReadApplied(reader)
	if err != nil {
		return err
	}
	header := Header{FormatVersion: storage.FormatVersion, Position: applied.Position}
	return Write(destination, header, func(writeChunk func([]byte) error) error {
		return storage.ScanChunks(reader, func(chunk []byte) error {
			if err := ctx.Err(); err != nil {
				return err
			}
			return writeChunk(chunk)
		})
	})
}

// Verify checks the format and the checksum of a backup, and returns the log index of its state.
func Verify(backup io.Reader) (appliedIndex uint64, err error) {
	reader, header, err := Open(backup)
	if err != nil {
		return 0, err
	}
	return header.Position.Index, reader.ReadChunks(func([]byte) error { return nil })
}

// WriteRestoreFile turns a backup into the first state of a new Raft cluster with the given voters, whose lineage
// administrator signs. Each voter needs a copy of the same output as consensus.RestoreFileName, in a data directory without a catalog database.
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
	reader, header, err := Open(backup)
	if err != nil {
		return err
	}
	knownIndex := max(header.Position.Index, administrator.GetState().Current.GetIndex())
	link, err := administrator.SignRecovery(knownIndex+unseenRecoveryCount*topology.RecoveryIndexStep, voters)
	if err != nil {
		return err
	}
	header.ClusterID, header.Position.Index, header.Voters, header.Chain = link.Lineage.CatalogID, link.Lineage.Index, voters, lineage.Chain{link}
	return Write(destination, header, reader.ReadChunks)
}

// Write writes a file with header, and with the chunks that forEachChunk passes to its argument.
func Write(destination io.Writer, header Header, forEachChunk func(func([]byte) error) error) error {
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

// Reader reads the chunks that follow a Header.
type Reader struct {
	source   io.Reader
	checksum hash.Hash
	frame    []byte
}

// Open reads the header of a backup or restore file.
func Open(source io.Reader) (reader *Reader, header Header, err error) {
	checksum := sha256.New()
	reader = &Reader{source: io.TeeReader(bufio.NewReader(source), checksum), checksum: checksum}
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

func (r *Reader) readFrame() error {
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

// ReadChunks passes each chunk to visit, which must not retain it, and verifies the checksum after the last one.
func (r *Reader) ReadChunks(visit func([]byte) error) error {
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
