package gateway_test

import (
	"log/slog"
	"net/http"
	"net/http/httptrace"
	"os"
	"path/filepath"
	"strings"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/gateway"
	"github.com/tinmoor/coset/internal/gateway/accesslog"
)

// checkLogHasRunningRequest copies the log's directory during a request, which is what a killed gateway leaves.
func checkLogHasRunningRequest(f *fixture) {
	openLog := func(directory string) *accesslog.File {
		log, err := accesslog.OpenFile(filepath.Join(directory, "access.log"), slog.Default())
		require.NoError(f, err)
		f.Cleanup(func() { _ = log.Close() })
		return log
	}
	for _, isStandardError := range []bool{false, true} {
		directory, snapshotDirectory := f.TempDir(), f.TempDir()
		log := openLog(directory)
		options, expectedCount := gateway.Options{AccessLog: slog.New(slog.NewJSONHandler(log, nil)), AccessLogFile: log}, 1
		if isStandardError {
			options.AccessLogFile, options.Logger, expectedCount = nil, slog.New(slog.NewTextHandler(log, nil)), 2
		}
		f.endpoint = f.serveClient(f.client, options)
		process := f.newProcess()
		ctx := httptrace.WithClientTrace(f.Context(), &httptrace.ClientTrace{Got100Continue: func() {
			assert.NoError(f, os.CopyFS(snapshotDirectory, os.DirFS(directory)))
		}})
		response, err := process.endpoint.Call(ctx, "PUT", "/"+f.bucket+"/key", []byte("ACGT"), "Expect", "100-continue")
		require.NoError(f, err)
		require.Equal(f, http.StatusOK, response.Status)
		process.requireStatus(http.StatusOK, "HEAD", "", nil) // It follows the end of the first handler.
		for directory, expected := range map[string]int{directory: expectedCount, snapshotDirectory: 1} {
			openLog(directory)
			text, err := os.ReadFile(filepath.Join(directory, "access.log"))
			require.NoError(f, err)
			require.Equal(f, expected, strings.Count(string(text), "PutObject"), "%s", text)
		}
		if isStandardError {
			process.requireStatus(http.StatusOK, "POST", "?delete", []byte("<Delete><Object><Key>key</Key></Object></Delete>"))
			text, err := os.ReadFile(filepath.Join(directory, "access.log"))
			require.NoError(f, err)
			require.Contains(f, string(text), "deleted_keys=[key]")
		}
	}
}
