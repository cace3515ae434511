// Package httpserver opens and serves the HTTP endpoints: S3, the dashboard and metrics.
package httpserver

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/textfile"
)

const (
	requestTimeout = time.Minute
	// maxConnectionCount keeps the peers of Serve from using up the file descriptors of the process.
	maxConnectionCount = 256
)

// LoadTLSConfig reads a PEM certificate chain and its key, and again whenever they are renewed. It returns nil if both paths are empty.
func LoadTLSConfig(certificateFile, keyFile string) (*tls.Config, error) {
	if certificateFile == "" && keyFile == "" {
		return nil, nil
	}
	var current atomic.Pointer[tls.Certificate]
	reloader, err := textfile.NewReloader(func(contents [][]byte) error {
		certificate, err := tls.X509KeyPair(contents[0], contents[1])
		if err == nil {
			current.Store(&certificate)
		}
		return err
	}, certificateFile, keyFile)
	if err != nil {
		return nil, errcode.New(errcode.Config, "load --tls-certificate and --tls-key: %w", err)
	}
	return &tls.Config{MinVersion: tls.VersionTLS12, GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		reloader.ReloadIfDue()
		return current.Load(), nil
	}}, nil
}

// Listen opens a listener for confidential traffic, with TLS unless tlsConfig is nil.
// Without TLS it accepts only a loopback address.
func Listen(address string, tlsConfig *tls.Config) (net.Listener, error) {
	resolved, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return nil, errcode.New(errcode.Config, "listen address: %w", err)
	}
	if tlsConfig == nil && !resolved.IP.IsLoopback() {
		return nil, errcode.New(errcode.Config, "listen address %q is not a loopback address, so it needs TLS: pass --tls-certificate and --tls-key", address)
	}
	listener, err := net.ListenTCP("tcp", resolved)
	if err != nil {
		return nil, err
	}
	if tlsConfig != nil {
		return tls.NewListener(listener, tlsConfig), nil
	}
	return listener, nil
}

// Serve answers short requests on listener until ctx ends, and then returns nil.
func Serve(ctx context.Context, listener net.Listener, handler http.Handler) error {
	server := &http.Server{Handler: handler, ReadTimeout: requestTimeout, WriteTimeout: requestTimeout, IdleTimeout: 5 * requestTimeout}
	server.ConnState = NewConnectionTable(maxConnectionCount, maxConnectionCount).UpdateState
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}
