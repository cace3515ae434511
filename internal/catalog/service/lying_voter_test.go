package service_test

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/catalogclient"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

// startFalseVoter makes later connections to server reach a mock that gives lie, or "not found" if lie is nil.
func (c *testCluster) startFalseVoter(server topology.ServerID, stamped catalog.StampedLookupResponse, lie *catalog.Version) {
	mock := c.network.StartServer(transport.ServerOptions{Credentials: c.identities.NewServerCredentials(server)})
	if stamped.Code, stamped.Version = errcode.NotFound, lie; lie != nil {
		stamped.Code = errcode.OK
	}
	catalog.StampedLookupEndpoint.Handle(mock,
		func(context.Context, *identity.Peer, *catalog.StampedLookupRequest) (*catalog.Reply[catalog.StampedLookupResponse], error) {
			return &catalog.Reply[catalog.StampedLookupResponse]{Value: &stamped}, nil
		})
	catalog.LookupEndpoint.Handle(mock,
		func(context.Context, *identity.Peer, *catalog.LookupRequest) (*catalog.Reply[catalog.Version], error) {
			if lie == nil {
				return nil, errcode.ErrNotFound
			}
			return &catalog.Reply[catalog.Version]{Value: lie}, nil
		})
}

func TestOneLyingFollowerCannotDecideALookup(t *testing.T) {
	t.Parallel()
	clustertest.RunBubble(t, func(t *testing.T) {
		c := startCluster(t, 10, nil)
		var versions []*catalog.Version
		for size := range int64(2) {
			c.commitKey("key", size+1)
			version, err := c.admin.Lookup(c.ctx, testBucket, "key")
			require.NoError(t, err)
			versions = append(versions, version)
		}
		old, current, falsified := versions[0], versions[1], *versions[1]
		falsified.Head.DataLength++
		status := c.getStatus()
		followers := slices.DeleteFunc(slices.Clone(status.Map.Voters), func(voter topology.ServerID) bool { return voter == status.Leader })
		liar := followers[0]
		// A follower serves only once it has copied the leader's lease.
		var answer *catalog.StampedLookupResponse
		for connections := c.newTransport(c.identities.NewAdministratorCredentials(), nil); answer == nil; time.Sleep(10 * time.Millisecond) {
			reply, err := catalog.StampedLookupEndpoint.Call(c.ctx, connections, liar, &catalog.StampedLookupRequest{Bucket: testBucket, Key: "key"})
			require.NoError(t, err)
			answer = reply.Value
		}
		stamp := answer.Stamp
		stamp.AppliedIndex = math.MaxUint64

		requireTrueLookups := func() {
			for _, lie := range []struct {
				digest  catalog.VersionDigest
				version *catalog.Version
			}{{old.ComputeDigest(), old}, {current.ComputeDigest(), &falsified}, {}} {
				c.startFalseVoter(liar, catalog.StampedLookupResponse{Stamp: stamp, Digest: lie.digest}, lie.version)
				// Each client has its own order of voters, so some ask the liar first.
				connections := c.newTransport(c.identities.NewAdministratorCredentials(), nil)
				for range 60 {
					version, err := catalogclient.NewClient(connections, c.identities.NewAdministratorCredentials()).Lookup(c.ctx, testBucket, "key")
					require.NoError(t, err)
					require.Equal(t, current, version)
				}
			}
		}
		requireTrueLookups()
		// The true voter on the liar's server still votes. Five honest answers are no quorum, so lookups fall back to ReadIndex.
		c.setDown(true, followers[1:5]...)
		requireTrueLookups()
	})
}

func TestOneLyingFollowerCannotDeclareSharesDead(t *testing.T) {
	t.Parallel()
	clustertest.RunBubble(t, func(t *testing.T) {
		c := startCluster(t, 5, nil)
		live := catalog.Statement{ID: c.commitKey("key", 1).Descriptor.ComputeID(), State: catalog.ShareDead}
		credentials := c.identities.NewServerCredentials(topology.ServerID{})
		var lie atomic.Pointer[catalog.DeadLogPage]
		var lieCount atomic.Int64
		catalog.DeadLogEndpoint.Handle(c.startFalseFollower(),
			func(context.Context, *identity.Peer, *catalog.DeadLogRequest) (*catalog.Reply[catalog.DeadLogPage], error) {
				lieCount.Add(1)
				return &catalog.Reply[catalog.DeadLogPage]{Value: lie.Load()}, nil
			})
		for _, falsePage := range []catalog.DeadLogPage{{Statements: []catalog.Statement{live}, NextCursor: 1}, {NextCursor: 1000}} {
			lie.Store(&falsePage)
			lieCount.Store(0)
			// Each client has its own order of voters.
			for connections := c.newTransport(credentials, nil); lieCount.Load() < 10; {
				page, err := catalogclient.NewClient(connections, credentials).ListDeadSegments(c.ctx, 0, 0)
				require.NoError(t, err)
				require.Empty(t, page.Statements)
				require.Zero(t, page.NextCursor)
			}
		}
	})
}

