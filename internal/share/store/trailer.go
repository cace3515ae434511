package store

import (
	"encoding/binary"
	"errors"
	"io"

	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
)

// The file of a large or quarantined share identifies itself, so that it outlasts its record.
//
//	size  field
//	      the share
//	      its record header without a mark, whose checksum is seeded with the low half of the file number
//	8     share length, little-endian
//
// The trailer is optional in format 3: a file of an earlier release is known only through its record, until Verify adds one.
const trailerLengthSize = 8

func writeTrailer(file io.WriterAt, share entry, fileNumber uint64) error {
	share.fileNumber, share.unverifiedSince = fileNumber, 0
	trailer := appendRecordHeader(nil, &share)
	setRecordChecksum(trailer, uint32(fileNumber))
	_, err := file.WriteAt(binary.LittleEndian.AppendUint64(trailer, uint64(share.shareLength)), share.shareLength)
	return err
}

// readTrailer returns a record without a location, or errcode.ErrCorrupt if the file has no valid trailer.
func (s *Store) readTrailer(key fileKey, fileNumber uint64) (record, error) {
	info, err := s.statFile(key)
	if err != nil {
		return record{}, err
	}
	tail := make([]byte, min(info.Size(), maxHeaderLength+trailerLengthSize))
	tailOffset := info.Size() - int64(len(tail))
	if err := s.readFile(key, tail, tailOffset); err != nil {
		return record{}, err
	}
	if end := len(tail) - trailerLengthSize; end > 0 {
		if start := binary.LittleEndian.Uint64(tail[end:]) - uint64(tailOffset); start < uint64(end) {
			decoded, isValid := decodeRecord(tail[start:end], uint32(fileNumber))
			if isValid && decoded.entry.fileNumber == fileNumber && decoded.entry.shareLength == tailOffset+int64(start) {
				decoded.entry.recordLength = 0
				return decoded, nil
			}
		}
	}
	return record{}, errcode.New(errcode.Corrupt, "%s has no valid trailer", s.getFilePath(key))
}

// ensureTrailer gives the file of a large share a durable trailer, unless it has a valid one.
func (s *Store) ensureTrailer(share *entry) error {
	if _, err := s.readTrailer(share.getFileKey(), share.fileNumber); !errors.Is(err, errcode.ErrCorrupt) {
		return err
	}
	file, err := s.openForWriting(s.getFilePath(share.getFileKey()))
	if err != nil {
		return err
	}
	return errors.Join(writeTrailer(file, *share, share.fileNumber), file.SyncData(), file.Close())
}

// restoreTrailer is ensureTrailer for a share that may have been erased since. The next call repeats a failed one.
func (s *Store) restoreTrailer(id segment.ID, share entry) {
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	if !s.isCurrent(id, &share) {
		return
	}
	if err := s.ensureTrailer(&share); err != nil {
		s.options.Logger.Warn("write the trailer of a share file", "path", s.getFilePath(share.getFileKey()), "error", err)
	}
}
