package identity

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
)

// Credentials holds the certificate and key of one process, and the newest
// verified cluster configuration. It is safe for concurrent use.
type Credentials struct {
	keyPair atomic.Pointer[keyPair]
	trust   atomic.Pointer[trustState]
	// applied is the newest configuration that came from the cluster, or nil. A server's installed files may hold a newer one,
	// which the administrator has not applied or apply-config has refused.
	applied atomic.Pointer[trustState]
	// applyMutex serializes changes of trust, with their writes to disk.
	applyMutex sync.Mutex
	// source is nil for credentials that are not backed by files.
	source *fileSource
}

type keyPair struct {
	certificate tls.Certificate
	self        *Peer
	keyPEM      []byte
	// takeover carries the argument of SetTakeover, or is nil.
	takeover *x509.Certificate
	// takeoverIssuers is the result of ListTakeoverIssuers.
	takeoverIssuers []string
}

// NewCredentials returns credentials that exist only in memory. signedConfig is
// the trust anchor. The certificate must be valid under it.
func NewCredentials(certificatePEM, keyPEM, signedConfig []byte) (*Credentials, error) {
	state, err := parseTrustState(signedConfig)
	if err != nil {
		return nil, err
	}
	credentials := new(Credentials)
	credentials.trust.Store(state)
	credentials.applied.Store(state)
	if err := credentials.ReplaceCertificate(certificatePEM, keyPEM); err != nil {
		return nil, err
	}
	return credentials, nil
}

// ReplaceCertificate makes new connections use another certificate of the same
// subject and share index. After an error, the previous certificate stays in use.
func (c *Credentials) ReplaceCertificate(certificatePEM, keyPEM []byte) error {
	return c.replaceKeyPair(certificatePEM, keyPEM, false)
}

// replaceKeyPair also takes an expired, revoked or retired certificate of this cluster if mayBeOutdated is set.
// The process can then only ask for a renewal.
func (c *Credentials) replaceKeyPair(certificatePEM, keyPEM []byte, mayBeOutdated bool) error {
	certificate, err := tls.X509KeyPair(certificatePEM, keyPEM)
	if err != nil {
		return errcode.New(errcode.Config, "invalid certificate or key: %v", err)
	}
	chain, err := parseCertificateList(certificate.Certificate)
	if err != nil {
		return errcode.New(errcode.Config, "invalid certificate: %v", err)
	}
	self, err := c.GetPeer(tls.ConnectionState{PeerCertificates: chain})
	if err != nil {
		if self, _ = ParseClaims(chain[0]); !mayBeOutdated || self == nil || !c.trust.Load().isFromThisCluster(self) || time.Now().Before(chain[0].NotBefore) {
			return err
		}
	}
	if previous := c.keyPair.Load(); previous != nil && (previous.self.GetSubject() != self.GetSubject() || previous.self.Zone != self.Zone) {
		return errcode.New(errcode.Config, "the new certificate is for %s in zone %d, but this process is %s in zone %d",
			self.GetSubject(), self.Zone, previous.self.GetSubject(), previous.self.Zone)
	}
	certificate.Certificate = certificate.Certificate[:min(len(chain), maxChainLength)]
	next := &keyPair{certificate: certificate, self: self, keyPEM: keyPEM}
	if previous := c.keyPair.Load(); previous != nil && previous.takeover != nil {
		next.self, next.takeover = new(*self), previous.takeover
		next.takeoverIssuers = previous.takeoverIssuers
		next.self.Server, next.self.Spare = previous.self.Server, previous.self.Spare
	}
	c.keyPair.Store(next)
	return nil
}

// GetSelf returns the claims of this process's current certificate.
func (c *Credentials) GetSelf() *Peer { return c.getKeyPair().self }

// GetConfig returns the current cluster configuration. Callers must not modify it.
func (c *Credentials) GetConfig() *topology.Config { return c.trust.Load().config }

// GetSignedConfig returns the signed form of the current cluster configuration. Callers must not modify it.
func (c *Credentials) GetSignedConfig() []byte { return c.trust.Load().signed }

