package locks

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io/fs"
	"iter"
	"math"
	"sort"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tinmoor/coset/internal/catalog/objectlock"
	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/transport"
	"github.com/tinmoor/coset/internal/vfsfile"
)

// The file is a series of frames, each of whose ranges starts where the previous one ends. It ends before the first frame that is
// damaged or does not continue the series, and the rest is copied from the catalog again.
//
//	| length of the page: 4 | CRC-32 of the page: 4 | objectlock.LogPage (CBOR) |
const (
	// LogFileName is that of the file in a server's data directory.
	LogFileName     = "lock-log"
	frameHeaderSize = 8
)

// logPosition is the start of the frame that continues after sequence.
type logPosition struct {
	offset   int64
	sequence uint64
}

// logFile is a server's copy of the lock log. It is not safe for concurrent use.
type logFile struct {
	files vfs.FS
	path  string
	// index has a position about every objectlock.MaxPageSize bytes. It is nil until the file is loaded, and again after an error.
	index []logPosition
	end   logPosition
	// isSynced is false after a load, because the last process may not have synced what it wrote.
	isSynced bool
}

// scanFrames yields the valid pages from start on, each with the position of its end.
func scanFrames(file vfs.File, start logPosition) iter.Seq2[*objectlock.LogPage, logPosition] {
	return func(yield func(*objectlock.LogPage, logPosition) bool) {
		for position, header := start, make([]byte, frameHeaderSize); ; {
			if count, _ := file.ReadAt(header, position.offset); count < len(header) || binary.BigEndian.Uint32(header) > transport.MaxHeaderSize {
				return
			}
			encoded, page := make([]byte, binary.BigEndian.Uint32(header)), new(objectlock.LogPage)
			if count, _ := file.ReadAt(encoded, position.offset+frameHeaderSize); count < len(encoded) ||
				crc32.ChecksumIEEE(encoded) != binary.BigEndian.Uint32(header[4:]) || codec.Unmarshal(encoded, page) != nil || page.After != position.sequence {
				return
			}
			if position = (logPosition{position.offset + frameHeaderSize + int64(len(encoded)), page.Through}); !yield(page, position) {
				return
			}
		}
	}
}

func (f *logFile) advanceEnd(end logPosition) {
	if f.end = end; end.offset-f.index[len(f.index)-1].offset >= objectlock.MaxPageSize {
		f.index = append(f.index, end)
	}
}

// loadIndex must precede every other call.
func (f *logFile) loadIndex() error {
	if f.index != nil {
		return nil
	}
	file, err := f.files.Open(f.path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	f.index, f.end, f.isSynced = []logPosition{{}}, logPosition{}, false
	if err != nil {
		return nil
	}
	for _, end := range scanFrames(file, f.end) {
		f.advanceEnd(end)
	}
	return file.Close()
}

// appendPage makes the file durable up to and including page, which starts at the file's end or is nil.
func (f *logFile) appendPage(page *objectlock.LogPage) error {
	if page == nil && f.isSynced {
		return nil
	}
	file, err := f.files.OpenReadWrite(f.path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if page != nil {
		encoded := codec.Marshal(page)
		frame := append(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, uint32(len(encoded))), crc32.ChecksumIEEE(encoded)), encoded...)
		end := logPosition{f.end.offset + int64(len(frame)), page.Through}
		if _, err = file.WriteAt(frame, f.end.offset); err == nil {
			f.advanceEnd(end)
		}
	}
	if err = errors.Join(err, file.Sync(), file.Close()); err == nil && !f.isSynced {
		err = vfsfile.SyncDirectory(f.files, f.files.PathDir(f.path))
	}
	if f.isSynced = err == nil; err != nil {
		f.index = nil
	}
	return err
}

// readPage returns the first entries above after. Through is the highest number if the file has no others.
func (f *logFile) readPage(after uint64) (objectlock.LogPage, error) {
	result := objectlock.LogPage{LogRange: objectlock.LogRange{After: after, Through: math.MaxUint64}}
	if after >= f.end.sequence {
		return result, nil
	}
	file, err := f.files.Open(f.path)
	if err != nil {
		f.index = nil
		return result, err
	}
	defer file.Close()
	position, size := f.index[sort.Search(len(f.index), func(index int) bool { return f.index[index].sequence > after })-1], 0
	for page, end := range scanFrames(file, position) {
		for _, entry := range page.Entries {
			if entry.Sequence <= after {
				continue
			}
			if result.Entries, size = append(result.Entries, entry), size+len(entry.Record); size >= objectlock.MaxPageSize {
				result.Through = entry.Sequence
				return result, nil
			}
		}
		if end == f.end {
			return result, nil
		}
	}
	f.index = nil
	return result, errors.New("the lock log was damaged since the server started")
}
