package catalog

import (
	"cmp"

	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

const (
	// MaxCertificateBatchSize limits the bytes of the certificates in one request.
	MaxCertificateBatchSize = 256 << 10
	maxCertificateSize      = 64 << 10
	// MaxSubjectLength limits the bytes of a certificate's subject.
	MaxSubjectLength = 80
)

// PublishedCertificate is the newest certificate that the operator has published for a server or a lab. It is public.
type PublishedCertificate struct {
	Subject  string    `cbor:"1,keyasint"`
	Serial   uint64    `cbor:"2,keyasint"`
	NotAfter Timestamp `cbor:"3,keyasint"`
	// PEM is empty in a listing.
	PEM []byte `cbor:"4,keyasint,omitempty"`
	// IsInstalled is set once a process of the subject has stored the certificate.
	IsInstalled bool `cbor:"5,keyasint,omitempty"`
}

// The states of a published certificate.
const (
	CertificateInstalled = "installed"
	CertificatePending   = "pending"
	CertificateRevoked   = "revoked"
)

// GetState returns the certificate's state under config.
func (p *PublishedCertificate) GetState(config *topology.Config) string {
	switch {
	case p.Serial <= config.Revocations[p.Subject]:
		return CertificateRevoked
	case p.IsInstalled:
		return CertificateInstalled
	}
	return CertificatePending
}

// CertificateReference names a subject's certificate.
type CertificateReference struct {
	Subject string
	Serial  uint64
}

// The RPCs of published certificates. CertificateEndpoint returns the zero value for a subject that has none.
var (
	CertificateEndpoint  = newEndpoint[string, PublishedCertificate](0x240, transport.Interactive)
	CertificatesEndpoint = newEndpoint[string, Page[PublishedCertificate]](0x241, transport.Interactive)
)

func validateCertificates(certificates []PublishedCertificate) error {
	size := 0
	for _, certificate := range certificates {
		size += len(certificate.PEM)
		if err := cmp.Or(checkRange("length of a subject", len(certificate.Subject), 1, MaxSubjectLength),
			checkRange("size of a certificate", len(certificate.PEM), 1, maxCertificateSize)); err != nil {
			return err
		}
	}
	return checkRange("size of a batch of certificates", size, 0, MaxCertificateBatchSize)
}
