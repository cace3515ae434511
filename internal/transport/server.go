package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/transport/rawtcp"
)

const (
	// acceptRetryDelay is the pause after a failed accept, such as one for lack of file descriptors.
	acceptRetryDelay = 50 * time.Millisecond
	// evictionSampleCount is the number of idle connections among which the least recently used is evicted.
	evictionSampleCount = 16
)

// ServerOptions configures a Server. Only Credentials is required.
type ServerOptions struct {
	Credentials *identity.Credentials
	Tap         Tap
	Logger      *slog.Logger
	// Client is that of the same process. With it, the Server makes and answers origin checks; see origin.go.
	// Only tests omit it, and a server's key then suffices for RepairMethods.
	Client *Client
	// FindCertificate answers the peers that ask for a renewed certificate. Without it, they get none.
	// They are unauthenticated, so it must limit the load that they cause.
	FindCertificate FindCertificateFunc
	// MaxConnectionCount limits open connections. At the limit a new connection replaces an idle one,
	// or is closed if there is none. The default is 16,384.
	MaxConnectionCount int
	// MaxRequestMemory limits the bytes held by requests and unsent responses; one connection may use a
	// quarter. Further requests get errcode.ErrOverloaded. The default is 512 MiB.
	MaxRequestMemory int64
	// StallTimeout ends a handshake, or a connection whose peer stops in the middle of a message or
	// stops reading. The default is 1 minute, which outlasts TCP's retransmission backoff on an overloaded link.
	StallTimeout time.Duration
	// IdleTimeout closes a connection that carries nothing. The default is 10 minutes.
	IdleTimeout time.Duration
}

// ServerStats describes a Server's load.
type ServerStats struct {
	ConnectionCount int
	// RequestMemory is the part of MaxRequestMemory that is in use.
	RequestMemory int64
	// RefusalCount counts the requests refused with errcode.ErrOverloaded.
	RefusalCount int64
	// HandshakeCount counts successful handshakes, of which ResumptionCount resumed a session.
	HandshakeCount  int64
	ResumptionCount int64
}

// Server accepts connections and runs handlers. It is safe for concurrent use.
type Server struct {
	meter
	options   ServerOptions
	tlsConfig *tls.Config
	ctx       context.Context
	cancel    context.CancelFunc
	routes    atomic.Pointer[map[Method]*route] // replaced, never modified
	// handshakeSlots has countHandshakeSlots units.
	handshakeSlots *semaphore.Weighted
	// foreignSessionLog limits the warnings about failed origin checks.
	foreignSessionLog *rate.Limiter

	requestMemory, refusalCount, handshakeCount, resumptionCount atomic.Int64
	// serverBulkMemory is the part of requestMemory in that class.
	serverBulkMemory atomic.Int64

	mutex       sync.Mutex
	listeners   []net.Listener
	connections map[*serverConnection]struct{}
	// running counts read loops and handlers.
	running sync.WaitGroup
}

// NewServer returns a Server, which the caller must close.
func NewServer(options ServerOptions) *Server {
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	options.MaxConnectionCount = cmp.Or(options.MaxConnectionCount, 16384)
	options.MaxRequestMemory = cmp.Or(options.MaxRequestMemory, 512<<20)
	options.StallTimeout = cmp.Or(options.StallTimeout, time.Minute)
	options.IdleTimeout = cmp.Or(options.IdleTimeout, 10*time.Minute)
	server := &Server{
		meter:          meter{tap: options.Tap},
		options:        options,
		tlsConfig:      acceptRenewals(configureTLS(options.Credentials.NewServerTLSConfig())),
		handshakeSlots: semaphore.NewWeighted(int64(countHandshakeSlots())),
		connections:    make(map[*serverConnection]struct{}),
	}
	server.foreignSessionLog = rate.NewLimiter(rate.Every(time.Second), 1)
	server.routes.Store(&map[Method]*route{})
	server.ctx, server.cancel = context.WithCancel(context.Background())
	go runHealthChecks(server.ctx, options.StallTimeout, func() {
		for _, connection := range server.listConnections() {
			connection.checkHealth()
		}
	})
	return server
}

// Serve accepts connections until the Server is closed, and then returns nil. It closes listener.
func (s *Server) Serve(listener net.Listener) error {
	defer listener.Close()
	if !s.addListener(listener) {
		return nil
	}
	for {
		conn, err := listener.Accept()
		switch {
		case err == nil:
			s.addConnection(rawtcp.Wrap(conn))
		case s.ctx.Err() != nil:
			return nil
		case errors.Is(err, net.ErrClosed):
			return err
		default:
			s.options.Logger.Warn("accept failed", "error", err)
			s.evictIdleConnection()
			time.Sleep(acceptRetryDelay)
		}
	}
}

func (s *Server) addListener(listener net.Listener) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.listeners = append(s.listeners, listener)
	return s.ctx.Err() == nil
}

func (s *Server) addConnection(conn net.Conn) {
	hasRoom := s.GetStats().ConnectionCount < s.options.MaxConnectionCount || s.evictIdleConnection()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !hasRoom || s.ctx.Err() != nil {
		_ = conn.Close()
		return
	}
	connection := newServerConnection(s, conn)
	s.connections[connection] = struct{}{}
	s.running.Go(connection.serve)
}

// evictIdleConnection closes a connection that has no request in progress, and reports whether there was one.
func (s *Server) evictIdleConnection() bool {
	var oldest *serverConnection
	sampleCount := 0
	s.mutex.Lock()
	for connection := range s.connections {
		if connection.requestMemory.Load() != 0 {
			continue
		}
		if oldest == nil || connection.lastUseTime.Load() < oldest.lastUseTime.Load() {
			oldest = connection
		}
		if sampleCount++; sampleCount == evictionSampleCount {
			break
		}
	}
	s.mutex.Unlock()
	if oldest != nil {
		oldest.close()
	}
	return oldest != nil
}

func (s *Server) listConnections() []*serverConnection {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Collect(maps.Keys(s.connections))
}

// GetStats returns the current load.
func (s *Server) GetStats() ServerStats {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return ServerStats{
		ConnectionCount: len(s.connections),
		RequestMemory:   s.requestMemory.Load(),
		RefusalCount:    s.refusalCount.Load(),
		HandshakeCount:  s.handshakeCount.Load(),
		ResumptionCount: s.resumptionCount.Load(),
	}
}

// Close closes the listeners and connections, cancels every handler and waits until they have returned.
func (s *Server) Close() {
	s.mutex.Lock()
	s.cancel()
	listeners := s.listeners
	s.mutex.Unlock()
	for _, listener := range listeners {
		_ = listener.Close()
	}
	for _, connection := range s.listConnections() {
		connection.close()
	}
	s.running.Wait()
}
