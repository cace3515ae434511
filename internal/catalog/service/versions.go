package service

import (
	"cmp"
	"context"
	"slices"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/changelog"
	"github.com/tinmoor/coset/internal/catalog/grantaccess"
	"github.com/tinmoor/coset/internal/catalog/keyrenewal"
	"github.com/tinmoor/coset/internal/catalog/objectlock"
	"github.com/tinmoor/coset/internal/catalog/service/changefeed"
	"github.com/tinmoor/coset/internal/catalog/service/expiry"
	"github.com/tinmoor/coset/internal/catalog/service/locks"
	"github.com/tinmoor/coset/internal/catalog/state/queries"
	"github.com/tinmoor/coset/internal/consensus/quorum"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/lineage"
	"github.com/tinmoor/coset/internal/share/survey"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

func (s *Service) registerVersionQueries() {
	registerQuery(s, catalog.VersionsEndpoint,
		func(peer *identity.Peer, request *catalog.ListVersionsRequest) error {
			return cmp.Or(request.Validate(), requireLister(peer, request.Bucket))
		},
		func(view *queries.View, _ *identity.Peer, request *catalog.ListVersionsRequest) (*catalog.ListVersionsResponse, error) {
			if err := s.checkNotBlocked(view, request.Bucket); err != nil {
				return nil, err
			}
			return view.ListVersions(request)
		})
	registerHandler(s, catalog.DestroyedVersionEndpoint, s.handleDestroyedVersion)
	registerQuery(s, catalog.PurgedEndpoint,
		func(peer *identity.Peer, request *catalog.ListPurgedRequest) error {
			purge := &request.Purge
			return cmp.Or(purge.Validate(), purge.Authorize(peer))
		},
		func(view *queries.View, peer *identity.Peer, request *catalog.ListPurgedRequest) (*catalog.PurgedPage, error) {
			page, err := view.ListPurged(request, peer.CanAdminister(request.Purge.Bucket))
			if err == nil {
				page.HideHolders(peer, request.Purge.Bucket)
			}
			return page, err
		})
	registerQuery(s, catalog.CORSEndpoint,
		func(peer *identity.Peer, request *catalog.CORSRequest) error {
			return cmp.Or(catalog.ValidateBucketName(request.Name), requireAnyGrant(peer, request.Name))
		},
		func(view *queries.View, _ *identity.Peer, request *catalog.CORSRequest) (*catalog.CORSConfiguration, error) {
			return view.GetCORS(request.Name)
		})
}

func (s *Service) handleDestroyedVersion(ctx context.Context, peer *identity.Peer, query *catalog.DestroyedVersionQuery) (*bool, error) {
	if err := cmp.Or(query.Validate(), requireReader(peer, query.Bucket)); err != nil {
		return nil, err
	}
	// Each step has its own snapshot, and a repeated request continues where this one has timed out.
	for ctx.Err() == nil {
		isComplete := true
		answer, err := readLinearizable(ctx, s, func(view *queries.View) (*bool, error) {
			isDestroyed, err := view.HasDestroyedVersion(query)
			if err == nil && !isDestroyed && view.NeedsAuditHistory(query) {
				s.auditHistoryMutex.Lock()
				defer s.auditHistoryMutex.Unlock()
				isComplete = s.auditHistory.Advance(view)
				isDestroyed = isComplete && s.auditHistory.HasDestroyedVersion(view, query)
			}
			return &isDestroyed, err
		})
		if err != nil || isComplete {
			return answer, err
		}
	}
	return nil, errNotServing
}

func (s *Service) registerLocks() {
	registerHandler(s, catalog.LockLogEndpoint, s.handleLockLog)
	locks.RegisterKeeper(s.options.Server, s.options.Catalog, s.options.FS, s.options.DataDirectory)
	s.locks = locks.NewLeader(locks.Options{
		Credentials: s.options.Credentials, Server: s.options.Server, Client: s.options.Client, Logger: s.options.Logger,
		GetSummary: s.machine.GetSummary, Propose: s.proposeCommand, ReadWallClock: s.readWallClock,
		ListVoters: func() []topology.ServerID { return quorum.ListServers(s.host.GetStatus().Membership.Voters) },
		ReadState:  s.readState,
		IsInherited: func(record *topology.Arbiters) bool {
			return lineage.IsInherited(record, topology.CountRecoveries(s.host.GetStatus().AppliedIndex))
		},
	})
}

func (s *Service) readState(query func(*queries.View)) error {
	_, err := readLocal(s, func(view *queries.View) struct{} {
		query(view)
		return struct{}{}
	})
	return err
}

// runExpiry returns when ctx ends. Only the leader runs it.
func (s *Service) runExpiry(ctx context.Context) {
	leader := &expiry.Leader{
		Logger: s.options.Logger, GetSummary: s.machine.GetSummary, ReadState: s.readState, Propose: s.proposeCommand, GetConfirmedTime: s.locks.GetConfirmedTime,
	}
	leader.Run(ctx)
}

// newChangeFeed precedes the start of the voter, which wakes the result's waiters.
func (s *Service) newChangeFeed() *changefeed.Feed {
	return changefeed.New(changefeed.Options{
		RequestCapacity: s.options.Server.GetRequestCapacity(),
		Check: func(ctx context.Context, check func(*grantaccess.Decision) error) error {
			return s.grants.Check(ctx, check)
		},
		Admit: func(ctx context.Context) (func(), error) { return admitRequest(ctx, s.admission.queries) },
		RecordListing: func(ctx context.Context, peer *identity.Peer, request *changelog.Request) error {
			return s.addReadRecord(ctx, newAuditRecord(peer, describeAccess(request), "watch"), queryRead)
		},
	})
}

func (s *Service) registerChangeQueries() {
	registerQuery(s, changelog.ListEndpoint, requireClient,
		func(view *queries.View, peer *identity.Peer, request *changelog.Request) (*changelog.Page, error) {
			return changefeed.ReadPage(s.grants.NewDecision(view), peer, request)
		})
	// A watch would hold its slot for the whole long poll, so the feed has its own bounds.
	handlers := newAuditedHandlers(s, entryQueues{}, changelog.AwaitEndpoint, func(ctx context.Context, peer *identity.Peer, request *changelog.AwaitRequest) (*changelog.Page, error) {
		if s.controller.Load() != nil {
			return nil, errNotServing
		}
		return s.changes.AwaitChanges(ctx, peer, request.Request)
	})
	// Watches ask for no permit, so a busy voter limits their rate. The meter also counts the refused ones.
	inline := func(ctx context.Context, request *transport.Request) (transport.Response, error) {
		response, err := handlers.Inline(ctx, request)
		if s.admission.cores.IsSaturated() && !s.changes.AllowWhileBusy() {
			return transport.Response{}, changelog.ErrBusyVoter
		}
		return response, err
	}
	s.options.Server.Register(changelog.AwaitEndpoint.Method, transport.Handlers{Inline: inline, Blocking: handlers.Blocking})
}

// handleLockLog needs ReadIndex only for a range that this voter has not applied yet, because an applied entry is committed.
func (s *Service) handleLockLog(ctx context.Context, peer *identity.Peer, selected *objectlock.LogRange) (*objectlock.LogPage, error) {
	if err := cmp.Or(peer.RequireServer(), s.checkServing()); err != nil {
		return nil, err
	}
	page, err := readLocal(s, func(view *queries.View) *objectlock.LogPage {
		page, _ := view.ListLockLog(*selected) // The read below returns the refusal.
		return page
	})
	if err == nil && page != nil {
		return page, nil
	}
	return readLinearizable(ctx, s, func(view *queries.View) (*objectlock.LogPage, error) { return view.ListLockLog(*selected) })
}

// checkVersionLockable refuses a lock on a version that cannot be read, because nobody could delete it if it is lost. It asks the
// servers only for a segment that a restore has not confirmed, or one of whose groups reports an unreadable segment.
func (s *Service) checkVersionLockable(ctx context.Context, request *catalog.SetLockRequest) error {
	config := s.options.Credentials.GetConfig()
	clusterMap := s.getMap()
	leader := s.controller.Load()
	if clusterMap == nil || leader == nil {
		return errNotServing
	}
	var unconfirmed map[topology.PlacementID]bool
	statements, err := readLocal(s, func(view *queries.View) (statements []keyrenewal.Statement) {
		statements, unconfirmed = view.ListSegmentsToLock(request)
		return statements
	})
	if err != nil {
		return err
	}
	for _, placement := range clusterMap.Placements {
		placed := slices.DeleteFunc(slices.Clone(statements), func(statement keyrenewal.Statement) bool { return statement.Placement != placement.ID })
		if len(placed) == 0 || !unconfirmed[placement.ID] && !slices.ContainsFunc(placement.Groups, leader.hasUnreadableSegment) {
			continue
		}
		servers := selectLiveServers(clusterMap, survey.ListHolderServers(config, clusterMap, &placement))
		for batch := range slices.Chunk(placed, keyrenewal.MaxBatchLength) {
			holdings, _ := survey.FindGenerations(ctx, s.options.Client, servers, batch, moveProbeTimeout)
			for position, statement := range batch {
				isReadable := func(holding survey.Holding) bool { return config.Shape.GetRank(holding.Holders) >= statement.Dimension }
				if !slices.ContainsFunc(holdings[position].Generations, isReadable) {
					return errcode.New(errcode.Unavailable, "key %q cannot be read now, and a lock would keep it from being deleted if it is lost; "+
						"see coset admin list-unreadable, and repeat the command once it is readable", request.Key)
				}
			}
		}
	}
	return nil
}
