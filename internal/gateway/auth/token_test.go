package auth

import (
	"encoding/base64"
	"encoding/pem"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/gateway/s3error"
)

func TestParseToken(t *testing.T) {
	session := Session{ID: 5, Position: 7, ClusterID: "cluster"}
	extendedClaims := codec.Marshal(map[int]any{1: 5, 2: 7, 3: "cluster", 9: "alice@example.org"})
	for token, expected := range map[string]Session{
		"": {}, "IQoJb3JpZ2luX2Vj": {}, session.FormatToken(): session,
		tokenPrefix + base64.RawURLEncoding.EncodeToString(extendedClaims) + ".proof": session,
	} {
		actual, err := ParseToken(token)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
	for _, token := range []string{tokenPrefix, tokenPrefix + "%", session.FormatToken()[:20], Session{}.FormatToken()} {
		_, err := ParseToken(token)
		require.Equal(t, s3error.InvalidToken, s3error.GetCode(err), token)
	}
	require.NotEqual(t, NewSession("cluster", 7).ID, NewSession("cluster", 7).ID)
}

// The pair must not change between releases, because clients have stored it.
func TestDeriveCredentials(t *testing.T) {
	keyPEM := string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: []byte("first key")}))
	credentials, err := DeriveCredentials([]byte(keyPEM))
	require.NoError(t, err)
	require.Equal(t, "coset-9b8d449bad1785d6", credentials.AccessKey)
	require.Equal(t, "6c96760491103ef543a0b3683f99dc670ad84b33", credentials.SecretKey)
	withCRLF, err := DeriveCredentials([]byte(strings.ReplaceAll(keyPEM, "\n", "\r\n")))
	require.NoError(t, err)
	require.Equal(t, credentials, withCRLF)
	other, err := DeriveCredentials(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: []byte("second key")}))
	require.NoError(t, err)
	require.NotEqual(t, credentials.SecretKey, other.SecretKey)
	_, err = DeriveCredentials(nil)
	require.ErrorContains(t, err, "no PEM block")
}
