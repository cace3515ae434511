package catalog

import "context"

// CallID is drawn by a client for each query, so that the audit log has one record of it however many voters answer. It follows the
// lineage, if there is one, in the body of a request. A voter of release 0.4.0 ignores a body that has no lineage.
type CallID [12]byte

type callIDKey struct{}

// WithCallID returns a context whose requests belong to the query with the given ID.
func WithCallID(ctx context.Context, id CallID) context.Context {
	return context.WithValue(ctx, callIDKey{}, id)
}

// GetCallID returns the ID that WithCallID has set, or the zero value.
func GetCallID(ctx context.Context) CallID {
	id, _ := ctx.Value(callIDKey{}).(CallID)
	return id
}

// SplitRequestBody returns the encoded lineage in body, and its CallID or the zero value.
func SplitRequestBody(body []byte) (lineage []byte, id CallID) {
	if start := len(body) - len(id); start == 0 || start == requestLineageSize {
		return body[:start], CallID(body[start:])
	}
	return body, id
}
