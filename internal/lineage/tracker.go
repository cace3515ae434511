package lineage

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/wait"
)

// State is what a process has verified under one configuration. It is immutable.
type State struct {
	Config *topology.Config
	// Current is the highest lineage. It is nil while the process has only a configuration from before the migration of its cluster.
	Current *topology.Lineage
	// chain leads from the anchor to Current, and conflictingChain to a lineage that conflicts with it.
	chain, conflictingChain Chain
}

// HasConflict reports whether two catalogs claim the same position. Neither serves until the next recovery.
func (s *State) HasConflict() bool { return s.conflictingChain != nil }

// ListChains returns the chains from which another process reaches this state.
func (s *State) ListChains() []Chain {
	return slices.DeleteFunc([]Chain{s.chain, s.conflictingChain}, func(chain Chain) bool { return len(chain) == 0 })
}

// ApplyConfig returns the state that the same chains give under config.
func (s *State) ApplyConfig(config *topology.Config) *State {
	return (&State{Config: config, Current: config.Lineage}).AddChains(s.ListChains()...)
}

// AddChains returns the state with what is valid and new in chains, or s itself.
func (s *State) AddChains(chains ...Chain) *State {
	for _, chain := range chains[:min(len(chains), 2)] {
		if last := chain.getLast(nil); last.GetIndex() <= s.Current.GetIndex() && !s.Current.ConflictsWith(last) {
			continue
		}
		chain = chain.selectVerified(s.Config)
		next := *s
		switch last := chain.getLast(nil); {
		case s.Current.ConflictsWith(last) && !s.HasConflict():
			next.conflictingChain = chain
		case s.Current.ConflictsWith(last) || last.GetIndex() <= s.Current.GetIndex():
			continue
		default:
			next.Current, next.chain = last, chain
			if s.Current.IsRecovery() || topology.CountRecoveries(last.Index) > topology.CountRecoveries(s.Current.GetIndex()) {
				next.conflictingChain = nil
			}
		}
		s = &next
	}
	return s
}

// Tracker holds the highest lineage that a process has verified. It is safe for concurrent use.
type Tracker struct {
	credentials *identity.Credentials
	state       atomic.Pointer[State]
	changes     chan struct{}
	// mutex serializes changes of state.
	mutex sync.Mutex
}

// NewTracker returns a tracker that starts at the anchor of the credentials' configuration, and follows later ones.
func NewTracker(credentials *identity.Credentials) *Tracker {
	t := &Tracker{credentials: credentials, changes: make(chan struct{}, 1)}
	t.state.Store(new(State))
	return t
}

// GetState returns the current state.
func (t *Tracker) GetState() *State {
	if state := t.state.Load(); state.Config == t.credentials.GetConfig() {
		return state
	}
	return t.AddChains()
}

// GetChangeSignal returns the channel on which one receiver learns that the state has changed.
func (t *Tracker) GetChangeSignal() <-chan struct{} { return t.changes }

// AddChains keeps what is valid and new in chains, which may come from anyone, and returns the resulting state.
func (t *Tracker) AddChains(chains ...Chain) *State {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	state := t.state.Load()
	if config := t.credentials.GetConfig(); state.Config != config {
		state = state.ApplyConfig(config)
	}
	state = state.AddChains(chains...)
	if t.state.Swap(state) != state {
		wait.SendSignal(t.changes)
	}
	return state
}

// SignLineage returns this process's signature of lineage.
func (t *Tracker) SignLineage(lineage *topology.Lineage) identity.Signature {
	return t.credentials.SignMessage(encodeMessage(t.credentials.GetConfig(), lineage))
}

// SignRecovery returns the link that starts a new catalog with voters. Its recovery count is above the tracker's and
// above that of logIndex. The process must be an administrator. The tracker does not change.
func (t *Tracker) SignRecovery(logIndex uint64, voters []topology.ServerID) (Link, error) {
	count := topology.CountRecoveries(max(logIndex, t.GetState().Current.GetIndex())) + 1
	lineage := topology.NewLineage(rand.Uint64()|1<<63, count*topology.RecoveryIndexStep, voters)
	if err := cmp.Or(t.credentials.GetSelf().RequireAdministrator(), t.credentials.CheckSelf()); err != nil {
		return Link{}, err
	}
	return Link{Lineage: *lineage, Signatures: []identity.Signature{t.SignLineage(lineage)}}, lineage.Validate()
}

// CheckRecoverySigner returns an error if the certificate that signed link has expired. A link that the
// tracker has stored stays valid after that expiry.
func (t *Tracker) CheckRecoverySigner(link *Link) error {
	state := t.GetState()
	if state.Current.GetIndex() >= link.Lineage.Index || len(link.Signatures) == 0 {
		return nil
	}
	signer, err := link.Signatures[0].VerifyMessage(state.Config, encodeMessage(state.Config, &link.Lineage))
	if err == nil && time.Now().After(signer.NotAfter) {
		return errcode.New(errcode.Permission, "the certificate of %s, which signed the recovery, has expired", signer.GetSubject())
	}
	return err
}

// ExtendChain makes next the current lineage. Its link follows the earliest lineage that has enough of the signers as
// voters, which keeps the chain short.
func (t *Tracker) ExtendChain(next *topology.Lineage, signatures map[topology.ServerID]identity.Signature) error {
	state := t.GetState()
	var signers []topology.ServerID
	for server, signature := range signatures {
		if signer, err := signature.VerifyMessage(state.Config, encodeMessage(state.Config, next)); err == nil && signer.IsServer() && signer.Server == server {
			signers = append(signers, server)
		}
	}
	for length := range len(state.chain) + 1 {
		previous, link := state.chain[:length].getLast(state.Config.Lineage), Link{Lineage: *next}
		for _, signer := range signers {
			if canFollow(previous, next) && previous.HasVoter(signer) && len(link.Signatures) < signerCount {
				link.Signatures = append(link.Signatures, signatures[signer])
			}
		}
		if len(link.Signatures) == signerCount {
			t.AddChains(append(slices.Clone(state.chain[:length]), link))
			break
		}
	}
	if t.GetState().Current.GetIndex() < next.Index {
		return errcode.New(errcode.Unavailable, "the catalog's lineage (%s) has the signatures of %v, which are too few of the previous voters", next, signers)
	}
	return nil
}
