package catalogclient

import (
	"context"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
)

// ConfirmAuditExport records that the audit log is stored elsewhere up to sequence. It deletes nothing.
func (c *Client) ConfirmAuditExport(ctx context.Context, sequence uint64) error {
	_, err := c.executeMutation(ctx, &catalog.Mutation{ConfirmAuditExport: &sequence})
	return err
}

// RecordScrubRequest adds the caller's request for a scrub to the audit log.
func (c *Client) RecordScrubRequest(ctx context.Context) error {
	_, err := c.executeMutation(ctx, &catalog.Mutation{RecordScrubRequest: &catalog.Empty{}})
	return err
}

// denialReportTimeout bounds the delay that a report adds to a refusal.
const denialReportTimeout = time.Second

// ReportDenial tries to add a request to the audit log that the client will not send, because it lacks the grant.
func (c *Client) ReportDenial(ctx context.Context, access catalog.Access) {
	ctx, cancel := context.WithTimeout(ctx, denialReportTimeout)
	defer cancel()
	_, _ = queryVoter(ctx, c, catalog.DenialEndpoint, &access) // The refusal stands in any case.
}
