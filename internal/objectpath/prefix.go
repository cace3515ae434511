package objectpath

import (
	"iter"
	"strings"
)

// A grant's prefix ends at a slash: "A/" covers the keys below A/, "A" also the key A, and neither covers AB. "" covers every key.

// CoversKey reports whether prefix covers key.
func CoversKey(prefix, key string) bool { return prefix == key || CoversListing(prefix, key) }

// CoversListing reports whether prefix covers every key that starts with listed.
func CoversListing(prefix, listed string) bool {
	return strings.HasPrefix(listed, GetCoveredDirectory(prefix))
}

// GetCoveredDirectory returns the shortest listing that prefix covers. It is empty or ends in a slash.
func GetCoveredDirectory(prefix string) string {
	if prefix == "" || strings.HasSuffix(prefix, "/") {
		return prefix
	}
	return prefix + "/"
}

// ListCoveringPrefixes yields each prefix that covers key, shortest first.
func ListCoveringPrefixes(key string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for length := range len(key) + 1 {
			if (length == 0 || length == len(key) || key[length-1] == '/' || key[length] == '/') && !yield(key[:length]) {
				return
			}
		}
	}
}
