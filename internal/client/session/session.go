// Package session connects a client configuration to its cluster.
package session

import (
	"context"
	"net"
	"time"

	"github.com/tinmoor/coset/internal/catalog/catalogclient"
	"github.com/tinmoor/coset/internal/config"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

// Session holds a client's credentials and its connections to the servers.
type Session struct {
	Credentials *identity.Credentials
	Transport   *transport.Client
	Catalog     *catalogclient.Client

	hints             placementHints
	placesByDirectory bool
}

// Open loads the credentials. Connections are made on first use. The caller must call Close.
func Open(client config.Client) (*Session, error) {
	credentials, err := client.LoadCredentials()
	if err != nil {
		return nil, err
	}
	dial, err := newDial(client)
	if err != nil {
		return nil, err
	}
	connections := transport.NewClient(transport.ClientOptions{Credentials: credentials, Dial: dial})
	return &Session{
		Credentials: credentials, Transport: connections, Catalog: catalogclient.NewClientInZone(connections, credentials, client.Zone),
		hints:             placementHints{path: client.SignedConfigFile + placementsFileSuffix, uses: map[topology.PlacementID]placementUse{}},
		placesByDirectory: client.PlacesByDirectory,
	}, nil
}

// NewDefaultDial returns the dial function of a configuration without DialContext; nil selects the transport's. Package
// devcluster replaces it during initialization, so only programs that can run a local cluster link its partition table.
var NewDefaultDial = func(config.Client) (transport.DialFunc, error) { return nil, nil }

func newDial(client config.Client) (transport.DialFunc, error) {
	if client.DialContext == nil {
		return NewDefaultDial(client)
	}
	return func(ctx context.Context, _ topology.ServerID, address string) (net.Conn, error) {
		return client.DialContext(ctx, "tcp", address)
	}, nil
}

// renewalTimeout is how long Close waits for the installation of a renewed certificate.
const renewalTimeout = time.Second

// Close closes the connections.
func (s *Session) Close() {
	s.Catalog.WaitForCertificateCheck(renewalTimeout)
	s.Transport.Close()
	s.storePlacements()
}
