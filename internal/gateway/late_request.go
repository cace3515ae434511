package gateway

import (
	"net/http"

	"github.com/tinmoor/coset/internal/gateway/laterequest"
)

// limitChanges makes the catalog refuse r if its key or bucket changes first. The requests for an upload's parts replace no version.
func (g *Gateway) limitChanges(r *request) error {
	if r.Method == http.MethodGet || r.Method == http.MethodHead || r.query.Has("uploadId") && r.Method != http.MethodPost {
		return nil
	}
	signedAt, isPresigned := r.verified.GetSigningTime()
	unchangedSince, unpurgedSince := laterequest.GetLimitTimes(r.startedAt, signedAt, isPresigned)
	ctx, err := g.client.WithChangeLimits(r.Context(), unchangedSince, unpurgedSince)
	if err != nil {
		return err
	}
	r.Request = r.WithContext(ctx)
	return nil
}

// isAbandoned reports whether the client's socket may be closed. It may block for a round trip to the client.
func (r *request) isAbandoned() bool {
	r.earlyResponseMutex.Lock()
	defer r.earlyResponseMutex.Unlock()
	connection := r.Context().Value(connectionKey{}).(*laterequest.Conn)
	return connection.CheckOpen(r.Context(), func() error {
		switch {
		case r.isKeptAlive:
			return r.flushBodyText(" ")
		case r.ProtoAtLeast(1, 1):
			return connection.SendPrefixBytes("HTTP/1.1 ")
		default:
			return connection.SendPrefixBytes("HTTP/1.0 ")
		}
	}) != nil
}
