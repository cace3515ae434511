package store

import (
	"encoding/binary"
	"hash/crc32"

	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/share/store/attributes"
	"github.com/tinmoor/coset/internal/share/store/byterange"
)

// A record starts at a multiple of recordAlignment in its log. Integers are little-endian.
//
//	offset  size  field
//	0       4     recordMagic
//	4       4     CRC-32C of the rest of the header and the descriptor, seeded with the log's salt
//	8       8     share length
//	16      8     file number of a large share, otherwise 0
//	24      4     length of the descriptor and the attributes
//	28      4     flags
//	32            descriptor (CBOR), in format 4 perhaps attributes.Attributes, then zeros up to the alignment
//	        8     with markFlag: Info.UnverifiedSince in Unix seconds, or 0 once the share is verified
//	              the share, unless it has a file
//
// The checksum omits the mark, so that one aligned write, which cannot tear, clears it.
// It omits the share, which its fingerprints cover. The salt keeps a record image inside a share from being
// taken for a record when the scan resynchronizes.
const (
	recordMagic         = 0x72687363
	recordAlignment     = 8
	recordHeaderSize    = 32
	maxDescriptorLength = 992
	markFlag            = 1
	markSize            = 8
	maxHeaderLength     = recordHeaderSize + maxDescriptorLength + markSize
	// maxInlineLength is the length of the largest share that is stored in its record.
	maxInlineLength = 2 << 20
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// record is a decoded record header. The log and the record offset of its entry are set when it has a location.
type record struct {
	id    segment.ID
	entry entry
}

func alignRecordLength(length int) int {
	return (length + recordAlignment - 1) &^ (recordAlignment - 1)
}

func newRecord(id segment.ID, descriptor *segment.Descriptor, shareLength int64, fileNumber uint64) record {
	created := record{id: id, entry: entry{shareLength: shareLength, fileNumber: fileNumber}}
	created.entry.setDescriptor(*descriptor)
	return created
}

// appendRecordHeader appends a record up to its share, without its checksum, which setRecordChecksum adds.
func appendRecordHeader(destination []byte, entry *entry) []byte {
	descriptor, _ := entry.getDescriptor().MarshalCBOR() // It never fails.
	descriptor = entry.getAttributes().Append(descriptor)
	var flags uint32
	if entry.unverifiedSince != 0 {
		flags = markFlag
	}
	destination = binary.LittleEndian.AppendUint64(destination, recordMagic)
	destination = binary.LittleEndian.AppendUint64(destination, uint64(entry.shareLength))
	destination = binary.LittleEndian.AppendUint64(destination, entry.fileNumber)
	destination = binary.LittleEndian.AppendUint32(destination, uint32(len(descriptor)))
	destination = binary.LittleEndian.AppendUint32(destination, flags)
	destination = append(destination, descriptor...)
	destination = append(destination, make([]byte, alignRecordLength(len(descriptor))-len(descriptor))...)
	if flags == markFlag {
		destination = binary.LittleEndian.AppendUint64(destination, uint64(entry.unverifiedSince))
	}
	return destination
}

func computeRecordChecksum(encoded []byte, salt uint32) uint32 {
	return crc32.Update(salt, checksumTable, encoded[8:recordHeaderSize+binary.LittleEndian.Uint32(encoded[24:])])
}

func setRecordChecksum(encoded []byte, salt uint32) {
	binary.LittleEndian.PutUint32(encoded[4:], computeRecordChecksum(encoded, salt))
}

// decodeRecord decodes the header and descriptor at the start of encoded, and reports whether they are valid.
func decodeRecord(encoded []byte, salt uint32) (record, bool) {
	if len(encoded) < recordHeaderSize || binary.LittleEndian.Uint32(encoded) != recordMagic {
		return record{}, false
	}
	shareLength := binary.LittleEndian.Uint64(encoded[8:])
	fileNumber := binary.LittleEndian.Uint64(encoded[16:])
	descriptorLength, flags := binary.LittleEndian.Uint32(encoded[24:]), binary.LittleEndian.Uint32(encoded[28:])
	headerLength := recordHeaderSize + alignRecordLength(int(descriptorLength)) + int(flags)*markSize
	if descriptorLength > maxDescriptorLength || flags > markFlag || headerLength > len(encoded) ||
		shareLength > MaxShareLength || shareLength%recordAlignment != 0 || (fileNumber == 0 && shareLength > maxInlineLength) ||
		binary.LittleEndian.Uint32(encoded[4:]) != computeRecordChecksum(encoded, salt) {
		return record{}, false
	}
	var descriptor segment.Descriptor
	shareAttributes, err := attributes.Decode(encoded[recordHeaderSize:][:descriptorLength], &descriptor)
	if err != nil {
		return record{}, false
	}
	decoded := newRecord(descriptor.ComputeID(), &descriptor, int64(shareLength), fileNumber)
	decoded.entry.setAttributes(shareAttributes)
	decoded.entry.recordLength = uint32(headerLength + decoded.entry.getInlineLength())
	if flags == markFlag {
		decoded.entry.unverifiedSince = int64(binary.LittleEndian.Uint64(encoded[headerLength-markSize:]))
	}
	return decoded, true
}

// getInlineLength returns the number of share bytes in the record.
func (e *entry) getInlineLength() int {
	if e.fileNumber != 0 {
		return 0
	}
	return int(e.shareLength)
}

// getHeaderLength returns the length of the record without its share.
func (e *entry) getHeaderLength() int { return int(e.recordLength) - e.getInlineLength() }

func (e *entry) getRecordEnd() int64 { return int64(e.recordOffset) + int64(e.recordLength) }

func (e *entry) getRecordRange() byterange.Range {
	return byterange.New(int64(e.recordOffset), e.getRecordEnd())
}

// getInlineOffset returns the log offset of the share bytes in the record.
func (e *entry) getInlineOffset() int64 {
	return int64(e.recordOffset) + int64(e.getHeaderLength())
}

// getShareOffset returns the offset of the share in the file of getFileKey.
func (e *entry) getShareOffset() int64 {
	if e.fileNumber != 0 {
		return getFileShareOffset(e.isExtent())
	}
	return e.getInlineOffset()
}
