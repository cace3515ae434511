package catalogclient

import (
	"context"
	"fmt"
	"math"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

// leaderConfirmationAge is how long a client believes a leader before it asks a second voter again.
const leaderConfirmationAge = 10 * time.Second

// leaderConfirmation records that two voters have named server as the leader.
type leaderConfirmation struct {
	server topology.ServerID
	time   time.Time
}

// callLeader returns the answer of a server that another voter names as the leader. A follower could otherwise state the
// cluster's status, or take a group's reports until the leader marks that group down.
func callLeader[Request, Value any](ctx context.Context, client *Client, endpoint transport.Endpoint[Request, catalog.Reply[Value]], request *Request) (*Value, error) {
	call := newCall(client, endpoint, request, toLeader)
	call.checkReply = func(executor topology.ServerID, _ *catalog.Reply[Value]) error {
		leader, err := client.confirmLeader(ctx, executor)
		if err == nil && leader != executor {
			client.leader.Store(&leader)
			err = fmt.Errorf("%s answers as the leader, but two other voters name %s", executor, leader)
		}
		return err
	}
	return fetchValue(ctx, call)
}

// confirmLeader returns a server that two voters name as the leader. One of them may be claimant, which names itself.
func (c *Client) confirmLeader(ctx context.Context, claimant topology.ServerID) (topology.ServerID, error) {
	if last := c.confirmedLeader.Load(); last != nil && last.server == claimant && time.Since(last.time) < leaderConfirmationAge {
		return claimant, nil
	}
	startTime := time.Now()
	// Every reply names the leader, and this request costs least.
	call := newCall(c, catalog.MapEndpoint, &catalog.MapRequest{KnownVersion: math.MaxUint64, Query: c.lineage.NewQuery()}, toAnyVoter)
	hints := &confirmedQuery[topology.ServerID]{decide: findEqualValue[topology.ServerID]}
	hints.answers = []voterAnswer[topology.ServerID]{{voter: claimant, value: &claimant}}
	var leader *topology.ServerID
	call.executors, call.candidates = []topology.ServerID{claimant}, c.findNearestVoter([]topology.ServerID{claimant})
	call.checkReply = func(voter topology.ServerID, reply *catalog.Reply[catalog.MapResponse]) error {
		if reply.Leader != nil {
			leader, _ = hints.addAnswer(voterAnswer[topology.ServerID]{voter: voter, value: reply.Leader}, c.getVoters())
		}
		if leader == nil {
			return fmt.Errorf("no second voter confirms that %s is the leader", claimant)
		}
		return nil
	}
	if _, err := call.run(ctx); err != nil {
		return claimant, err
	}
	c.confirmedLeader.Store(&leaderConfirmation{*leader, startTime})
	return *leader, nil
}
