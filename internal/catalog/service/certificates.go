package service

import (
	"context"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state/queries"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
)

func (s *Service) registerCertificateQueries() {
	registerHandler(s, catalog.CertificateEndpoint, s.handleCertificate)
	registerQuery(s, catalog.CertificatesEndpoint,
		func(peer *identity.Peer, _ *string) error { return requireServerOrAuditor(peer) },
		func(view *queries.View, _ *identity.Peer, startAfter *string) (*catalog.Page[catalog.PublishedCertificate], error) {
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

// handleCertificate answers a server from the local state while no catalog serves. A cold start or a recovery may need the
// servers that wait for their renewals, and a certificate is verified without the catalog.
func (s *Service) handleCertificate(ctx context.Context, peer *identity.Peer, subject *string) (published *catalog.PublishedCertificate, err error) {
	if err := requireServerOrAuditor(peer); err != nil && *subject != peer.GetSubject() {
		return nil, err
	}
	query := func(view *queries.View) (*catalog.PublishedCertificate, error) {
		return view.GetCertificate(*subject), nil
	}
	if peer.IsServer() && (s.checkServing() != nil || s.host.GetStatus().Leader == 0) {
		err := s.host.ReadLocal(func(reader pebble.Reader) (err error) {
			published, err = queries.Read(reader, query)
			return err
		})
		if err == nil {
			if holder, err := s.options.Credentials.VerifyCertificate(published.PEM); err == nil && holder.IsServer() {
				return published, nil
			}
		}
	}
	return readLinearizable(ctx, s, query)
}
