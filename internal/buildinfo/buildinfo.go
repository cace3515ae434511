// Package buildinfo reports the release and the commit of the running binary.
package buildinfo

import (
	"cmp"
	"runtime/debug"
	"strings"
	"sync"

	"golang.org/x/mod/module"
)

// Release is the release that this source tree is, or precedes.
const Release = "0.6.0"

const (
	commitLength  = 12
	unknownCommit = "unknown"
)

// version and commit are set by the linker in `make release`, and commit also in `make build`.
var version, commit string

// GetVersion returns the release and, if it is known, the commit, such as "0.5.0+790e806a1b2c".
func GetVersion() string {
	if GetCommit() == unknownCommit {
		return GetRelease()
	}
	return GetRelease() + "+" + GetCommit()
}

// GetRelease returns the version that the binary was packaged as, or Release.
func GetRelease() string {
	release, _, _ := strings.Cut(cmp.Or(version, Release), "~")
	return release
}

// GetCommit returns the commit, with "-modified" if the tree had other changes, or else the module's tag, or "unknown".
func GetCommit() string { return readCommit() }

var readCommit = sync.OnceValue(func() string {
	info, _ := debug.ReadBuildInfo()
	return cmp.Or(commit, findCommit(cmp.Or(info, new(debug.BuildInfo))), unknownCommit)
})

// findCommit returns what the Go toolchain recorded: the revision in a checkout, and only the module version in `go install PATH@VERSION`.
func findCommit(info *debug.BuildInfo) string {
	settings := map[string]string{}
	for _, setting := range info.Settings {
		settings[setting.Key] = setting.Value
	}
	if revision := settings["vcs.revision"]; revision != "" {
		if revision = revision[:min(len(revision), commitLength)]; settings["vcs.modified"] == "true" {
			return revision + "-modified"
		}
		return revision
	}
	if revision, err := module.PseudoVersionRev(info.Main.Version); err == nil {
		return revision
	}
	if strings.HasPrefix(info.Main.Version, "v") {
		return info.Main.Version
	}
	return ""
}
