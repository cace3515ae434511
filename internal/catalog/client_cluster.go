package catalog

import (
	"cmp"
	"context"
	"slices"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
)

// ListPlacementSegments returns the index entries of a placement with a sequence above afterSequence,
// linearizably. A limit of 0 means MaxSegmentBatchSize. A removed placement has no entries.
// The caller must be a server or an administrator.
func (c *Client) ListPlacementSegments(ctx context.Context, placement topology.PlacementID, afterSequence uint64, limit int) (*IndexPage, error) {
	return queryVoter(ctx, c, IndexEndpoint, &IndexRequest{Placement: placement, AfterSequence: afterSequence, Limit: limit})
}

// MoveSegments switches segments to the successor of their placement. It fails with errcode.ErrStale
// if request.To is not that successor. The caller must be a server of request.To.
func (c *Client) MoveSegments(ctx context.Context, request MoveRequest) (*MoveResponse, error) {
	result, err := c.executeMutation(ctx, &Mutation{Move: &request})
	if err != nil {
		return nil, err
	}
	return cmp.Or(result.Move, &MoveResponse{}), nil
}

// ListDeadSegments returns the statements after cursor in the dead log of the caller's group.
// The log starts at cursor 0. A server deletes what the page names, so it holds only statements that two voters returned.
func (c *Client) ListDeadSegments(ctx context.Context, group topology.GroupID, cursor uint64) (*DeadLogPage, error) {
	listing := newCall(c, DeadLogEndpoint, &DeadLogRequest{Group: group, Cursor: cursor}, toAnyVoter)
	var pages []*DeadLogPage
	// The third voter decides if one of the first two lies or lags.
	for range 3 {
		page, err := fetchValue(ctx, listing)
		if err != nil {
			return nil, err
		}
		for _, earlier := range pages {
			if confirmed := findConfirmedPage(earlier, page); confirmed != nil {
				return confirmed, nil
			}
		}
		pages = append(pages, page)
	}
	return nil, errcode.New(errcode.Unavailable, "no two of three voters agree on the dead log of %s after cursor %d", group, cursor)
}

// findConfirmedPage returns the shorter page if the other starts with it, and otherwise nil. Only an empty page confirms an empty one.
func findConfirmedPage(shorter, longer *DeadLogPage) *DeadLogPage {
	if len(shorter.Statements) > len(longer.Statements) {
		shorter, longer = longer, shorter
	}
	count, extraCount := len(shorter.Statements), len(longer.Statements)-len(shorter.Statements)
	if count == 0 && extraCount > 0 || shorter.NextCursor+uint64(extraCount) != longer.NextCursor ||
		shorter.WasTrimmed != longer.WasTrimmed || !slices.Equal(shorter.Statements, longer.Statements[:count]) {
		return nil
	}
	return shorter
}

// ClassifyShares returns one statement for each of up to MaxSegmentBatchSize shares in the caller's group.
// A statement that permits deletion is returned only if a second voter confirms it, and becomes ShareUnknown otherwise:
// ShareDead rests on the absence of a record, which one voter with a damaged state would report for live segments.
func (c *Client) ClassifyShares(ctx context.Context, group topology.GroupID, shares []ShareReference) ([]Statement, error) {
	if len(shares) == 0 {
		return nil, nil
	}
	classification := newCall(c, ClassifyEndpoint, &ClassifyRequest{Group: group, Shares: shares}, toAnyVoter)
	statements, err := fetchBatch(ctx, classification, len(shares))
	if err != nil || !slices.ContainsFunc(statements, func(statement Statement) bool { return statement.PermitsDeletion(0) }) {
		return statements, err
	}
	confirmations, err := fetchBatch(ctx, classification, len(shares))
	if err != nil {
		return nil, err
	}
	for index, statement := range statements {
		if state := confirmations[index].State; statement.PermitsDeletion(0) && state != statement.State && state != ShareDead {
			statements[index] = Statement{ID: statement.ID, State: ShareUnknown}
		}
	}
	return statements, nil
}

// ReportGroup sends the state of the caller's group to the leader. A group that does not report for
// GroupReportTimeout is marked down.
func (c *Client) ReportGroup(ctx context.Context, report GroupReport) (*GroupUpdate, error) {
	return callLeader(ctx, c, ReportGroupEndpoint, &report)
}

// GetStatus returns the leader's view of the cluster.
func (c *Client) GetStatus(ctx context.Context) (*Status, error) {
	return callLeader(ctx, c, StatusEndpoint, &Empty{})
}

// ApplyConfig stores a CA-signed configuration with a higher serial, which every server and client
// then fetches. A group may be removed only once it is in no placement and has no voter.
func (c *Client) ApplyConfig(ctx context.Context, signed []byte) error {
	_, err := c.executeMutation(ctx, &Mutation{ApplyConfig: &ApplyConfigRequest{Signed: signed}})
	return err
}

// SetGroupState starts or ends the maintenance or the drain of a group.
func (c *Client) SetGroupState(ctx context.Context, group topology.GroupID, state topology.GroupState) error {
	_, err := c.executeMutation(ctx, &Mutation{SetGroupState: &GroupStateRequest{Group: group, State: state}})
	return err
}

// SetRepairLimits replaces the repair limits in the map.
func (c *Client) SetRepairLimits(ctx context.Context, limits topology.RepairLimits) error {
	_, err := c.executeMutation(ctx, &Mutation{SetRepairLimits: &limits})
	return err
}

// SetQuota limits the file bytes of a lab's current versions and unfinished uploads. 0 removes the limit.
func (c *Client) SetQuota(ctx context.Context, lab string, quotaBytes int64) error {
	_, err := c.executeMutation(ctx, &Mutation{SetQuota: &QuotaRequest{Lab: lab, QuotaBytes: quotaBytes}})
	return err
}

// ListUsage returns the usage of every lab to an administrator, and the caller's own to anyone else.
func (c *Client) ListUsage(ctx context.Context) ([]Usage, error) {
	return collectPages(func(startAfter string) (*Page[Usage], error) {
		return queryVoter(ctx, c, UsageEndpoint, &UsageRequest{StartAfter: startAfter})
	})
}

// ListAuditRecords returns one page of the audit log. The caller must administer request.Bucket, or
// the cluster if it is empty.
func (c *Client) ListAuditRecords(ctx context.Context, request AuditQuery) (*AuditPage, error) {
	return queryVoter(ctx, c, AuditEndpoint, &request)
}

// RecordReads adds the reads that a voter has answered to the audit log.
func (c *Client) RecordReads(ctx context.Context, records []AuditRecord) error {
	_, err := c.executeMutation(ctx, &Mutation{RecordReads: &records})
	return err
}

// ReleaseLostShares lets servers delete the shares that were written after the backup from which the
// catalog was restored.
func (c *Client) ReleaseLostShares(ctx context.Context) error {
	_, err := c.executeMutation(ctx, &Mutation{ReleaseLostShares: &Empty{}})
	return err
}

func collectPages[Item any](fetchPage func(startAfter string) (*Page[Item], error)) ([]Item, error) {
	var items []Item
	for startAfter := ""; ; {
		page, err := fetchPage(startAfter)
		if err != nil {
			return nil, err
		}
		items = append(items, page.Items...)
		if !page.IsTruncated {
			return items, nil
		}
		startAfter = page.NextStartAfter
	}
}
