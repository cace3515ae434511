package cli

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/cli/base"
	"github.com/tinmoor/coset/internal/gateway/auth"
	"github.com/tinmoor/coset/internal/gateway/clientsettings"
)

func TestAnnouncementHasNoSecret(t *testing.T) {
	source := clientsettings.Source{Endpoint: "http://127.0.0.1:9000", AccessKey: "lab", SecretKey: "hidden-text", ConfigFile: "/lab/client.toml"}
	envFile := filepath.Join(t.TempDir(), "env.sh")
	for _, secretKey := range []string{"", source.SecretKey} {
		t.Setenv(secretKeyVariable, secretKey)
		for _, path := range []string{"", envFile} {
			var output strings.Builder
			require.NoError(t, announceGateway(&output, source, path, true))
			require.NotContains(t, output.String(), source.SecretKey)
		}
	}
	script, err := os.ReadFile(envFile)
	require.NoError(t, err)
	require.NotContains(t, string(script), source.SecretKey)

	// With only a keys file, each user supplies a pair.
	require.NoError(t, announceGateway(new(strings.Builder), clientsettings.Source{Endpoint: source.Endpoint, ConfigFile: source.ConfigFile}, envFile, false))
	script, err = os.ReadFile(envFile)
	require.NoError(t, err)
	require.Contains(t, string(script), `"${COSET_S3_SECRET_KEY:?}" coset gateway settings --endpoint http://127.0.0.1:9000 ||`)
	require.ErrorContains(t, announceGateway(new(strings.Builder), source, t.TempDir(), true), "not a regular file")
}

func TestSettingsRefuseBadInput(t *testing.T) {
	t.Setenv(accessKeyVariable, "lab")
	t.Setenv(secretKeyVariable, "")
	t.Setenv(base.ConfigVariable, "")
	for endpoint, expected := range map[string]string{
		"127.0.0.1:9000": "--endpoint", "ftp://localhost": "--endpoint", "http://localhost/bucket": "--endpoint", "http://localhost:9000/": secretKeyVariable,
	} {
		require.ErrorContains(t, completeSource(&clientsettings.Source{Endpoint: endpoint}, new(base.Flags)), expected)
	}
}

func TestCredentialsWithoutTokenPinNothing(t *testing.T) {
	server := httptest.NewServer(http.NotFoundHandler())
	defer server.Close()
	envFile := filepath.Join(t.TempDir(), "env.sh")
	_, err := writeClientSettings(clientsettings.Source{Endpoint: server.URL, AccessKey: "lab", SecretKey: "secret"}, envFile)
	require.NoError(t, err)
	var output, warning strings.Builder
	command := newGatewayCredentialsCommand()
	command.SetArgs([]string{"--settings", envFile + ".d/source.json"})
	command.SetOut(&output)
	command.SetErr(&warning)
	require.NoError(t, command.Execute())
	require.Contains(t, warning.String(), "gave no session token")

	var credentials clientsettings.ProcessCredentials
	require.NoError(t, json.Unmarshal([]byte(output.String()), &credentials))
	require.Equal(t, "secret", credentials.SecretAccessKey)
	require.Greater(t, time.Until(credentials.Expiration), 365*24*time.Hour)
	session, err := auth.ParseToken(credentials.SessionToken)
	require.NoError(t, err)
	require.Zero(t, session.Position)
}
