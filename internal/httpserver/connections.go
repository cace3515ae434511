package httpserver

import (
	"container/list"
	"net"
	"net/http"
	"sync"
)

// ConnectionTable limits the connections of an http.Server. When it is full, it resets the oldest connection that has
// not authenticated, so peers without credentials cannot lock out the others.
type ConnectionTable struct {
	maxCount, maxAnonymousCount int
	// unfinished counts the connections whose goroutine has not ended.
	unfinished sync.WaitGroup

	mutex sync.Mutex
	// connections maps each open connection to its element of anonymous, or to nil once it has authenticated.
	connections map[net.Conn]*list.Element
	anonymous   list.List
}

// NewConnectionTable returns a table of at most maxCount connections, of which maxAnonymousCount have not authenticated.
func NewConnectionTable(maxCount, maxAnonymousCount int) *ConnectionTable {
	return &ConnectionTable{maxCount: maxCount, maxAnonymousCount: maxAnonymousCount, connections: map[net.Conn]*list.Element{}}
}

// UpdateState is the server's ConnState.
func (t *ConnectionTable) UpdateState(connection net.Conn, state http.ConnState) {
	if state != http.StateNew && state != http.StateClosed {
		return
	}
	connection = UnwrapTLS(connection)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if state == http.StateClosed {
		t.removeConnection(connection)
		t.unfinished.Done()
		return
	}
	t.unfinished.Add(1)
	t.connections[connection] = t.anonymous.PushBack(connection)
	if len(t.connections) > t.maxCount || t.anonymous.Len() > t.maxAnonymousCount {
		oldest := t.anonymous.Front().Value.(net.Conn)
		t.removeConnection(oldest)
		CloseWithReset(oldest)
	}
}

func (t *ConnectionTable) removeConnection(connection net.Conn) {
	if element := t.connections[connection]; element != nil {
		t.anonymous.Remove(element)
	}
	delete(t.connections, connection)
}

// MarkAuthenticated exempts connection, a result of UnwrapTLS, from being reset in favor of a newer one.
func (t *ConnectionTable) MarkAuthenticated(connection net.Conn) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if element := t.connections[connection]; element != nil {
		t.anonymous.Remove(element)
		t.connections[connection] = nil
	}
}

// GetCount returns the number of open connections.
func (t *ConnectionTable) GetCount() int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.connections)
}

// ResetConnections resets every open connection.
func (t *ConnectionTable) ResetConnections() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for connection := range t.connections {
		CloseWithReset(connection)
	}
}

// WaitForHandlers returns once every connection's handler has. The server must no longer accept connections.
func (t *ConnectionTable) WaitForHandlers() { t.unfinished.Wait() }

// SetResetOnClose selects whether a close of connection, also by the end of the process, sends a TCP reset.
func SetResetOnClose(connection net.Conn, isReset bool) {
	lingerSeconds := -1
	if isReset {
		lingerSeconds = 0
	}
	if tcpConnection, isTCP := connection.(*net.TCPConn); isTCP {
		_ = tcpConnection.SetLinger(lingerSeconds)
	}
}

// CloseWithReset closes connection, a result of UnwrapTLS, with a TCP reset.
func CloseWithReset(connection net.Conn) {
	SetResetOnClose(connection, true)
	_ = connection.Close()
}

// UnwrapTLS returns the connection below a TLS connection or another wrapper with NetConn, and any other unchanged.
func UnwrapTLS(connection net.Conn) net.Conn {
	if tlsConnection, isTLS := connection.(interface{ NetConn() net.Conn }); isTLS {
		return tlsConnection.NetConn()
	}
	return connection
}
