package auth

import (
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/hex"
	"encoding/pem"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/gateway/signature"
)

const (
	derivationLabel    = "coset gateway key pair 1"
	sessionSecretLabel = "coset gateway session secret 1"
	accessKeySize      = 8
	derivedKeysSize    = accessKeySize + 20
	derivedKeyPrefix   = "coset-"
)

func deriveSecret(keyPEM []byte, label string, size int) ([]byte, error) {
	block, _ := pem.Decode(keyPEM)
	if block == nil {
		return nil, errcode.New(errcode.Config, "the client's key file has no PEM block")
	}
	return hkdf.Key(sha256.New, block.Bytes, nil, label, size)
}

// DeriveSessionSecret returns the argument of NewKeyring for the gateways whose client certificate has the private key keyPEM.
func DeriveSessionSecret(keyPEM []byte) ([]byte, error) {
	return deriveSecret(keyPEM, sessionSecretLabel, sha256.Size)
}

// DeriveCredentials returns the default key pair of the gateways whose client certificate has the private key keyPEM.
// It is the same on each of them, and only a holder of that key can compute it.
func DeriveCredentials(keyPEM []byte) (signature.Credentials, error) {
	derived, err := deriveSecret(keyPEM, derivationLabel, derivedKeysSize)
	if err != nil {
		return signature.Credentials{}, err
	}
	return signature.Credentials{
		AccessKey: derivedKeyPrefix + hex.EncodeToString(derived[:accessKeySize]), SecretKey: hex.EncodeToString(derived[accessKeySize:]),
	}, nil
}
