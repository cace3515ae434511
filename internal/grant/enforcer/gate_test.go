package enforcer

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/grant"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/identity/identitytest"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
	"github.com/tinmoor/coset/internal/vfsfile"
)

// fixedCatalog confirms every request with one answer, as a lying leader can.
type fixedCatalog struct {
	evidence *grant.Evidence
	delay    time.Duration
}

func (c *fixedCatalog) GetEvidence(context.Context, catalog.EvidenceRequest) (*grant.Evidence, error) {
	time.Sleep(c.delay)
	return c.evidence, nil
}

// gateFixture has the segments of the keys A/x and AB/x.
type gateFixture struct {
	*testing.T
	cluster         *identitytest.Cluster
	server, owner   *identity.Credentials
	visitor         *identity.Peer
	inside, outside *segment.WriteKey
}

func newGateFixture(t *testing.T) *gateFixture {
	cluster := identitytest.NewCluster(t, identitytest.NewConfig(5))
	newKey := func() *segment.WriteKey {
		return segment.NewWriteKey(segment.Descriptor{Writer: "owner", Bucket: "genomes", Dimension: 54}, cluster.GetConfig().ListServers())
	}
	return &gateFixture{
		T: t, cluster: cluster, server: cluster.NewServerCredentials(topology.ServerID{}), owner: cluster.NewClientCredentials("owner", "genomes:admin"),
		visitor: cluster.NewClientCredentials("visitor", "home:read").GetSelf(), inside: newKey(), outside: newKey(),
	}
}

// newEvidence returns evidence for a read of A/x, whose grant signer has signed after edit.
func (f *gateFixture) newEvidence(signer *identity.Credentials, edit func(*grant.Grant)) *grant.Evidence {
	unsigned := grant.Grant{Bucket: "genomes", Prefix: "A", Recipient: "visitor", Actions: grant.Read, ExpiresAt: time.Now().Add(time.Hour).Unix()}
	if edit != nil {
		edit(&unsigned)
	}
	return &grant.Evidence{Signed: grant.Sign(signer, unsigned), SignerCertificates: signer.GetCertificates(), Name: &grant.Name{Key: "A/x", Proof: f.inside.SignName("A/x")}}
}

func (f *gateFixture) newGate(client Catalog) *Gate {
	return NewGate(f.Context(), f.server, client, grant.NewVerifier(f.server, func(string, grant.ID) bool { return false }))
}

func (f *gateFixture) authorizeRead(gate *Gate, key *segment.WriteKey, mayBlock bool) error {
	return gate.AuthorizeRead(f.Context(), f.visitor, key.GetDescriptor().ComputeID(), key.GetDescriptor(), mayBlock)
}

