package store

import "encoding/binary"

const (
	// scanWindowSize is the size of one read of a scan.
	scanWindowSize = 64 << 10
	// maxUnreadableBlockCount ends the scan of a log, because a disk takes seconds for each failed read.
	maxUnreadableBlockCount = 256
)

// scanResult describes the parts of a log that hold no valid record.
type scanResult struct {
	// garbage holds the ranges that are not all zeros: the remains of torn writes, torn erasures and corrupt headers.
	garbage []extent
	// damage is the error of an unreadable block, or nil.
	damage error
}

// logScanner reads a log with zeros in place of its unreadable blocks.
type logScanner struct {
	scanResult
	store      *Store
	log        *logFile
	unreadable map[int64]bool
}

// scanLog calls visit for each valid and readable record header of a closed log.
func (s *Store) scanLog(log *logFile, visit func(record) error) (scanResult, error) {
	info, err := s.statFile(fileKey{log: log})
	if err != nil {
		if s.isDamage(err) {
			return scanResult{damage: err}, nil
		}
		return scanResult{}, err
	}
	scanner := logScanner{store: s, log: log, unreadable: map[int64]bool{}}
	err = scanner.visitRecords(info.Size(), visit)
	return scanner.scanResult, err
}

func (l *logScanner) visitRecords(size int64, visit func(record) error) error {
	storage := make([]byte, scanWindowSize)
	// window holds the log's bytes from offset on.
	var window []byte
	isInGarbage := false
	for offset := int64(0); offset+recordAlignment <= size && len(l.unreadable) < maxUnreadableBlockCount; {
		if int64(len(window)) < min(maxHeaderLength, size-offset) {
			window = storage[:min(scanWindowSize, size-offset)]
			if err := l.readWindow(window, offset); err != nil {
				return err
			}
		}
		length := int64(recordAlignment)
		if binary.LittleEndian.Uint64(window) != 0 {
			decoded, isValid := decodeRecord(window, l.log.salt)
			switch {
			case isValid && offset+int64(decoded.entry.recordLength) <= size:
				decoded.entry.log, decoded.entry.recordOffset = l.log, uint32(offset)
				if err := visit(decoded); err != nil {
					return err
				}
				length, isInGarbage = int64(decoded.entry.recordLength), false
			case isInGarbage:
				l.garbage[len(l.garbage)-1].end = offset + length
			default:
				l.garbage, isInGarbage = append(l.garbage, extent{offset, offset + length}), true
			}
		}
		offset += length
		window = window[min(length, int64(len(window))):]
	}
	return nil
}

// readWindow reads block by block if window cannot be read whole.
func (l *logScanner) readWindow(window []byte, offset int64) error {
	key := fileKey{log: l.log}
	err := l.store.readFile(key, window, offset)
	if err == nil || !l.store.isDamage(err) {
		return err
	}
	for len(window) > 0 {
		block := alignToBlock(offset)
		part := window[:min(int64(len(window)), block+diskBlockSize-offset)]
		if l.unreadable[block] {
			clear(part)
		} else if err := l.store.readFile(key, part, offset); err != nil {
			if !l.store.isDamage(err) {
				return err
			}
			l.unreadable[block], l.damage = true, err
			clear(part)
		}
		window, offset = window[len(part):], offset+int64(len(part))
	}
	return nil
}
