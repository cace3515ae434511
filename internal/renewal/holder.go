package renewal

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/tinmoor/coset/internal/catalog/catalogclient"
	"github.com/tinmoor/coset/internal/catalog/keyrenewal"
	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/coding/entropy"
	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/share/generation"
	"github.com/tinmoor/coset/internal/share/store"
	"github.com/tinmoor/coset/internal/share/store/keytable"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

const (
	// requestTimeout limits a catalog request, and the messages of one phase.
	requestTimeout = 15 * time.Second
	// phaseTimeout limits a driver's call, which may wait for a seek per segment on a busy disk.
	phaseTimeout = 2 * time.Minute
	// runTimeout ends a run whose driver has not called for that long.
	runTimeout = phaseTimeout + requestTimeout
	// maxRunCount limits the runs of one server, which has one for each of its placements.
	maxRunCount = 64
)

// Options configures a Holder and a Driver.
type Options struct {
	Credentials *identity.Credentials
	Server      *transport.Server
	Client      *transport.Client
	Catalog     *catalogclient.Client
	Store       *store.Store
	Entropy     entropy.Source
	Logger      *slog.Logger
	// IsCoordinator reports whether this server coordinates its group.
	IsCoordinator func() bool
}

// Holder performs one server's part of runs, acknowledgements and erasures.
type Holder struct {
	options     Options
	generations generation.Store
	// statementLists holds the lists that recent acknowledgements have named, by their digests.
	statementLists *lru.Cache[Hash, []keyrenewal.Statement]

	// mutex guards runs and their elements. It is not held during a call or a disk operation.
	mutex sync.Mutex
	runs  map[topology.PlacementID]*activeRun
}

type activeRun struct {
	*run
	expiry *time.Timer
}

// NewHolder registers the methods of renewal with options.Server.
func NewHolder(options Options) *Holder {
	h := &Holder{options: options, generations: generation.NewStore(options.Store), runs: map[topology.PlacementID]*activeRun{}}
	h.statementLists, _ = lru.New[Hash, []keyrenewal.Statement](maxRunCount) // It fails only for a length below 1.
	PrepareEndpoint.Handle(options.Server, h.handlePrepare)
	StepEndpoint.Handle(options.Server, h.handleStep)
	options.Server.Handle(DeliverEndpoint.Method, h.handleDelivery)
	AcknowledgeEndpoint.Handle(options.Server, h.handleAcknowledge)
	EraseEndpoint.Handle(options.Server, h.handleErase)
	return h
}

func (h *Holder) handlePrepare(ctx context.Context, peer *identity.Peer, plan *Plan) (*StepResponse, error) {
	if err := cmp.Or(peer.RequireServer(), h.options.Store.CheckHealth()); err != nil {
		return nil, err
	}
	queryContext, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	batch, err := h.options.Catalog.GetRenewalBatch(queryContext, plan.Placement)
	if err != nil {
		return nil, err
	}
	valid, err := validatePlan(h.options.Credentials.GetConfig(), plan, batch)
	if err != nil {
		return nil, err
	}
	shareIndex := slices.Index(valid.servers, h.options.Credentials.GetSelf().Server)
	if !plan.Members.Has(shareIndex) || peer.Server != batch.Coordinator {
		return nil, newPlanError("this server is no member, or batch %d belongs to %s and not to %s", batch.Number, batch.Coordinator, peer.Server)
	}
	parents := make([]byte, len(batch.Parents)*keyBytes)
	started := newRun(valid, shareIndex, parents)
	if err = h.readParents(ctx, batch.Parents, parents); err == nil {
		err = h.addRun(started)
	}
	if err != nil {
		clear(parents)
		return nil, err
	}
	return &StepResponse{Value: valid.computeCommitment(shareIndex, started.nonce)}, nil
}

// readParents fills symbols, if this server has exactly the decided generation of each segment, verified and closed (rules 1 and 9).
func (h *Holder) readParents(ctx context.Context, parents []keyrenewal.Statement, symbols []byte) error {
	if err := h.generations.AcceptDecisions(parents); err != nil {
		return err
	}
	for position := range parents {
		parent := &parents[position]
		if err := cmp.Or(ctx.Err(), h.generations.CheckParent(parent)); err != nil {
			return err
		}
		if parent.Decision.Generation.IsOriginal() {
			h.options.Store.GetQueue().Yield()
		}
		keyBlock, isVerified, err := h.generations.ReadKeyBlock(parent.ID, parent.Decision.Generation)
		copy(symbols[position*keyBytes:], keyBlock[:keyBytes])
		if clear(keyBlock[:]); err != nil {
			return err
		}
		// The dimension decides what the words hide, so the catalog's does not suffice.
		if info, _ := h.options.Store.Stat(parent.ID); !isVerified || info.IsOpen || info.Length < parent.ShareLength || info.Descriptor.Dimension != parent.Dimension {
			return errcode.New(errcode.Precondition, "the share of segment %s is unverified or open, or lacks length %d or dimension %d",
				parent.ID, parent.ShareLength, parent.Dimension)
		}
	}
	return nil
}

