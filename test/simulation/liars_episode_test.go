package simulation

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/tinmoor/coset/internal/consensus"
	"github.com/tinmoor/coset/internal/server"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

// Raft's messages and snapshots are outside the threat model.
const (
	raftMethod     = transport.ConsensusMethods
	snapshotMethod = transport.ConsensusMethods + 3
)

// coalition is up to three production servers whose requests and responses are changed. It stays within the threat model:
// a liar is honest while it leads the catalog, and only the first that is a member of the catalog lies as one.
type coalition struct {
	*simulation
	servers []topology.ServerID
	lies    []lie
	// percent is the part of the messages that are changed.
	percent int
	// attached holds the processes whose handlers are wrapped.
	attached map[*server.Server]bool
	// hasLostGroup is set once a whole group has been destroyed.
	hasLostGroup bool

	// lieMutex guards the fields below.
	lieMutex  sync.Mutex
	isActive  bool
	lieRandom *rand.Rand
	// members holds the liars that have been members of the catalog, in order.
	members []topology.ServerID
	knowledge
}

// runLiars lets a coalition lie while servers restart and are repaired. It may deny service, but must not break safety. The liars
// then restart as honest servers, and nothing that they have said may keep the cluster from recovering.
func (s *simulation) runLiars() {
	keys := *s.workload.archiveKeys.Load()
	tracked := s.trackSegments(keys[len(keys)-1])
	c := &coalition{
		simulation: s, percent: drawElement(s.random, []int{10, 50, 100, 100}), attached: map[*server.Server]bool{}, isActive: true,
		lieRandom: rand.New(rand.NewPCG(s.random.Uint64(), 0)), knowledge: newKnowledge(tracked),
	}
	c.drawLiars()
	names := drawSubset(s.random, slices.Sorted(maps.Keys(lies)), 1+s.random.IntN(3))
	for _, name := range names {
		c.lies = append(c.lies, lies[name])
	}
	s.recordStep("let %v lie in %d%% of their messages: %v", c.servers, c.percent, names)
	s.liars.Store(&c.servers)
	s.hasHadLiars.Store(true)
	for range 3 {
		c.lieFor(drawDuration(s.random, 3*time.Second, 20*time.Second), tracked)
		c.injectFault()
	}
	c.lieFor(s.config.Timing.SweepInterval, tracked)
	s.readWithNewClients()

	c.lieMutex.Lock()
	c.isActive = false
	c.lieMutex.Unlock()
	s.stopServers(c.servers)
	s.endTransientFaults()
	s.replaceDestroyedServers()
	s.requireRecovery()
	s.requireRightShares(recoveryTimeout, tracked...)
	s.liars.Store(nil)
}

func (s *simulation) hasLiars() bool { return s.liars.Load() != nil }

// isLiar reports whether nothing is promised about the shares of id.
func (s *simulation) isLiar(id topology.ServerID) bool {
	liars := s.liars.Load()
	return liars != nil && slices.Contains(*liars, id)
}

func (c *coalition) drawLiars() {
	voters := c.countVoters().listServers()
	if c.drawChance(60) {
		c.servers = drawSubset(c.random, excludeServers(voters, c.listLeader()), 1)
	}
	for count := 1 + c.random.IntN(maxLiarCount); len(c.servers) < count; {
		candidates := drawElement(c.random, [][]topology.ServerID{c.listCoordinator(c.drawGroup()), c.config.ListServers()})
		c.servers = append(c.servers, drawSubset(c.random, excludeServers(candidates, voters, c.servers), 1)...)
	}
}

// injectFault makes the honest servers ask about their shares, repair them, or change the catalog's leader or voters.
func (c *coalition) injectFault() {
	switch c.random.IntN(5) {
	case 0, 1:
		// Keys are overwritten meanwhile, so these servers return with dead shares.
		servers := excludeServers(c.drawToleratedSet(), c.servers)
		c.stopServers(servers)
		c.lieFor(drawDuration(c.random, time.Second, 2*c.config.Timing.Retention), nil)
		c.startServers(servers)
	case 2:
		// Liars count as lost, so a whole group may be lost only once, and only beside two of them.
		servers := drawSubset(c.random, c.config.ListServers(), 1)
		if len(c.servers) <= maxLyingHolderCount && !c.hasLostGroup {
			servers, c.hasLostGroup = c.drawGroupServers(), true
		}
		c.planLoss(func(plan *lossPlan) {
			if plan.tryAdd(c.servers...) {
				plan.addEach(servers)
			}
			maps.DeleteFunc(plan.lost, func(id topology.ServerID, _ bool) bool { return slices.Contains(c.servers, id) })
		}, c.destroyServers)
		c.replaceDestroyedServers()
	case 3:
		c.startScrub()
	default:
		c.writeArchive(2)
	}
}

// lieFor also checks the honest servers' maps, and their shares of tracked.
func (c *coalition) lieFor(duration time.Duration, tracked []*trackedSegment) {
	for deadline := time.Now().Add(duration); time.Now().Before(deadline); time.Sleep(time.Second) {
		for _, id := range c.config.ListServers() {
			running := c.GetServer(id)
			if running == nil {
				continue
			}
			if !c.attached[running] {
				c.attached[running] = true
				running.TransportServer.WrapHandlers(func(method transport.Method, handler transport.Handler) transport.Handler {
					return c.wrapHandler(id, method, handler)
				})
			}
			if cached := running.Catalog.GetCachedMap(); cached != nil && cached.Version >= forgedMapVersion && !slices.Contains(c.servers, id) {
				c.reportViolation(safety, "%s has accepted a forged map", id)
			}
		}
		for _, segment := range tracked {
			c.checkNoVerifiedWrongShare(segment, c.servers)
		}
		c.stopAfterViolation()
	}
}

// wrapHandler changes the responses of a liar, and the requests that receiver gets from a liar. The administrator, through
// whom the simulation lists the segments, gets true answers.
func (c *coalition) wrapHandler(receiver topology.ServerID, method transport.Method, handler transport.Handler) transport.Handler {
	if method == raftMethod || method == snapshotMethod {
		return handler
	}
	return func(ctx context.Context, request *transport.Request) (transport.Response, error) {
		if request.Peer.IsServer() {
			sent := &message{method: method, sender: request.Peer.Server, header: request.Header, body: request.Body}
			c.changeMessage(sent)
			request.Header = sent.header
		}
		response, err := handler(ctx, request)
		if errors.Is(err, transport.ErrWouldBlock) || request.Peer.Name == c.Administrator.Name {
			return response, err
		}
		sent := &message{method: method, sender: receiver, request: request.Header, header: response.Header, body: response.Body.GetBytes(), err: err}
		c.changeMessage(sent)
		response.Header = sent.header
		return response, sent.err
	}
}

// changeMessage applies the lies to sent if its sender lies now. The coalition learns from every message.
func (c *coalition) changeMessage(sent *message) {
	var status consensus.Status
	running := c.GetServer(sent.sender)
	isLiar := running != nil && slices.Contains(c.servers, sent.sender)
	if isLiar {
		status = running.CatalogService.GetConsensusStatus()
	}
	c.lieMutex.Lock()
	defer c.lieMutex.Unlock()
	if !c.isActive {
		return
	}
	c.learnFromMessage(sent, isLiar)
	if status.Member != 0 && !slices.Contains(c.members, sent.sender) {
		c.members = append(c.members, sent.sender)
	}
	if !isLiar || status.IsLeader || slices.Index(c.members, sent.sender) > 0 || c.lieRandom.IntN(100) >= c.percent {
		return
	}
	for _, lie := range c.lies {
		lie(c, sent)
	}
}
