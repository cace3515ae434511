package identity

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"slices"

	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
)

const (
	spareClaimLabel = "coset spare claim v1\x00"
	takeoverLabel   = "coset takeover v1\x00"
)

// takeoverExtensionID marks the self-signed certificate that carries a Takeover in a TLS handshake, after the spare's own.
var takeoverExtensionID = asn1.ObjectIdentifier{1, 3, 6, 1, 4, 1, 32473, 1}

// SpareClaim is a spare's permanent statement that it serves no slot of its group but Slot.
type SpareClaim struct {
	_         struct{} `cbor:",toarray"`
	Spare     topology.ServerID
	Slot      uint8
	Signature []byte
}

// Takeover gives a spare the share index of the slot that it has claimed. Each signer has checked that it has claimed no other.
type Takeover struct {
	Claim      SpareClaim
	Signatures []Signature
}

// GetServer returns the ID of the claimed slot.
func (c *SpareClaim) GetServer() topology.ServerID {
	return topology.ServerID{Group: c.Spare.Group, Slot: c.Slot}
}

func (c *SpareClaim) encodeMessage(label string, config *topology.Config) []byte {
	return append([]byte(label), codec.Marshal([]any{config.ClusterID, c.Spare, c.Slot})...)
}

// Verify returns an error unless a spare of config has signed the claim, for a slot that exists.
func (c *SpareClaim) Verify(config *topology.Config) error {
	spare := config.FindSpare(c.Spare)
	if spare == nil || int(c.Slot) >= config.Shape.GroupSize || !ed25519.Verify(spare.PublicKey, c.encodeMessage(spareClaimLabel, config), c.Signature) {
		return errcode.New(errcode.Permission, "configuration %d has no spare %s that has claimed slot %d", config.Serial, c.Spare, c.Slot)
	}
	return nil
}

// VerifySigner returns the primary that has signed the takeover of claim. It must have another slot of the spare's group.
func (c *SpareClaim) VerifySigner(config *topology.Config, signature Signature) (topology.ServerID, error) {
	signer, err := signature.VerifyMessage(config, c.encodeMessage(takeoverLabel, config))
	if err != nil {
		return topology.ServerID{}, errcode.New(errcode.Permission, "a signature of the takeover by %s is invalid: %v", c.Spare, err)
	}
	spare, id := config.FindSpare(c.Spare), signer.Server
	if spare == nil || !signer.IsServer() || id.Group != c.Spare.Group || id.Slot == c.Slot || int(id.Slot) >= config.Shape.GroupSize ||
		signer.Serial <= spare.RevokedSerials[id.Slot] {
		return id, errcode.New(errcode.Permission, "%s cannot sign the takeover of %s by %s", signer.GetSubject(), c.GetServer(), c.Spare)
	}
	return id, nil
}

// Verify returns an error unless the claim is valid, and enough distinct primaries have signed it.
func (t *Takeover) Verify(config *topology.Config) error {
	if err := t.Claim.Verify(config); err != nil {
		return err
	}
	if len(t.Signatures) != config.CountTakeoverSigners() {
		return errcode.New(errcode.Permission, "the takeover by %s has %d signatures; expected %d", t.Claim.Spare, len(t.Signatures), config.CountTakeoverSigners())
	}
	var signers []topology.ServerID
	for _, signature := range t.Signatures {
		signer, err := t.Claim.VerifySigner(config, signature)
		if err != nil {
			return err
		}
		if slices.Contains(signers, signer) {
			return errcode.New(errcode.Permission, "%s has signed the takeover by %s twice", signer, t.Claim.Spare)
		}
		signers = append(signers, signer)
	}
	return nil
}

// SignSpareClaim returns this spare's claim of slot. Claims of two slots make the spare useless.
func (c *Credentials) SignSpareClaim(slot uint8) SpareClaim {
	claim := SpareClaim{Spare: c.GetSelf().GetMachine(), Slot: slot}
	claim.Signature = c.SignMessage(claim.encodeMessage(spareClaimLabel, c.GetConfig())).Value
	return claim
}

// SignTakeover returns this server's signature of the takeover of claim.
func (c *Credentials) SignTakeover(claim *SpareClaim) Signature {
	return c.SignMessage(claim.encodeMessage(takeoverLabel, c.GetConfig()))
}

