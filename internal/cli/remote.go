package cli

import (
	"runtime/debug"
	"strconv"
	"strings"
	"unicode"

	"github.com/spf13/cobra"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/errcode"
)

// runtimeMemoryBytes is what a client command may use beyond its transfer buffers.
const runtimeMemoryBytes = 80 << 20

// remotePath is a BUCKET/KEY argument.
type remotePath struct{ bucket, key string }

func parseRemotePath(argument string) remotePath {
	bucket, key, _ := strings.Cut(argument, "/")
	return remotePath{bucket, key}
}

func (p remotePath) String() string { return p.bucket + "/" + quoteKey(p.key) }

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

// quoteKey quotes a key that could break a line of output or control a terminal.
func quoteKey(key string) string {
	if strings.HasPrefix(key, `"`) || strings.ContainsFunc(key, func(r rune) bool { return !unicode.IsGraphic(r) }) {
		return strconv.QuoteToGraphic(key)
	}
	return key
}

// withClient returns a RunE that calls run with an open client.
func (f *sharedFlags) withClient(run func(*cobra.Command, *coset.Client, []string) error) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, arguments []string) error {
		client, err := f.openClient(command.Context())
		if err != nil {
			return err
		}
		defer client.Close()
		// The heap is mostly pooled buffers, so collect only at the limit. That also spares a short command every collection.
		defer debug.SetMemoryLimit(debug.SetMemoryLimit(client.GetMemoryLimit() + runtimeMemoryBytes))
		defer debug.SetGCPercent(debug.SetGCPercent(-1))
		return run(command, client, arguments)
	}
}
