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
	derivationLabel  = "coset gateway key pair 1"
	accessKeySize    = 8
	derivedKeysSize  = accessKeySize + 20
	derivedKeyPrefix = "coset-"
)

// DeriveCredentials returns the default key pair of the gateways whose client certificate has the private key keyPEM.
// It is the same on each of them, and only a holder of that key can compute it.
func DeriveCredentials(keyPEM []byte) (signature.Credentials, error) {
	block, _ := pem.Decode(keyPEM)
	if block == nil {
		return signature.Credentials{}, errcode.New(errcode.Config, "the client's key file has no PEM block")
	}
	derived, err := hkdf.Key(sha256.New, block.Bytes, nil, derivationLabel, derivedKeysSize)
	if err != nil {
		return signature.Credentials{}, err
	}
	return signature.Credentials{
		AccessKey: derivedKeyPrefix + hex.EncodeToString(derived[:accessKeySize]), SecretKey: hex.EncodeToString(derived[accessKeySize:]),
	}, nil
}
