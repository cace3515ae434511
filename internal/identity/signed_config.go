package identity

import (
	"crypto/ed25519"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"

	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
)

const (
	// MaxSignedConfigSize limits an encoded signed configuration, in bytes.
	MaxSignedConfigSize = 4 << 20

	signedConfigVersion  = 1
	configSignatureLabel = "coset signed configuration v1\x00"
)

// signedConfig is the stored and transmitted form of a topology.Config.
type signedConfig struct {
	Version int
	// Payload is the encoded topology.Config. Its first authority is the signer.
	Payload []byte
	// Signature covers configSignatureLabel followed by Payload.
	Signature []byte
	// CrossCertificates link the signer to earlier CAs. EarlierCrossCertificates continues them beyond maxChainLength.
	CrossCertificates        [][]byte
	EarlierCrossCertificates [][]byte `cbor:",omitempty"`
	// RevocationLists are signed by limited keys of Payload.
	RevocationLists []revocationList `cbor:",omitempty"`
}

// SignConfig validates and signs config, whose first authority must be a.
func (a *Authority) SignConfig(config *topology.Config) ([]byte, error) {
	if err := config.Validate(); err != nil {
		return nil, err
	}
	if len(config.Authorities) == 0 || !slices.Equal(config.Authorities[0], a.GetCertificate()) {
		return nil, errors.New("the signing CA is not the first authority of the configuration")
	}
	payload := codec.Marshal(config)
	newest, earlier := a.splitCrossCertificates()
	signed := codec.Marshal(signedConfig{
		Version:                  signedConfigVersion,
		Payload:                  payload,
		Signature:                ed25519.Sign(a.key, append([]byte(configSignatureLabel), payload...)),
		CrossCertificates:        newest,
		EarlierCrossCertificates: earlier,
	})
	// Revocations only grow. Neither the cluster nor the CA could read a configuration beyond the limits.
	if _, err := parseTrustState(signed); err != nil {
		return nil, err
	}
	return signed, nil
}

// ParseSignedConfig checks that signed is intact and signed by the CA that it
// names. That is sufficient only for a trusted local file. Use
// Credentials.VerifySignedConfig for bytes from the network.
func ParseSignedConfig(signed []byte) (*topology.Config, error) {
	state, err := parseTrustState(signed)
	if err != nil {
		return nil, err
	}
	return state.config, nil
}

func parseTrustState(signed []byte) (*trustState, error) {
	if len(signed) > MaxSignedConfigSize {
		return nil, errcode.New(errcode.Invalid, "the signed configuration has %d bytes, and the limit is %d", len(signed), MaxSignedConfigSize)
	}
	state, err := decodeTrustState(signed)
	if err != nil {
		return nil, errcode.New(errcode.Invalid, "invalid signed configuration: %v", err)
	}
	return state, nil
}

func decodeTrustState(signed []byte) (*trustState, error) {
	var envelope signedConfig
	if err := codec.Unmarshal(signed, &envelope); err != nil {
		return nil, err
	}
	if envelope.Version != signedConfigVersion {
		return nil, fmt.Errorf("format version is %d, and this release reads version %d", envelope.Version, signedConfigVersion)
	}
	config := new(topology.Config)
	if err := codec.Unmarshal(envelope.Payload, config); err != nil {
		return nil, err
	}
	authorities, err := parseCertificateList(config.Authorities)
	if err != nil {
		return nil, err
	}
	if len(authorities) == 0 {
		return nil, errors.New("it lists no CA")
	}
	message := append([]byte(configSignatureLabel), envelope.Payload...)
	if err := authorities[0].CheckSignature(x509.PureEd25519, message, envelope.Signature); err != nil {
		return nil, err
	}
	if err := config.Validate(); err != nil {
		return nil, err
	}
	crossCertificates, err := parseCertificateList(slices.Concat(envelope.CrossCertificates, envelope.EarlierCrossCertificates))
	if err != nil {
		return nil, err
	}
	if config, err = applyRevocationLists(config, envelope.RevocationLists); err != nil {
		return nil, err
	}
	return newTrustState(slices.Clone(signed), envelope, config, authorities, crossCertificates), nil
}
