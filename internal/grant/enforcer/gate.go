// Package enforcer is a share server's part of prefix grants: it verifies each access under one, and stores their revocations.
package enforcer

import (
	"context"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/tinmoor/coset/internal/bootclock"
	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/grant"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/objectpath"
	"github.com/tinmoor/coset/internal/transport"
)

const (
	// approvalCount entries take about 6 MB.
	approvalCount = 4096
	// maxQuestionCount limits the questions to the voters that are in flight.
	maxQuestionCount = 1024
)

// Catalog is the part of a catalogclient.Client that a Gate uses.
type Catalog interface {
	GetEvidence(ctx context.Context, request catalog.EvidenceRequest) (*grant.Evidence, error)
}

// approval is evidence whose signatures are valid and that covers its request.
type approval struct {
	evidence *grant.Evidence
	id       grant.ID
	// askedAt is the bootclock time at which the question to the voters began.
	askedAt time.Time
}

// question is a call to the voters. err is valid once done is closed.
type question struct {
	done chan struct{}
	err  error
}

// Gate admits the accesses that a prefix grant allows. The catalog supplies the evidence and says that it is current. The Gate
// verifies it, so no catalog can create or widen a grant. It is safe for concurrent use.
type Gate struct {
	ctx         context.Context
	credentials *identity.Credentials
	catalog     Catalog
	verifier    *grant.Verifier
	approvals   *lru.Cache[catalog.EvidenceRequest, approval]
	// signatures holds the grants whose signature was valid.
	signatures *lru.Cache[grant.ID, struct{}]

	mutex     sync.Mutex
	questions map[catalog.EvidenceRequest]*question
}

// NewGate returns a Gate whose questions end with ctx.
func NewGate(ctx context.Context, credentials *identity.Credentials, client Catalog, verifier *grant.Verifier) *Gate {
	approvals, _ := lru.New[catalog.EvidenceRequest, approval](approvalCount) // Fails only for a size below 1.
	signatures, _ := lru.New[grant.ID, struct{}](approvalCount)
	return &Gate{
		ctx: ctx, credentials: credentials, catalog: client, verifier: verifier, approvals: approvals, signatures: signatures,
		questions: map[catalog.EvidenceRequest]*question{},
	}
}

// AuthorizeRead returns nil if a grant lets peer read the stored share of the segment id, whose descriptor is descriptor.
// Unless mayBlock, it returns transport.ErrWouldBlock in place of any wait for the voters.
func (g *Gate) AuthorizeRead(ctx context.Context, peer *identity.Peer, id segment.ID, descriptor segment.Descriptor, mayBlock bool) error {
	return g.authorize(ctx, peer, catalog.EvidenceRequest{Recipient: peer.Name, Bucket: descriptor.Bucket, Segment: id}, descriptor, mayBlock)
}

// AuthorizeWrite is AuthorizeRead for a write of the segment of descriptor, which has a scope.
func (g *Gate) AuthorizeWrite(ctx context.Context, peer *identity.Peer, descriptor segment.Descriptor, mayBlock bool) error {
	return g.authorize(ctx, peer, catalog.EvidenceRequest{Recipient: peer.Name, Bucket: descriptor.Bucket, Scope: descriptor.Scope}, descriptor, mayBlock)
}

func (g *Gate) authorize(ctx context.Context, peer *identity.Peer, request catalog.EvidenceRequest, descriptor segment.Descriptor, mayBlock bool) error {
	if peer.Kind != identity.Client {
		return errcode.New(errcode.Permission, "%s is not a client", peer.GetSubject())
	}
	age, err := g.checkApproval(request)
	if err == nil && age < grant.LeaseDuration/2 {
		return nil
	}
	if err != nil && !mayBlock {
		return transport.ErrWouldBlock
	}
	asked := g.startQuestion(request, descriptor)
	if err == nil {
		return nil // The answer renews the approval before it ends.
	} else if asked == nil {
		return errcode.New(errcode.Overloaded, "the server has %d questions about grants in flight", maxQuestionCount)
	}
	select {
	case <-asked.done:
	case <-ctx.Done():
		return errcode.New(errcode.Unavailable, "the catalog has not confirmed the grant yet: %w", ctx.Err())
	}
	if asked.err != nil {
		return asked.err
	}
	_, err = g.checkApproval(request)
	return err
}

