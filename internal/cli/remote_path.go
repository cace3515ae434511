package cli

import (
	"strconv"
	"strings"

	"github.com/tinmoor/coset/internal/errcode"
)

// remotePath is a BUCKET/KEY argument.
type remotePath struct{ bucket, key string }

func parseRemotePath(argument string) remotePath {
	bucket, key, _ := strings.Cut(argument, "/")
	return remotePath{bucket, key}
}

// String also quotes a key that starts or ends with white space, so that parseKeyList reads every result back.
func (p remotePath) String() string {
	if strings.TrimSpace(p.key) != p.key {
		return p.bucket + "/" + strconv.QuoteToGraphic(p.key)
	}
	return p.bucket + "/" + quoteKey(p.key)
}

func (p remotePath) requireKey() error {
	if p.key == "" {
		return errcode.New(errcode.Invalid, "%q names no key; expected BUCKET/KEY", p.bucket)
	}
	return nil
}

// getDirectoryPrefix returns the prefix of the keys below p, so that a/b does not match a/bc.
func (p remotePath) getDirectoryPrefix() string {
	if p.key == "" || strings.HasSuffix(p.key, "/") {
		return p.key
	}
	return p.key + "/"
}
