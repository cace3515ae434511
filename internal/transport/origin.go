package transport

import (
	"bytes"
	"cmp"
	"context"
	"crypto/subtle"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/wait"
)

// An intruder can keep a server's private key, but not its address. So a server accepts another's RepairMethods only after an origin
// check: it dials that machine's configured address, and asks for a secret of the TLS session. Only a process that has dialed that very
// session answers. The exchange has no TLS of its own, because the intruder has the key that TLS would verify.
//
//	query:  originQueryMarker | group (uint16) and slot of the asking server | session ID
//	answer: the session's proof, or nothing
//
// The session ID and the proof are the halves of one exported value (RFC 8446, section 7.5). They give nothing of the traffic keys.

const (
	// OriginLease is how long after the start of an origin check its session is accepted.
	OriginLease = time.Minute

	originExporterLabel = "EXPORTER-coset-origin-v1"
	// originQueryMarker is no content type of TLS.
	originQueryMarker = 'O'
	originValueSize   = 16
	originQuerySize   = 4 + originValueSize
)

var errForeignSession = errors.New("the process there has not opened this connection")

// originQuery is the error of a handshake whose first bytes, which it holds, begin a query.
type originQuery []byte

func (originQuery) Error() string { return "the connection carries an origin query" }

// originState belongs to the read loop of an accepted connection, except for leaseEnd.
type originState struct {
	conn *tls.Conn
	// leaseEnd is in the time of wait.GetMonotonicTime.
	leaseEnd atomic.Int64
	// check is the newest one, or nil.
	check *originCheck
	// lastHeldDone is closed when the Inline handlers of all held requests have run. It is nil before the first one.
	lastHeldDone chan struct{}
}

// originCheck has its result once done is closed.
type originCheck struct {
	done chan struct{}
	err  error
}

func (o *originState) getRemainingLease() time.Duration {
	return time.Duration(o.leaseEnd.Load()) - wait.GetMonotonicTime()
}

func isClosed(done chan struct{}) bool {
	select {
	case <-done:
		return true
	default:
		return false
	}
}

func exportOriginValues(conn *tls.Conn) (sessionID, proof []byte, err error) {
	state := conn.ConnectionState()
	exported, err := state.ExportKeyingMaterial(originExporterLabel, nil, 2*originValueSize)
	if err != nil {
		return nil, nil, err
	}
	return exported[:originValueSize], exported[originValueSize:], nil
}

// holdForOriginCheck reports whether it has taken request, which then waits for the check. It renews a lease that is half over.
func (c *serverConnection) holdForOriginCheck(route *route, request *Request) bool {
	if request.frame.method&^0xff != RepairMethods || !request.Peer.IsServer() || c.server.options.Client == nil {
		return false
	}
	origin := &c.origin
	// A check extends the lease before it is done, so a finished check that the lease does not reflect has failed or is old.
	isIdle := origin.check == nil || isClosed(origin.check.done)
	remainingLease := origin.getRemainingLease()
	if isIdle && remainingLease < OriginLease/2 {
		origin.check = c.startOriginCheck()
	}
	if remainingLease > 0 && (origin.lastHeldDone == nil || isClosed(origin.lastHeldDone)) {
		return false
	}
	check, previousDone, done := origin.check, cmp.Or(origin.lastHeldDone, origin.check.done), make(chan struct{})
	origin.lastHeldDone = done
	c.startHandler(func(ctx context.Context, request *Request) (Response, error) {
		<-previousDone
		<-check.done
		response, err := Response{}, cmp.Or(ctx.Err(), c.checkLease(check), c.checkPeer(), ErrWouldBlock)
		if errors.Is(err, ErrWouldBlock) && route.Inline != nil {
			response, err = route.Inline(ctx, request)
		}
		close(done)
		if errors.Is(err, ErrWouldBlock) && route.Blocking != nil {
			return route.Blocking(ctx, request)
		}
		return response, err
	}, request)
	return true
}

