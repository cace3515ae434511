package readlog

import (
	"cmp"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"iter"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/vfsfile"
)

// A file is a series of frames up to the first invalid one. Each has the length and the CRC-32 of a CBOR value in 4 bytes each, and
// that value. The two files take turns, and one is overwritten only when all its entries are done. A torn write therefore harms no
// earlier entry, and a sync changes no metadata once the files have grown.
const (
	frameHeaderSize = 8
	// minSwitchOffset is the length from which the active file may be left.
	minSwitchOffset = 64 << 10
	// legacyFileName is the spool of release 0.4.0, whose frames are arrays of records.
	legacyFileName = "audit-spool"
)

var fileNames = [2]string{"audit-spool-0", "audit-spool-1"}

type spoolFrame struct {
	// Every entry up to DoneSequence is done, in either file.
	DoneSequence uint64          `cbor:"1,keyasint"`
	Entries      []*pendingEntry `cbor:"2,keyasint,omitempty"`
}

type spoolFile struct {
	// handle is nil before the first write.
	handle       vfs.File
	endOffset    int64
	lastSequence uint64
}

// spool is not safe for concurrent use.
type spool struct {
	fs        vfs.FS
	directory string
	// files[0] is the active one.
	files        [2]spoolFile
	names        [2]string
	doneSequence uint64
	// hasLegacyFile is set until the records of that file are written again.
	hasLegacyFile bool
}

// readFrames yields each valid frame of the file at path, and the offset of its end.
func readFrames[Frame any](fs vfs.FS, path string) iter.Seq2[*Frame, int64] {
	return func(yield func(*Frame, int64) bool) {
		content, _ := vfsfile.Read(fs, path) // The readable prefix counts.
		for data := content; len(data) >= frameHeaderSize; {
			length, checksum, frame := binary.BigEndian.Uint32(data), binary.BigEndian.Uint32(data[4:]), new(Frame)
			if data = data[frameHeaderSize:]; int64(length) > int64(len(data)) || crc32.ChecksumIEEE(data[:length]) != checksum ||
				codec.Unmarshal(data[:length], frame) != nil {
				return
			}
			if data = data[length:]; !yield(frame, int64(len(content)-len(data))) {
				return
			}
		}
	}
}

// loadSpool also returns the entries that are not done, in order of Sequence.
func loadSpool(fs vfs.FS, directory string) (s *spool, entries []*pendingEntry) {
	s = &spool{fs: fs, directory: directory, names: fileNames}
	for index, name := range s.names {
		file := &s.files[index]
		for frame, endOffset := range readFrames[spoolFrame](fs, fs.PathJoin(directory, name)) {
			s.doneSequence, file.endOffset = max(s.doneSequence, frame.DoneSequence), endOffset
			for _, entry := range frame.Entries {
				entries, file.lastSequence = append(entries, entry), max(file.lastSequence, entry.Sequence)
			}
		}
	}
	if s.files[1].lastSequence > s.files[0].lastSequence {
		s.switchFiles()
	}
	slices.SortFunc(entries, func(a, b *pendingEntry) int { return cmp.Compare(a.Sequence, b.Sequence) })
	return s, slices.DeleteFunc(entries, func(entry *pendingEntry) bool { return entry.Sequence <= s.doneSequence })
}

func (s *spool) loadLegacyRecords() (records []catalog.AuditRecord) {
	for frame := range readFrames[[]catalog.AuditRecord](s.fs, s.fs.PathJoin(s.directory, legacyFileName)) {
		records, s.hasLegacyFile = append(records, *frame...), true
	}
	return records
}

func (s *spool) getLastSequence() uint64 { return max(s.doneSequence, s.files[0].lastSequence) }

func (s *spool) switchFiles() {
	slices.Reverse(s.files[:])
	slices.Reverse(s.names[:])
}

// writeFrame syncs only a frame with an entry that is no repetition. After a failure, the next frame takes the same offset.
func (s *spool) writeFrame(frame *spoolFrame) error {
	if len(frame.Entries) == 0 && (frame.DoneSequence == s.doneSequence || s.doneSequence >= max(s.files[0].lastSequence, s.files[1].lastSequence)) {
		return nil
	}
	if s.files[0].endOffset >= minSwitchOffset && s.files[1].lastSequence <= frame.DoneSequence {
		s.switchFiles()
		s.files[0].endOffset = 0
	}
	file := &s.files[0]
	if err := s.openActiveFile(); err != nil {
		return err
	}
	var data []byte
	for start := 0; start == 0 || start < len(frame.Entries); start += batchSize {
		encoded := codec.Marshal(&spoolFrame{DoneSequence: frame.DoneSequence, Entries: frame.Entries[start:min(start+batchSize, len(frame.Entries))]})
		data = binary.BigEndian.AppendUint32(data, uint32(len(encoded)))
		data = append(binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(encoded)), encoded...)
	}
	if _, err := file.handle.WriteAt(data, file.endOffset); err != nil {
		return err
	}
	if len(frame.Entries) > 0 {
		file.lastSequence = frame.Entries[len(frame.Entries)-1].Sequence
	}
	if slices.ContainsFunc(frame.Entries, func(entry *pendingEntry) bool { return !entry.isRepetition }) {
		if err := file.handle.SyncData(); err != nil {
			return err
		}
	}
	file.endOffset, s.doneSequence = file.endOffset+int64(len(data)), frame.DoneSequence
	if !s.hasLegacyFile {
		return nil
	}
	s.hasLegacyFile = false
	return s.fs.Remove(s.fs.PathJoin(s.directory, legacyFileName))
}

func (s *spool) openActiveFile() error {
	if s.files[0].handle != nil {
		return nil
	}
	handle, err := s.fs.OpenReadWrite(s.fs.PathJoin(s.directory, s.names[0]), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err := vfsfile.SyncDirectory(s.fs, s.directory); err != nil {
		return errors.Join(err, handle.Close())
	}
	s.files[0].handle = handle
	return nil
}

func (s *spool) closeFiles() {
	for _, file := range s.files {
		if file.handle != nil {
			_ = file.handle.Close() // Every entry is synced already.
		}
	}
}
