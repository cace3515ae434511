package object

import (
	"errors"
	"fmt"
	"path"
	"regexp"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"

	"github.com/tinmoor/coset/internal/objectpath"
)

const maxChecksumListSize = 256 << 20

var (
	// gnuLinePattern matches "DIGEST  NAME" and "DIGEST *NAME". A leading backslash marks an escaped name.
	gnuLinePattern = regexp.MustCompile(`^(\\?)([0-9a-fA-F]{32})(?: [ *]|[ \t])(.+)$`)
	bsdLinePattern = regexp.MustCompile(`^(\\?)MD5 ?\((.+)\) ?= ([0-9a-fA-F]{32})\s*$`)
	nameEscapes    = strings.NewReplacer(`\\`, `\`, `\n`, "\n", `\r`, "\r")
)

// parseChecksumList returns the digests of a list in the format of md5sum, by relative name. Any other line is an error.
func parseChecksumList(text string) (map[string]string, error) {
	digests := map[string]string{}
	for index, line := range strings.Split(text, "\n") {
		var escape, digest, name string
		line = strings.TrimLeft(line, " \t")
		if match := gnuLinePattern.FindStringSubmatch(line); match != nil {
			escape, digest, name = match[1], match[2], match[3]
		} else if match := bsdLinePattern.FindStringSubmatch(line); match != nil {
			escape, name, digest = match[1], match[2], match[3]
		} else if strings.TrimSpace(line) == "" || strings.ContainsAny(line[:1], "#;") {
			continue
		} else {
			return nil, fmt.Errorf("line %d is not 32 hexadecimal digits, a space and a file name", index+1)
		}
		if !utf8.ValidString(name) {
			return nil, fmt.Errorf("the name in line %d is not UTF-8; convert the list, as with iconv -f WINDOWS-1252 -t UTF-8", index+1)
		}
		if escape != "" {
			name = nameEscapes.Replace(name)
		} else {
			name = strings.ReplaceAll(name, `\`, "/") // md5sum escapes a backslash in a name, so this one is from Windows.
		}
		name, digest = path.Clean(name), strings.ToLower(digest)
		if previous := digests[name]; previous != "" && previous != digest {
			return nil, fmt.Errorf("line %d gives %s a second, different MD5", index+1, objectpath.QuoteKey(name))
		}
		digests[name] = digest
	}
	if len(digests) == 0 {
		return nil, errors.New("it lists no file")
	}
	return digests, nil
}

// normalizeName removes the differences that editors and file systems introduce, and that a reader cannot see.
func normalizeName(name string) string { return norm.NFC.String(strings.TrimSpace(name)) }
