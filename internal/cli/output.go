package cli

import (
	"encoding/json"
	"io"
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
