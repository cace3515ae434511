package catalogclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/backlog"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
	"github.com/tinmoor/coset/internal/wait"
)

const (
	// hedgeDelay is the least time that a call waits for an attempt before it also tries another server.
	hedgeDelay = 150 * time.Millisecond
	// attemptTimeout ends an attempt, so that its server can be tried again.
	attemptTimeout = 10 * time.Second
	// backgroundRefreshTimeout bounds a fetch of the map that has no caller's context. After one that has timed out, the next gets
	// extendedRefreshTimeout, because slow voters would otherwise answer only requests that have been cancelled.
	backgroundRefreshTimeout = 3 * time.Second
	extendedRefreshTimeout   = attemptTimeout
	// maxRetryDelay bounds the backoff between two rounds over the servers.
	maxRetryDelay = 350 * time.Millisecond
	// suspectTimeout is how long a server may leave calls unanswered before others are preferred.
	suspectTimeout = 100 * time.Millisecond
	// fallbackServerCount is the number of random servers that each round asks for the map after the voters.
	fallbackServerCount = 4
	// lineageSearchDelay is how long a call fails to connect to the voters before it asks other servers for newer ones.
	lineageSearchDelay = 500 * time.Millisecond
	// leaderCheckInterval is the number of rounds in which a call asks the other voters once, while the leader is overloaded.
	leaderCheckInterval = 4
	// searchRoundCount is the number of failed rounds, longer than an election, after which a call stops
	// accepting the old voters' word that the map is current. They may have missed a restore.
	searchRoundCount = 12
)

// errRepeatAttempt is the result with which call.checkReply sends the request to the same server again at once.
var errRepeatAttempt = errors.New("the leader asked for another attempt")

// route says which servers can execute a request.
type route int

const (
	toLeader route = iota
	toAnyVoter
	toAnyServer
)

// call is one idempotent request, sent to one server after another until one executes it. It does not
// wait for a silent server: after hedgeDelay it tries the next, and takes whichever answers first.
type call[Request, Value any] struct {
	client   *Client
	endpoint transport.Endpoint[Request, catalog.Reply[Value]]
	request  *Request
	route    route
	// checkReply, if set, may reject an executed request. The call then tries again.
	checkReply func(topology.ServerID, *catalog.Reply[Value]) error
	// isStoredResult, if set, reports whether a value is the outcome of every attempt of a mutation. Any other value or
	// refusal is that of one attempt, so the call then waits for the others that it has sent.
	isStoredResult func(*Value) bool
	// isFinalError, if set, reports whether the error of an attempt ends the call, although it is no answer.
	isFinalError func(error) bool
	// query, if set, collects the answers of several voters, and the call ends when it has decided.
	query *confirmedQuery[Value]
	// executors holds the server that answered each earlier run of this call. A further run asks another one.
	executors []topology.ServerID

	candidates []topology.ServerID // the servers that this round has not tried; any that are set before run go first
	pending    []topology.ServerID // the servers with an attempt in flight
	results    chan attemptResult[Value]
	roundCount int
	// dialContext ends the attempts that have not sent their request yet.
	dialContext context.Context
	pacer       attemptPacer
	// isAmbiguous is set once an attempt has failed in a way that does not exclude its execution.
	isAmbiguous bool
	lastErr     error
	// blockedErr is the last refusal by a blocked bucket, or the leader's last reason for an unknown outcome. It explains a timeout better than lastErr.
	blockedErr error
	// leaderRefusal is the last refusal for overload of a call to the leader. The answers of followers would hide it in lastErr.
	leaderRefusal error
	// refusingLeader is the leader whose last answer was such a refusal, or nil. isLeaderConfirmed is set if another voter has
	// named it in the last round that asked them. The call then only has to wait, however long the refusals last.
	refusingLeader    *topology.ServerID
	isLeaderConfirmed bool
	// rejecters are the servers with which the TLS handshake failed on a certificate or on the protocol version.
	rejecters []topology.ServerID
	// hasReply is set once a server has accepted the certificate.
	hasReply bool
	// refresh is the fetch of the map that the last round started, or nil.
	refresh *mapRefresh
}

type attemptResult[Value any] struct {
	server topology.ServerID
	reply  *catalog.Reply[Value]
	err    error
	// duration includes the dial.
	duration time.Duration
}

