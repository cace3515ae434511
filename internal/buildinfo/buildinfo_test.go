package buildinfo

import (
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFindCommit(t *testing.T) {
	revision := debug.BuildSetting{Key: "vcs.revision", Value: "0123456789abcdef0123456789abcdef01234567"}
	for expected, info := range map[string]debug.BuildInfo{
		"0123456789ab":          {Settings: []debug.BuildSetting{revision, {Key: "vcs.modified", Value: "false"}}},
		"0123456789ab-modified": {Settings: []debug.BuildSetting{revision, {Key: "vcs.modified", Value: "true"}}},
		"ba9876543210":          {Main: debug.Module{Version: "v0.0.0-20270110020000-ba9876543210"}},
		"v0.5.0":                {Main: debug.Module{Version: "v0.5.0"}},
		"":                      {Main: debug.Module{Version: "(devel)"}},
	} {
		require.Equal(t, expected, findCommit(&info))
	}
}
