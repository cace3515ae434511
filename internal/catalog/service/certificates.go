package service

import (
	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state"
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
		func(peer *identity.Peer, _ *string) error { return peer.RequireOperator() },
		func(view *state.View, _ *identity.Peer, startAfter *string) (*catalog.Page[catalog.PublishedCertificate], error) {
			return view.ListCertificates(*startAfter), nil
		})
}
