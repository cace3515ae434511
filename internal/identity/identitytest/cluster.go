// Package identitytest makes in-memory credentials for the processes of a test cluster.
package identitytest

import (
	"crypto/ed25519"
	"crypto/rand"
	"fmt"
	"maps"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/topology"
)

// Cluster is a CA and a signed configuration. It is safe for concurrent use.
type Cluster struct {
	Authority *identity.Authority

	test       testing.TB
	lastSerial atomic.Uint64
	mutex      sync.Mutex
	signed     []byte
}

// NewConfig returns the default configuration for groupCount groups, at least 5,
// with group g in zone g mod 5. The addresses are distinct placeholders that do
// not resolve: replace those of the servers that a test connects to.
func NewConfig(groupCount int) *topology.Config {
	shape := topology.NewConfig(nil).Shape
	groups := make([]topology.Group, groupCount)
	for index := range groups {
		groups[index] = topology.Group{ID: topology.GroupID(index), Zone: index % shape.ZoneCount}
		for slot := range shape.GroupSize {
			// A name with an empty label fails without a DNS query.
			groups[index].Addresses = append(groups[index].Addresses, fmt.Sprintf("g%02ds%02d..invalid:1", index, slot))
		}
	}
	return topology.NewConfig(groups)
}

// NewCluster creates a CA, sets ClusterID and Authorities in config, and signs it.
func NewCluster(test testing.TB, config *topology.Config) *Cluster {
	test.Helper()
	authority := NewAuthority(test, nil)
	config.ClusterID = rand.Text()
	config.Authorities = [][]byte{authority.GetCertificate()}
	if config.Lineage != nil {
		config.Lineage = topology.NewLineage(topology.InitialCatalogID, 1, config.InitialVoters) // The test may have changed them.
	}
	signed, err := authority.SignConfig(config)
	require.NoError(test, err)
	return &Cluster{Authority: authority, test: test, signed: signed}
}

// NewAuthority creates a CA. predecessor is nil except for a rotation.
func NewAuthority(test testing.TB, predecessor *identity.Authority) *identity.Authority {
	test.Helper()
	certificatePEM, keyPEM, err := identity.CreateAuthority(predecessor)
	require.NoError(test, err)
	authority, err := identity.ParseAuthority(certificatePEM, keyPEM)
	require.NoError(test, err)
	return authority
}

// GetSignedConfig returns the newest signed configuration.
func (c *Cluster) GetSignedConfig() []byte {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.signed
}

// GetConfig returns a copy of the newest configuration.
func (c *Cluster) GetConfig() *topology.Config {
	config, err := identity.ParseSignedConfig(c.GetSignedConfig())
	require.NoError(c.test, err)
	return config
}

// UpdateConfig signs a changed configuration with the next serial and returns
// it. Existing credentials keep theirs until ApplySignedConfig.
func (c *Cluster) UpdateConfig(change func(*topology.Config)) []byte {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	config, err := identity.ParseSignedConfig(c.signed)
	require.NoError(c.test, err)
	config.Serial++
	change(config)
	c.signed, err = c.Authority.SignConfig(config)
	require.NoError(c.test, err)
	return c.signed
}

// RevokePeer returns a signed configuration that revokes the peer's certificate and its earlier ones.
func (c *Cluster) RevokePeer(peer *identity.Peer) []byte {
	return c.UpdateConfig(func(config *topology.Config) {
		revocations := map[string]uint64{}
		maps.Copy(revocations, config.Revocations)
		revocations[peer.GetSubject()] = peer.Serial
		config.Revocations = revocations
	})
}

// IssueKeyPair returns a certificate for peer and its key. A zero NotAfter means one day from now.
func (c *Cluster) IssueKeyPair(peer identity.Peer) (certificatePEM, keyPEM []byte) {
	key, keyPEM, err := identity.GenerateKey()
	require.NoError(c.test, err)
	peer.Serial = c.lastSerial.Add(1)
	if peer.NotAfter.IsZero() {
		peer.NotAfter = time.Now().Add(24 * time.Hour)
	}
	certificatePEM, err = c.Authority.IssueCertificate(peer, key.Public().(ed25519.PublicKey))
	require.NoError(c.test, err)
	return certificatePEM, keyPEM
}

// NewCredentials returns credentials with the claims of peer.
func (c *Cluster) NewCredentials(peer identity.Peer) *identity.Credentials {
	certificatePEM, keyPEM := c.IssueKeyPair(peer)
	credentials, err := identity.NewCredentials(certificatePEM, keyPEM, c.GetSignedConfig())
	require.NoError(c.test, err)
	return credentials
}

// NewServerCredentials returns credentials for a server of the configuration.
func (c *Cluster) NewServerCredentials(server topology.ServerID) *identity.Credentials {
	group := c.GetConfig().FindGroup(server.Group)
	require.NotNil(c.test, group, "the configuration has no group %s", server.Group)
	return c.NewCredentials(identity.NewServerPeer(server, group.Zone))
}

// NewClientCredentials returns credentials for a lab with grants such as "genomes:read+write".
func (c *Cluster) NewClientCredentials(name, grants string) *identity.Credentials {
	parsed, err := identity.ParseGrants(grants)
	require.NoError(c.test, err)
	return c.NewCredentials(identity.NewClientPeer(name, parsed))
}

// NewAdministratorCredentials returns credentials for the client "admin", with the admin grant on all buckets.
func (c *Cluster) NewAdministratorCredentials() *identity.Credentials {
	return c.NewClientCredentials("admin", "*:admin")
}

// AddSpare signs a configuration with a further spare, whose ID must be above the others of its group. The result returns new
// credentials with the spare's key and the newest configuration.
func (c *Cluster) AddSpare(id topology.ServerID, address string) func() *identity.Credentials {
	peer := identity.NewServerPeer(id, c.GetConfig().FindGroup(id.Group).Zone)
	peer.NotAfter = time.Now().Add(identity.DefaultLifetime)
	certificatePEM, keyPEM := c.IssueKeyPair(peer)
	key, err := identity.ParseKey(keyPEM)
	require.NoError(c.test, err)
	c.UpdateConfig(func(config *topology.Config) { config.AddSpare(id, address, key.Public().(ed25519.PublicKey)) })
	return func() *identity.Credentials {
		credentials, err := identity.NewCredentials(certificatePEM, keyPEM, c.GetSignedConfig())
		require.NoError(c.test, err)
		return credentials
	}
}
