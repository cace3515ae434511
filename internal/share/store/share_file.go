package store

import (
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/share/store/disk"
)

// The file of a large or quarantined share identifies itself, so that it outlasts its record. Its label is a record header
// without a mark, whose checksum is seeded with the low half of the file number. An extent's file begins with the label:
//
//	offset  field
//	0       the label, whose share length was durable when it was written; then zeros
//	4056    the key block
//	4096    the rows, four to a page
//
// Any other file ends with it:
//
//	size  field
//	      the share
//	      the label
//	8     share length, little-endian
//
// That trailer is optional: a file of an earlier release is known only through its record, until Verify adds one.
const (
	fileHeaderSize    = 4096
	trailerLengthSize = 8
)

// getFileShareOffset returns the offset of a share in a file of its own.
func getFileShareOffset(isExtent bool) int64 {
	if isExtent {
		return fileHeaderSize - segment.KeyBlockSize
	}
	return 0
}

// writeLabel writes the header or the trailer of a share's file.
func writeLabel(file io.WriterAt, share entry, fileNumber uint64) error {
	share.fileNumber, share.unverifiedSince = fileNumber, 0
	label := appendRecordHeader(nil, &share)
	setRecordChecksum(label, uint32(fileNumber))
	var offset int64
	if !share.isExtent() {
		label, offset = binary.LittleEndian.AppendUint64(label, uint64(share.shareLength)), share.shareLength
	}
	_, err := file.WriteAt(label, offset)
	return err
}

// readLabel returns a record without a location, or errcode.ErrCorrupt if the file has no valid label.
func (s *Store) readLabel(key fileKey, fileNumber uint64) (record, error) {
	found, err := s.readTrailer(key, fileNumber)
	if err == nil || !s.isDamage(err) {
		return found, err
	}
	return s.readHeader(key, fileNumber)
}

func decodeLabel(encoded []byte, fileNumber uint64) (record, bool) {
	decoded, isValid := decodeRecord(encoded, uint32(fileNumber))
	decoded.entry.recordLength = 0
	return decoded, isValid && decoded.entry.fileNumber == fileNumber
}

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
			if decoded, isValid := decodeLabel(tail[start:end], fileNumber); isValid && decoded.entry.shareLength == tailOffset+int64(start) {
				return decoded, nil
			}
		}
	}
	return record{}, errcode.New(errcode.Corrupt, "%s has no valid trailer", s.getFilePath(key))
}

// errBlankFile is a cause of errcode.ErrCorrupt. A file whose first page is zeros has no key block, so no record can make it a share.
// A power loss before the first sync of an extent leaves such a file.
var errBlankFile = errors.New("the first page is blank")

func (s *Store) readHeader(key fileKey, fileNumber uint64) (record, error) {
	info, err := s.statFile(key)
	if err != nil {
		return record{}, err
	}
	header := make([]byte, min(info.Size(), fileHeaderSize))
	defer clear(header)
	if err := s.readFile(key, header, 0); err != nil {
		return record{}, err
	}
	if decoded, isValid := decodeLabel(header, fileNumber); isValid && decoded.entry.isExtent() {
		return decoded, nil
	}
	if slices.Equal(header, zeros[:len(header)]) {
		return record{}, errcode.New(errcode.Corrupt, "%s: %w", s.getFilePath(key), errBlankFile)
	}
	return record{}, errcode.New(errcode.Corrupt, "%s has no valid header or trailer", s.getFilePath(key))
}

// ensureLabel gives the file of a large share a durable label, unless it has a valid one.
func (s *Store) ensureLabel(share *entry) error {
	read := s.readTrailer
	if share.isExtent() {
		read = s.readHeader
	}
	if _, err := read(share.getFileKey(), share.fileNumber); !errors.Is(err, errcode.ErrCorrupt) {
		return err
	}
	file, err := s.openForWriting(s.getFilePath(share.getFileKey()))
	if err != nil {
		return err
	}
	return errors.Join(writeLabel(file, *share, share.fileNumber), file.SyncData(), file.Close())
}

// restoreLabel is ensureLabel for a share that may have been erased since. The next call repeats a failed one.
func (s *Store) restoreLabel(id segment.ID, share entry) {
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	if !s.isCurrent(id, &share) {
		return
	}
	if err := s.ensureLabel(&share); err != nil {
		s.options.Logger.Warn("write the label of a share file", "path", s.getFilePath(share.getFileKey()), "error", err)
	}
}

// recoverRecord returns the record of a share file that has none, without a location. A share length of 0 means that it holds no share.
func (s *Store) recoverRecord(fileNumber uint64) (record, error) {
	found, err := s.readLabel(fileKey{fileNumber: fileNumber}, fileNumber)
	if errors.Is(err, errBlankFile) {
		return record{}, nil
	} else if err != nil {
		return record{}, err
	}
	share := &found.entry
	labelled := share.getAttributes()
	if share.isExtent() {
		if share.shareLength, err = s.findExtentEnd(&found); err != nil {
			return record{}, err
		}
	}
	// Only the record had the mark.
	if labelled.IsAppended {
		labelled.IsAppended, labelled.VerifiedLength = false, share.shareLength
	}
	share.setAttributes(labelled)
	share.setVerifiedLength(labelled.VerifiedLength, time.Now().Unix())
	return found, nil
}

// findExtentEnd returns the share offset of the first block, among those that may not have been synced, that the disk lacks.
// Zeros and stale blocks fail their fingerprints, which have a public term.
func (s *Store) findExtentEnd(labelled *record) (int64, error) {
	share, key := &labelled.entry, labelled.entry.getFileKey()
	file, err := s.acquireFile(key)
	if err != nil {
		return 0, err
	}
	defer s.files.releaseFile(file)
	// After a failed writeback the page cache has rows that the disk lacks.
	if err := file.SyncData(); err != nil {
		return 0, err
	}
	disk.EvictCached(file.Fd())
	info, err := file.Stat()
	if err != nil {
		return 0, err
	}
	limit, end := info.Size()-share.getShareOffset(), max(share.shareLength, segment.KeyBlockSize)
	if share.getAttributes().IsAppended {
		end = max(end, alignToRow(limit-maxUnsyncedLength))
	}
	chunk := make([]byte, chunkSize)
	defer clear(chunk)
	if isIntact, err := s.checkRead(s.readEntry(labelled.id, share, chunk[:segment.KeyBlockSize], 0)); !isIntact {
		return 0, err
	}
	for stepLength := int64(chunkSize); end < alignToRow(limit); {
		length := min(stepLength, alignToRow(limit)-end)
		isIntact, err := s.checkRead(s.readEntry(labelled.id, share, chunk[:length], end))
		switch {
		case isIntact:
			end += length
		case err != nil || length == segment.BlockSize:
			return end, err
		default:
			stepLength = segment.BlockSize
		}
	}
	return end, nil
}

// alignToRow returns the start of the row that holds a share offset, or of the first row.
func alignToRow(offset int64) int64 {
	return segment.GetRowOffset(max(0, offset-segment.KeyBlockSize) / segment.BlockSize)
}
