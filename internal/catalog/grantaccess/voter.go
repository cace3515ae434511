package grantaccess

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/tinmoor/coset/internal/bootclock"
	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state"
	"github.com/tinmoor/coset/internal/catalog/state/commands"
	"github.com/tinmoor/coset/internal/catalog/state/queries"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/grant"
	"github.com/tinmoor/coset/internal/grant/enforcer"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

// Host is the part of a consensus.Host that a Voter uses.
type Host interface {
	ReadLinearizable(ctx context.Context, read func(pebble.Reader) error) error
	ReadLocal(read func(pebble.Reader) error) error
}

// Voter applies the grants of one voter's state. It is safe for concurrent use.
type Voter struct {
	ctx          context.Context
	host         Host
	checkServing func() error
	machine      *state.Machine
	cached       *lru.Cache[cacheKey, *cachedGrant]
	credentials  *identity.Credentials
	verifier     *grant.Verifier
	// confirmedAt is a bootclock time before which every commit is in the local state, or nil.
	confirmedAt atomic.Pointer[time.Time]
	isRenewing  atomic.Bool
}

// NewVoter returns a Voter whose background work ends with ctx. checkServing fails while host must not answer.
// Without a verifier, only the catalog's revocations apply.
func NewVoter(ctx context.Context, host Host, machine *state.Machine, checkServing func() error, credentials *identity.Credentials, verifier *grant.Verifier) *Voter {
	if verifier == nil {
		verifier = grant.NewVerifier(credentials, func(string, grant.ID) bool { return false })
	}
	cached, _ := lru.New[cacheKey, *cachedGrant](cacheSize) // Fails only for a size below 1.
	return &Voter{ctx: ctx, host: host, machine: machine, cached: cached, checkServing: checkServing, credentials: credentials, verifier: verifier}
}

// NewDecision returns the Decision of view.
func (v *Voter) NewDecision(view *queries.View) *Decision {
	return &Decision{View: view, Verifier: v.verifier, Retention: v.credentials.GetConfig().Timing.Retention}
}

// Check returns nil if check does on a state that is at most grant.LeaseDuration old. An error is from a linearizable read,
// so a new grant works at once. All requests share the lease, so most of them need no message.
func (v *Voter) Check(ctx context.Context, check func(*Decision) error) error {
	if err := v.checkServing(); err != nil {
		return err
	}
	newRead := func(cache grantCache) func(pebble.Reader) error {
		return func(reader pebble.Reader) error {
			_, err := queries.Read(reader, func(view *queries.View) (*struct{}, error) {
				decision := v.NewDecision(view)
				decision.cache = cache
				return nil, check(decision)
			})
			return err
		}
	}
	// The generation is read after the lease, so it includes every commit that the lease does.
	if confirmedAt := v.confirmedAt.Load(); confirmedAt != nil {
		age := bootclock.Now().Sub(*confirmedAt)
		if age < grant.LeaseDuration && v.host.ReadLocal(newRead(grantCache{v.cached, v.machine.GetGrantGeneration()})) == nil {
			if age >= grant.LeaseDuration/2 && v.isRenewing.CompareAndSwap(false, true) {
				go v.renewLease()
			}
			return nil
		}
	}
	return v.readLinearizable(ctx, newRead(grantCache{}))
}

func (v *Voter) readLinearizable(ctx context.Context, read func(pebble.Reader) error) error {
	startTime := bootclock.Now()
	return v.host.ReadLinearizable(ctx, func(reader pebble.Reader) error {
		v.confirmedAt.Store(&startTime) // Replacing a later time only shortens the lease.
		return read(reader)
	})
}

func (v *Voter) renewLease() {
	defer v.isRenewing.Store(false)
	ctx, cancel := context.WithTimeout(v.ctx, grant.LeaseDuration)
	defer cancel()
	_ = v.readLinearizable(ctx, func(pebble.Reader) error { return nil }) // After a failure, the lease ends.
}

// HandleEvidence serves catalog.EvidenceEndpoint.
func (v *Voter) HandleEvidence(ctx context.Context, peer *identity.Peer, request *catalog.EvidenceRequest) (evidence *grant.Evidence, err error) {
	if !peer.IsServer() && (peer.Kind != identity.Client || peer.Name != request.Recipient) {
		return nil, errcode.New(errcode.Permission, "%s may ask only about its own grants", peer.GetSubject())
	}
	if len(request.Key) > catalog.MaxKeyLength || catalog.ValidateBucketName(request.Bucket) != nil || identity.ValidateClientName(request.Recipient) != nil {
		return nil, errcode.New(errcode.Invalid, "the recipient, the bucket or the key is invalid")
	}
	err = v.Check(ctx, func(d *Decision) (err error) {
		evidence, err = d.FindEvidence(request)
		return err
	})
	return evidence, err
}