func (h *Holder) addRun(started *run) error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if previous := h.runs[started.Placement]; previous != nil {
		h.endRunLocked(previous)
	}
	if len(h.runs) >= maxRunCount {
		return errcode.New(errcode.Overloaded, "the server takes part in %d renewals, which is the limit", len(h.runs))
	}
	active := &activeRun{run: started}
	active.expiry = time.AfterFunc(runTimeout, func() {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		h.endRunLocked(active)
	})
	h.runs[started.Placement] = active
	return nil
}

func (h *Holder) endRunLocked(ended *activeRun) {
	ended.expiry.Stop()
	ended.clearSecrets()
	if h.runs[ended.Placement] == ended {
		delete(h.runs, ended.Placement)
	}
}

// stepResult is the response of a phase, and the I/O that must precede it.
type stepResult struct {
	StepResponse
	// messages is indexed by share index.
	messages [][]byte
	children []keytable.Block
}

func (h *Holder) handleStep(ctx context.Context, peer *identity.Peer, request *StepRequest) (*StepResponse, error) {
	if err := peer.RequireServer(); err != nil {
		return nil, err
	}
	var result stepResult
	defer func() {
		for _, message := range result.messages {
			clear(message)
		}
		clear(result.children)
	}()
	current, err := h.advanceRun(peer.Server, request, &result)
	switch {
	case err != nil:
	case result.children != nil:
		err = h.generations.StoreChildren(current.batch.Parents, result.children)
	case result.messages != nil:
		result.Unreached = h.sendMessages(ctx, current, request.Phase, result.messages)
	}
	return &result.StepResponse, err
}

// advanceRun performs the next phase of a run in memory. The run ends with a failure, and with its last phase.
func (h *Holder) advanceRun(caller topology.ServerID, request *StepRequest, result *stepResult) (_ *run, err error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	active := h.runs[request.Placement]
	if active == nil || active.job != request.Job || active.batch.Coordinator != caller {
		return nil, errcode.New(errcode.NotFound, "server %s has prepared no such renewal of placement %d, or it has ended", caller, request.Placement)
	}
	switch {
	case request.Phase != active.nextPhase:
		err = errcode.New(errcode.Invalid, "the request is for phase %d; expected %d", request.Phase, active.nextPhase)
	case request.Phase == Bind:
		err = active.bindCommitments(request.Values)
	case request.Phase == Deal:
		result.messages, err = active.dealWords(h.options.Entropy)
	case request.Phase == Reveal:
		result.Value, err = active.revealNonce()
	case request.Phase == Project:
		var projections []byte
		projections, err = active.computeProjections(request.Values)
		result.messages = make([][]byte, len(active.servers))
		for index := range active.Members.All() {
			result.messages[index] = projections
		}
	default:
		result.children, err = active.computeChildren()
	}
	active.expiry.Reset(runTimeout)
	if active.nextPhase++; err != nil || active.nextPhase == phaseCount {
		h.endRunLocked(active)
	}
	return active.run, err
}

// sendMessages sends each message only to the member of its index, and returns those that have not accepted theirs.
func (h *Holder) sendMessages(ctx context.Context, current *run, phase Phase, messages [][]byte) (unreached mrlrc.ShareSet) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	delivery, done, pendingCount := &Delivery{Placement: current.Placement, Run: current.id, Phase: phase}, make(chan *transport.Call, len(messages)), 0
	for index, message := range messages {
		switch {
		case message == nil:
		case index != current.shareIndex:
			h.options.Client.Go(ctx, current.servers[index], &transport.Call{Request: DeliverEndpoint.NewMessage(delivery, message), Tag: index}, done)
			pendingCount++
		case h.receiveMessage(current.servers[index], delivery, message) != nil:
			unreached.Add(index)
		}
	}
	for range pendingCount {
		call := <-done
		if call.Response.Body.Release(); call.Err != nil {
			unreached.Add(call.Tag)
		}
	}
	return unreached
}

var emptyHeader = codec.Marshal(struct{}{})

func (h *Holder) handleDelivery(_ context.Context, request *transport.Request) (transport.Response, error) {
	defer clear(request.Body)
	delivery, err := DeliverEndpoint.DecodeRequest(request.Header)
	if err = cmp.Or(request.Peer.RequireServer(), err); err == nil {
		err = h.receiveMessage(request.Peer.Server, delivery, request.Body)
	}
	return transport.Response{Header: emptyHeader}, err
}

func (h *Holder) receiveMessage(sender topology.ServerID, delivery *Delivery, body []byte) error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	active := h.runs[delivery.Placement]
	if active == nil {
		return errcode.New(errcode.NotFound, "no renewal of placement %d is prepared", delivery.Placement)
	}
	return active.receiveMessage(slices.Index(active.servers, sender), delivery, body)
}
