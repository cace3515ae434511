package codec

import (
	"encoding/binary"
	"math"
)

// The functions of this file give the same bytes as Marshal, without reflection. They are for the items that a Scanner reads.

// appendHead appends the shortest head of an item of majorType; see RFC 8949, section 3.
func appendHead(encoded []byte, majorType byte, argument uint64) []byte {
	typeBits := majorType << typeShift
	switch {
	case argument < oneByteFollows:
		return append(encoded, typeBits|byte(argument))
	case argument <= math.MaxUint8:
		return append(encoded, typeBits|oneByteFollows, byte(argument))
	case argument <= math.MaxUint16:
		return binary.BigEndian.AppendUint16(append(encoded, typeBits|twoBytesFollow), uint16(argument))
	case argument <= math.MaxUint32:
		return binary.BigEndian.AppendUint32(append(encoded, typeBits|fourBytesFollow), uint32(argument))
	default:
		return binary.BigEndian.AppendUint64(append(encoded, typeBits|eightBytesFollow), argument)
	}
}

// AppendArrayLength appends the start of an array of length elements.
func AppendArrayLength(encoded []byte, length int) []byte {
	return appendHead(encoded, majorTypeArray, uint64(length))
}

// AppendUnsigned appends an unsigned integer.
func AppendUnsigned(encoded []byte, value uint64) []byte {
	return appendHead(encoded, majorTypeUnsigned, value)
}

// AppendInteger appends an integer of either sign.
func AppendInteger(encoded []byte, value int64) []byte {
	if value < 0 {
		return appendHead(encoded, majorTypeNegative, uint64(-1-value))
	}
	return AppendUnsigned(encoded, uint64(value))
}

// AppendBytes appends a byte string. Unlike Marshal, it does not encode a nil value as null.
func AppendBytes(encoded, value []byte) []byte {
	return append(appendHead(encoded, majorTypeBytes, uint64(len(value))), value...)
}

// AppendText appends a text string.
func AppendText(encoded []byte, value string) []byte {
	return append(appendHead(encoded, majorTypeText, uint64(len(value))), value...)
}
