package gateway

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/tinmoor/coset/internal/gateway/laterequest"
	"github.com/tinmoor/coset/internal/httpserver"
)

const (
	maxConnectionCount = 16384
	maxHeaderSize      = 32 << 10
	headerTimeout      = time.Minute
	idleTimeout        = 5 * time.Minute
	shutdownTimeout    = 10 * time.Second
	refusalTimeout     = 500 * time.Millisecond

	// At most one connection per memoryPerConnection of the memory limit is open.
	memoryPerConnection = 512_000_000 / maxConnectionCount
	// At most one connection per memoryPerIdleConnection of the memory limit stays open after its response.
	memoryPerIdleConnection = 256_000
)

type connectionKey struct{}

// Serve handles connections from listener, a TCP listener with or without TLS, until ctx ends.
// It then gives running requests shutdownTimeout to finish. It resets the others, and waits until they are logged.
func (g *Gateway) Serve(ctx context.Context, listener net.Listener) error {
	requestContext, cancelRequests := context.WithCancel(context.Background())
	defer cancelRequests()
	var protocols http.Protocols
	protocols.SetHTTP1(true) // resetConnection must not affect other requests
	server := &http.Server{
		Handler:           http.HandlerFunc(g.handleRequest),
		Protocols:         &protocols,
		MaxHeaderBytes:    maxHeaderSize,
		ReadHeaderTimeout: headerTimeout,
		IdleTimeout:       idleTimeout,
		ErrorLog:          slog.NewLogLogger(g.options.Logger.Handler(), slog.LevelWarn),
		ConnContext: func(ctx context.Context, connection net.Conn) context.Context {
			return context.WithValue(ctx, connectionKey{}, connection)
		},
		ConnState:   g.connections.UpdateState,
		BaseContext: func(net.Listener) context.Context { return requestContext },
	}
	serveErrors := make(chan error, 1)
	go func() { serveErrors <- server.Serve(laterequest.NewListener(listener, g.options.Logger)) }()
	select {
	case err := <-serveErrors:
		return err
	case <-ctx.Done():
	}
	shutdownCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), shutdownTimeout)
	defer cancel()
	if server.Shutdown(shutdownCtx) != nil {
		g.connections.ResetConnections()
		cancelRequests()
		g.connections.WaitForHandlers()
	}
	return nil
}

// resetConnection ends the request with a TCP reset, which no client takes for the end of a response. It does not return.
func (r *request) resetConnection() {
	r.status = 0
	httpserver.CloseWithReset(r.getConnection())
	panic(http.ErrAbortHandler)
}

// getConnection returns nil for a request that did not come through Serve.
func (r *request) getConnection() net.Conn {
	connection, _ := r.Context().Value(connectionKey{}).(net.Conn)
	return httpserver.UnwrapTLS(connection)
}