func TestCatalogCannotCreateOrWidenAGrant(t *testing.T) {
	f := newGateFixture(t)
	authorize := func(evidence *grant.Evidence, key *segment.WriteKey) error {
		return f.authorizeRead(f.newGate(&fixedCatalog{evidence: evidence}), key, true)
	}
	require.NoError(t, authorize(f.newEvidence(f.owner, nil), f.inside))

	revoked, reader := f.cluster.NewClientCredentials("revoked", "genomes:admin"), f.cluster.NewClientCredentials("reader", "genomes:read+write")
	require.NoError(t, f.server.ApplySignedConfig(f.cluster.RevokePeer(revoked.GetSelf())))
	borrowed, unsigned := f.newEvidence(f.server, nil), f.newEvidence(f.owner, nil)
	borrowed.SignerCertificates, unsigned.Signed.Signature = f.owner.GetCertificates(), nil
	extended := f.newEvidence(f.owner, func(g *grant.Grant) { g.ExpiresAt = 1 })
	extended.Signed.Grant.ExpiresAt = time.Now().Add(time.Hour).Unix()
	for name, evidence := range map[string]*grant.Evidence{
		"signed by a server":                f.newEvidence(f.server, nil),
		"with another key's certificate":    borrowed,
		"without a signature":               unsigned,
		"signed by a reader":                f.newEvidence(reader, nil),
		"signed by a revoked administrator": f.newEvidence(revoked, nil),
		"of another bucket's administrator": f.newEvidence(f.cluster.NewClientCredentials("other", "home:admin"), nil),
		"of another cluster":                f.newEvidence(identitytest.NewCluster(t, identitytest.NewConfig(5)).NewAdministratorCredentials(), nil),
		"for another lab":                   f.newEvidence(f.owner, func(g *grant.Grant) { g.Recipient = "other" }),
		"for another bucket":                f.newEvidence(f.cluster.NewAdministratorCredentials(), func(g *grant.Grant) { g.Bucket = "home" }),
		"for other actions":                 f.newEvidence(f.owner, func(g *grant.Grant) { g.Actions = grant.List | grant.Write }),
		"expired":                           f.newEvidence(f.owner, func(g *grant.Grant) { g.ExpiresAt = time.Now().Unix() }),
		"with a later expiry":               extended,
		"empty":                             {},
	} {
		require.ErrorIs(t, authorize(evidence, f.inside), errcode.ErrPermission, name)
	}

	signName := func(signer *identity.Credentials) func(*grant.Evidence) {
		return func(e *grant.Evidence) {
			signature := signer.SignMessage(segment.FormatNameStatement(f.outside.GetDescriptor().ComputeID(), "A/x"))
			e.Name, e.NameCertificates = &grant.Name{Key: "A/x", Proof: signature.Value, SignerKey: new(signer.GetPublicKey())}, signature.Certificates
		}
	}
	authorizeOutside := func(edit func(*grant.Evidence)) error {
		evidence := f.newEvidence(f.owner, nil)
		evidence.Name = &grant.Name{Key: "AB/x", Proof: f.outside.SignName("AB/x")}
		edit(evidence)
		return authorize(evidence, f.outside)
	}
	require.NoError(t, authorizeOutside(signName(reader)))
	for name, edit := range map[string]func(*grant.Evidence){
		"its true name":             func(*grant.Evidence) {},
		"no name":                   func(e *grant.Evidence) { e.Name = nil },
		"a shorter prefix":          func(e *grant.Evidence) { e.Signed.Grant.Prefix = "" },
		"another key":               func(e *grant.Evidence) { e.Name.Key = "A/x" },
		"another segment's name":    func(e *grant.Evidence) { e.Name = &grant.Name{Key: "A/x", Proof: f.inside.SignName("A/x")} },
		"named by a server":         signName(f.server),
		"named by the recipient":    signName(f.cluster.NewClientCredentials("visitor", "home:read")),
		"named by a revoked reader": signName(revoked),
	} {
		require.ErrorIs(t, authorizeOutside(edit), errcode.ErrPermission, name)
	}

	gate := f.newGate(&fixedCatalog{evidence: f.newEvidence(f.owner, func(g *grant.Grant) { g.Actions = grant.Write })})
	for prefix, expected := range map[string]error{"A": nil, "AB": errcode.ErrPermission, "": errcode.ErrPermission} {
		require.ErrorIs(t, gate.AuthorizeWrite(t.Context(), f.visitor, segment.Descriptor{Bucket: "genomes", Scope: segment.ComputeScope(prefix)}, true), expected)
	}
	gate = f.newGate(&fixedCatalog{evidence: f.newEvidence(f.owner, nil)})
	require.ErrorIs(t, gate.AuthorizeWrite(t.Context(), f.visitor, segment.Descriptor{Bucket: "genomes", Scope: segment.ComputeScope("A")}, true), errcode.ErrPermission)
}

func TestApprovalCountsFromItsQuestion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newGateFixture(t)
		client := &fixedCatalog{evidence: f.newEvidence(f.owner, nil), delay: grant.LeaseDuration}
		require.ErrorIs(t, f.authorizeRead(f.newGate(client), f.inside, true), errcode.ErrUnavailable)

		client.delay = grant.LeaseDuration / 10
		gate := f.newGate(client)
		require.ErrorIs(t, f.authorizeRead(gate, f.inside, false), transport.ErrWouldBlock)
		require.NoError(t, f.authorizeRead(gate, f.inside, true))
		for range 30 {
			time.Sleep(grant.LeaseDuration / 10)
			require.NoError(t, f.authorizeRead(gate, f.inside, false), "a steady reader has waited for the voters")
		}
		time.Sleep(grant.LeaseDuration + client.delay)
		require.ErrorIs(t, f.authorizeRead(gate, f.inside, false), transport.ErrWouldBlock)
	})
}

func TestRevocationFileSurvivesDamage(t *testing.T) {
	files := vfs.NewMem()
	reopen := func() *RevocationSet {
		set, err := OpenRevocationSet(files, "/")
		require.NoError(t, err)
		return set
	}
	set := reopen()
	for index := range byte(4) {
		require.NoError(t, set.Add(grant.Revocation{Bucket: "genomes", ID: grant.ID{index}, ExpiresAt: int64(index)}))
	}
	contents, err := vfsfile.Read(files, set.path)
	require.NoError(t, err)
	contents[recordSize] ^= 1
	require.NoError(t, vfsfile.Replace(files, set.path, contents[:len(contents)-1]))
	// The later of two expiries counts.
	require.NoError(t, reopen().Add(grant.Revocation{Bucket: "genomes", ID: grant.ID{4}}, grant.Revocation{Bucket: "genomes", ID: grant.ID{4}, ExpiresAt: 4}))
	require.NoError(t, reopen().RemoveExpired(time.Unix(1, 0)))
	set = reopen()
	for index, expected := range []bool{false, false, true, false, true} {
		require.Equal(t, expected, set.Contains("genomes", grant.ID{byte(index)}), index)
	}
	require.False(t, set.Contains("other", grant.ID{2}))
}

func TestSurveyMeetsEveryStoredRevocation(t *testing.T) {
	config := identitytest.NewConfig(40)
	require.Equal(t, []int{38, 50}, []int{grant.GetStoringIndexCount(config), grant.GetSurveyIndexCount(config)})
	for _, servers := range grant.ListServersByIndex(config) {
		require.Len(t, servers, 8)
	}
}
