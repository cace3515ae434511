package server

import (
	"context"
	"time"
)

// renewalTimeout is how long a server with an outdated certificate asks its peers for a renewal before it exits.
const renewalTimeout = 10 * time.Second

// renewOutdatedCertificate returns an error if the server's certificate is expired, revoked or retired, and no renewal is published.
func (s *Server) renewOutdatedCertificate() error {
	if s.Credentials.CheckPeer(s.Credentials.GetSelf()) == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(s.ctx, renewalTimeout)
	defer cancel()
	_, _ = s.Catalog.RefreshMap(ctx) // The transport asks for the renewal when it cannot connect.
	return s.Credentials.CheckPeer(s.Credentials.GetSelf())
}
