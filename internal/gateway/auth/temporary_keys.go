package auth

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base32"
	"encoding/base64"
	"encoding/hex"
	"slices"
	"strings"
	"time"

	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/gateway/s3error"
	"github.com/tinmoor/coset/internal/gateway/signature"
)

const (
	sessionKeyLabel = "coset gateway session keys 2"
	// temporaryKeyPrefix starts the access key of a person, as at Amazon.
	temporaryKeyPrefix = "ASIA"
	// maxIdentitySize keeps a token within the limits of headers and presigned URLs.
	maxIdentitySize = 4 << 10
)

// Identity is what a verified OIDC token has said about a person. Its times are Unix seconds.
type Identity struct {
	Role         string `cbor:"1,keyasint"`
	Issuer       string `cbor:"2,keyasint"`
	Audience     string `cbor:"3,keyasint"`
	SubjectClaim string `cbor:"4,keyasint"`
	Subject      string `cbor:"5,keyasint"`
	// Claims is a result of Role.SelectClaims.
	Claims Claims `cbor:"6,keyasint,omitempty"`
	// TokenIssuedAt and TokenExpiresAt are those of the OIDC token.
	TokenIssuedAt  int64 `cbor:"7,keyasint"`
	TokenExpiresAt int64 `cbor:"8,keyasint"`
	// StartedAt is the time of the exchange, and EndsAt the end that the gateway has announced.
	StartedAt int64 `cbor:"9,keyasint"`
	EndsAt    int64 `cbor:"10,keyasint"`
}

// GetPerson returns the person's name in logs. An issuer has no '#', so two people never share one.
func (i *Identity) GetPerson() string { return i.Issuer + "#" + i.Subject }

// GetEnd returns when the session ends under role, which may have changed since its start.
func (i *Identity) GetEnd(role *Role) time.Time {
	end := i.TokenExpiresAt
	if role.Duration != 0 {
		end = i.StartedAt + int64(role.Duration/time.Second)
	}
	return time.Unix(min(end, i.EndsAt), 0)
}

// TemporaryKeys are the credentials of one person's session.
type TemporaryKeys struct {
	signature.Credentials
	SessionToken string
	ExpiresAt    time.Time
}

// sessionKeys seal identities and derive their key pairs, so that a gateway stores no session.
type sessionKeys struct {
	sealer cipher.AEAD
	macKey []byte
}

func newSessionKeys(secret []byte) (*sessionKeys, error) {
	const keySize = 32
	keys, err := hkdf.Key(sha256.New, secret, nil, sessionKeyLabel, 2*keySize)
	if err != nil {
		return nil, err
	}
	block, err := aes.NewCipher(keys[:keySize])
	if err != nil {
		return nil, err
	}
	sealer, err := cipher.NewGCMWithRandomNonce(block)
	return &sessionKeys{sealer: sealer, macKey: keys[keySize:]}, err
}

// deriveCredentials returns the key pair of a token's IDENTITY section. Presigned URLs show the section, but not the secret key.
func (k *sessionKeys) deriveCredentials(section string) signature.Credentials {
	mac := hmac.New(sha256.New, k.macKey)
	mac.Write([]byte(section))
	sum := mac.Sum(nil)
	return signature.Credentials{AccessKey: temporaryKeyPrefix + base32.StdEncoding.EncodeToString(sum[:10]), SecretKey: hex.EncodeToString(sum[12:])}
}

// IssueKeys returns temporary keys for identity, if the keys file admits it.
func (r *Keyring) IssueKeys(identity *Identity) (TemporaryKeys, error) {
	pair, err := r.newPersonPair(identity, signature.Credentials{})
	if err != nil {
		return TemporaryKeys{}, err
	}
	encoded := codec.Marshal(identity)
	if len(encoded) > maxIdentitySize {
		return TemporaryKeys{}, s3error.InvalidIdentityToken.Errorf("The claims that the role uses have %d bytes; the limit is %d.", len(encoded), maxIdentitySize)
	}
	section := base64.RawURLEncoding.EncodeToString(r.sessionKeys.sealer.Seal(nil, nil, encoded, nil))
	return TemporaryKeys{r.sessionKeys.deriveCredentials(section), tokenPrefix + "." + section, pair.ExpiresAt.Time}, nil
}

// findPersonPair returns nil unless IssueKeys has returned accessKey with the IDENTITY section of token.
func (r *Keyring) findPersonPair(accessKey, token string) (*KeyPair, error) {
	section := getIdentitySection(token)
	if r.sessionKeys == nil || section == "" {
		return nil, nil
	}
	credentials := r.sessionKeys.deriveCredentials(section)
	if !hmac.Equal([]byte(credentials.AccessKey), []byte(accessKey)) {
		return nil, nil
	}
	sealed, _ := base64.RawURLEncoding.DecodeString(section) // Open refuses the result of an error.
	encoded, err := r.sessionKeys.sealer.Open(nil, nil, sealed, nil)
	identity := new(Identity)
	if err != nil || codec.Unmarshal(encoded, identity) != nil {
		return nil, s3error.InvalidToken.Errorf("The session token is malformed. Sign in again.")
	}
	return r.newPersonPair(identity, credentials)
}

// newPersonPair applies the present keys file to identity. With an error, the pair allows nothing, and only names the person.
func (r *Keyring) newPersonPair(identity *Identity, credentials signature.Credentials) (*KeyPair, error) {
	pair := &KeyPair{AccessKey: credentials.AccessKey, SecretKey: credentials.SecretKey, Person: identity.GetPerson()}
	contents := r.getContents()
	role := contents.roles[identity.Role]
	if role == nil || role.Issuer != identity.Issuer || role.Audience != identity.Audience || role.SubjectClaim != identity.SubjectClaim {
		return pair, s3error.AccessDenied.Errorf("The role %s was removed or changed, or the keys file has an error. Ask the gateway's operator.", identity.Role)
	}
	if slices.ContainsFunc(contents.revocations[pair.Person], func(revocation *Revocation) bool {
		return revocation.IssuedBefore == nil || time.Unix(identity.TokenIssuedAt, 0).Before(revocation.IssuedBefore.Time)
	}) {
		return pair, s3error.AccessDenied.Errorf("The gateway's operator has revoked this sign-in.")
	}
	var err error
	pair.ExpiresAt = &expiryTime{identity.GetEnd(role)}
	pair.Limits, err = role.getLimits(identity.Claims)
	return pair, err
}

func getIdentitySection(token string) string {
	sections, isOwn := strings.CutPrefix(token, tokenPrefix)
	if fields := strings.SplitN(sections, ".", 3); isOwn && len(fields) > 1 {
		return fields[1]
	}
	return ""
}

// CopyIdentity returns token, a result of IssueToken, with the IDENTITY section of source if that has one.
func CopyIdentity(token, source string) string {
	if section := getIdentitySection(source); section != "" {
		return token + "." + section
	}
	return token
}
