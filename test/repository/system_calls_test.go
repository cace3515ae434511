package repository

import (
	"path"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

// A raw system call that blocks delays the next garbage collection, and so every goroutine. Any call on a file can block, even with RWF_NOWAIT.
func TestOnlyNonBlockingSocketsUseRawSystemCalls(t *testing.T) {
	for _, name := range listProductFiles(t) {
		if path.Dir(name) != "internal/transport/rawtcp" {
			assert.False(t, strings.Contains(readFile(t, name), ".RawSyscall"), "%s makes a raw system call", name)
		}
	}
}
