// Package takeover lets a spare take the share index of a dead server of its group, without the CA, and so that no machine ever
// gets two indexes. journal/decisions/dead-servers.md has the protocol and its proof.
//
// A spare signs a claim of one slot. Each of 13 servers of its group stores that claim on a quorum of the registry, and signs the
// takeover unless a registrar knows another claim of that spare. The catalog only selects among the machines that have an index.
package takeover

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/catalogclient"
	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
	"github.com/tinmoor/coset/internal/vfsfile"
	"github.com/tinmoor/coset/internal/wait"
)

const (
	// ClaimsFileName is the file in the data directory that holds the claims that a machine knows.
	ClaimsFileName = "spare-claims"
	// maxClaimsPerSpare is enough to prove that a spare has claimed two slots.
	maxClaimsPerSpare = 2
	// roundTimeout is the time in which a quorum of the registry must answer.
	roundTimeout = 10 * time.Second
	// maxFirstExchangeDelay spreads the first exchanges of servers that start together.
	maxFirstExchangeDelay = time.Minute
)

// exchangeEndpoint sends claims to a server, which stores them and then returns all that it knows.
var exchangeEndpoint = transport.Endpoint[[]identity.SpareClaim, []identity.SpareClaim]{
	Method: transport.MembershipMethods + 0x10, Priority: transport.Interactive,
}

// Options describe a machine.
type Options struct {
	// BootID and StartTime identify this process in its reports.
	BootID        uint64
	StartTime     time.Time
	Credentials   *identity.Credentials
	Client        *transport.Client
	Catalog       *catalogclient.Client
	FS            vfs.FS
	DataDirectory string
	Logger        *slog.Logger
	// GetSpace returns nil if the space of the machine's disk is unknown.
	GetSpace func() *catalog.StandbySpace
}

// loadFile leaves value unchanged if the file is absent or damaged. Its contents can be learned again from other machines.
func (o *Options) loadFile(name string, value any) {
	contents, err := vfsfile.Read(o.FS, o.FS.PathJoin(o.DataDirectory, name))
	if err == nil {
		err = codec.Unmarshal(contents, value)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		o.Logger.Warn("cannot read a file of the data directory", "file", name, "error", err)
	}
}

func (o *Options) storeFile(name string, value any) error {
	return vfsfile.Replace(o.FS, o.FS.PathJoin(o.DataDirectory, name), codec.Marshal(value))
}

// registry is one machine's copy of the spares' claims. It is safe for concurrent use.
type registry struct {
	*Options
	mutex sync.Mutex
	// claims only grows, and holds only verified claims.
	claims []identity.SpareClaim
	// storedCount is the durable prefix of claims. writeLock guards it and the file.
	storedCount int
	writeLock   wait.Mutex
}

func openRegistry(options *Options) *registry {
	var stored []identity.SpareClaim
	options.loadFile(ClaimsFileName, &stored)
	r := &registry{Options: options}
	r.storedCount = len(r.addClaims(stored))
	return r
}

func containsClaim(claims []identity.SpareClaim, claim *identity.SpareClaim) bool {
	return slices.ContainsFunc(claims, func(other identity.SpareClaim) bool { return other.Spare == claim.Spare && other.Slot == claim.Slot })
}

func selectClaimsOf(claims []identity.SpareClaim, spare topology.ServerID) []identity.SpareClaim {
	return slices.DeleteFunc(slices.Clone(claims), func(claim identity.SpareClaim) bool { return claim.Spare != spare })
}

// addClaims keeps those of claims that are new and valid, and returns all known ones. An invalid signature ends it, which bounds
// the work that a liar causes.
func (r *registry) addClaims(claims []identity.SpareClaim) []identity.SpareClaim {
	config := r.Credentials.GetConfig()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, claim := range claims {
		if config.FindSpare(claim.Spare) == nil || containsClaim(r.claims, &claim) || len(selectClaimsOf(r.claims, claim.Spare)) >= maxClaimsPerSpare {
			continue
		}
		if claim.Verify(config) != nil {
			break
		}
		r.claims = append(r.claims, claim)
	}
	return slices.Clip(r.claims)
}

// storeClaims is addClaims whose result is durable. It ends with ctx even if the disk blocks.
func (r *registry) storeClaims(ctx context.Context, claims []identity.SpareClaim) ([]identity.SpareClaim, error) {
	known, result := r.addClaims(claims), make(chan error, 1)
	go func() {
		r.writeLock.Lock()
		defer r.writeLock.Unlock()
		err := ctx.Err()
		if err == nil && r.storedCount < len(known) {
			if err = r.storeFile(ClaimsFileName, known); err == nil {
				r.storedCount = len(known)
			}
		}
		result <- err
	}()
	select {
	case err := <-result:
		if err != nil {
			return nil, errcode.New(errcode.Unavailable, "store the claims of spares: %v", err)
		}
		return known, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (r *registry) handleExchange(ctx context.Context, peer *identity.Peer, claims *[]identity.SpareClaim) (*[]identity.SpareClaim, error) {
	if peer.Kind != identity.Server {
		return nil, peer.RequireServer()
	}
	known, err := r.storeClaims(ctx, *claims)
	return &known, err
}

// runRound exchanges claims with a quorum of the registry, and returns all claims of spare that are then known. If required is not
// nil, only the registrars that have stored it count: one with an old configuration drops the claims of a new spare.
func (r *registry) runRound(ctx context.Context, spare topology.ServerID, required *identity.SpareClaim) ([]identity.SpareClaim, error) {
	ctx, cancel := context.WithTimeout(ctx, roundTimeout)
	defer cancel()
	config := r.Credentials.GetConfig()
	registrars, quorumSize := config.GetRegistry()
	known := r.addClaims(nil)
	var answered []topology.ServerID
	if required != nil {
		known = r.addClaims([]identity.SpareClaim{*required})
	}
	exchangeEndpoint.CallServers(ctx, r.Client, registrars, &known, func(server topology.ServerID, claims *[]identity.SpareClaim, err error) bool {
		if err == nil {
			if r.addClaims(*claims); required == nil || containsClaim(*claims, required) {
				answered = append(answered, server)
			}
		}
		return !config.IsRegistryQuorum(answered)
	})
	if !config.IsRegistryQuorum(answered) {
		return nil, errcode.New(errcode.Unavailable, "%d of the registry's %d servers answer, and a takeover needs %d",
			len(answered), len(registrars), quorumSize)
	}
	return selectClaimsOf(r.addClaims(nil), spare), nil
}

// spreadClaims exchanges claims with each registrar in turn, so that a new or rolled-back disk learns them again. It returns when ctx ends.
func (r *registry) spreadClaims(ctx context.Context) {
	var pending []topology.ServerID
	delay := min(r.Credentials.GetConfig().Timing.GracePeriod, maxFirstExchangeDelay)
	for wait.Sleep(ctx, wait.ApplyJitter(max(delay, time.Second))) == nil {
		config := r.Credentials.GetConfig()
		if delay = config.Timing.GracePeriod; len(config.ListSpares()) == 0 {
			continue
		}
		if len(pending) == 0 {
			pending, _ = config.GetRegistry()
			rand.Shuffle(len(pending), func(i, j int) { pending[i], pending[j] = pending[j], pending[i] })
		}
		callContext, cancel := context.WithTimeout(ctx, roundTimeout)
		if claims, err := exchangeEndpoint.Call(callContext, r.Client, pending[0], new(r.addClaims(nil))); err == nil {
			_, _ = r.storeClaims(callContext, *claims) // The next exchange stores them.
		}
		cancel()
		pending = pending[1:]
	}
}
