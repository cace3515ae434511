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

// JoinRequestBody returns the body of a request that names a person, which needs format 5. The person follows the lineage and id,
// each of which is zeros if the request has none.
func JoinRequestBody(lineage []byte, id CallID, person string) []byte {
	body := make([]byte, requestLineageSize, requestLineageSize+len(id)+len(person))
	copy(body, lineage)
	return append(append(body, id[:]...), person...)
}

// SplitRequestBody returns the encoded lineage in body, its CallID or the zero value, and at most MaxPersonLength bytes of its person.
func SplitRequestBody(body []byte) (lineage []byte, id CallID, person string) {
	switch start := len(body) - len(id); {
	case start == 0 || start == requestLineageSize:
		return body[:start], CallID(body[start:]), ""
	case start > requestLineageSize:
		if lineage = body[:requestLineageSize]; [requestLineageSize]byte(lineage) == [requestLineageSize]byte{} {
			lineage = nil
		}
		personStart := requestLineageSize + len(id)
		return lineage, CallID(body[requestLineageSize:]), string(body[personStart:min(len(body), personStart+MaxPersonLength)])
	}
	return body, id, ""
}
