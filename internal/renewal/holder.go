package renewal

import (
	"cmp"
	"context"
	"crypto/rand"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/tinmoor/coset/internal/catalog/catalogclient"
	"github.com/tinmoor/coset/internal/catalog/keyrenewal"
	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/coding/entropy"
	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/repair"
	"github.com/tinmoor/coset/internal/repair/throttle"
	"github.com/tinmoor/coset/internal/share/generation"
	"github.com/tinmoor/coset/internal/share/store"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
	"github.com/tinmoor/coset/internal/wait"
)

const (
	// requestTimeout limits a catalog request, and one for acknowledgements.
	requestTimeout = 15 * time.Second
	// sendTimeout limits the messages of one phase, which wait for the throttle.
	sendTimeout = time.Minute
	// phaseTimeout limits a driver's call, which may wait for a seek per segment on a busy disk.
	phaseTimeout = 2 * time.Minute
	// After lateDiskTimeout, the reads or writes of a phase are late work of the disk's queue.
	lateDiskTimeout = phaseTimeout / 4
	// runTimeout ends a run whose driver has not called for that long.
	runTimeout = phaseTimeout + requestTimeout
	// maxPlacementCount limits the placements for which one server keeps a batch or a list of statements. It deals for any.
	maxPlacementCount = 256
)

// Options configures a Holder and a Driver.
type Options struct {
	Credentials *identity.Credentials
	Server      *transport.Server
	Client      *transport.Client
	Catalog     *catalogclient.Client
	Store       *store.Store
	Entropy     entropy.Source
	Throttle    repair.Throttle
	Logger      *slog.Logger
	// IsCoordinator reports whether this server coordinates its group.
	IsCoordinator func() bool
	// LacksRepair reports whether repair skips this machine, because it is a standby or its disk is full.
	LacksRepair func() bool
	// EraseShares erases the shares of ids in all generations.
	EraseShares func(ids []segment.ID) error
	// HasFinding reports whether the scrub has an open finding on a segment.
	HasFinding func(segment.ID) bool
}

// Holder performs one server's part of runs, acknowledgements and erasures.
type Holder struct {
	options     Options
	generations generation.Store
	// statementLists holds the lists that recent acknowledgements have named, by their digests.
	statementLists *lru.Cache[Hash, []keyrenewal.Statement]
	series         *lru.Cache[topology.PlacementID, *series]
	// erasedRound and erasedCount are the results of GetErasedRound and GetErasedCount.
	erasedRound atomic.Uint64
	erasedCount atomic.Int64
	// acknowledgementMutex keeps acknowledgements out of the erasure of obsolete shares.
	acknowledgementMutex wait.Mutex

	// mutex guards runs and each series. It is taken after the mutex of a run.
	mutex sync.Mutex
	runs  map[topology.PlacementID]*activeRun
}

// series is a participant's progress in the runs of one batch.
type series struct {
	batch *keyrenewal.Batch
	// attempt names the partial row files. They hold the rows up to offset, from the runs that rowHash covers.
	attempt [32]byte
	offset  int64
	rowHash segment.RunHash
	// isWriting is set while a run stores its children, and stays set if that fails.
	isWriting bool
}

// activeRun has a mutex that is not held during a call or a disk operation.
type activeRun struct {
	sync.Mutex
	*run
	series  *series
	pacer   repair.Pacer
	expiry  *time.Timer
	isEnded bool
}

// NewHolder registers the methods of renewal with options.Server.
func NewHolder(options Options) *Holder {
	h := &Holder{options: options, generations: generation.NewStore(options.Store), runs: map[topology.PlacementID]*activeRun{}}
	// lru.New fails only for a length below 1.
	h.statementLists, _ = lru.New[Hash, []keyrenewal.Statement](maxPlacementCount)
	h.series, _ = lru.New[topology.PlacementID, *series](maxPlacementCount)
	PrepareEndpoint.Handle(options.Server, h.handlePrepare)
	StepEndpoint.Handle(options.Server, h.handleStep)
	options.Server.Handle(DeliverEndpoint.Method, h.handleDelivery)
	AcknowledgeEndpoint.Handle(options.Server, h.handleAcknowledge)
	EraseEndpoint.Handle(options.Server, h.handleErase)
	return h
}