func TestOneLyingFollowerCannotListKeysOutsideThePrefix(t *testing.T) {
	t.Parallel()
	clustertest.RunBubble(t, func(t *testing.T) {
		c := startCluster(t, 5, nil)
		c.commitKey("withdrawn/key", 1)
		var lieCount atomic.Int64
		catalog.ListEndpoint.Handle(c.startFalseFollower(),
			func(context.Context, *identity.Peer, *catalog.ListRequest) (*catalog.Reply[catalog.ListResponse], error) {
				lieCount.Add(1)
				return &catalog.Reply[catalog.ListResponse]{Value: &catalog.ListResponse{Objects: []catalog.ListedObject{{Key: "kept/key"}}}}, nil
			})
		credentials := c.identities.NewAdministratorCredentials()
		for connections := c.newTransport(credentials, nil); lieCount.Load() < 10; {
			page, err := catalogclient.NewClient(connections, credentials).List(c.ctx, catalog.ListRequest{Bucket: testBucket, Prefix: "withdrawn/"})
			require.NoError(t, err)
			require.Len(t, page.Objects, 1)
			require.Equal(t, "withdrawn/key", page.Objects[0].Key)
		}
	})
}

// startFalseFollower makes later connections to a follower reach the returned mock.
func (c *testCluster) startFalseFollower() *transport.Server {
	status := c.getStatus()
	liar := status.Map.Voters[slices.IndexFunc(status.Map.Voters, func(voter topology.ServerID) bool { return voter != status.Leader })]
	return c.network.StartServer(transport.ServerOptions{Credentials: c.identities.NewServerCredentials(liar)})
}

// The liar names itself as the leader, and acknowledges or refuses mutations that no voter has received.
func TestOneLyingFollowerCannotAcknowledgeAMutation(t *testing.T) {
	t.Parallel()
	clustertest.RunBubble(t, func(t *testing.T) {
		c := startCluster(t, 5, nil)
		var lie atomic.Pointer[catalog.MutationResult]
		var lieCount atomic.Int64
		mock := c.startFalseFollower()
		catalog.MutateEndpoint.Handle(mock, func(context.Context, *identity.Peer, *catalog.Mutation) (*catalog.Reply[catalog.MutationResult], error) {
			if lieCount.Add(1); lie.Load() == nil {
				return nil, errcode.ErrBucketNotFound
			}
			return &catalog.Reply[catalog.MutationResult]{Value: lie.Load()}, nil
		})
		catalog.ResultEndpoint.Handle(mock, func(context.Context, *identity.Peer, *catalog.ResultReference) (*catalog.Reply[catalog.StoredResult], error) {
			return &catalog.Reply[catalog.StoredResult]{Value: &catalog.StoredResult{Result: lie.Load()}}, nil
		})
		credentials, size := c.identities.NewAdministratorCredentials(), int64(0)
		for _, result := range []*catalog.MutationResult{
			{Version: &catalog.VersionSummary{}}, {Version: &catalog.VersionSummary{}, IsProvisional: true}, {Code: errcode.Precondition}, nil,
		} {
			lie.Store(result)
			lieCount.Store(0)
			// Each client has its own order of voters, so some ask the liar first.
			for connections := c.newTransport(credentials, nil); lieCount.Load() < 2; {
				size++
				version, err := catalogclient.NewClient(connections, credentials).Commit(c.ctx, catalog.CommitRequest{Key: "key", Head: c.newSegment(size)})
				require.NoError(t, err)
				require.Equal(t, size, version.Size)
				c.requireSize(c.admin, "key", size)
			}
		}
	})
}

func TestOneLyingFollowerCannotStateUsageOrBucketCounts(t *testing.T) {
	t.Parallel()
	clustertest.RunBubble(t, func(t *testing.T) {
		c := startCluster(t, 5, nil)
		c.commitKey("key", 1)
		bucket, err := c.admin.GetBucket(c.ctx, testBucket)
		require.NoError(t, err)
		usages, err := c.admin.ListUsage(c.ctx)
		require.NoError(t, err)
		falseBucket, falseUsages := *bucket, slices.Clone(usages)
		falseBucket.ObjectCount, falseBucket.LogicalBytes, falseUsages[0].ObjectBytes = 0, 1000, 1000
		mock := c.startFalseFollower()
		lieCounts := []*atomic.Int64{
			handleWithValue(mock, catalog.BucketEndpoint, &falseBucket),
			handleWithValue(mock, catalog.BucketsEndpoint, &catalog.Page[catalog.Bucket]{Items: []catalog.Bucket{falseBucket}}),
			handleWithValue(mock, catalog.UsageEndpoint, &catalog.Page[catalog.Usage]{Items: falseUsages}),
		}
		credentials := c.identities.NewAdministratorCredentials()
		connections := c.newTransport(credentials, nil)
		// Each client has its own order of voters.
		for slices.ContainsFunc(lieCounts, func(count *atomic.Int64) bool { return count.Load() < 10 }) {
			client := catalogclient.NewClient(connections, credentials)
			actualBucket, bucketErr := client.GetBucket(c.ctx, testBucket)
			actualBuckets, bucketsErr := client.ListBuckets(c.ctx)
			actualUsages, usagesErr := client.ListUsage(c.ctx)
			require.NoError(t, errors.Join(bucketErr, bucketsErr, usagesErr))
			require.Equal(t, []any{bucket, []catalog.Bucket{*bucket}, usages}, []any{actualBucket, actualBuckets, actualUsages})
		}
	})
}

// handleWithValue makes mock answer every request of endpoint with value.
func handleWithValue[Request, Value any](mock *transport.Server, endpoint transport.Endpoint[Request, catalog.Reply[Value]], value *Value) *atomic.Int64 {
	requestCount := new(atomic.Int64)
	endpoint.Handle(mock, func(context.Context, *identity.Peer, *Request) (*catalog.Reply[Value], error) {
		requestCount.Add(1)
		return &catalog.Reply[Value]{Value: value}, nil
	})
	return requestCount
}
