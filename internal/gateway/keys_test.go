package gateway_test

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/gateway"
	"github.com/tinmoor/coset/internal/gateway/gatewaytest"
	"github.com/tinmoor/coset/internal/gateway/signature"
	"github.com/tinmoor/coset/internal/textfile"
)

const keysFile = `
[[key]]
access_key = "analyst"
secret_key = "analyst-secret"
buckets = ["key-pairs"]
prefixes = ["open/"]
actions = ["read", "List"]

[[key]]
access_key = "sequencer"
secret_key = "sequencer-secret"
buckets = ["key-pairs", "absent"]
prefixes = ["open/"]
actions = ["write", "delete"]
`

func (f *fixture) signAs(endpoint *gatewaytest.Endpoint, accessKey string) *fixture {
	signed, copied := *f, *endpoint
	copied.Credentials = signature.Credentials{AccessKey: accessKey, SecretKey: accessKey + "-secret"}
	signed.endpoint = &copied
	return &signed
}

func checkKeyPairs(f *fixture) {
	directory := f.TempDir()
	path := filepath.Join(directory, "keys.toml")
	require.NoError(f, os.WriteFile(path, []byte(keysFile), 0o600))
	log, err := os.Create(filepath.Join(directory, "access.log"))
	require.NoError(f, err)
	f.Cleanup(func() { _ = log.Close() })
	endpoint := f.serveClient(f.client, gateway.Options{KeysFile: path, AccessLog: slog.New(slog.NewJSONHandler(log, nil))})
	analyst, sequencer := f.signAs(endpoint, "analyst"), f.signAs(endpoint, "sequencer")
	f.putObject("closed/a", []byte("secret"))
	sequencer.putObject("open/a", []byte("ACGT"))
	analyst.requireContents("open/a", []byte("ACGT"))
	require.Equal(f, []string{"open/a"}, analyst.requireStatus(http.StatusOK, "GET", "?list-type=2&prefix=open/", nil).ListElements("Key"))
	buckets, err := analyst.endpoint.Call(f.Context(), "GET", "/", nil)
	require.NoError(f, err)
	require.Equal(f, []string{"key-pairs"}, buckets.ListElements("Name"))

	for client, requests := range map[*fixture][]string{
		analyst: {
			"GET closed/a", "GET closed/a?attributes", "GET ?list-type=2", "GET ?prefix=open", "GET ?versions&prefix=closed/", "GET ?uploads",
			"PUT open/b", "POST open/b?uploads", "DELETE open/a", "DELETE ",
		},
		sequencer: {"GET open/a", "GET ?prefix=open/", "PUT closed/b", "POST closed/b?uploads", "DELETE closed/a"},
	} {
		for _, request := range requests {
			method, target, _ := strings.Cut(request, " ")
			client.requireError("AccessDenied", method, target, nil)
		}
	}
	for _, key := range []string{"closed/a", "closed/absent"} {
		analyst.requireStatus(http.StatusOK, "GET", "?versions&prefix=open/&version-id-marker=null&key-marker="+key, nil)
	}
	f.putObject("open", []byte("secret"))
	for _, client := range []*fixture{analyst, sequencer} {
		client.requireStatus(http.StatusNotFound, "HEAD", "open", nil)
		client.requireStatus(http.StatusForbidden, "HEAD", "ope", nil)
		require.Contains(f, client.requireError("AccessDenied", "GET", "open", nil).GetElement("Message"), `prefixes ["open/"]`)
	}
	sequencer.requireError("AccessDenied", "PUT", "open/copy", nil, "X-Amz-Copy-Source", "key-pairs/closed/a")
	sequencer.requireError("AccessDenied", "POST", "?delete", []byte("<Delete><Object><Key>closed/a</Key></Object></Delete>"))
	f.requireContents("closed/a", []byte("secret"))
	sequencer.requireStatus(http.StatusOK, "PUT", "", nil)
	analyst.bucket, sequencer.bucket = "objects", "absent"
	analyst.requireError("AccessDenied", "GET", "?location", nil)
	sequencer.requireError("AccessDenied", "PUT", "", nil)

	require.NoError(f, os.WriteFile(path, []byte(strings.ReplaceAll(keysFile, "analyst", "visitor")), 0o600))
	time.Sleep(textfile.ReloadInterval)
	analyst.requireError("InvalidAccessKeyId", "GET", "open/a", nil)
	f.signAs(endpoint, "visitor-secret").requireError("InvalidAccessKeyId", "GET", "open/a", nil)
	f.signAs(endpoint, "visitor").requireContents("open/a", []byte("ACGT"))

	text, err := os.ReadFile(log.Name())
	require.NoError(f, err)
	require.NotContains(f, string(text), "-secret")
	var records [][4]any
	for line := range strings.Lines(string(text)) {
		var record map[string]any
		if json.Unmarshal([]byte(line), &record) == nil {
			records = append(records, [4]any{record["access_key"], record["operation"], record["key"], record["status"]})
		}
	}
	require.Subset(f, records, [][4]any{{"sequencer", "PutObject", "open/a", 200.0}, {"analyst", "GetObject", "closed/a", 403.0}})
	require.Contains(f, records, [4]any{"analyst", "Unknown", "open/a", 403.0})
}

