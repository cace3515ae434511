package catalogclient

import (
	"context"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/wait"
)

// maxTicketAge is the age from which PrepareMutation replaces a ticket. It is also the timeout of that request.
const maxTicketAge = time.Second

// PrepareMutation starts to fetch what a mutation that follows soon would wait for: the map, the connection to the leader, and a
// ticket that is newer than the changes of other processes.
func (c *Client) PrepareMutation() {
	c.PrefetchMap()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.ticketFetch != nil || time.Since(c.ticketTime) < maxTicketAge {
		return
	}
	done := make(chan struct{})
	c.ticketFetch, c.ticketTime = done, time.Now()
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), maxTicketAge)
		defer cancel()
		if c.leader.Load() == nil && !c.HasNearbyVoter() {
			c.dialVoters(c.getVoters()) // The leader's name would arrive after three round trips.
		}
		if sample, err := fetchValue(ctx, newCall(c, catalog.PositionEndpoint, new(catalog.Empty), toLeader)); err == nil {
			c.storeTicket(sample.Ticket)
		}
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.ticketFetch = nil
		close(done)
	}()
}

// waitForFirstTicket waits briefly for PrepareMutation if the client has no ticket, because the leader would refuse the mutation.
func (c *Client) waitForFirstTicket(ctx context.Context) {
	c.mutex.Lock()
	done, hasTicket := c.ticketFetch, c.ticket.Sequence != 0
	c.mutex.Unlock()
	if done != nil && !hasTicket {
		_ = wait.SleepUntilSignal(ctx, hedgeDelay, done) // The mutation reports the end of ctx.
	}
}

// getTicket returns the newest ticket of any reply, or else one that every leader refuses.
func (c *Client) getTicket() catalog.Ticket {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return catalog.Ticket{LeadershipID: c.ticket.LeadershipID, Sequence: max(c.ticket.Sequence, 1)}
}

// storeTicket keeps ticket for the client's next mutation, which then needs no further round trip.
func (c *Client) storeTicket(ticket catalog.Ticket) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if ticket.Sequence != 0 && (ticket.LeadershipID != c.ticket.LeadershipID || ticket.Sequence > c.ticket.Sequence) {
		c.ticket = ticket
	}
	if ticket.Sequence != 0 {
		c.ticketTime = time.Now()
	}
}

// attachTicket puts ticket into the further attempts of call, unless the caller has given up.
func attachTicket(ctx context.Context, call *call[catalog.Mutation, catalog.MutationResult], ticket catalog.Ticket) error {
	err := ctx.Err()
	if call.request.NeedsTicket() {
		err = wait.PollCancellation(ctx)
	}
	if err != nil {
		return addContextError(ctx, err)
	}
	mutation := *call.request // Attempts in flight still read the previous request.
	mutation.Ticket = ticket
	if mutation.ExtendUpload != nil {
		mutation.ExtendUpload = dropCancelledParts(ctx, *mutation.ExtendUpload)
	}
	call.request = &mutation
	return nil
}