// checkLease returns the refusal of a request that has waited for check.
func (c *serverConnection) checkLease(check *originCheck) error {
	if c.origin.getRemainingLease() > 0 {
		return nil
	}
	return errcode.New(errcode.Unavailable, "the configured address of server %s has not confirmed its connection: %v",
		c.peer.Load().Name, cmp.Or(check.err, errors.New("the answer came too late")))
}

func (c *serverConnection) startOriginCheck() *originCheck {
	check, leaseEnd := &originCheck{done: make(chan struct{})}, wait.GetMonotonicTime()+OriginLease
	c.server.running.Go(func() {
		defer close(check.done)
		peer := c.peer.Load()
		if check.err = c.server.options.Client.askOrigin(c.ctx, peer.GetMachine(), c.origin.conn); check.err == nil {
			c.origin.leaseEnd.Store(int64(leaseEnd))
		} else if errors.Is(check.err, errForeignSession) && c.ctx.Err() == nil && c.server.foreignSessionLog.Allow() {
			c.server.options.Logger.Warn("a repair request has a server's key, but its configured address denies the connection; "+
				"if this repeats, the key is stolen: replace that server", "peer", peer.Name, "address", c.socket.RemoteAddr())
		}
	})
	return check
}

// CheckOrigin returns nil if the configured address of the calling machine accepts a new connection now, and has dialed that of r.
func (r *Request) CheckOrigin(ctx context.Context) error {
	client := r.connection.server.options.Client
	if client == nil {
		return nil
	}
	return client.askOrigin(ctx, r.Peer.GetMachine(), r.connection.origin.conn)
}

// askOrigin returns nil if the process at the configured address of machine has dialed accepted.
func (c *Client) askOrigin(connectionCtx context.Context, machine topology.ServerID, accepted *tls.Conn) error {
	address, isKnown := c.options.Credentials.GetConfig().GetMachineAddress(machine)
	if !isKnown {
		return errors.New("it is not in the cluster configuration")
	}
	sessionID, proof, err := exportOriginValues(accepted)
	if err != nil {
		return err
	}
	ctx, _, cancel := c.newDialContext()
	defer cancel()
	defer context.AfterFunc(connectionCtx, cancel)()
	conn, err := c.options.Dial(ctx, machine, address)
	if err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	self, answer := c.options.Credentials.GetSelf().Server, make([]byte, originValueSize)
	query := append(binary.LittleEndian.AppendUint16([]byte{originQueryMarker}, uint16(self.Group)), self.Slot)
	if _, err = conn.Write(append(query, sessionID...)); err == nil {
		_, err = io.ReadFull(conn, answer)
	}
	if errors.Is(err, io.EOF) || err == nil && subtle.ConstantTimeCompare(answer, proof) == 0 {
		return errForeignSession
	} else if err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	return nil
}

// answerOriginQuery reads the rest of the query that begins with start.
func (c *serverConnection) answerOriginQuery(ctx context.Context, start originQuery) {
	defer context.AfterFunc(ctx, c.close)()
	query := make([]byte, originQuerySize)
	if _, err := io.ReadFull(io.MultiReader(bytes.NewReader(start), c.socket.Conn), query); err != nil || c.server.options.Client == nil {
		return
	}
	asker := topology.ServerID{Group: topology.GroupID(binary.LittleEndian.Uint16(query[1:])), Slot: query[3]}
	for _, conn := range c.server.options.Client.listSessions(asker) {
		if sessionID, proof, err := exportOriginValues(conn); err == nil && subtle.ConstantTimeCompare(sessionID, query[4:]) == 1 {
			_, _ = c.socket.Conn.Write(proof) // After a failure the asking server refuses a request.
		}
	}
}

// listSessions returns the open connections that c has dialed to server.
func (c *Client) listSessions(server topology.ServerID) (sessions []*tls.Conn) {
	remote := c.remotes.Find(server)
	if remote == nil {
		return nil
	}
	remote.mutex.Lock()
	defer remote.mutex.Unlock()
	for _, connection := range append(slices.Clone(remote.retired), remote.connection) {
		if connection != nil && connection.session != nil {
			sessions = append(sessions, connection.session)
		}
	}
	return sessions
}
