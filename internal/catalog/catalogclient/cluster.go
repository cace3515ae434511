package catalogclient

import (
	"cmp"
	"context"
	"slices"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
)

// MoveSegments switches segments to the successor of their placement. It fails with errcode.ErrStale
// if request.To is not that successor. The caller must be a server of request.To.
func (c *Client) MoveSegments(ctx context.Context, request catalog.MoveRequest) (*catalog.MoveResponse, error) {
	result, err := c.executeMutation(ctx, &catalog.Mutation{Move: &request})
	if err != nil {
		return nil, err
	}
	return cmp.Or(result.Move, &catalog.MoveResponse{}), nil
}

// RequireOrigin makes ListDeadSegments and ClassifyShares fail unless the catalog has origin. 0 accepts any catalog.
func (c *Client) RequireOrigin(origin topology.CatalogOrigin) { c.requiredOrigin.Store(uint64(origin)) }

// GetRequiredOrigin returns the last argument of RequireOrigin, or 0.
func (c *Client) GetRequiredOrigin() topology.CatalogOrigin {
	return topology.CatalogOrigin(c.requiredOrigin.Load())
}

// ListDeadSegments returns the statements after cursor in the dead log of the caller's group. The log starts at cursor 0.
func (c *Client) ListDeadSegments(ctx context.Context, group topology.GroupID, cursor uint64) (*catalog.DeadLogPage, error) {
	request := &catalog.DeadLogRequest{Group: group, Cursor: cursor, Origin: c.GetRequiredOrigin()}
	if err := c.GetCachedMap().CheckOrigin(request.Origin); err != nil {
		return nil, err
	}
	return queryVoters(ctx, c, catalog.DeadLogEndpoint, request, func(pages []*catalog.DeadLogPage) *catalog.DeadLogPage {
		return findAgreedPair(pages, findConfirmedPage)
	})
}

// findConfirmedPage returns the shorter page if the other starts with it, and otherwise nil. Only an empty page confirms an empty one.
func findConfirmedPage(shorter, longer *catalog.DeadLogPage) *catalog.DeadLogPage {
	if len(shorter.Statements) > len(longer.Statements) {
		shorter, longer = longer, shorter
	}
	count, extraCount := len(shorter.Statements), len(longer.Statements)-len(shorter.Statements)
	if count == 0 && extraCount > 0 || shorter.NextCursor+uint64(extraCount) != longer.NextCursor ||
		shorter.WasTrimmed != longer.WasTrimmed || !slices.Equal(shorter.Statements, longer.Statements[:count]) {
		return nil
	}
	confirmed := *shorter
	confirmed.IsTruncated = count > 0 && (shorter.IsTruncated || longer.IsTruncated || extraCount > 0)
	return &confirmed
}

// ClassifyShares returns one statement for each of up to MaxSegmentBatchSize shares in the caller's group.
// Two voters agree on its state and placement, and it names the share at its position.
func (c *Client) ClassifyShares(ctx context.Context, group topology.GroupID, shares []catalog.ShareReference) ([]catalog.Statement, error) {
	request := &catalog.ClassifyRequest{Group: group, Shares: shares, AcceptsAbsent: true, Origin: c.GetRequiredOrigin()}
	if err := c.GetCachedMap().CheckOrigin(request.Origin); err != nil {
		return nil, err
	}
	statements, err := queryBatch(ctx, c, catalog.ClassifyEndpoint, request, len(shares))
	for index, statement := range statements {
		if statement.ID != shares[index].ID {
			return nil, errcode.New(errcode.Corrupt, "the catalog's statement on segment %s names segment %s", shares[index].ID, statement.ID)
		}
	}
	return statements, err
}

// ReportGroup sends the state of the caller's group to the leader. A group that does not report for
// GroupReportTimeout is marked down.
func (c *Client) ReportGroup(ctx context.Context, report catalog.GroupReport) (*catalog.GroupUpdate, error) {
	return callLeader(ctx, c, catalog.ReportGroupEndpoint, &report)
}

// ReportStandby tells the leader that the caller, a spare or a primary, runs and holds no slot.
func (c *Client) ReportStandby(ctx context.Context, report catalog.StandbyReport) (*catalog.StandbyUpdate, error) {
	return callLeader(ctx, c, catalog.ReportStandbyEndpoint, &report)
}

// GetStatus returns the leader's view of the cluster.
func (c *Client) GetStatus(ctx context.Context) (*catalog.Status, error) {
	return callLeader(ctx, c, catalog.StatusEndpoint, &catalog.Empty{})
}

