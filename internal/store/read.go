package store

import (
	"errors"
	"io"
	"io/fs"
	"syscall"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/segment"
)

// ReadAt fills destination with the block-aligned range of a share at offset, and verifies its fingerprints.
// It returns errcode.ErrNotFound without the share and errcode.ErrInvalid for a range that is not whole blocks of it.
// A short, unreadable or corrupt share is dropped, so that it is repaired, and gives errcode.ErrCorrupt.
func (s *Store) ReadAt(id segment.ID, destination []byte, offset int64) error {
	for {
		entry, found := s.findEntry(id)
		if !found {
			return errcode.New(errcode.NotFound, "no share of segment %s", id)
		}
		if err := checkRange(offset, int64(len(destination)), entry.shareLength); err != nil {
			return err
		}
		err := s.readEntry(id, &entry, destination, offset)
		if err == nil {
			return nil
		}
		if current, _ := s.findEntry(id); current != entry {
			continue // A compaction or a deletion overlapped the read.
		}
		if !isDamage(err) {
			return classifyDiskError(err)
		}
		s.dropEntry(id, entry, err)
		return errcode.New(errcode.Corrupt, "share of segment %s is corrupt: %v", id, err)
	}
}

func isDamage(err error) bool {
	return errors.Is(err, errcode.ErrCorrupt) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, fs.ErrNotExist) ||
		errors.Is(err, syscall.EIO)
}

// checkRange checks that a range consists of whole blocks of a share of length shareLength.
func checkRange(offset, length, shareLength int64) error {
	if offset < 0 || offset > shareLength || length > shareLength-offset || !isBlockBoundary(offset, shareLength) ||
		!isBlockBoundary(offset+length, shareLength) {
		return errcode.New(errcode.Invalid, "range of %d bytes at offset %d is not whole blocks of a share of %d bytes", length, offset, shareLength)
	}
	return nil
}

func isBlockBoundary(offset, shareLength int64) bool {
	return offset == 0 || offset == shareLength || (offset-segment.KeyBlockSize)%segment.BlockSize == 0
}

func (s *Store) readEntry(id segment.ID, entry *entry, destination []byte, offset int64) error {
	var err error
	if entry.fileNumber == 0 {
		err = entry.log.readAt(destination, entry.getInlineOffset()+offset)
	} else {
		err = s.readShareFile(entry.fileNumber, destination, offset)
	}
	if err != nil {
		return err
	}
	return s.options.VerifyBlocks(id, entry.owner.Value().dimension, offset, destination)
}

func (s *Store) readShareFile(fileNumber uint64, destination []byte, offset int64) error {
	file, err := s.options.FS.Open(s.getPath(shareNameFormat, fileNumber))
	if err != nil {
		return err
	}
	defer file.Close()
	return readFull(file, destination, offset)
}

// verifyChunkSize is the size of one read of Verify.
const verifyChunkSize = 256 * segment.BlockSize

// Verify reads a whole share as ReadAt does, and also drops it if its record header is corrupt. It calls waitForRate
// with the length of each read first.
func (s *Store) Verify(id segment.ID, waitForRate func(length int) error) error {
	info, found := s.Stat(id)
	if !found {
		return errcode.New(errcode.NotFound, "no share of segment %s", id)
	}
	chunk := make([]byte, min(info.Length, segment.KeyBlockSize+verifyChunkSize))
	for offset, end := int64(0), int64(segment.KeyBlockSize); offset < info.Length; offset = end {
		end = min(end+verifyChunkSize, info.Length)
		if err := waitForRate(int(end - offset)); err != nil {
			return err
		}
		if err := s.ReadAt(id, chunk[:end-offset], offset); err != nil {
			return err
		}
	}
	entry, found := s.findEntry(id)
	if !found {
		return nil
	}
	header := make([]byte, entry.getHeaderLength())
	if entry.log.readAt(header, int64(entry.recordOffset)) == nil {
		if _, isValid := decodeRecord(header, entry.log.salt); isValid {
			return nil
		}
	}
	err := errcode.New(errcode.Corrupt, "record of segment %s is corrupt", id)
	if !s.dropEntry(id, entry, err) {
		return nil
	}
	return err
}
