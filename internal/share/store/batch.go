package store

import (
	"io"
	"slices"
)

// minBorrowedLength is the share length from which separate writes cost less than a copy into the batch.
const minBorrowedLength = 64 << 10

// batch is a group commit: the records that arrived while the previous batch was being synced.
type batch struct {
	records []batchRecord
	// encoded holds the records without their borrowed shares. length includes those.
	encoded []byte
	length  int64
	// done is closed when err is final.
	done chan struct{}
	err  error
}

// inlineRecord is a record with ranges that cover its share, unless the share has a file.
type inlineRecord struct {
	record
	ranges []shareRange
}

// batchRecord has a record offset relative to its batch, and ranges only if its share is borrowed.
type batchRecord struct {
	inlineRecord
	encodedOffset int
}

// add appends a record. The ranges of a long share must stay valid until the batch is written.
func (b *batch) add(added inlineRecord) {
	start, inlineLength := len(b.encoded), added.entry.getInlineLength()
	b.encoded = appendRecordHeader(b.encoded, &added.entry)
	headerEnd := len(b.encoded)
	if inlineLength < minBorrowedLength {
		b.encoded = slices.Grow(b.encoded, inlineLength)[:headerEnd+inlineLength]
		for _, part := range added.ranges {
			copy(b.encoded[headerEnd+int(part.offset):], part.data.Bytes)
		}
		added.ranges = nil
	}
	added.entry.recordOffset, added.entry.recordLength = uint32(b.length), uint32(headerEnd-start+inlineLength)
	b.length += int64(added.entry.recordLength)
	b.records = append(b.records, batchRecord{added, start})
}

// writeAt writes the batch at offset of a log with the given salt.
func (b *batch) writeAt(file io.WriterAt, offset int64, salt uint32) error {
	writtenLength := 0
	for _, record := range b.records {
		setRecordChecksum(b.encoded[record.encodedOffset:], salt)
		if record.ranges == nil {
			continue
		}
		preceding := b.encoded[writtenLength : record.encodedOffset+record.entry.getHeaderLength()]
		if _, err := file.WriteAt(preceding, offset); err != nil {
			return err
		}
		if err := writeRanges(file, offset+int64(len(preceding)), record.ranges); err != nil {
			return err
		}
		writtenLength += len(preceding)
		offset += int64(len(preceding)) + record.entry.shareLength
	}
	_, err := file.WriteAt(b.encoded[writtenLength:], offset)
	return err
}

// writeRanges writes ranges of a share that starts at shareOffset of file.
func writeRanges(file io.WriterAt, shareOffset int64, ranges []shareRange) error {
	for _, part := range ranges {
		if _, err := file.WriteAt(part.data.Bytes, shareOffset+part.offset); err != nil {
			return err
		}
	}
	return nil
}
