package catalogclient

import (
	"context"

	"github.com/tinmoor/coset/internal/catalog"
)

// SendMutation sends mutation without a request ID, a ticket or a confirmation.
func SendMutation(ctx context.Context, client *Client, mutation *catalog.Mutation) (*catalog.Reply[catalog.MutationResult], error) {
	return sendMutation(ctx, newCall(client, catalog.MutateEndpoint, mutation, toLeader))
}
