package transport

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"sync"

	"github.com/tinmoor/coset/internal/errcode"
)

const (
	// MaxBatchedBodySize is the largest body of a request that a BatchHandler receives.
	MaxBatchedBodySize = 32 << 10
	// maxBatchCount is the largest number of requests in one call of a BatchHandler.
	maxBatchCount = 1024
	// maxInlineSize is the size of the inline responses to one read from the socket, after which requests
	// that are not Interactive skip Handlers.Inline. It bounds the delay of the requests behind them.
	maxInlineSize = 700 << 10
	// handlerFrameSize makes a handler's stack grow to 16 KiB in one step.
	handlerFrameSize = 10 << 10
)

// ErrWouldBlock is the result with which an inline or batch handler passes a request on to Handlers.Blocking.
var ErrWouldBlock = errors.New("handler would block")

// Handler serves one request. The transport has authenticated request.Peer; the handler must authorize it.
// ctx is cancelled when the caller cancels or disconnects, and must not outlive the handler. The transport
// releases the response's Body. The caller receives the code and the text of an error.
type Handler func(ctx context.Context, request *Request) (Response, error)

// Result is what a Handler would return.
type Result struct {
	Response Response
	Err      error
}

// BatchHandler serves requests from any connections and sets the result with the same index. The next call
// gets the requests that arrived meanwhile. Callers cannot cancel it.
type BatchHandler func(requests []*Request, results []Result)

// Handlers serves one method. Inline and Batch are optional: they save the thread wake-ups of a goroutine
// per request, which cost more than a small request itself.
type Handlers struct {
	// Inline runs first, on the connection's read loop, and must not block. Without Blocking, it sees all
	// messages of one connection and priority, in the order in which they were sent.
	Inline Handler
	// Batch receives the Interactive requests with a body of at most MaxBatchedBodySize.
	Batch BatchHandler
	// Blocking receives the remaining requests, each in its own goroutine.
	Blocking Handler
}

// route is a registered method.
type route struct {
	Handlers

	// mutex guards the requests that wait for Batch.
	mutex     sync.Mutex
	queued    []*Request
	isRunning bool
}

var unknownRoute = &route{Handlers: Handlers{Inline: func(_ context.Context, request *Request) (Response, error) {
	return Response{}, errcode.New(errcode.Unavailable, "server does not serve method %#x", request.frame.method)
}}}

// Handle registers handler as the Blocking handler of method.
func (s *Server) Handle(method Method, handler Handler) {
	s.Register(method, Handlers{Blocking: handler})
}

// HandleInline registers handler as the Inline handler of method.
func (s *Server) HandleInline(method Method, handler Handler) {
	s.Register(method, Handlers{Inline: handler})
}

// Register sets the handlers of method. It panics if method already has some.
func (s *Server) Register(method Method, handlers Handlers) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	routes := maps.Clone(*s.routes.Load())
	if _, exists := routes[method]; exists {
		panic(fmt.Sprintf("transport: method %#x is registered twice", method))
	}
	routes[method] = &route{Handlers: handlers}
	s.routes.Store(&routes)
}

// dispatchRequest runs on the read loop. It leaves replies and batches to finishDispatch.
func (c *serverConnection) dispatchRequest(request *Request) {
	route, isKnown := (*c.server.routes.Load())[request.frame.method]
	if !isKnown {
		route = unknownRoute
	}
	result := Result{Err: c.checkPeer()}
	if result.Err == nil {
		if c.holdForOriginCheck(route, request) {
			return
		}
		result.Err = ErrWouldBlock
		if route.Inline != nil && (route.Blocking == nil || request.Priority == Interactive || c.inlineSize < maxInlineSize) {
			result.Response, result.Err = route.Inline(c.ctx, request)
		}
	}
	switch {
	case !errors.Is(result.Err, ErrWouldBlock) || route.Blocking == nil:
		size := len(result.Response.Body.GetBytes())
		c.queueReply(request, result)
		c.hasInlineReplies, c.inlineSize = true, c.inlineSize+size
		if size > chunkSize {
			c.flushWithoutBlocking()
		}
	case route.Batch != nil && request.Priority == Interactive && len(request.Body) <= MaxBatchedBodySize:
		if route.enqueue(request) {
			c.claimedRoutes = append(c.claimedRoutes, route)
		}
	default:
		c.startHandler(route.Blocking, request)
	}
}

// finishDispatch runs on the read loop when it has consumed all received bytes, so that the requests
// of one read share a batch and their replies share a write.
func (c *serverConnection) finishDispatch() {
	for _, route := range c.claimedRoutes {
		c.server.running.Go(route.runBatches)
	}
	c.claimedRoutes, c.inlineSize = c.claimedRoutes[:0], 0
	if c.socket.isProgressDue(&c.receiver) {
		c.sender.enqueueControl(frameHeader{kind: kindProgress})
		c.hasInlineReplies = true
	}
	if c.hasInlineReplies {
		c.hasInlineReplies = false
		c.flushWithoutBlocking()
	}
}

// enqueue reports whether the caller must start runBatches.
func (r *route) enqueue(request *Request) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.queued = append(r.queued, request)
	wasRunning := r.isRunning
	r.isRunning = true
	return !wasRunning
}

func (r *route) takeBatch() []*Request {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	requests := r.queued[:min(len(r.queued), maxBatchCount)]
	r.queued = slices.Clone(r.queued[len(requests):])
	r.isRunning = len(requests) > 0
	return requests
}

func (r *route) runBatches() {
	growStack()
	for requests := r.takeBatch(); len(requests) > 0; requests = r.takeBatch() {
		results := make([]Result, len(requests))
		r.Batch(requests, results)
		for index, request := range requests {
			if errors.Is(results[index].Err, ErrWouldBlock) {
				request.connection.startHandler(r.Blocking, request)
			} else {
				request.connection.queueReply(request, results[index])
			}
		}
		for _, request := range requests {
			request.connection.flushWithoutBlocking()
		}
	}
}

func (c *serverConnection) startHandler(handler Handler, request *Request) {
	var ctx context.Context
	ctx, request.cancel = context.WithCancel(c.ctx)
	c.mutex.Lock()
	c.requests[request.frame.callID] = request
	c.mutex.Unlock()
	c.server.running.Go(func() { c.runHandler(ctx, handler, request) })
}

func (c *serverConnection) runHandler(ctx context.Context, handler Handler, request *Request) {
	growStack()
	response, err := handler(ctx, request)
	isCancelled := c.takeRequest(request.frame.callID) == nil
	request.cancel()
	if isCancelled {
		response.Body.Release()
		request.releasePayload()
		return
	}
	hasOtherRequests := c.requestMemory.Load() > request.reservedSize
	if c.queueReply(request, Result{response, err}); c.sender.claimFlush() {
		if hasOtherRequests {
			// The handlers that are about to finish join this write.
			runtime.Gosched()
		}
		c.flush()
	}
}

// growStack makes a new goroutine's stack grow while it is empty, which is cheaper than the two or three
// copies that a handler would cause.
//
//go:noinline
func growStack() {
	var frame [handlerFrameSize]byte
	keepFrame(&frame)
}

//go:noinline
func keepFrame(*[handlerFrameSize]byte) {}

// queueReply queues a handler's result. The caller must then see to a flush.
func (c *serverConnection) queueReply(request *Request, result Result) {
	if request.frame.kind == kindOneWay {
		result.Response.Body.Release()
		request.releasePayload()
		return
	}
	request.prepareReply(result.Response, result.Err)
	c.sender.enqueue(&request.reply)
}
