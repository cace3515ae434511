// Package objectpath parses and prints BUCKET/KEY.
package objectpath

import (
	"strconv"
	"strings"
	"unicode"

	"github.com/tinmoor/coset/internal/errcode"
)

// Path is a BUCKET/KEY argument.
type Path struct{ Bucket, Key string }

func Parse(argument string) Path {
	bucket, key, _ := strings.Cut(argument, "/")
	return Path{Bucket: bucket, Key: key}
}

// String also quotes a key that starts or ends with white space, so that parseKeyList reads every result back.
func (p Path) String() string {
	if strings.TrimSpace(p.Key) != p.Key {
		return p.Bucket + "/" + strconv.QuoteToGraphic(p.Key)
	}
	return p.Bucket + "/" + QuoteKey(p.Key)
}

func (p Path) RequireKey() error {
	if p.Key == "" {
		return errcode.New(errcode.Invalid, "%q names no key; expected BUCKET/KEY", p.Bucket)
	}
	return nil
}

// GetDirectoryPrefix returns the prefix of the keys below p, so that a/b does not match a/bc.
func (p Path) GetDirectoryPrefix() string {
	if p.Key == "" || strings.HasSuffix(p.Key, "/") {
		return p.Key
	}
	return p.Key + "/"
}

// QuoteKey quotes a key that could break a line of output or control a terminal.
func QuoteKey(key string) string {
	if strings.HasPrefix(key, `"`) || strings.ContainsFunc(key, func(r rune) bool { return !unicode.IsGraphic(r) }) {
		return strconv.QuoteToGraphic(key)
	}
	return key
}

func (p Path) ContainsKey(key string, isRecursive bool) bool {
	return key == p.Key || isRecursive && strings.HasPrefix(key, p.GetDirectoryPrefix())
}
