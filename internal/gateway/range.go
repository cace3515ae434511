package gateway

import (
	"fmt"
	"math"
	"strconv"
	"strings"

	"github.com/tinmoor/coset/internal/gateway/s3error"
)

// byteRange is a range of an object's bytes.
type byteRange struct {
	offset, length int64
}

func (b byteRange) formatContentRange(size int64) string {
	return fmt.Sprintf("bytes %d-%d/%d", b.offset, b.offset+b.length-1, size)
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

// parseRange resolves the value of a Range header for an object of size bytes. The result is not empty.
func parseRange(text string, size int64) (byteRange, error) {
	if strings.Contains(text, ",") {
		return byteRange{}, s3error.NotImplemented.Errorf("A request may ask for only one range.")
	}
	first, last, ok := splitRange(text)
	if !ok {
		return byteRange{}, s3error.InvalidRange.Errorf("The range must have the form bytes=FIRST-LAST, bytes=FIRST- or bytes=-LENGTH.")
	}
	if first < 0 {
		first, last = max(0, size-last), -1
	}
	if first >= size {
		return byteRange{}, s3error.InvalidRange.Errorf("The range contains no byte of the object, which has %d.", size)
	}
	if last < 0 || last >= size {
		last = size - 1
	}
	return byteRange{first, last - first + 1}, nil
}

// estimateRange returns the value of a Range header in the form of coset.PinOptions, before the size is known.
func estimateRange(text string) (offset, length int64) {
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

// parseCopyRange resolves x-amz-copy-source-range, which must lie inside the source. An empty text selects all of it.
func parseCopyRange(text string, size int64) (byteRange, error) {
	if text == "" {
		return byteRange{0, size}, nil
	}
	first, last, ok := splitRange(text)
	if !ok || first < 0 || last < 0 {
		return byteRange{}, s3error.InvalidArgument.Errorf("x-amz-copy-source-range must have the form bytes=FIRST-LAST.")
	}
	if last >= size {
		return byteRange{}, s3error.InvalidRange.Errorf("The range ends after the source, which has %d bytes.", size)
	}
	return byteRange{first, last - first + 1}, nil
}
