package config_test

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/config"
	"github.com/tinmoor/coset/internal/errcode"
)

func writeFile(t *testing.T, contents string) string {
	path := filepath.Join(t.TempDir(), "settings.toml")
	require.NoError(t, os.WriteFile(path, []byte(contents), 0o600))
	return path
}

func TestLoadServerAcceptsWindowsText(t *testing.T) {
	path := writeFile(t, "\ufeff\r\nListen_Address = \":7400\"\r\n\r\nlog_level = \"WARN\"\r\nkey_file = \"clés/ma clé.pem\"\r\n")
	server, err := config.LoadServer(path)
	require.NoError(t, err)
	require.Equal(t, ":7400", server.ListenAddress)
	require.Equal(t, slog.LevelWarn, server.LogLevel)
	require.Equal(t, filepath.Join(filepath.Dir(path), "clés", "ma clé.pem"), server.KeyFile)
	require.Equal(t, filepath.Join(filepath.Dir(path), "data"), server.DataDirectory)
}

func TestRemovedSettingStopsNoServer(t *testing.T) {
	path := writeFile(t, "listen_address = \":7000\"\ndirect_aggregation = true\n")
	server, err := config.LoadServer(path)
	require.NoError(t, err)
	require.Equal(t, ":7000", server.ListenAddress)
	_, err = config.ReadServerSettings(path)
	require.ErrorContains(t, err, `unknown setting "direct_aggregation"`, "in the settings of a new cluster")
}

func TestLoadClientParsesSizes(t *testing.T) {
	for text, expected := range map[string]config.ByteSize{`4096`: 4096, `"10GB"`: 10e9, `"10 GiB"`: 10 << 30, `"1.5 mib"`: 3 << 19} {
		client, err := config.LoadClient(writeFile(t, "memory_limit = "+text))
		require.NoError(t, err)
		require.Equal(t, expected, client.MemoryLimit)
		require.Equal(t, config.NoZone, client.Zone)
	}
}

func TestInvalidFilesNameTheCause(t *testing.T) {
	for contents, expected := range map[string]string{
		"":                        "listen_address",
		`listen_address = "7400"`: "HOST:PORT",
		`listen_port = ":7400"`:   `unknown setting "listen_port"`,
		`memory_limit = "lots"`:   "not a size",
		"\nlisten_address :7400":  "line 2",
		strings.Repeat("#", config.MaxFileSize+1): "at most",
	} {
		_, err := config.LoadServer(writeFile(t, contents))
		require.ErrorIs(t, err, errcode.ErrConfig)
		require.ErrorContains(t, err, expected)
	}
	_, err := config.LoadClient(filepath.Join(t.TempDir(), "absent.toml"))
	require.ErrorIs(t, err, errcode.ErrConfig)
}

func TestServerMemoryLimitMustHoldARepairJob(t *testing.T) {
	_, err := config.LoadServer(writeFile(t, "listen_address = ':1'\nmemory_limit = '16 MiB'"))
	require.ErrorContains(t, err, "memory_limit is 16777216 bytes")
	_, err = config.LoadServer(writeFile(t, "listen_address = ':1'\nmemory_limit = '128 MB'"))
	require.NoError(t, err)
}
