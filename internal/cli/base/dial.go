package base

import (
	"context"
	"net"
)

// DialContext is the type of coset.Options.DialContext.
type DialContext = func(ctx context.Context, network, address string) (net.Conn, error)

type dialContextKey struct{}

// WithDialContext returns a context for RunCommand under which the client commands reach the servers through dial.
func WithDialContext(ctx context.Context, dial DialContext) context.Context {
	return context.WithValue(ctx, dialContextKey{}, dial)
}

// getDialContext returns nil, which selects TCP, unless ctx is from WithDialContext.
func getDialContext(ctx context.Context) DialContext {
	dial, _ := ctx.Value(dialContextKey{}).(DialContext)
	return dial
}
