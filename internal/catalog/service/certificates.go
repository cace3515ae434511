package service

import (
	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
)

func (s *Service) registerCertificateQueries() {
	registerQuery(s, catalog.CertificateEndpoint,
		func(peer *identity.Peer, subject *string) error {
			if *subject == peer.GetSubject() {
				return nil
			}
			return requireServerOrOperator(peer)
		},
		func(view *state.View, _ *identity.Peer, subject *string) (*catalog.PublishedCertificate, error) {
			return view.GetCertificate(*subject), nil
		})
	registerQuery(s, catalog.CertificatesEndpoint,
		func(peer *identity.Peer, _ *string) error { return requireServerOrOperator(peer) },
		func(view *state.View, _ *identity.Peer, startAfter *string) (*catalog.Page[catalog.PublishedCertificate], error) {
			return view.ListCertificates(*startAfter), nil
		})
}

// verifyCertificates returns an error unless the CA issued each of certificates, which may be nil, with the stated fields.
// An invented serial would otherwise block every later renewal of its subject.
func (s *Service) verifyCertificates(certificates *[]catalog.PublishedCertificate) error {
	if certificates == nil {
		return nil
	}
	for _, certificate := range *certificates {
		peer, err := s.options.Credentials.VerifyCertificate(certificate.PEM)
		if err != nil {
			return err
		}
		if peer.GetSubject() != certificate.Subject || peer.Serial != certificate.Serial || !peer.NotAfter.Equal(certificate.NotAfter.ToTime()) {
			return errcode.New(errcode.Invalid, "the subject, serial or expiry published for %q differs from its certificate", certificate.Subject)
		}
	}
	return nil
}