// ApplyConfig stores a CA-signed configuration with a higher serial, which every server and client
// then fetches. A group may be removed only once it is in no placement and has no voter.
func (c *Client) ApplyConfig(ctx context.Context, signed []byte) error {
	_, err := c.executeMutation(ctx, &catalog.Mutation{ApplyConfig: &catalog.ApplyConfigRequest{Signed: signed}})
	return err
}

// SetGroupState starts or ends the maintenance or the drain of a group.
func (c *Client) SetGroupState(ctx context.Context, group topology.GroupID, state topology.GroupState) error {
	_, err := c.executeMutation(ctx, &catalog.Mutation{SetGroupState: &catalog.GroupStateRequest{Group: group, State: state}})
	return err
}

// SetRepairLimits replaces the repair limits in the map.
func (c *Client) SetRepairLimits(ctx context.Context, limits topology.RepairLimits) error {
	return c.SetRepairSetting(ctx, catalog.AllRepairSettings, limits)
}

// SetRepairSetting changes one field of the repair limits. The other must be current, because it applies too before format 5.
func (c *Client) SetRepairSetting(ctx context.Context, setting catalog.RepairSetting, limits topology.RepairLimits) error {
	_, err := c.executeMutation(ctx, &catalog.Mutation{SetRepairLimits: &limits, RepairSetting: setting})
	return err
}

// SetQuota limits the file bytes of a lab's current versions and unfinished uploads. 0 removes the limit.
func (c *Client) SetQuota(ctx context.Context, lab string, quotaBytes int64) error {
	_, err := c.executeMutation(ctx, &catalog.Mutation{SetQuota: &catalog.QuotaRequest{Lab: lab, QuotaBytes: quotaBytes}})
	return err
}

// ListUsage returns the usage of every lab to an administrator, and the caller's own to anyone else.
func (c *Client) ListUsage(ctx context.Context) ([]catalog.Usage, error) {
	format := newCountedPageFormat(func(usage *catalog.Usage) string { return usage.Lab }, (*catalog.Usage).ListCounts)
	return collectPages(func(startAfter string) (*catalog.Page[catalog.Usage], error) {
		return queryVoters(ctx, c, catalog.UsageEndpoint, &catalog.UsageRequest{StartAfter: startAfter}, format.decidePage)
	})
}

// RecordReads adds the reads that a voter has answered to the audit log.
func (c *Client) RecordReads(ctx context.Context, records []catalog.AuditRecord) error {
	return c.RecordCalls(ctx, records, nil)
}

// RecordCalls is RecordReads with the catalog.CallID of each record.
func (c *Client) RecordCalls(ctx context.Context, records []catalog.AuditRecord, ids []catalog.CallID) error {
	_, err := c.executeMutation(ctx, &catalog.Mutation{RecordReads: &records, CallIDs: ids})
	return err
}

// AcceptLostCommits unblocks the buckets in which a restore or a recovery may have lost commits. It erases nothing.
func (c *Client) AcceptLostCommits(ctx context.Context) error {
	_, err := c.executeMutation(ctx, &catalog.Mutation{AcceptLostCommits: &catalog.Empty{}})
	return err
}

// ReleaseLostShares lets servers delete the shares that were written after the backup from which the
// catalog was restored.
func (c *Client) ReleaseLostShares(ctx context.Context) error {
	_, err := c.executeMutation(ctx, &catalog.Mutation{ReleaseLostShares: &catalog.Empty{}})
	return err
}

// ListRetiredDisks returns every disk that has left the cluster.
func (c *Client) ListRetiredDisks(ctx context.Context) (*catalog.RetiredDisks, error) {
	var disks []catalog.RetiredDisk
	for firstID := topology.DiskID(0); ; {
		page, err := queryVoters(ctx, c, catalog.RetiredDisksEndpoint, &catalog.RetiredDisksRequest{IsPaged: true, FirstID: firstID}, findEqualValue)
		if err != nil {
			return nil, err
		}
		disks = append(disks, page.Disks...)
		if page.NextID <= firstID {
			page.Disks = disks
			page.SortDisks()
			return page, nil
		}
		firstID = page.NextID
	}
}

// ConfirmDisksDestroyed records the destruction of up to MaxListLimit retired disks. It fails with errcode.ErrNotFound, and
// records nothing, if one of them is not retired. The caller must be an operator.
func (c *Client) ConfirmDisksDestroyed(ctx context.Context, ids []topology.DiskID) error {
	_, err := c.executeMutation(ctx, &catalog.Mutation{ConfirmDisksDestroyed: &ids})
	return err
}

// ListSupersededSegments asks the leader. The caller needs the operate grant.
func (c *Client) ListSupersededSegments(ctx context.Context) (*catalog.SupersededSegments, error) {
	return callLeader(ctx, c, catalog.SupersededEndpoint, &catalog.Empty{})
}