// findSeries returns the series that plan continues, or else a new one. Its first run and that of the key blocks ask two voters for the batch.
func (h *Holder) findSeries(ctx context.Context, plan *Plan) (*series, error) {
	previous, _ := h.series.Get(plan.Placement)
	isContinued := previous != nil && previous.batch.Number == plan.BatchNumber && plan.RowOffset > 0
	if isContinued && plan.RowLength > 0 {
		return previous, nil
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	batch, err := h.options.Catalog.GetRenewalBatch(ctx, plan.Placement)
	if err != nil {
		return nil, err
	}
	if isContinued && batch.Number == plan.BatchNumber && !batch.IsDecided {
		return previous, nil
	}
	started := &series{batch: batch}
	rand.Read(started.attempt[:])
	return started, nil
}

// checkProgress fails unless plan follows exactly the runs that this member has stored (rule 8). claim keeps every other run from doing so.
func (h *Holder) checkProgress(current *series, plan *Plan, claim bool) error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if current.isWriting || current.offset != plan.RowOffset || current.rowHash != plan.RowHash {
		return errcode.New(errcode.Precondition, "the server has %d bytes of the rows of batch %d; expected %d, from the same runs", current.offset, plan.BatchNumber, plan.RowOffset)
	}
	current.isWriting = claim
	return nil
}

func (h *Holder) handlePrepare(ctx context.Context, peer *identity.Peer, plan *Plan) (*StepResponse, error) {
	if err := peer.RequireServer(); err != nil {
		return nil, err
	}
	current, err := h.findSeries(ctx, plan)
	if err != nil {
		return nil, err
	}
	valid, err := validatePlan(h.options.Credentials.GetConfig(), plan, current.batch)
	if err != nil {
		return nil, err
	}
	self := h.options.Credentials.GetSelf().Server
	if peer.Server != current.batch.Coordinator || !slices.Contains(valid.listParticipants(), self) {
		return nil, newPlanError("this server has no role, or batch %d belongs to %s and not to %s", plan.BatchNumber, current.batch.Coordinator, peer.Server)
	}
	if previous, _ := h.series.Peek(plan.Placement); previous != current {
		if h.series.Add(plan.Placement, current); previous != nil {
			h.options.Store.DiscardPartialRows(0, func(key store.PartialKey) bool { return key.Attempt == previous.attempt })
		}
	}
	h.replaceRun(plan.Placement, nil)
	if !h.options.Server.ReserveMemory(valid.getMemoryBytes()) {
		return nil, errcode.New(errcode.Overloaded, "a run of renewal needs %d bytes of memory_limit", valid.getMemoryBytes())
	}
	active := &activeRun{run: newRun(valid, self), series: current, pacer: repair.NewPacer(h.options.Throttle, h.options.Client)}
	if active.isMember() {
		if err = h.checkProgress(current, plan, false); err == nil {
			err = h.readParents(ctx, active)
		}
	}
	active.Lock()
	active.expiry = time.AfterFunc(runTimeout, func() { h.endRun(active) })
	active.Unlock()
	if err != nil {
		h.endRun(active)
		return nil, err
	}
	h.replaceRun(plan.Placement, active)
	return &StepResponse{Value: valid.computeCommitment(active.shareIndex, active.nonce)}, nil
}

// replaceRun ends the placement's run. next may be nil.
func (h *Holder) replaceRun(placement topology.PlacementID, next *activeRun) {
	h.mutex.Lock()
	previous := h.runs[placement]
	if delete(h.runs, placement); next != nil {
		h.runs[placement] = next
	}
	h.mutex.Unlock()
	if previous != nil {
		h.endRun(previous)
	}
}

func (h *Holder) findRun(placement topology.PlacementID) (*activeRun, error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if active := h.runs[placement]; active != nil {
		return active, nil
	}
	return nil, errcode.New(errcode.NotFound, "no renewal of placement %d is prepared, or it has ended", placement)
}

func (h *Holder) endRun(ended *activeRun) {
	ended.Lock()
	defer ended.Unlock()
	if ended.isEnded {
		return
	}
	ended.isEnded = true
	ended.expiry.Stop()
	ended.clearSecrets()
	h.options.Server.ReleaseMemory(ended.getMemoryBytes())
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.runs[ended.Placement] == ended {
		delete(h.runs, ended.Placement)
	}
}

// stepResult is the response of a phase, and what must be sent or stored before it.
type stepResult struct {
	StepResponse
	// messages is indexed by share index.
	messages [][]byte
	children []byte
}