// After an edit, only the entries that are valid in the new file grant anything.
func checkKeysReload(f *fixture) {
	f.putObject("open/a", []byte("ACGT"))
	formatEntry := func(accessKey, settings string) string {
		return fmt.Sprintf("[[key]]\naccess_key = %q\nsecret_key = '%[1]s-secret'\nbuckets = ['*']\nactions = ['read']\n%s\n", accessKey, settings)
	}
	formatExpiry := func(lifetime time.Duration) string {
		return "expires_at = " + time.Now().Add(lifetime).Format(time.RFC3339)
	}
	path := filepath.Join(f.TempDir(), "keys.toml")
	accessKeys := []string{"kept", "renewed", "removed", "emptied", "misspelled", "repeated", "expired", "expired-on-date", "broken", "quoted", "quoted-expired", "ambiguous", "narrowed"}
	var text string
	for _, accessKey := range accessKeys {
		text += formatEntry(accessKey, "")
	}
	require.NoError(f, os.WriteFile(path, []byte(text), 0o600))
	endpoint := f.serveClient(f.client, gateway.Options{KeysFile: path, Logger: slog.New(slog.DiscardHandler)})
	requireAccepted := func(expected ...string) {
		var accepted []string
		for _, accessKey := range accessKeys {
			if f.signAs(endpoint, accessKey).sendRequest("GET", "open/a", nil).Status != http.StatusForbidden {
				accepted = append(accepted, accessKey)
			}
		}
		require.Equal(f, expected, accepted)
	}
	requireAccepted(accessKeys...)

	text = formatEntry("broken", `prefixes = ["open/`) + formatEntry("kept", "") + formatEntry("renewed", formatExpiry(time.Hour)) +
		formatEntry("emptied", "prefixes = []") + formatEntry("misspelled", "prefix = ['closed/']") + formatEntry("repeated", "") +
		formatEntry("repeated", "") + formatEntry("expired", formatExpiry(-time.Second)) + formatEntry("expired-on-date", "expires_at = 1999-01-31") +
		formatEntry("quoted", "Expires_At = '2999-01-31'") + formatEntry("quoted-expired", "expires_at = '1999-01-31'") +
		formatEntry("ambiguous", "prefixes = ['open/']\nPrefixes = ['open/a']") +
		formatEntry("narrowed", "") + formatEntry("narrowed", "prefix = ['closed/']\n# access_key = 'kept'")
	require.NoError(f, os.WriteFile(path, []byte(text), 0o600))
	time.Sleep(textfile.ReloadInterval)
	requireAccepted("kept", "renewed", "quoted")
	require.NoError(f, os.Remove(path))
	time.Sleep(textfile.ReloadInterval)
	requireAccepted()
}

func TestInvalidKeysAreRefused(t *testing.T) {
	path := filepath.Join(t.TempDir(), "keys.toml")
	for _, edit := range [][3]string{
		{`"List"`, `"browse"`, `action "browse"`}, {"prefixes", "prefix", "unknown setting"}, {`"open/"`, `"open/*"`, "remove the *"},
		{`"sequencer"`, `"analyst"`, "listed twice"}, {`"analyst-secret"`, "analystsecret", "must be one string in quotes"},
		{`buckets = ["key-pairs"]`, "", "needs buckets"}, {`["open/"]`, "[]", "prefixes is empty"}, {`"open/"`, `"open/", ""`, "empty prefix"},
		{"prefixes", `expires_at = "next year"` + "\nprefixes", "expires_at"}, {"prefixes", "PREFIXES = ['a']\nprefixes", "are the same setting"},
	} {
		require.NoError(t, os.WriteFile(path, []byte(strings.Replace(keysFile, edit[0], edit[1], 1)), 0o600))
		err := gateway.Options{KeysFile: path}.Validate()
		require.ErrorIs(t, err, coset.ErrConfig)
		require.ErrorContains(t, err, edit[2])
		require.NotContains(t, err.Error(), "analystsecret")
	}
	require.NoError(t, os.WriteFile(path, []byte(strings.Replace(keysFile, "access_key", "Access_Key", 1)), 0o600))
	require.NoError(t, gateway.Options{KeysFile: path}.Validate(), "two entries may differ in letter case")
	require.ErrorContains(t, gateway.Options{Credentials: signature.Credentials{AccessKey: "lab\r", SecretKey: "secret\r"}}.Validate(), "CRLF")
}
