package cli

import (
	"bufio"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"iter"
	"strconv"
	"strings"
	"unicode"
)

// printJSON writes value as one indented JSON document.
func printJSON(output io.Writer, value any) error {
	encoder := json.NewEncoder(output)
	encoder.SetEscapeHTML(false)
	encoder.SetIndent("", "  ")
	return encoder.Encode(value)
}

// quoteKey quotes a key that could break a line of output or control a terminal.
func quoteKey(key string) string {
	if strings.HasPrefix(key, `"`) || strings.ContainsFunc(key, func(r rune) bool { return !unicode.IsGraphic(r) }) {
		return strconv.QuoteToGraphic(key)
	}
	return key
}

// printListing streams entries, so that memory does not grow with their number.
func printListing[Entry any, Document fmt.Stringer](output io.Writer, isJSON bool, entries iter.Seq2[Entry, error], convert func(Entry) Document) error {
	buffered := bufio.NewWriter(output)
	separator, ending := "[", "[]\n"
	for entry, err := range entries {
		if err != nil {
			return cmp.Or(buffered.Flush(), err)
		}
		if isJSON {
			// The documents contain only values that JSON can encode.
			encoded, _ := json.Marshal(convert(entry))
			_, err = fmt.Fprintf(buffered, "%s%s", separator, encoded)
			separator, ending = ",\n", "]\n"
		} else {
			_, err = fmt.Fprintln(buffered, convert(entry))
		}
		if err != nil {
			return err
		}
	}
	if isJSON {
		fmt.Fprint(buffered, ending)
	}
	return buffered.Flush()
}
