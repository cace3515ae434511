package gateway_test

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"syscall"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/gateway"
	"github.com/tinmoor/coset/internal/gateway/gatewaytest"
	"github.com/tinmoor/coset/internal/httpserver"
)

func (f *fixture) openConnection(endpoint *gatewaytest.Endpoint) *net.TCPConn {
	connection, err := net.Dial("tcp", strings.TrimPrefix(endpoint.URL, "http://"))
	require.NoError(f, err)
	f.Cleanup(func() { _ = connection.Close() })
	require.NoError(f, connection.SetDeadline(time.Now().Add(5*time.Minute)))
	return connection.(*net.TCPConn)
}

func checkAnonymousConnectionsAreEvicted(f *fixture) {
	f.endpoint = f.serveClient(f.client, gateway.Options{DescriptorLimit: 4})
	oldest := f.openConnection(f.endpoint)
	f.openConnection(f.endpoint)
	f.putObject("key", nil)
	_, err := oldest.Read(make([]byte, 1))
	require.ErrorIs(f, err, syscall.ECONNRESET)
}

func checkShutdownDuringDownloads(f *fixture) {
	const downloadCount = 8
	f.putObject("key", generateBytes(1, 12<<20))
	var log bytes.Buffer
	server, err := gateway.New(f.client, gateway.Options{Credentials: gatewaytest.Credentials, AccessLog: slog.New(slog.NewJSONHandler(&log, nil))})
	require.NoError(f, err)
	listener, err := httpserver.Listen("127.0.0.1:0", nil)
	require.NoError(f, err)
	ctx, cancel := context.WithCancel(f.Context())
	defer cancel()
	serveErrors := make(chan error, 1)
	go func() { serveErrors <- server.Serve(ctx, listener) }()

	endpoint := gatewaytest.NewEndpoint("http://" + listener.Addr().String())
	var bodies []io.Reader
	for range downloadCount {
		connection := f.openConnection(endpoint)
		require.NoError(f, connection.SetReadBuffer(64<<10))
		request, err := endpoint.NewRequest(f.Context(), "GET", "/"+f.bucket+"/key", nil)
		require.NoError(f, err)
		require.NoError(f, request.Write(connection))
		response, err := http.ReadResponse(bufio.NewReader(connection), request)
		require.NoError(f, err)
		defer response.Body.Close()
		bodies = append(bodies, response.Body)
	}
	cancel()
	require.NoError(f, <-serveErrors)
	require.Equal(f, downloadCount, strings.Count(log.String(), "GetObject"))
	for _, body := range bodies {
		_, err := io.Copy(io.Discard, body)
		require.ErrorIs(f, err, syscall.ECONNRESET)
	}
}

func checkIdleConnectionsFitMemoryLimit(f *fixture) {
	endpoint, keptCount := f.serveClient(f.client, gateway.Options{MemoryLimit: gateway.MinMemoryLimit}), 0
	for range 260 {
		connection := f.openConnection(endpoint)
		_, err := io.WriteString(connection, "GET / HTTP/1.1\r\nHost: localhost\r\n\r\n")
		require.NoError(f, err)
		response, err := http.ReadResponse(bufio.NewReader(connection), nil)
		require.NoError(f, err)
		if require.NoError(f, response.Body.Close()); !response.Close {
			keptCount++
		}
	}
	require.Equal(f, 250, keptCount)
}