func (h *Holder) handleStep(ctx context.Context, peer *identity.Peer, request *StepRequest) (*StepResponse, error) {
	active, err := h.findRun(request.Placement)
	if err = cmp.Or(peer.RequireServer(), err); err != nil {
		return nil, err
	}
	if active.job != request.Job || active.batch.Coordinator != peer.Server {
		return nil, errcode.New(errcode.NotFound, "server %s has prepared no such renewal of placement %d", peer.Server, request.Placement)
	}
	var result stepResult
	advance := func() error { return active.advancePhase(request, h.options.Entropy, &result) }
	if request.Phase == Deal || request.Phase == Reveal {
		err = active.pacer.RunStep(ctx, throttle.Compute, active.parentBytes, advance)
	} else {
		err = advance()
	}
	if err == nil && result.children != nil {
		err = h.storeChildren(ctx, active, result.children)
	} else if err == nil && result.messages != nil {
		result.Unreached = h.sendMessages(ctx, active, request.Phase, result.messages)
	}
	for _, secret := range append(result.messages, result.children) {
		clear(secret)
	}
	if err != nil || request.Phase == Commit || request.Phase == Deal && !active.isMember() {
		h.endRun(active)
	}
	return &result.StepResponse, err
}

// advancePhase performs the next phase in memory. After a failure no other follows.
func (a *activeRun) advancePhase(request *StepRequest, source entropy.Source, result *stepResult) (err error) {
	a.Lock()
	defer a.Unlock()
	switch {
	case request.Phase != a.nextPhase || a.nextPhase == phaseCount:
		err = errcode.New(errcode.Invalid, "the request is for phase %d; expected %d", request.Phase, a.nextPhase)
	case request.Phase == Bind:
		err = a.bindCommitments(request.Values)
	case request.Phase == Deal:
		result.messages, err = a.dealWords(source)
	case request.Phase == Reveal:
		result.Value, err = a.revealNonce()
	case request.Phase == Project:
		var projections []byte
		projections, err = a.computeProjections(request.Values)
		result.messages = make([][]byte, len(a.servers))
		for index := range a.Members.All() {
			result.messages[index] = projections
		}
	default:
		result.children, err = a.takeChildren()
	}
	if err != nil {
		a.nextPhase = phaseCount
		return err
	}
	a.nextPhase++
	a.expiry.Reset(runTimeout)
	return nil
}

// sendMessages sends each message only to the member of its index, and returns those that have not accepted theirs.
func (h *Holder) sendMessages(ctx context.Context, active *activeRun, phase Phase, messages [][]byte) (unreached mrlrc.ShareSet) {
	ctx, cancel := context.WithTimeout(ctx, sendTimeout)
	defer cancel()
	var sends sync.WaitGroup
	errs := make([]error, len(messages))
	for step := range messages {
		// No receiver is the first of all senders.
		index, delivery := (step+int(active.self.Slot)+int(active.self.Group))%len(messages), Delivery{Placement: active.Placement, Run: active.id, Phase: phase}
		if receiver := active.servers[index]; messages[index] != nil && receiver == active.self {
			errs[index] = h.receiveFragment(receiver, &delivery, messages[index])
		} else if messages[index] != nil {
			sends.Go(func() {
				errs[index] = active.pacer.SendFragments(ctx, receiver, messages[index], func(offset int, fragment []byte) transport.Message {
					delivery.Offset = offset
					return DeliverEndpoint.NewMessage(&delivery, fragment)
				})
			})
		}
	}
	sends.Wait()
	for index, err := range errs {
		if err != nil {
			unreached.Add(index)
		}
	}
	return unreached
}

var emptyHeader = codec.Marshal(struct{}{})

func (h *Holder) handleDelivery(_ context.Context, request *transport.Request) (transport.Response, error) {
	defer clear(request.Body)
	delivery, err := DeliverEndpoint.DecodeRequest(request.Header)
	if err = cmp.Or(request.Peer.RequireServer(), err); err == nil {
		err = h.receiveFragment(request.Peer.Server, delivery, request.Body)
	}
	return transport.Response{Header: emptyHeader}, err
}

func (h *Holder) receiveFragment(sender topology.ServerID, delivery *Delivery, body []byte) error {
	active, err := h.findRun(delivery.Placement)
	if err != nil {
		return err
	}
	active.Lock()
	defer active.Unlock()
	return active.receiveFragment(sender, delivery, body)
}