// isAnswer reports whether the server has executed or refused the request.
func (r attemptResult[Value]) isAnswer() bool {
	if r.err != nil {
		return (isRefusal(r.err) || catalog.IsPermanentBlockError(r.err)) && !errors.Is(r.err, transport.ErrNotSent)
	}
	return r.reply.Value != nil
}

func newCall[Request, Value any](client *Client, endpoint transport.Endpoint[Request, catalog.Reply[Value]], request *Request, route route) *call[Request, Value] {
	return &call[Request, Value]{client: client, endpoint: endpoint, request: request, route: route, results: make(chan attemptResult[Value])}
}

// run returns when no attempt is in flight any more, so isAmbiguous is then final.
func (c *call[Request, Value]) run(ctx context.Context) (*catalog.Reply[Value], error) {
	if err := c.waitForPermit(ctx); err != nil {
		return nil, addContextError(ctx, err)
	}
	ctx, cancel := context.WithCancel(ctx)
	dialContext, cancelDials := context.WithCancel(ctx)
	c.dialContext = dialContext
	reply, err := c.runAttempts(ctx)
	cancelDials()
	if c.isStoredResult != nil && (err != nil || !c.isStoredResult(reply.Value)) {
		for len(c.pending) > 0 && !c.isAmbiguous {
			c.waitForAttempt()
		}
	}
	cancel()
	for len(c.pending) > 0 {
		c.waitForAttempt()
	}
	return reply, err
}

// runAttempts returns the first final result. Other attempts may still be in flight.
func (c *call[Request, Value]) runAttempts(ctx context.Context) (*catalog.Reply[Value], error) {
	timer := time.NewTimer(hedgeDelay)
	defer timer.Stop()
	var backoff wait.Backoff
	var searchDone <-chan struct{}
	startTime, initialVoters := time.Now(), c.client.getVoters()
	c.pacer = attemptPacer{silenceStart: time.Now()}
	c.candidates = slices.Concat(c.candidates, c.client.listCandidates(c.route))
	for startCount := c.countMissingAttempts(); ctx.Err() == nil; {
		isRoundOver := startCount > 0 && !c.startAttempt(ctx)
		for startCount > 1 && c.startAttempt(ctx) {
			startCount--
		}
		startCount = 1
		if isRoundOver {
			timer.Reset(max(backoff.GetNextDelay(maxRetryDelay), c.pacer.getMinDelay()))
		} else {
			timer.Reset(max(c.getHedgeDelay(), c.pacer.getMinDelay()))
		}
		select {
		case result := <-c.results:
			if isFinal, err := c.handleResult(result); isFinal && !c.isVoterAtFault(ctx, err) {
				c.executors = append(c.executors, result.server)
				return result.reply, err
			}
			if backlog.IsRefusal(result.err) && len(c.pending) == 0 {
				_ = c.waitForPermit(ctx) // It fails only when ctx ends, which ends the loop.
			}
			if c.confirmsRefusingLeader(result) {
				c.isLeaderConfirmed = true
				c.candidates = nil
			} else if !c.pacer.recordResult(result.err, result.duration) {
				if !c.isLeaderConfirmed || len(c.candidates) > 0 { // Otherwise the end of the round has the same delay.
					startCount = 0
				}
			} else if c.query != nil && result.isAnswer() {
				startCount = c.countMissingAttempts()
			}
		case <-searchDone:
			searchDone = nil
			if voters := c.client.getVoters(); !slices.Equal(voters, initialVoters) {
				initialVoters = voters
				c.candidates = c.client.listCandidates(c.route)
				c.pacer = attemptPacer{silenceStart: time.Now()}
			}
		case <-timer.C:
			if searchDone == nil && time.Since(startTime) >= lineageSearchDelay && c.isWithoutConnection() {
				searchDone = c.client.startLineageSearch()
			}
			if isRoundOver {
				// The refresh also asks servers that are no voters, so it detects a rejected certificate while the voters are down.
				if err := c.refresh.getError(); !c.hasReply && errors.Is(err, errcode.ErrPermission) {
					return nil, err
				}
				c.startRound()
			}
		case <-ctx.Done():
		}
	}
	return nil, addContextError(ctx, cmp.Or(c.blockedErr, newUnreachableError(cmp.Or(c.leaderRefusal, c.lastErr))))
}

