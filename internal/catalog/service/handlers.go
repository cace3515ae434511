package service

import (
	"cmp"
	"context"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state/queries"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/topology"
)

func (s *Service) registerHandlers() {
	registerHandler(s, catalog.MapEndpoint, s.handleMap)
	registerHandler(s, catalog.MutateEndpoint, s.handleMutation)
	registerHandler(s, catalog.ResultEndpoint, s.handleResult)
	registerHandler(s, catalog.AwaitResultEndpoint, s.handleAwaitResult)
	registerHandler(s, catalog.BucketHintEndpoint, s.handleBucketHint)
	s.admission.cores.Register(s.options.Server)
	catalog.RecordCopyEndpoint.Handle(s.options.Server, s.handleRecordCopy)
	registerHandler(s, catalog.PositionEndpoint, s.handlePosition)
	registerInQueue(s, s.admission.queryEntry, catalog.LookupEndpoint, s.handleLookup)
	s.registerStampedLookup()
	s.registerPartPages()
	s.registerRecentReplacement()
	registerHandler(s, catalog.ReportGroupEndpoint, s.handleGroupReport)
	s.registerStandbyReports()
	registerHandler(s, catalog.StatusEndpoint, s.handleStatus)
	registerHandler(s, catalog.StartBackupEndpoint, s.handleStartBackup)
	registerHandler(s, catalog.MarkBackupEndpoint, s.handleMarkBackup)
	registerHandler(s, catalog.BackupChunkEndpoint, s.handleBackupChunk)
	s.registerBucketQueries()
	s.registerUploadQueries()
	s.registerVersionQueries()
	s.registerChangeQueries()
	registerHandler(s, catalog.DenialEndpoint, s.handleDenial)
	s.registerSegmentQueries()
	s.registerRenewalQueries()
	s.registerCertificateQueries()
}

func (s *Service) handleMap(_ context.Context, _ *identity.Peer, request *catalog.MapRequest) (*catalog.MapResponse, error) {
	ownMap := s.getOwnMap()
	// Without a lease, a recovery may have replaced this catalog, and its configuration may lack a revocation.
	if s.host.IsSupersededBy(request.KnownLineage) || s.host.CheckLease() != nil {
		ownMap = nil
	}
	clusterMap := cmp.Or(ownMap, s.options.Catalog.GetCachedMap())
	response := &catalog.MapResponse{IsCached: ownMap == nil, Update: s.options.Catalog.GetLineage().AnswerQuery(&request.Query)}
	switch {
	case clusterMap == nil && response.SignedConfig == nil && response.Chains == nil:
		return nil, errNotServing
	case clusterMap != nil && clusterMap.Version > request.KnownVersion:
		response.Map = clusterMap
	}
	return response, nil
}

// handleBucketHint answers false to a caller without a grant, whose next query then has the refusal.
func (s *Service) handleBucketHint(_ context.Context, peer *identity.Peer, request *catalog.BucketReference) (exists *bool, err error) {
	if err := s.checkServing(); err != nil {
		return nil, err
	}
	err = s.host.ReadLocal(func(reader pebble.Reader) (err error) {
		exists, err = queries.Read(reader, func(view *queries.View) (*bool, error) {
			_, err := view.GetBucket(request.Name)
			return new(err == nil && hasAnyGrant(peer, request.Name)), nil
		})
		return err
	})
	return exists, err
}

func (s *Service) registerBucketQueries() {
	authorizeListing := func(peer *identity.Peer, request *catalog.ListRequest) error {
		return cmp.Or(request.Validate(), requireLister(peer, request.Bucket))
	}
	registerQuery(s, catalog.ListReducedEndpoint, authorizeListing,
		func(view *queries.View, _ *identity.Peer, request *catalog.ListRequest) (*catalog.ListResponse, error) {
			if err := s.checkNotBlocked(view, request.Bucket); err != nil {
				return nil, err
			}
			return view.ListReducedObjects(request, s.options.Credentials.GetConfig().Dimension)
		})
	registerQuery(s, catalog.ListEndpoint, authorizeListing,
		func(view *queries.View, _ *identity.Peer, request *catalog.ListRequest) (*catalog.ListResponse, error) {
			if err := s.checkNotBlocked(view, request.Bucket); err != nil {
				return nil, err
			}
			return view.ListObjects(request)
		})
	authorizeSettings := func(peer *identity.Peer, request *catalog.BucketReference) error {
		return cmp.Or(catalog.ValidateBucketName(request.Name), requireAnyGrant(peer, request.Name))
	}
	registerQuery(s, catalog.ExpiryRulesEndpoint, authorizeSettings,
		func(view *queries.View, _ *identity.Peer, request *catalog.BucketReference) (*catalog.ExpiryRules, error) {
			return view.GetExpiryRules(request.Name)
		})
	registerQuery(s, catalog.BucketEndpoint, authorizeSettings,
		func(view *queries.View, _ *identity.Peer, request *catalog.BucketReference) (*catalog.Bucket, error) {
			return view.GetBucket(request.Name)
		})
	registerQuery(s, catalog.BucketsEndpoint, requireClient,
		func(view *queries.View, peer *identity.Peer, request *catalog.BucketsRequest) (*catalog.Page[catalog.Bucket], error) {
			hasPrefixGrant := s.grants.NewDecision(view).NewBucketFilter(peer)
			return view.ListBuckets(request.StartAfter, func(name string) bool {
				return isBucketVisible(peer, name) || peer.CanAudit() || hasPrefixGrant(name)
			}), nil
		})
	registerQuery(s, catalog.RetiredDisksEndpoint, requireClient,
		func(view *queries.View, _ *identity.Peer, request *catalog.RetiredDisksRequest) (*catalog.RetiredDisks, error) {
			return view.ListRetiredDiskPage(request), nil
		})
	registerQuery(s, catalog.UsageEndpoint, requireClient,
		func(view *queries.View, peer *identity.Peer, request *catalog.UsageRequest) (*catalog.Page[catalog.Usage], error) {
			if peer.CanOperate() {
				return view.ListUsage(request.StartAfter), nil
			}
			return &catalog.Page[catalog.Usage]{Items: []catalog.Usage{*view.GetUsage(peer.Name)}}, nil
		})
	registerQuery(s, catalog.AuditEndpoint,
		func(peer *identity.Peer, query *catalog.AuditQuery) error {
			bucket := cmp.Or(query.Bucket, identity.AllBuckets)
			return peer.RequireGrant(peer.CanAdminister(bucket) || peer.CanAudit(), "admin", bucket)
		},
		func(view *queries.View, _ *identity.Peer, query *catalog.AuditQuery) (*catalog.AuditPage, error) {
			return view.ListAuditRecords(query), nil
		})
}

