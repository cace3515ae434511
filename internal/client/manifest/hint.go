package manifest

import (
	"encoding/binary"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/coding/segment"
)

// A hint is a sequence of operations, which yield the pieces of the file in order, or of as long a prefix as fits. An operation is a
// varint with its kind in the low 2 bits and its argument above them. The state is a shape (source index, row count, data length), the
// previous shape, and the row after the last piece. Parts of one size that arrived in any order take one byte each.
const (
	// repeatOperation yields as many pieces as its argument, each at the next row.
	repeatOperation = iota
	// skipPiecesOperation and skipRowsOperation move the next row by their signed argument, and yield one piece.
	skipPiecesOperation
	skipRowsOperation
	// shapeOperation swaps the shape and the previous one. Unless its argument is 0, it then replaces the shape: the argument is the
	// source index plus 1, and varints with the row count and the data length follow.
	shapeOperation

	operationBits = 2
)

type pieceShape struct{ sourceIndex, rowCount, dataLength int64 }

// HintedPiece is what a hint claims of a piece. A reader may fetch rows by it, but only the manifest says what they are.
type HintedPiece struct {
	// SourceIndex is a position in the version's source list.
	SourceIndex                      int
	FileOffset, FirstRow, DataLength int64
}

func appendOperation(hint []byte, kind int, argument int64) []byte {
	return binary.AppendVarint(hint, argument<<operationBits|int64(kind))
}

func encodeHint(pieces []Piece, sourceIndexes map[segment.ID]int) (hint []byte) {
	var shape, previousShape pieceShape
	var nextRow, repeatCount int64
	repeatStart := 0
	for _, piece := range pieces {
		own := pieceShape{int64(sourceIndexes[piece.Source.ID]), piece.RowCount, piece.DataLength}
		if own.sourceIndex >= catalog.MaxLookupSourceCount {
			break
		}
		next := append([]byte(nil), hint...)
		if own != shape {
			if own == previousShape {
				next = appendOperation(next, shapeOperation, 0)
			} else {
				next = binary.AppendVarint(binary.AppendVarint(appendOperation(next, shapeOperation, own.sourceIndex+1), own.rowCount), own.dataLength)
			}
			shape, previousShape, repeatCount = own, shape, 0
		}
		switch distance := piece.FirstRow - nextRow; {
		case distance == 0:
			if repeatCount++; repeatCount == 1 {
				repeatStart = len(next)
			}
			next = appendOperation(next[:repeatStart], repeatOperation, repeatCount)
		case own.rowCount > 0 && distance%own.rowCount == 0:
			next, repeatCount = appendOperation(next, skipPiecesOperation, distance/own.rowCount), 0
		default:
			next, repeatCount = appendOperation(next, skipRowsOperation, distance), 0
		}
		if len(next) > catalog.MaxHintLength {
			break
		}
		hint, nextRow = next, piece.FirstRow+piece.RowCount
	}
	return hint
}

// FindHintedPiece returns the piece that holds the file byte at offset, if hint covers it. hint may be any bytes.
func FindHintedPiece(hint []byte, offset int64) (piece HintedPiece, isFound bool) {
	// maxArgument keeps every product and sum far from overflow.
	const maxArgument = 1 << 27
	isValid := len(hint) <= catalog.MaxHintLength
	readVarint := func(limit int64) int64 {
		value, length := binary.Varint(hint)
		isValid, hint = isValid && length > 0 && -limit <= value && value <= limit, hint[max(0, length):]
		return value
	}
	var shape, previousShape pieceShape
	var nextRow, fileOffset int64
	for isValid && len(hint) > 0 {
		operation := readVarint(maxArgument)
		argument, count := operation>>operationBits, int64(1)
		switch operation & (1<<operationBits - 1) {
		case shapeOperation:
			if shape, previousShape = previousShape, shape; argument != 0 {
				shape = pieceShape{argument - 1, readVarint(catalog.MaxExtentRowCount), readVarint(catalog.MaxDataLength)}
			}
			isValid = isValid && min(shape.sourceIndex, shape.rowCount, shape.dataLength) >= 0
			continue
		case repeatOperation:
			count = argument
		case skipPiecesOperation:
			nextRow += argument * shape.rowCount
		case skipRowsOperation:
			nextRow += argument
		}
		if !isValid || count < 1 || nextRow < 0 || offset < fileOffset {
			break
		}
		if shape.dataLength > 0 && (offset-fileOffset)/shape.dataLength < count {
			skipped := (offset - fileOffset) / shape.dataLength
			piece = HintedPiece{int(shape.sourceIndex), fileOffset + skipped*shape.dataLength, nextRow + skipped*shape.rowCount, shape.dataLength}
			return piece, piece.FirstRow <= catalog.MaxExtentRowCount
		}
		nextRow, fileOffset = nextRow+count*shape.rowCount, fileOffset+count*shape.dataLength
	}
	return HintedPiece{}, false
}