// confirmsRefusingLeader reports whether result is that of another voter, which names refusingLeader.
func (c *call[Request, Value]) confirmsRefusingLeader(result attemptResult[Value]) bool {
	if c.refusingLeader == nil || result.err != nil || result.reply.Value != nil || result.reply.Leader == nil {
		return false
	}
	return *result.reply.Leader == *c.refusingLeader && result.server != *c.refusingLeader
}

// isLeaderCheckRound reports whether this round also asks the other voters, although the leader is overloaded.
func (c *call[Request, Value]) isLeaderCheckRound() bool {
	return c.roundCount%leaderCheckInterval == leaderCheckInterval-1
}

// isWithoutConnection reports whether the call has got no reply, and all of its attempts still wait for their dial.
func (c *call[Request, Value]) isWithoutConnection() bool {
	isConnected := func(server topology.ServerID) bool { return c.client.transport.GetLoad(server).IsConnected }
	return !c.hasReply && len(c.pending) > 0 && !slices.ContainsFunc(c.pending, isConnected)
}

// countMissingAttempts returns the number of attempts to start at once.
func (c *call[Request, Value]) countMissingAttempts() int {
	if c.query == nil {
		return 1
	}
	return c.query.countNeededAnswers() - len(c.pending)
}

// startRound also looks for a newer map, because the voters may have been replaced since the last.
func (c *call[Request, Value]) startRound() {
	c.roundCount++
	switch {
	case c.route == toAnyServer || c.isLeaderConfirmed:
	case c.roundCount >= searchRoundCount:
		c.refresh = c.client.startRefresh(c.client.getMapVersion() + 1)
	case c.client.leader.Load() == nil:
		c.refresh = c.client.startRefresh(0)
	}
	if c.isLeaderCheckRound() {
		c.isLeaderConfirmed = false
	}
	c.candidates = c.client.listCandidates(c.route)
	// Too few voters may be up to confirm a rejection. After any reply, the rejecters are at fault, as with a wrong clock.
	if c.route == toAnyServer && !c.hasReply {
		for range c.rejecters {
			c.candidates = append(c.candidates, c.client.drawServer(rand.Uint64()))
		}
	}
}

// startAttempt sends the request to the next candidate, and reports whether there was one.
func (c *call[Request, Value]) startAttempt(ctx context.Context) bool {
	c.candidates = slices.DeleteFunc(c.candidates, func(server topology.ServerID) bool {
		return slices.Contains(c.pending, server) || slices.Contains(c.executors, server)
	})
	if len(c.candidates) == 0 {
		return false
	}
	index := 0
	if leader := c.client.leader.Load(); leader != nil && c.route == toLeader {
		index = max(0, slices.Index(c.candidates, *leader))
	}
	server := c.candidates[index]
	c.candidates = slices.DeleteFunc(c.candidates, func(candidate topology.ServerID) bool { return candidate == server })
	c.pending = append(c.pending, server)
	request := c.request
	go func() {
		ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
		defer cancel()
		dialContext, cancelDial := context.WithTimeout(c.dialContext, attemptTimeout)
		defer cancelDial()
		startTime := time.Now()
		reply, err := c.sendRequest(ctx, dialContext, server, request)
		if err == nil && reply.Value != nil {
			c.client.latencies.addSample(c.endpoint.Method, time.Since(startTime))
		}
		c.results <- attemptResult[Value]{server, reply, err, time.Since(startTime)}
	}()
	return true
}

// sendRequest connects first, so that an attempt that ends during the dial is known not to have been sent.
func (c *call[Request, Value]) sendRequest(ctx, dialContext context.Context, server topology.ServerID, request *Request) (*catalog.Reply[Value], error) {
	if err := cmp.Or(c.client.transport.Connect(dialContext, server, c.endpoint.Priority), dialContext.Err()); err != nil {
		return nil, fmt.Errorf("%w: %w", transport.ErrNotSent, err)
	}
	var body []byte
	if c.route != toAnyServer { // A request for the map has the whole lineage, and gets a newer one from any server.
		body = c.client.encodeRequestBody(ctx)
	}
	response, err := c.client.transport.Call(ctx, server, c.endpoint.NewMessage(request, body))
	c.client.gate.RecordResponse(server, response, err)
	if err != nil {
		return nil, err
	}
	response.Body.Release()
	return c.endpoint.DecodeResponse(response.Header)
}

