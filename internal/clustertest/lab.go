package clustertest

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/client/session"
	"github.com/tinmoor/coset/internal/clustertest/memnet"
	"github.com/tinmoor/coset/internal/config"
	"github.com/tinmoor/coset/internal/identity"
)

// LabOptions describe a client machine. The zero value is an administrator outside all zones, on an unlimited link.
type LabOptions struct {
	// Name is the name in the certificate, and the lab's target. It must be unique. The default is labN.
	Name string
	// Grants are, for example, "genomes:read+write".
	Grants string
	Zone   *int
	Link   memnet.Link
}

// Lab is a client machine with a certificate. Package clienttest opens clients on it.
type Lab struct {
	*memnet.Host
	// ConfigPath is the client configuration file. It is on the real disk.
	ConfigPath string

	cluster  *Cluster
	endpoint *memnet.Endpoint
}

// NewLab adds a client machine.
func (c *Cluster) NewLab(options LabOptions) *Lab {
	zone := config.NoZone
	if options.Zone != nil {
		zone = *options.Zone
	}
	c.mutex.Lock()
	lab := &Lab{Host: c.Network.AddHost(cmp.Or(options.Name, fmt.Sprint("lab", len(c.labs))), zone), cluster: c}
	c.labs = append(c.labs, lab)
	c.mutex.Unlock()
	lab.endpoint = lab.NewEndpoint()
	lab.SetLink(options.Link)
	lab.writeFiles(cmp.Or(options.Grants, "*:admin"))
	return lab
}

func (l *Lab) writeFiles(grantsText string) {
	test := l.cluster.test
	grants, err := identity.ParseGrants(grantsText)
	require.NoError(test, err)
	peer := identity.NewClientPeer(l.Name, grants)
	peer.NotAfter = time.Now().Add(certificateLifetime)
	certificatePEM, keyPEM := l.cluster.Identity.IssueKeyPair(peer)
	directory := filepath.Join(l.cluster.labDirectory, l.Name)
	require.NoError(test, os.Mkdir(directory, 0o700))
	l.ConfigPath = filepath.Join(directory, "client.toml")
	for name, contents := range map[string][]byte{
		config.CertificateFileName:  certificatePEM,
		config.KeyFileName:          keyPEM,
		config.SignedConfigFileName: l.cluster.Identity.GetSignedConfig(),
		filepath.Base(l.ConfigPath): fmt.Appendf(nil, "zone = %d\n", l.Zone),
	} {
		require.NoError(test, os.WriteFile(filepath.Join(directory, name), contents, 0o600))
	}
}

// DialContext is the value for coset.Options.DialContext.
func (l *Lab) DialContext(ctx context.Context, _, address string) (net.Conn, error) {
	return l.endpoint.Dial(ctx, address)
}

// Crash closes the connections of the lab's clients and makes their dials fail.
func (l *Lab) Crash() { l.endpoint.Close() }

// OpenSession returns a session of the lab, which is closed when the test ends.
func (l *Lab) OpenSession() *session.Session {
	settings, err := config.LoadClient(l.ConfigPath)
	require.NoError(l.cluster.test, err)
	settings.DialContext = l.DialContext
	opened, err := session.Open(settings)
	require.NoError(l.cluster.test, err)
	l.cluster.test.Cleanup(opened.Close)
	return opened
}