// GetAppliedConfig returns the newest configuration that the cluster is known to use, and its signed form. Only that one may
// be passed on. Without one, the configuration has serial 0.
func (c *Credentials) GetAppliedConfig() (config *topology.Config, signed []byte) {
	if applied := c.applied.Load(); applied != nil {
		return applied.config, applied.signed
	}
	return new(topology.Config), nil
}

// VerifySignedConfig returns the configuration in signed if a currently trusted
// CA vouches for it. It does not compare serials.
func (c *Credentials) VerifySignedConfig(signed []byte) (*topology.Config, error) {
	next, err := c.trust.Load().verifySuccessor(signed)
	if err != nil {
		return nil, err
	}
	return next.config, nil
}

// ApplySignedConfig verifies signed and makes it current if its serial is higher
// than the current one and it keeps every revocation. The current serial is no error; a lower one is
// errcode.ErrStale. With any serial, it adds the revocations of limited keys. File-backed credentials store the configuration.
func (c *Credentials) ApplySignedConfig(signed []byte) error {
	c.applyMutex.Lock()
	defer c.applyMutex.Unlock()
	current := c.trust.Load()
	next, err := current.verifySuccessor(signed)
	if err != nil {
		return err
	}
	if next.config.Serial <= current.config.Serial {
		c.applyKnownSerial(next)
		if next.config.Serial == current.config.Serial {
			return nil
		}
		return errcode.New(errcode.Stale, "configuration serial %d is lower than the current serial %d", next.config.Serial, current.config.Serial)
	}
	if err := current.config.CheckSuccessor(next.config); err != nil {
		return err
	}
	// A revocation takes effect even if the disk is full.
	next = mergeTrustStates(current, next)
	c.trust.Store(next)
	c.applied.Store(next)
	if c.source == nil {
		return nil
	}
	// A client's directory may be read-only: it then fetches the configuration in every run.
	if err := c.source.storeConfig(next.signed); err != nil && c.keyPair.Load().self.Kind == Server {
		return fmt.Errorf("store configuration serial %d: %w", next.config.Serial, err)
	}
	return nil
}

// applyKnownSerial is ApplySignedConfig for a configuration that is not newer than the trusted one.
func (c *Credentials) applyKnownSerial(next *trustState) {
	previousTrust, previousApplied := c.trust.Load(), c.applied.Load()
	trust, applied := previousTrust.withRevocationsOf(next), mergeTrustStates(previousApplied, next)
	c.trust.Store(trust)
	c.applied.Store(applied)
	// After an error, the next process learns the configuration from the servers.
	switch {
	case c.source == nil:
	case c.source.files.StoredConfig == c.source.files.SignedConfig:
		if trust != previousTrust {
			_ = c.source.storeConfig(trust.signed)
		}
	case trust != previousTrust, applied != previousApplied && c.keyPair.Load().self.Kind == Server:
		_ = c.source.storeConfig(applied.signed)
	}
}

// GetPeer verifies the certificate of a connection's peer and returns its claims.
// Errors match errcode.ErrPermission.
func (c *Credentials) GetPeer(connection tls.ConnectionState) (*Peer, error) {
	state := c.trust.Load()
	peer, err := state.verifyPeer(connection.PeerCertificates)
	if err != nil {
		return nil, err
	}
	if err := state.checkPeer(peer); err != nil {
		return nil, err
	}
	return peer, nil
}

// CheckPeer returns errcode.ErrPermission if the peer's certificate has expired,
// is revoked, or is from a retired CA. It is cheap enough for every request.
// After an error, close the connection: the peer may have a renewed certificate.
func (c *Credentials) CheckPeer(peer *Peer) error { return c.trust.Load().checkPeer(peer) }

// CheckSelf is CheckPeer for the process's own certificate. It also fails if the clock is before that certificate's start.
func (c *Credentials) CheckSelf() error {
	own := c.getKeyPair()
	if start := own.certificate.Leaf.NotBefore; time.Now().Before(start) {
		return errcode.New(errcode.Permission, "the certificate of %s is not valid before %s", own.self.GetSubject(), start.UTC().Format(time.RFC3339))
	}
	return c.CheckPeer(own.self)
}

func (c *Credentials) getKeyPair() *keyPair {
	if c.source != nil {
		c.source.reloader.ReloadIfDue()
	}
	return c.keyPair.Load()
}