// handleResult reports whether result ends the call, and with which error.
func (c *call[Request, Value]) handleResult(result attemptResult[Value]) (isFinal bool, err error) {
	c.finishAttempt(result)
	if c.refusingLeader != nil && *c.refusingLeader == result.server && errcode.GetCode(result.err) != errcode.Overloaded {
		c.refusingLeader = nil
		c.isLeaderConfirmed = false
	}
	if result.err != nil {
		if result.isAnswer() && c.query != nil {
			return c.addAnswer(result)
		} else if result.isAnswer() || c.isFinalError != nil && c.isFinalError(result.err) {
			return true, result.err
		}
		if leader := c.client.leader.Load(); leader != nil && *leader == result.server {
			if errcode.GetCode(result.err) != errcode.Overloaded {
				c.client.leader.CompareAndSwap(leader, nil)
			} else if c.route == toLeader {
				c.refusingLeader = leader
				if !c.isLeaderCheckRound() {
					c.candidates = nil // The other voters would only name the same leader.
				}
			}
		}
		if c.lastErr = result.err; catalog.IsBlockedBucketError(result.err) ||
			errcode.GetCode(result.err) == errcode.OutcomeUnknown && !errors.Is(result.err, transport.ErrInterrupted) {
			c.blockedErr = result.err
		}
		if c.route == toLeader && errcode.GetCode(result.err) == errcode.Overloaded {
			c.leaderRefusal = result.err
		}
		// One server's certificate may be bad. If as many servers as a quorum reject the handshake, the client's is.
		isRejected := errcode.GetCode(result.err) == errcode.Permission
		if isRejected && !slices.Contains(c.rejecters, result.server) {
			c.rejecters = append(c.rejecters, result.server)
		}
		return len(c.rejecters) > len(c.client.credentials.GetConfig().InitialVoters)/2, result.err
	}
	reply := result.reply
	c.hasReply = true
	if c.route != toAnyServer {
		c.client.observeMapVersion(reply.MapVersion)
	}
	c.observeLeader(reply.Leader)
	if reply.Value == nil {
		c.lastErr = errcode.New(errcode.NotLeader, "%s cannot serve the request now", result.server)
		return false, nil
	}
	if c.checkReply != nil {
		if c.lastErr = c.checkReply(result.server, reply); c.lastErr != nil {
			if errors.Is(c.lastErr, errRepeatAttempt) {
				c.candidates = slices.Insert(c.candidates, 0, result.server)
			} else if c.route == toLeader {
				c.candidates = nil
			}
			return false, nil
		}
	}
	if c.query != nil {
		return c.addAnswer(result)
	}
	return true, nil
}

// isVoterAtFault reports whether err is about the certificate of a voter although this client trusts another server. Voters
// that have lost their disks present their installed certificates, whose CA may be retired.
func (c *call[Request, Value]) isVoterAtFault(ctx context.Context, err error) bool {
	if !errors.Is(err, transport.ErrUnknownAuthority) || c.client.credentials.GetSelf().IsServer() {
		return false
	}
	servers := c.client.credentials.GetConfig().ListServers()
	if c.hasReply || len(c.client.GetLineage().AskServers(ctx, c.client.transport, servers, 1)) > 0 {
		c.hasReply, c.rejecters = true, nil
	}
	return c.hasReply
}

// addAnswer puts the confirmed value into the reply of result.
func (c *call[Request, Value]) addAnswer(result attemptResult[Value]) (isFinal bool, err error) {
	answer := voterAnswer[Value]{voter: result.server, refusal: result.err}
	if result.err == nil {
		answer.value = result.reply.Value
	}
	value, err := c.query.addAnswer(answer, c.client.getVoters())
	if value != nil && result.err == nil {
		result.reply.Value = value
		return true, nil
	}
	c.lastErr = errors.New("no two voters gave the same answer")
	return err != nil, err
}

func (c *call[Request, Value]) observeLeader(leader *topology.ServerID) {
	if c.client.storeLeader(leader) && c.route == toLeader && slices.Contains(c.pending, *leader) {
		// The other voters would only name the same leader.
		c.candidates = c.candidates[:0]
	}
}

