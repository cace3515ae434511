package auth

import (
	"context"
	"encoding/base64"
	"errors"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/gateway/s3error"
)

// TokenHeader carries a session token. A presigned URL has it as a parameter.
const TokenHeader = "X-Amz-Security-Token" //nolint:gosec // This is the name of a header.

// tokenPrefix starts a session token, whose form is
//
//	coset1.CLAIMS[.IDENTITY[.SECTION]...]
//
// CLAIMS is a Session as a CBOR map, in base64url. Anyone can alter it, so it confers no right. It is empty in a token from STS,
// which SDKs replace during a download. IDENTITY is a sealed Identity. A reader ignores unknown map keys and further sections.
const tokenPrefix = "coset1."

// Session describes one client process. It sends the same token with every request.
type Session struct {
	// ID is random and not 0. It marks the versions that the process writes.
	ID uint64 `cbor:"1,keyasint"`
	// Position precedes every request of the process, in the catalog of the cluster ClusterID. It is 0 before catalog format 5.
	Position  coset.Position `cbor:"2,keyasint,omitempty"`
	ClusterID string         `cbor:"3,keyasint,omitempty"`
}

// NewSession returns a session with a new ID.
func NewSession(clusterID string, position coset.Position) Session {
	return Session{ID: rand.Uint64() | 1, Position: position, ClusterID: clusterID}
}

// IssueToken returns the token of a new session in the cluster of client.
func IssueToken(ctx context.Context, client *coset.Client) (string, error) {
	position, err := client.GetPosition(ctx, time.Time{})
	if err != nil && !errors.Is(err, coset.ErrPrecondition) {
		return "", err
	}
	return NewSession(client.GetClusterID(), position).FormatToken(), nil
}

// FormatToken returns the session token of s.
func (s Session) FormatToken() string {
	return tokenPrefix + base64.RawURLEncoding.EncodeToString(codec.Marshal(s))
}

// ParseToken is the inverse of FormatToken. It returns the zero Session for an empty token, one from STS, and that of another issuer.
func ParseToken(token string) (Session, error) {
	sections, isOwn := strings.CutPrefix(token, tokenPrefix)
	if !isOwn || strings.HasPrefix(sections, ".") {
		return Session{}, nil
	}
	claimsText, _, _ := strings.Cut(sections, ".")
	var session Session
	claims, err := base64.RawURLEncoding.DecodeString(claimsText)
	if err != nil || codec.Unmarshal(claims, &session) != nil || session.ID == 0 {
		return Session{}, s3error.InvalidToken.Errorf("The session token is malformed. Get a new one with coset gateway credentials.")
	}
	return session, nil
}
