// Package buildinfo reports the release of the running binary.
package buildinfo

import (
	"runtime/debug"
	"sync"
)

// version is set by the linker in `make release`.
var version string

// GetVersion returns the release, or the module version that the Go toolchain recorded.
func GetVersion() string { return readVersion() }

var readVersion = sync.OnceValue(func() string {
	if version != "" {
		return version
	}
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(devel)"
})