// storeLeader keeps the hint in a reply, and reports whether it names a voter.
func (c *Client) storeLeader(leader *topology.ServerID) bool {
	isVoter := leader != nil && slices.Contains(c.getVoters(), *leader)
	if known := c.leader.Load(); isVoter && (known == nil || *known != *leader) {
		c.leader.Store(leader)
	}
	return isVoter
}

func (c *call[Request, Value]) finishAttempt(result attemptResult[Value]) {
	c.pending = slices.DeleteFunc(c.pending, func(server topology.ServerID) bool { return server == result.server })
	if result.err != nil && !excludesExecution(result.err) {
		c.isAmbiguous = true
	}
}

// excludesExecution reports whether an attempt that has failed with err was not sent, or was refused by its server.
func excludesExecution(err error) bool {
	return errors.Is(err, transport.ErrNotSent) || !errors.Is(err, transport.ErrInterrupted) && (isRefusal(err) || errcode.GetCode(err) == errcode.Overloaded)
}

// waitForAttempt receives the result of an attempt that was in flight when the call got its final result.
func (c *call[Request, Value]) waitForAttempt() {
	result := <-c.results
	c.finishAttempt(result)
	if result.err == nil && result.reply.Value != nil && (c.isStoredResult == nil || c.isStoredResult(result.reply.Value)) {
		c.isAmbiguous = true
	}
}

// isRefusal reports whether err is a handler's answer that every other server would repeat.
func isRefusal(err error) bool {
	switch errcode.GetCode(err) {
	case errcode.NotFound, errcode.BucketNotFound, errcode.UploadNotFound, errcode.Permission, errcode.WriteOnce, errcode.Locked, errcode.Invalid:
		return true
	default:
		return false
	}
}

// listVoters returns the voters, the most promising first.
func (c *Client) listVoters() []topology.ServerID {
	voters := c.getVoters()
	preferred := make([]topology.ServerID, 0, len(voters))
	var suspects []topology.ServerID
	for index := range voters {
		voter := voters[(index+c.voterOffset)%len(voters)]
		if c.isSuspect(voter, c.transport.GetLoad(voter)) {
			suspects = append(suspects, voter)
		} else {
			preferred = append(preferred, voter)
		}
	}
	return append(preferred, suspects...)
}

func (c *Client) isSuspect(voter topology.ServerID, load transport.Load) bool {
	if refusal := c.versionRefusal.Load(); refusal != nil && refusal.voter == voter && time.Since(refusal.time) < refusalLifetime {
		return true
	}
	clusterMap := c.GetCachedMap()
	return load.IsDown || load.UnresponsiveDuration > suspectTimeout || clusterMap != nil && !clusterMap.GetServer(voter).Up
}

func (c *Client) listCandidates(route route) []topology.ServerID {
	var candidates []topology.ServerID
	if route == toAnyVoter {
		candidates = c.moveLeaderToEnd(c.listVoters())
	} else {
		candidates = c.listVotersNearestFirst()
	}
	if route == toAnyServer {
		for _, server := range c.drawFallbackServers() {
			if !slices.Contains(candidates, server) {
				candidates = append(candidates, server)
			}
		}
	}
	return candidates
}

// drawFallbackServers replaces one of its servers each second, so that an outage does not connect every server to every other.
func (c *Client) drawFallbackServers() (servers []topology.ServerID) {
	for index := range uint64(fallbackServerCount) {
		servers = append(servers, c.drawServer(uint64(time.Since(c.createdAt)/time.Second)+index))
	}
	return servers
}

// drawServer returns a pseudorandom server that depends only on the client, the configuration and seed.
func (c *Client) drawServer(seed uint64) topology.ServerID {
	random, groups := rand.New(rand.NewPCG(uint64(c.voterOffset), seed)), c.credentials.GetConfig().Groups
	group := groups[random.IntN(len(groups))]
	return topology.ServerID{Group: group.ID, Slot: uint8(random.IntN(len(group.Addresses)))}
}

func newUnreachableError(cause error) error {
	return errcode.New(errcode.Unavailable, "the catalog did not answer (%v); check that most of its voters are running and reachable",
		cmp.Or(cause, errors.New("no reply")))
}

func addContextError(ctx context.Context, err error) error {
	if cause := context.Cause(ctx); cause != nil && !errors.Is(err, cause) {
		return errcode.New(errcode.Unavailable, "%v: %w", err, cause)
	}
	return err
}