// SetTakeover makes this spare the server of the claimed slot, in GetSelf and on new connections.
func (c *Credentials) SetTakeover(takeover *Takeover) error {
	own := *c.getKeyPair()
	key := own.certificate.PrivateKey.(ed25519.PrivateKey)
	template := &x509.Certificate{ExtraExtensions: []pkix.Extension{{Id: takeoverExtensionID, Value: codec.Marshal(takeover)}}}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return err
	}
	if own.takeover, err = x509.ParseCertificate(encoded); err != nil {
		return err
	}
	if own.self, err = c.trust.Load().applyTakeover(own.self, own.takeover); err != nil {
		return err
	}
	own.takeoverIssuers = takeover.listIssuers(c.GetConfig())
	c.keyPair.Store(&own)
	return nil
}

// ListTakeoverIssuers returns the distinct values of Peer.Issuer among the signers of this spare's takeover, or nil without one.
func (c *Credentials) ListTakeoverIssuers() []string { return c.getKeyPair().takeoverIssuers }

func (t *Takeover) listIssuers(config *topology.Config) (issuers []string) {
	for _, signature := range t.Signatures {
		signer, err := signature.VerifyMessage(config, t.Claim.encodeMessage(takeoverLabel, config))
		if err == nil && !slices.Contains(issuers, signer.Issuer) {
			issuers = append(issuers, signer.Issuer)
		}
	}
	return issuers
}

// EncodeConfigForSpare returns the signed configuration as a part of a renewal, if presented has the key of one of its spares, and
// otherwise nil. A spare whose takeover is refused can make no call, so nothing else tells it to give that takeover up.
func (c *Credentials) EncodeConfigForSpare(presented *x509.Certificate) []byte {
	claims, err := ParseClaims(presented)
	if err != nil || claims.Kind != Server {
		return nil
	}
	spare := c.GetConfig().FindSpare(claims.Server)
	if spare == nil || !spare.PublicKey.Equal(presented.PublicKey) {
		return nil
	}
	_, signed := c.GetAppliedConfig()
	return encodeBlocks(configBlockType, signed)
}

// getPresentedCertificate returns the process's certificate chain for a handshake.
func (k *keyPair) getPresentedCertificate() *tls.Certificate {
	presented := k.certificate
	if k.takeover != nil {
		presented.Certificate = slices.Insert(slices.Clone(presented.Certificate), 1, k.takeover.Raw)
	}
	return &presented
}

// splitTakeover returns a presented chain without the certificate that carries a takeover, and that certificate or nil.
func splitTakeover(presented []*x509.Certificate) (chain []*x509.Certificate, carrier *x509.Certificate) {
	if len(presented) < 2 || findTakeoverExtension(presented[1]) == nil {
		return presented, nil
	}
	return slices.Delete(slices.Clone(presented), 1, 2), presented[1]
}

func findTakeoverExtension(certificate *x509.Certificate) []byte {
	for _, extension := range certificate.Extensions {
		if extension.Id.Equal(takeoverExtensionID) {
			return extension.Value
		}
	}
	return nil
}

// applyTakeover returns the claims of a spare as those of the slot whose takeover carrier holds.
func (s *trustState) applyTakeover(spare *Peer, carrier *x509.Certificate) (*Peer, error) {
	var takeover Takeover
	if err := codec.Unmarshal(findTakeoverExtension(carrier), &takeover); err != nil || spare.Kind != Server || takeover.Claim.Spare != spare.GetMachine() {
		return nil, errcode.New(errcode.Permission, "%s presented a takeover that is malformed or not its own", spare.GetSubject())
	}
	if err := takeover.Verify(s.config); err != nil {
		return nil, err
	}
	if s.config.FindGroup(spare.Server.Group).Zone != spare.Zone {
		return nil, errcode.New(errcode.Permission, "the certificate of %s has zone %d, which differs from the cluster configuration", spare.Name, spare.Zone)
	}
	server := *spare
	server.Server, server.Spare = takeover.Claim.GetServer(), &takeover.Claim.Spare
	return &server, nil
}

// GetMachine returns the ID in the certificate of a server or a spare. It differs from Server only for a spare with a takeover.
func (p *Peer) GetMachine() topology.ServerID {
	if p.Spare != nil {
		return *p.Spare
	}
	return p.Server
}
