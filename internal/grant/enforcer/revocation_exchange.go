package enforcer

import (
	"cmp"
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/catalogclient"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/grant"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/share/shareapi"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
	"github.com/tinmoor/coset/internal/wait"
)

const (
	// A server that missed a revocation, or has a new disk, copies it from the catalog within firstCopyDelay of its start, or within copyInterval.
	firstCopyDelay = time.Minute
	copyInterval   = time.Hour
	copyTimeout    = time.Minute
	pageTimeout    = 2 * time.Second
	// mapCheckInterval is the time between two reads of the cached map.
	mapCheckInterval = time.Second
)

// RegisterHandlers serves the RPCs of revocations from s.
func (s *RevocationSet) RegisterHandlers(server *transport.Server) {
	shareapi.StoreRevocation.Handle(server, func(_ context.Context, peer *identity.Peer, revocation *grant.Revocation) (*struct{}, error) {
		if err := cmp.Or(catalog.ValidateBucketName(revocation.Bucket), peer.RequireGrant(peer.CanAdminister(revocation.Bucket), "admin", revocation.Bucket)); err != nil {
			return nil, err
		}
		revocation.ExpiresAt = min(revocation.ExpiresAt, time.Now().Add(grant.MaxLifetime).Unix())
		return &struct{}{}, s.Add(*revocation)
	})
	shareapi.ListRevocations.Handle(server, func(_ context.Context, peer *identity.Peer, start *int) (*shareapi.RevocationPage, error) {
		return s.getPage(*start), peer.RequireServer()
	})
}

// FollowCatalog copies the catalog's revocations into s, and drops the expired ones, until ctx ends.
func (s *RevocationSet) FollowCatalog(ctx context.Context, client *catalogclient.Client, logError func(error)) {
	var sequence uint64
	// announcedSequence is the map's at the last attempt, so that a failed one is repeated only after its delay.
	var announcedSequence uint64
	for delay := firstCopyDelay; waitUntilCopyIsDue(ctx, client, wait.ApplyJitter(delay), &announcedSequence) == nil; {
		err := cmp.Or(s.RemoveExpired(time.Now().Add(-grant.ExpiryMargin)), s.copyRevocations(ctx, client, &sequence))
		if delay = copyInterval; err != nil && ctx.Err() == nil {
			delay = firstCopyDelay
			logError(err)
		}
	}
}

// waitUntilCopyIsDue returns after delay, or once the map announces another revocation than announcedSequence, which it then updates.
func waitUntilCopyIsDue(ctx context.Context, client *catalogclient.Client, delay time.Duration, announcedSequence *uint64) error {
	for deadline := time.Now().Add(delay); time.Now().Before(deadline); {
		if clusterMap := client.GetCachedMap(); clusterMap != nil && clusterMap.RevocationSequence != *announcedSequence {
			*announcedSequence = clusterMap.RevocationSequence
			break
		}
		if err := wait.Sleep(ctx, mapCheckInterval); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// copyRevocations advances sequence.
func (s *RevocationSet) copyRevocations(ctx context.Context, client *catalogclient.Client, sequence *uint64) error {
	ctx, cancel := context.WithTimeout(ctx, copyTimeout)
	defer cancel()
	for client.GetCachedMap() != nil {
		page, err := client.ListRevocations(ctx, *sequence)
		if err != nil || len(page.Revocations) == 0 {
			return err
		}
		if err := s.Add(page.Revocations...); err != nil {
			return err
		}
		*sequence = page.LastSequence
	}
	return nil
}

// CollectRevocations calls visit, one call at a time, with the revocations of one server of each share index. It fails unless
// grant.GetSurveyIndexCount indexes have answered in full. A lying server can only add revocations, or withhold its own.
func CollectRevocations(ctx context.Context, client *transport.Client, config *topology.Config, visit func([]grant.Revocation)) error {
	var mutex sync.Mutex
	var calls sync.WaitGroup
	answerCount := 0
	visitLocked := func(revocations []grant.Revocation) {
		mutex.Lock()
		defer mutex.Unlock()
		visit(revocations)
	}
	for _, servers := range grant.ListServersByIndex(config) {
		calls.Go(func() {
			for _, index := range rand.Perm(len(servers)) {
				if fetchRevocations(ctx, client, servers[index], visitLocked) {
					mutex.Lock()
					defer mutex.Unlock()
					answerCount++
					return
				}
			}
		})
	}
	calls.Wait()
	if requiredCount := grant.GetSurveyIndexCount(config); answerCount < requiredCount {
		return errcode.New(errcode.Unavailable, "servers of %d share indexes have sent their revocations; expected %d", answerCount, requiredCount)
	}
	return nil
}

// fetchRevocations reports whether visit has received all of server's.
func fetchRevocations(ctx context.Context, client *transport.Client, server topology.ServerID, visit func([]grant.Revocation)) bool {
	var generation uint64
	for start := 0; start <= maxRevocationCount; start += revocationPageSize {
		pageContext, cancel := context.WithTimeout(ctx, pageTimeout)
		page, err := shareapi.ListRevocations.Call(pageContext, client, server, &start)
		if cancel(); err != nil || start > 0 && page.Generation != generation {
			return false
		}
		generation = page.Generation
		if visit(page.Revocations); len(page.Revocations) < revocationPageSize {
			return true
		}
	}
	return false
}
