package catalogclient

import (
	"context"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/wait"
)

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
