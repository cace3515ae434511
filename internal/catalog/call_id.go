package catalog

import (
	"context"
	"encoding/binary"
	"strings"

	"github.com/tinmoor/coset/internal/topology"
)

// CallID is drawn by a client for each query, so that the audit log has one record of it however many voters answer. It follows the
// lineage, if there is one, in the body of a request.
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

// MaxPersonLength limits the bytes of a person's name.
const MaxPersonLength = 512

// personSeparator follows the lab in an AuditRecord.Caller that has a person. No lab's name has a space.
const personSeparator = " for "

type personKey struct{}

// WithPerson returns a context whose requests the audit log attributes to person. That is the calling lab's assertion.
func WithPerson(ctx context.Context, person string) context.Context {
	if person == GetPerson(ctx) {
		return ctx
	}
	return context.WithValue(ctx, personKey{}, person)
}

// GetPerson returns the name that WithPerson has set, or "".
func GetPerson(ctx context.Context) string {
	person, _ := ctx.Value(personKey{}).(string)
	return person
}

// FormatCaller returns the AuditRecord.Caller of a request that lab has made for person, which may be empty.
func FormatCaller(lab, person string) string {
	if person == "" {
		return lab
	}
	return lab + personSeparator + person
}

// SplitCaller is the inverse of FormatCaller.
func (r *AuditRecord) SplitCaller() (lab, person string) {
	lab, person, _ = strings.Cut(r.Caller, personSeparator)
	return lab, person
}

// The body of a request names the caller's lineage, so that a server answers only from that catalog or a later one. It holds the
// catalog ID and the index in 8 bytes each. It is empty until the first recovery or restore, because no catalog precedes that lineage.
const requestLineageSize = 16

// DecodeRequestLineage returns the lineage in the body of a request, without its voters, or nil.
func DecodeRequestLineage(body []byte) *topology.Lineage {
	if len(body) != requestLineageSize {
		return nil
	}
	return &topology.Lineage{CatalogID: binary.LittleEndian.Uint64(body), Index: binary.LittleEndian.Uint64(body[requestLineageSize/2:])}
}
