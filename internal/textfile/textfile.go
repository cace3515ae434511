// Package textfile reads the text files that people edit and copy: configurations, inventories and PEM files.
package textfile

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// MaxSize is the usual limit of a file, in bytes.
const MaxSize = 1 << 20

// ErrTooLarge is wrapped by the error for a file of more than maxSize bytes.
var ErrTooLarge = errors.New("exceeds the limit")

var lineEndings = strings.NewReplacer("\r\n", "\n", "\r", "\n")

// Read returns the file at path as UTF-8 with LF line endings. It accepts CRLF, CR, and UTF-8 or UTF-16 with a byte order mark.
func Read(path string, maxSize int64) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	limited := &io.LimitedReader{R: file, N: maxSize + 1}
	text, err := io.ReadAll(transform.NewReader(limited, unicode.BOMOverride(transform.Nop)))
	if limited.N == 0 {
		return nil, fmt.Errorf("%s %w: expected at most %d bytes", path, ErrTooLarge, maxSize)
	}
	return []byte(lineEndings.Replace(string(text))), err
}
