package sts

import (
	"slices"
	"strconv"
	"strings"

	"github.com/go-jose/go-jose/v4"

	"github.com/tinmoor/coset/internal/gateway/auth"
	"github.com/tinmoor/coset/internal/gateway/s3error"
)

var (
	// verificationClaims maps each claim that a person can choose to the one with which the provider vouches for it
	// (OpenID Connect Core, section 5.1).
	verificationClaims = map[string]string{"email": "email_verified", "phone_number": "phone_number_verified"}
	// kindClaims are the claims in which providers state the kind of a token.
	kindClaims = []string{"typ", "token_use"}
)

// checkIDToken refuses the other tokens that a provider signs for the same audience, such as access and logout tokens
// (RFC 8725, section 3.12). text has a valid signature, and document is its payload.
func checkIDToken(text string, document map[string]any) error {
	algorithms := make([]jose.SignatureAlgorithm, len(signingAlgorithms))
	for index, algorithm := range signingAlgorithms {
		algorithms[index] = jose.SignatureAlgorithm(algorithm)
	}
	signed, err := jose.ParseSignedCompact(text, algorithms)
	if err != nil {
		return s3error.InvalidIdentityToken.Errorf("The token is not a compact JWS.")
	}
	if mediaType, hasType := signed.Signatures[0].Protected.ExtraHeaders[jose.HeaderType]; hasType && !isOneOf(mediaType, "JWT", "application/jwt") {
		return s3error.InvalidIdentityToken.Errorf("The token's header has the typ %.80q; expected an ID token, with JWT or none.", mediaType)
	}
	for _, name := range kindClaims {
		if kind, hasKind := document[name]; hasKind && !isOneOf(kind, "id", "JWT") {
			return s3error.InvalidIdentityToken.Errorf("The token's claim %s is %.80q; expected an ID token.", name, kind)
		}
	}
	if _, hasEvents := document["events"]; hasEvents {
		return s3error.InvalidIdentityToken.Errorf("The token has the claim events, so it reports a logout or another event; expected an ID token.")
	}
	if subject, _ := document["sub"].(string); subject == "" {
		return s3error.InvalidIdentityToken.Errorf("The token has no claim sub; expected an ID token.")
	}
	return nil
}

// isOneOf reports whether value is one of the strings in expected, in any letter case.
func isOneOf(value any, expected ...string) bool {
	text, _ := value.(string)
	return slices.ContainsFunc(expected, func(candidate string) bool { return strings.EqualFold(text, candidate) })
}

// removeUnverifiedClaims deletes from document the claims for which the provider does not vouch, so that no rule can use them.
func removeUnverifiedClaims(document map[string]any) {
	for name, verificationName := range verificationClaims {
		if verification := document[verificationName]; verification != true && verification != "true" {
			delete(document, name)
		}
	}
}

// convertClaims returns the strings and Booleans of a token's top-level claims and their lists.
func convertClaims(document map[string]any) auth.Claims {
	claims := auth.Claims{}
	for name, claim := range document {
		values, isList := claim.([]any)
		if !isList {
			values = []any{claim}
		}
		for _, value := range values {
			switch value := value.(type) {
			case string:
				claims[name] = append(claims[name], value)
			case bool:
				claims[name] = append(claims[name], strconv.FormatBool(value))
			}
		}
	}
	return claims
}
