package catalogclient

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

// agreeingVoterCount is the number of voters that must give an answer, so that no single server can forge it.
const agreeingVoterCount = 2

// confirmedQuery collects the answers of distinct voters to one request. Each answer is linearizable if its voter is honest,
// so whatever two answers have in common was true at some time during the query.
type confirmedQuery[Value any] struct {
	// decide gets one value of each of at least two voters. It returns nil if they do not agree.
	decide  func(values []*Value) *Value
	answers []voterAnswer[Value]
	// spareCount is the number of further voters that are asked at once.
	spareCount int
}

// voterAnswer is a value or a refusal.
type voterAnswer[Value any] struct {
	voter   topology.ServerID
	value   *Value
	refusal error
}

// queryVoters sends request to two voters at once, and to more while they are silent or disagree. It returns the first
// result of decide that is not nil, or a refusal that two voters have given.
func queryVoters[Request, Value any](ctx context.Context, client *Client, endpoint transport.Endpoint[Request, catalog.Reply[Value]], request *Request,
	decide func(values []*Value) *Value,
) (*Value, error) {
	query := &confirmedQuery[Value]{decide: decide}
	// While the state changes between any two answers, waiting for them before asking a third voter doubles each query's latency.
	if _, wasDisputed := client.disputedMethods.Load(endpoint.Method); wasDisputed {
		query.spareCount = 1
	}
	value, err := runQuery(ctx, client, endpoint, request, query)
	if len(query.answers) > agreeingVoterCount {
		client.disputedMethods.Store(endpoint.Method, nil)
	} else if query.spareCount > 0 {
		client.disputedMethods.Delete(endpoint.Method)
	}
	return value, err
}

// preferredVotersKey holds the servers that a query asks first. A former voter costs a round trip, and a new one costs a dial.
type preferredVotersKey struct{}

// runQuery does not ask the voters whose answers query already has. The caller has waited for those, so it asks the nearest other first.
func runQuery[Request, Value any](ctx context.Context, client *Client, endpoint transport.Endpoint[Request, catalog.Reply[Value]], request *Request,
	query *confirmedQuery[Value],
) (*Value, error) {
	call := newCall(client, endpoint, request, toAnyVoter)
	call.query = query
	for _, answer := range query.answers {
		call.executors = append(call.executors, answer.voter)
	}
	if len(call.executors) > 0 {
		call.candidates = client.findNearestVoter(call.executors)
	} else if preferred, _ := ctx.Value(preferredVotersKey{}).([]topology.ServerID); preferred != nil {
		call.candidates = slices.DeleteFunc(client.listCandidates(toAnyVoter), func(voter topology.ServerID) bool { return !slices.Contains(preferred, voter) })
	}
	return fetchValue(client.startQuery(ctx), call)
}

// findNearestVoter returns the responsive voter with the lowest measured latency that is not in excluded, or none.
func (c *Client) findNearestVoter(excluded []topology.ServerID) (nearest []topology.ServerID) {
	minLatency := time.Duration(math.MaxInt64)
	for _, voter := range c.getVoters() {
		load := c.transport.GetLoad(voter)
		if latency := cmp.Or(load.Latency, load.RoundTrip); latency > 0 && latency < minLatency && !load.IsDown && load.UnresponsiveDuration <= suspectTimeout && !slices.Contains(excluded, voter) {
			nearest, minLatency = []topology.ServerID{voter}, latency
		}
	}
	return nearest
}

// addAnswer replaces any earlier answer of the same voter. It returns the confirmed value or refusal, or neither.
func (q *confirmedQuery[Value]) addAnswer(added voterAnswer[Value], voters []topology.ServerID) (*Value, error) {
	q.answers = append(slices.DeleteFunc(q.answers, func(answer voterAnswer[Value]) bool { return answer.voter == added.voter }), added)
	q.answers = slices.DeleteFunc(q.answers, func(answer voterAnswer[Value]) bool { return !slices.Contains(voters, answer.voter) })
	var values []*Value
	refusalCount := 0
	for _, answer := range q.answers {
		if answer.refusal == nil {
			values = append(values, answer.value)
		} else if errcode.GetCode(answer.refusal) == errcode.GetCode(added.refusal) {
			refusalCount++
		}
	}
	switch {
	case refusalCount >= agreeingVoterCount:
		return nil, added.refusal
	case len(values) >= agreeingVoterCount:
		return q.decide(values), nil
	default:
		return nil, nil
	}
}

// countNeededAnswers returns the number of attempts that an undecided query should have in flight. One more voter settles a
// single lie or a single change of the state. If the state changes faster, only voters that are asked together can agree.
func (q *confirmedQuery[Value]) countNeededAnswers() int {
	if len(q.answers) > agreeingVoterCount {
		return math.MaxInt
	}
	return max(1, agreeingVoterCount+q.spareCount-len(q.answers))
}

// findEqualValue returns a value whose encoding occurs twice, or nil.
func findEqualValue[Value any](values []*Value) *Value {
	var encodings []string
	for _, value := range values {
		encoding := string(codec.Marshal(value))
		if slices.Contains(encodings, encoding) {
			return value
		}
		encodings = append(encodings, encoding)
	}
	return nil
}

// findAgreedPair returns the first result of reconcile on two of values that is not nil.
func findAgreedPair[Value any](values []*Value, reconcile func(a, b *Value) *Value) *Value {
	for index, later := range values {
		for _, earlier := range values[:index] {
			if agreed := reconcile(earlier, later); agreed != nil {
				return agreed
			}
		}
	}
	return nil
}

// queryBatch is a confirmed query whose response has length elements. On each element, two voters must agree.
func queryBatch[Request, Element any](ctx context.Context, client *Client, endpoint transport.Endpoint[Request, catalog.Reply[[]Element]], request *Request,
	length int,
) ([]Element, error) {
	if length == 0 {
		return nil, nil
	}
	decide := func(batches []*[]Element) *[]Element {
		batches = slices.DeleteFunc(batches, func(batch *[]Element) bool { return len(*batch) != length })
		if equal := findEqualValue(batches); equal != nil {
			return equal
		}
		agreed, candidates := make([]Element, length), make([]*Element, len(batches))
		for position := range agreed {
			for index, batch := range batches {
				candidates[index] = &(*batch)[position]
			}
			element := findEqualValue(candidates)
			if element == nil {
				return nil
			}
			agreed[position] = *element
		}
		return &agreed
	}
	elements, err := queryVoters(ctx, client, endpoint, request, decide)
	if err != nil {
		return nil, err
	}
	return *elements, nil
}