var errNoApproval = errcode.New(errcode.Unavailable, "the catalog has not confirmed the grant within %v", grant.LeaseDuration)

// checkApproval runs for every request, so an expiry or a revocation that this server knows needs no lease.
func (g *Gate) checkApproval(request catalog.EvidenceRequest) (age time.Duration, err error) {
	approved, exists := g.approvals.Get(request)
	if age = bootclock.Now().Sub(approved.askedAt); !exists || age >= grant.LeaseDuration {
		return age, errNoApproval
	}
	evidence := approved.evidence
	if evidence.Name != nil && !g.verifier.IsNameInForce(evidence.Name, request.Bucket, evidence.NameCertificates) {
		return age, errcode.New(errcode.Permission, "the lab that has signed the segment's name may no longer read the bucket")
	}
	return age, g.verifier.CheckInForce(&evidence.Signed.Grant, approved.id, evidence.SignerCertificates)
}

// startQuestion returns the question in flight for request, or nil at the limit.
func (g *Gate) startQuestion(request catalog.EvidenceRequest, descriptor segment.Descriptor) *question {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	asked := g.questions[request]
	if asked != nil || len(g.questions) >= maxQuestionCount {
		return asked
	}
	asked = &question{done: make(chan struct{})}
	g.questions[request] = asked
	go func() {
		if asked.err = g.fetchApproval(request, descriptor); errcode.GetCode(asked.err) == errcode.Permission {
			g.approvals.Remove(request)
		}
		g.mutex.Lock()
		defer g.mutex.Unlock()
		delete(g.questions, request)
		close(asked.done)
	}()
	return asked
}

func (g *Gate) fetchApproval(request catalog.EvidenceRequest, descriptor segment.Descriptor) error {
	askedAt := bootclock.Now()
	ctx, cancel := context.WithTimeout(g.ctx, grant.LeaseDuration)
	defer cancel()
	evidence, err := g.catalog.GetEvidence(ctx, request)
	if code := errcode.GetCode(err); code == errcode.Permission || code == errcode.Precondition {
		return errcode.New(errcode.Permission, "client %s has no grant for the segment in bucket %q: %v", request.Recipient, request.Bucket, err)
	} else if err != nil {
		return errcode.New(errcode.Unavailable, "the catalog has not confirmed the grant: %v", err)
	}
	approved := approval{evidence: evidence, id: evidence.Signed.Grant.ComputeID(), askedAt: askedAt}
	if !isCovered(request, descriptor, evidence) || !g.hasValidSignature(approved) {
		return errcode.New(errcode.Permission, "the catalog's evidence does not show that client %s has a grant for the segment", request.Recipient)
	}
	g.approvals.Add(request, approved)
	return nil
}

func isCovered(request catalog.EvidenceRequest, descriptor segment.Descriptor, evidence *grant.Evidence) bool {
	given, name := &evidence.Signed.Grant, evidence.Name
	if given.Recipient != request.Recipient || given.Bucket != request.Bucket {
		return false
	}
	if request.Segment == (segment.ID{}) {
		return given.Actions&grant.Write != 0 && segment.ComputeScope(given.Prefix) == request.Scope
	}
	return given.Actions&grant.Read != 0 && name != nil && objectpath.CoversKey(given.Prefix, name.Key) && name.HasValidProof(descriptor)
}

func (g *Gate) hasValidSignature(approved approval) bool {
	if _, isKnown := g.signatures.Get(approved.id); !isKnown && !approved.evidence.Signed.HasValidSignature(g.credentials.GetConfig()) {
		return false
	}
	g.signatures.Add(approved.id, struct{}{})
	return true
}