// VerifyMutation is the leader's check of what the state machine cannot verify: the signer of a grant or of names.
func (v *Voter) VerifyMutation(peer *identity.Peer, mutation *catalog.Mutation) error {
	if mutation.AddNames != nil {
		_, err := v.verifyOwnKey(peer, mutation.AddNames.Certificates)
		return err
	}
	if request := mutation.CreateGrant; request != nil {
		created := &request.Signed.Grant
		if key, err := v.verifyOwnKey(peer, request.Certificates); err != nil || key != created.SignerKey || !request.Signed.HasValidSignature(v.credentials.GetConfig()) {
			return errcode.New(errcode.Permission, "the grant is not signed by %s under a valid certificate", peer.GetSubject())
		}
		if err := v.verifier.CheckInForce(created, created.ComputeID(), request.Certificates); err != nil {
			return errcode.New(errcode.Invalid, "%v; check this machine's clock, and repeat the command", err)
		}
	}
	return nil
}

// ListPredecessorGrants returns commands.Request.PredecessorGrants for created. The state machine cannot verify their signers.
func (v *Voter) ListPredecessorGrants(ctx context.Context, created *grant.Grant) (ids []grant.ID, err error) {
	err = v.Check(ctx, func(d *Decision) error {
		ids = d.listPredecessors(created)
		return nil
	})
	return ids, err
}

// CheckCopySource is the leader's check of the format, and that peer may read source. Otherwise any lab could keep a purge unconfirmed.
func (v *Voter) CheckCopySource(ctx context.Context, clusterMap *topology.Map, peer *identity.Peer, source *catalog.CopySource) error {
	if err := clusterMap.RequireFormat6("the source of a copy"); err != nil {
		return errcode.New(errcode.Invalid, "%v", err)
	}
	if peer.CanRead(source.Bucket) {
		return nil
	}
	return v.Check(ctx, func(d *Decision) error { return d.checkKey(peer.Name, source.Bucket, source.Key, grant.Read) })
}

// verifyOwnKey returns the key of certificates, if they are valid and have the name and the key of peer. A limited key can certify anyone's
// public key, and the catalog would then take that certificate for the key's.
func (v *Voter) verifyOwnKey(peer *identity.Peer, certificates [][]byte) (identity.PublicKey, error) {
	claimed, key, err := identity.ParseSigner(certificates)
	if err != nil || claimed.GetSubject() != peer.GetSubject() || key != peer.GetPublicKey() {
		return key, errcode.New(errcode.Permission, "the request's certificate is not one of %s", peer.GetSubject())
	}
	return key, v.verifier.CheckSigner(key, certificates)
}

// SurveyRevocations proposes the revocations that servers have for the grants of a restored state. The last proposal is complete.
func (v *Voter) SurveyRevocations(ctx context.Context, client *transport.Client, restoreEpoch uint64, propose func(*commands.RevocationSurvey) error) error {
	// lost is false for a revocation that the state has.
	lost := map[grant.Revocation]bool{}
	var stateErr error
	err := enforcer.CollectRevocations(ctx, client, v.credentials.GetConfig(), func(revocations []grant.Revocation) {
		err := v.host.ReadLocal(func(reader pebble.Reader) error {
			view := &queries.View{Reader: reader}
			for _, revocation := range revocations {
				revocation.ExpiresAt = 0
				if _, isKnown := lost[revocation]; isKnown {
					continue
				}
				if record := view.FindGrant(revocation.Bucket, revocation.ID); record != nil {
					lost[revocation] = record.RevocationSequence == 0
				}
			}
			return view.Err
		})
		stateErr = cmp.Or(stateErr, err)
	})
	maps.DeleteFunc(lost, func(_ grant.Revocation, isLost bool) bool { return !isLost })
	for batch := range slices.Chunk(slices.Collect(maps.Keys(lost)), catalog.MaxListLimit) {
		stateErr = cmp.Or(stateErr, propose(&commands.RevocationSurvey{Revocations: batch}))
	}
	if err := cmp.Or(err, stateErr); err != nil {
		return err
	}
	return propose(&commands.RevocationSurvey{RestoreEpoch: restoreEpoch, IsComplete: true})
}