func (s *Service) registerUploadQueries() {
	registerQuery(s, catalog.UploadEndpoint, authorizeUpload,
		func(view *queries.View, _ *identity.Peer, reference *catalog.UploadReference) (*catalog.Upload, error) {
			return view.GetUpload(reference)
		})
	registerQuery(s, catalog.PartsEndpoint,
		func(peer *identity.Peer, request *catalog.ListPartsRequest) error {
			return authorizeUpload(peer, &request.Upload)
		},
		func(view *queries.View, _ *identity.Peer, request *catalog.ListPartsRequest) (*catalog.ListPartsResponse, error) {
			return view.ListParts(request)
		})
	registerQuery(s, catalog.UploadsEndpoint,
		func(peer *identity.Peer, request *catalog.ListUploadsRequest) error {
			return cmp.Or(request.Validate(), requireReaderOrWriter(peer, request.Bucket))
		},
		func(view *queries.View, _ *identity.Peer, request *catalog.ListUploadsRequest) (*catalog.ListUploadsResponse, error) {
			return view.ListUploads(request)
		})
}

func (s *Service) handleSegments(ctx context.Context, peer *identity.Peer, ids *[]segment.ID) (*[]topology.PlacementID, error) {
	err := catalog.CheckBatchSize(len(*ids))
	if err != nil {
		return nil, err
	}
	return readLinearizable(ctx, s, func(view *queries.View) (*[]topology.PlacementID, error) {
		release, err := s.admission.admitSegmentQuery(ctx, peer)
		if err != nil {
			return nil, err
		}
		defer release()
		isVisible := func(bucket string) bool { return peer.IsServer() || isBucketVisible(peer, bucket) }
		return new(view.GetSegmentPlacements(*ids, s.grants.NewDecision(view).NewSegmentFilter(peer, isVisible))), nil
	})
}

func (s *Service) registerSegmentQueries() {
	registerInQueue(s, s.admission.queryEntry, catalog.SegmentsEndpoint, s.handleSegments)
	registerQuery(s, catalog.SourcesEndpoint,
		func(_ *identity.Peer, ids *[]segment.ID) error { return catalog.CheckBatchSize(len(*ids)) },
		func(view *queries.View, peer *identity.Peer, ids *[]segment.ID) (*[]catalog.SegmentRecord, error) {
			return new(view.GetSources(*ids, s.grants.NewDecision(view).NewSegmentFilter(peer, peer.CanRead))), nil
		})
	registerQuery(s, catalog.IndexEndpoint,
		func(peer *identity.Peer, _ *catalog.IndexRequest) error { return requireServerOrOperator(peer) },
		func(view *queries.View, _ *identity.Peer, request *catalog.IndexRequest) (*catalog.IndexPage, error) {
			return view.ListPlacementSegments(request), nil
		})
	registerQuery(s, catalog.ReferencesEndpoint,
		func(peer *identity.Peer, request *catalog.ReferencesRequest) error {
			return cmp.Or(peer.RequireOperator(), catalog.ValidateBucketName(request.Bucket))
		},
		func(view *queries.View, _ *identity.Peer, request *catalog.ReferencesRequest) (*catalog.ReferencesPage, error) {
			return view.ListSegmentReferences(request), nil
		})
	registerQuery(s, catalog.SupersededEndpoint,
		func(peer *identity.Peer, _ *catalog.Empty) error { return peer.RequireOperator() },
		func(view *queries.View, _ *identity.Peer, _ *catalog.Empty) (*catalog.SupersededSegments, error) {
			return view.ListSupersededSegments(), nil
		})
	registerQuery(s, catalog.DeadLogEndpoint,
		func(peer *identity.Peer, request *catalog.DeadLogRequest) error {
			return requireGroupMember(peer, request.Group)
		},
		func(view *queries.View, _ *identity.Peer, request *catalog.DeadLogRequest) (*catalog.DeadLogPage, error) {
			return view.ListDeadSegments(request), view.CheckOrigin(request.Origin)
		})
	registerQuery(s, catalog.ClassifyEndpoint,
		func(peer *identity.Peer, request *catalog.ClassifyRequest) error {
			return cmp.Or(catalog.CheckBatchSize(len(request.Shares)), requireGroupMember(peer, request.Group))
		},
		func(view *queries.View, _ *identity.Peer, request *catalog.ClassifyRequest) (*[]catalog.Statement, error) {
			return new(view.ClassifyShares(request)), view.CheckOrigin(request.Origin)
		})
}
