package gateway

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	maxConnectionCount = 16384
	maxHeaderSize      = 32 << 10
	headerTimeout      = time.Minute
	idleTimeout        = 5 * time.Minute
	shutdownTimeout    = 10 * time.Second
)

type (
	connectionKey struct{}
	acceptTimeKey struct{}
)

// Serve handles connections from listener, a TCP listener with or without TLS, until ctx ends.
// It then gives running requests shutdownTimeout to finish.
func (g *Gateway) Serve(ctx context.Context, listener net.Listener) error {
	var connectionCount atomic.Int64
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
			return context.WithValue(context.WithValue(ctx, acceptTimeKey{}, time.Now()), connectionKey{}, unwrapTLS(connection))
		},
		ConnState: func(connection net.Conn, state http.ConnState) {
			switch {
			case state == http.StateClosed:
				connectionCount.Add(-1)
			case state == http.StateNew && connectionCount.Add(1) > maxConnectionCount:
				closeWithReset(unwrapTLS(connection))
			}
		},
	}
	serveErrors := make(chan error, 1)
	go func() { serveErrors <- server.Serve(listener) }()
	select {
	case err := <-serveErrors:
		return err
	case <-ctx.Done():
	}
	shutdownCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), shutdownTimeout)
	defer cancel()
	if server.Shutdown(shutdownCtx) != nil {
		return server.Close()
	}
	return nil
}

// resetConnection ends the request with a TCP reset, which no client takes for the end of a response. It does not return.
func (r *request) resetConnection() {
	r.status = 0
	closeWithReset(r.getConnection())
	panic(http.ErrAbortHandler)
}

func (r *request) getConnection() net.Conn { return r.Context().Value(connectionKey{}).(net.Conn) }

func isConnectionOpen(connection net.Conn) bool {
	socket, isSocket := connection.(syscall.Conn)
	if !isSocket {
		return true
	}
	rawConnection, err := socket.SyscallConn()
	return err == nil && rawConnection.Control(func(uintptr) {}) == nil
}

func closeWithReset(connection net.Conn) {
	if tcpConnection, isTCP := connection.(*net.TCPConn); isTCP {
		_ = tcpConnection.SetLinger(0)
	}
	_ = connection.Close()
}

func unwrapTLS(connection net.Conn) net.Conn {
	if tlsConnection, ok := connection.(*tls.Conn); ok {
		return tlsConnection.NetConn()
	}
	return connection
}
