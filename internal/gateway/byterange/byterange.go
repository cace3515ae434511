// Package byterange parses the ranges of GetObject and UploadPartCopy.
package byterange

import (
	"fmt"
	"math"
	"strconv"
	"strings"

	"github.com/tinmoor/coset/internal/gateway/s3error"
)

// Range is a range of an object's bytes.
type Range struct {
	Offset, Length int64
}

// FormatContentRange returns the value of Content-Range for an object of size bytes.
func (b Range) FormatContentRange(size int64) string {
	return fmt.Sprintf("bytes %d-%d/%d", b.Offset, b.Offset+b.Length-1, size)
}

// splitRange returns the positions of "bytes=FIRST-LAST", with -1 for an omitted one.
func splitRange(text string) (first, last int64, ok bool) {
	positions, hasUnit := strings.CutPrefix(strings.ToLower(text), "bytes=")
	firstText, lastText, hasHyphen := strings.Cut(positions, "-")
	first, isFirstValid := parsePosition(firstText)
	last, isLastValid := parsePosition(lastText)
	isOrdered := last < 0 && first >= 0 || last >= 0 && first <= last
	return first, last, hasUnit && hasHyphen && isFirstValid && isLastValid && isOrdered
}

// parsePosition parses decimal digits. An empty text gives -1, and an overflow the largest value.
func parsePosition(text string) (position int64, ok bool) {
	if text == "" {
		return -1, true
	}
	if strings.Trim(text, "0123456789") != "" {
		return 0, false
	}
	position, err := strconv.ParseInt(text, 10, 64)
	if err != nil {
		return math.MaxInt64, true
	}
	return position, true
}

// Parse resolves the value of a Range header for an object of size bytes. The result is not empty.
func Parse(text string, size int64) (Range, error) {
	if strings.Contains(text, ",") {
		return Range{}, s3error.NotImplemented.Errorf("A request may ask for only one range.")
	}
	first, last, ok := splitRange(text)
	if !ok {
		return Range{}, s3error.InvalidRange.Errorf("The range must have the form bytes=FIRST-LAST, bytes=FIRST- or bytes=-LENGTH.")
	}
	if first < 0 {
		first, last = max(0, size-last), -1
	}
	if first >= size {
		return Range{}, s3error.InvalidRange.Errorf("The range contains no byte of the object, which has %d.", size)
	}
	if last < 0 || last >= size {
		last = size - 1
	}
	return Range{first, last - first + 1}, nil
}

// Estimate returns the value of a Range header in the form of coset.PinOptions, before the size is known.
func Estimate(text string) (offset, length int64) {
	switch first, last, ok := splitRange(text); {
	case !ok:
		return 0, -1
	case first < 0:
		return -last, last
	case last < 0 || last == math.MaxInt64:
		return first, -1
	default:
		return first, last - first + 1
	}
}

// ParseCopyRange resolves x-amz-copy-source-range, which must lie inside the source. An empty text selects all of it.
func ParseCopyRange(text string, size int64) (Range, error) {
	if text == "" {
		return Range{0, size}, nil
	}
	first, last, ok := splitRange(text)
	if !ok || first < 0 || last < 0 {
		return Range{}, s3error.InvalidArgument.Errorf("x-amz-copy-source-range must have the form bytes=FIRST-LAST.")
	}
	if last >= size {
		return Range{}, s3error.InvalidRange.Errorf("The range ends after the source, which has %d bytes.", size)
	}
	return Range{first, last - first + 1}, nil
}
