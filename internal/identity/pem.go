package identity

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
)

const (
	certificateBlockType = "CERTIFICATE"
	privateKeyBlockType  = "PRIVATE KEY"
	requestBlockType     = "CERTIFICATE REQUEST"
	configBlockType      = "COSET SIGNED CONFIGURATION"
)

// GenerateKey returns a new private key, and its PKCS #8 PEM encoding.
func GenerateKey() (ed25519.PrivateKey, []byte, error) {
	_, key, err := ed25519.GenerateKey(rand.Reader)
	if err != nil {
		return nil, nil, err
	}
	encoded, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return nil, nil, err
	}
	return key, encodeBlocks(privateKeyBlockType, encoded), nil
}

// ParseKey parses the PEM encoding that GenerateKey returns.
func ParseKey(keyPEM []byte) (ed25519.PrivateKey, error) {
	blocks, err := decodeBlocks(privateKeyBlockType, keyPEM)
	if err != nil {
		return nil, err
	}
	parsed, err := x509.ParsePKCS8PrivateKey(blocks[0])
	if err != nil {
		return nil, err
	}
	key, ok := parsed.(ed25519.PrivateKey)
	if !ok {
		return nil, errors.New("the private key is not an Ed25519 key")
	}
	return key, nil
}

// CreateSigningRequest returns a PKCS #10 request for the server ID or lab name, in PEM.
func CreateSigningRequest(name string, key ed25519.PrivateKey) ([]byte, error) {
	request, err := x509.CreateCertificateRequest(rand.Reader, &x509.CertificateRequest{Subject: pkix.Name{CommonName: name}}, key)
	if err != nil {
		return nil, err
	}
	return encodeBlocks(requestBlockType, request), nil
}

// ParseSigningRequest checks the signature of a request and returns its name and public key.
func ParseSigningRequest(requestPEM []byte) (string, ed25519.PublicKey, error) {
	blocks, err := decodeBlocks(requestBlockType, requestPEM)
	if err != nil {
		return "", nil, err
	}
	request, err := x509.ParseCertificateRequest(blocks[0])
	if err != nil {
		return "", nil, err
	}
	if err := request.CheckSignature(); err != nil {
		return "", nil, err
	}
	publicKey, ok := request.PublicKey.(ed25519.PublicKey)
	if !ok {
		return "", nil, errors.New("the signing request does not hold an Ed25519 key")
	}
	return request.Subject.CommonName, publicKey, nil
}

// ParseCertificates parses a PEM file of one or more certificates.
func ParseCertificates(certificatePEM []byte) ([]*x509.Certificate, error) {
	blocks, err := decodeBlocks(certificateBlockType, certificatePEM)
	if err != nil {
		return nil, err
	}
	return parseCertificateList(blocks)
}

// ExtractCertificates returns the certificates of a PEM file in PEM, without its other blocks and text.
func ExtractCertificates(text []byte) []byte {
	blocks, _ := decodeBlocks(certificateBlockType, text) // A file without a certificate gives no bytes.
	return encodeBlocks(certificateBlockType, blocks...)
}

func parseCertificateList(encoded [][]byte) ([]*x509.Certificate, error) {
	certificates := make([]*x509.Certificate, len(encoded))
	for index := range encoded {
		var err error
		if certificates[index], err = x509.ParseCertificate(encoded[index]); err != nil {
			return nil, err
		}
	}
	return certificates, nil
}

func encodeBlocks(blockType string, blocks ...[]byte) []byte {
	var encoded []byte
	for _, block := range blocks {
		encoded = append(encoded, pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: block})...)
	}
	return encoded
}

// decodeBlocks returns the PEM blocks of blockType, or an error if there is none.
func decodeBlocks(blockType string, data []byte) ([][]byte, error) {
	var blocks [][]byte
	for block, rest := pem.Decode(data); block != nil; block, rest = pem.Decode(rest) {
		if block.Type == blockType {
			blocks = append(blocks, block.Bytes)
		}
	}
	if len(blocks) == 0 {
		return nil, fmt.Errorf("no PEM block of type %q found", blockType)
	}
	return blocks, nil
}
