package service_test

import (
	"context"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/catalogclient"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
)

// The voters are farther from each other than from the clients, so a lookup reaches some followers before the last commit does.
func TestLookupSeesEveryAcknowledgedCommitWhileTheLeaderDies(t *testing.T) {
	t.Parallel()
	clustertest.RunBubble(t, func(t *testing.T) {
		c := startClusterWithDelays(t, 5, nil, time.Millisecond)
		var acknowledgedSize atomic.Int64
		var acknowledgements []chan struct{}
		var isDone atomic.Bool
		var readers sync.WaitGroup
		// Commits wait until each dead leader has a successor.
		for _, server := range c.config.ListServers() {
			if !slices.Contains(c.config.InitialVoters, server) {
				c.startServer(server, "", nil)
			}
		}
		c.commitKey("hot", 0)
		for range 3 {
			client := c.newClient(c.identities.NewClientCredentials("reader", "genomes:read"), nil)
			acknowledged := make(chan struct{}, 1)
			acknowledgements = append(acknowledgements, acknowledged)
			readers.Go(func() {
				for lastSize, changeTime := int64(0), time.Now(); !isDone.Load(); {
					minimum := max(lastSize, acknowledgedSize.Load())
					version, err := client.Lookup(c.ctx, testBucket, "hot")
					if !assert.NoError(t, err) || !assert.GreaterOrEqual(t, version.Size, minimum) {
						return
					}
					if version.Size > lastSize {
						lastSize, changeTime = version.Size, time.Now()
					}
					// A closed loop would make thousands of lookups during each election.
					select {
					case <-acknowledged:
					case <-time.After(time.Since(changeTime) / 32):
					}
				}
			})
		}
		defer readers.Wait()
		defer isDone.Store(true)
		for size := int64(1); size <= 150; size++ {
			c.commitKey("hot", size)
			acknowledgedSize.Store(size)
			for _, acknowledged := range acknowledgements {
				select {
				case acknowledged <- struct{}{}:
				default:
				}
			}
			if size%40 == 0 {
				leader := c.getStatus().Leader
				readers.Go(func() { c.setDown(true, leader) })
			}
		}
		require.Equal(t, catalog.Totals{BucketCount: 1, ObjectCount: 1, LogicalBytes: 150}, c.getStatus().Totals)
	})
}

// mutedConn holds back what it receives while isMuted returns true.
type mutedConn struct {
	net.Conn
	isMuted func() bool
}

func (c mutedConn) Read(p []byte) (int, error) {
	length, err := c.Conn.Read(p)
	for err == nil && c.isMuted() {
		time.Sleep(5 * time.Millisecond)
	}
	return length, err
}

func TestSilentVotersDoNotBlockCalls(t *testing.T) {
	t.Parallel()
	clustertest.RunBubble(t, func(t *testing.T) {
		c := startCluster(t, 5, nil)
		c.commitKey("key", 7)
		leader := c.getStatus().Leader
		followers := slices.DeleteFunc(slices.Clone(c.config.InitialVoters), func(voter topology.ServerID) bool { return voter == leader })
		for offset := range 6 {
			client := c.newClient(c.identities.NewAdministratorCredentials(), func(server topology.ServerID, conn net.Conn) net.Conn {
				return mutedConn{conn, func() bool { return c.ctx.Err() == nil && slices.Contains(followers[offset:offset+4], server) }}
			})
			// The timeout is below the transport's own, which would end the silent connections.
			ctx, cancel := context.WithTimeout(c.ctx, 7*time.Second)
			version, err := client.Lookup(ctx, testBucket, "key")
			require.NoError(t, err)
			require.EqualValues(t, 7, version.Size)
			_, err = client.Commit(ctx, catalog.CommitRequest{Key: "other", Head: c.newSegment(1)})
			require.NoError(t, err)
			cancel()
		}
	})
}

func TestLostReplyIsAnUnknownOutcomeAndNoConnectionIsARefusal(t *testing.T) {
	t.Parallel()
	clustertest.RunBubble(t, func(t *testing.T) {
		c := startCluster(t, 5, nil)
		var isMuted atomic.Bool
		defer isMuted.Store(false)
		newMutedClient := func() *catalogclient.Client {
			return c.newClient(c.identities.NewAdministratorCredentials(), func(_ topology.ServerID, conn net.Conn) net.Conn {
				return mutedConn{conn, isMuted.Load}
			})
		}
		client := newMutedClient()
		require.NoError(t, client.CreateBucket(c.ctx, "connects-to-leader", false))
		isMuted.Store(true)
		request := catalog.CommitRequest{Key: "key", Head: c.newSegment(1), Condition: catalog.Condition{IfNoneMatch: true}}
		ctx, cancel := context.WithCancel(c.ctx)
		result := make(chan error)
		go func() {
			_, err := client.Commit(ctx, request)
			result <- err
		}()
		c.waitUntil(func() bool { return c.getStatus().Totals.ObjectCount == 1 })
		cancel()
		require.Equal(t, errcode.OutcomeUnknown, errcode.GetCode(<-result))

		isMuted.Store(false)
		c.commitKey("key", 2)
		version, err := client.Commit(c.ctx, request)
		require.NoError(t, err, "a retry returns the first result")
		require.EqualValues(t, 1, version.Size)
		c.requireSize(client, "key", 2)

		request.Head = c.newSegment(3)
		isMuted.Store(true)
		ctx, cancel = context.WithTimeout(c.ctx, 300*time.Millisecond)
		defer cancel()
		_, err = newMutedClient().Commit(ctx, request)
		require.Equal(t, errcode.Unavailable, errcode.GetCode(err), "no handshake completed, so nothing was sent")
	})
}

func TestEveryCallChecksGrants(t *testing.T) {
	t.Parallel()
	clustertest.RunBubble(t, func(t *testing.T) {
		c := startCluster(t, 5, nil)
		head := c.commitKey("key", 1)
		upload := catalog.UploadReference{Bucket: testBucket, Key: "key"}
		leader := c.getStatus().Leader
		for _, credentialsName := range []string{"other lab", "server"} {
			credentials := c.identities.NewClientCredentials("admin", "other:admin")
			if credentialsName == "server" {
				credentials = c.identities.NewServerCredentials(topology.ServerID{Group: 1})
			}
			client := c.newClient(credentials, nil)
			getError := func(_ any, err error) error { return err }
			for index, err := range []error{
				getError(client.Lookup(c.ctx, testBucket, "key")),
				getError(client.List(c.ctx, catalog.ListRequest{Bucket: testBucket})),
				getError(client.GetBucket(c.ctx, testBucket)),
				getError(client.GetUpload(c.ctx, upload)),
				getError(client.ListParts(c.ctx, catalog.ListPartsRequest{Upload: upload})),
				getError(client.ListUploads(c.ctx, catalog.ListUploadsRequest{ListRequest: catalog.ListRequest{Bucket: testBucket}})),
				getError(client.ListAuditRecords(c.ctx, catalog.AuditQuery{})),
				getError(client.ListAuditRecords(c.ctx, catalog.AuditQuery{Bucket: testBucket})),
				getError(client.ListDeadSegments(c.ctx, 0, 0)),
				getError(client.ClassifyShares(c.ctx, 0, []catalog.ShareReference{{}})),
				getError(client.ReportGroup(c.ctx, catalog.GroupReport{Group: 0})),
				client.RecordReads(c.ctx, []catalog.AuditRecord{{Action: catalog.AuditRead}}),
			} {
				require.ErrorIs(t, err, errcode.ErrPermission, "%s, call %d", credentialsName, index)
			}
			// The Client refuses these itself, so they go to the endpoint directly.
			transportClient := c.newTransport(credentials, nil)
			for index, mutation := range []catalog.Mutation{
				{Commit: &catalog.CommitRequest{Key: "key", Head: c.newSegment(1)}},
				{CreateUpload: &catalog.CreateUploadRequest{Key: "key", Metadata: c.newSegment(0)}},
				{Delete: &catalog.DeleteRequest{Bucket: testBucket}},
				{AbortUpload: &upload},
				{CreateBucket: &catalog.CreateBucketRequest{Name: "new"}},
				{DeleteBucket: &catalog.BucketReference{Name: testBucket}},
				{ExtendRetention: &catalog.VersionReference{Head: head}},
				{ApplyConfig: &catalog.ApplyConfigRequest{Signed: c.identities.GetSignedConfig()}},
				{SetGroupState: &catalog.GroupStateRequest{}},
				{SetRepairLimits: &topology.RepairLimits{}},
				{SetQuota: &catalog.QuotaRequest{Lab: "admin"}},
				{ReleaseLostShares: &catalog.Empty{}},
			} {
				_, err := catalog.MutateEndpoint.Call(c.ctx, transportClient, leader, &mutation)
				require.ErrorIs(t, err, errcode.ErrPermission, "%s, mutation %d", credentialsName, index)
			}
		}
		lab := c.newClient(c.identities.NewClientCredentials("lab", "other:read"), nil)
		buckets, err := lab.ListBuckets(c.ctx)
		require.NoError(t, err)
		require.Empty(t, buckets)
		_, err = lab.GetStatus(c.ctx)
		require.ErrorIs(t, err, errcode.ErrPermission)
		_, err = lab.ListPlacementSegments(c.ctx, 1, 0, 0)
		require.ErrorIs(t, err, errcode.ErrPermission)
		impostor := c.newTransport(c.identities.NewClientCredentials("lab", "genomes:write"), nil)
		_, err = catalog.MutateEndpoint.Call(c.ctx, impostor, leader, &catalog.Mutation{Commit: &catalog.CommitRequest{Key: "key", Head: c.newSegment(1)}})
		require.ErrorIs(t, err, errcode.ErrPermission, "the descriptor names another writer")
	})
}

func TestAuditLogRecordsReadsWritesAndAdminActions(t *testing.T) {
	t.Parallel()
	clustertest.RunBubble(t, func(t *testing.T) {
		c := startCluster(t, 5, nil)
		c.commitKey("key", 1)
		require.NoError(t, c.admin.SetQuota(c.ctx, "lab", 5))
		lab := c.newClient(c.identities.NewClientCredentials("lab", "genomes:read"), nil)
		_, err := lab.Lookup(c.ctx, testBucket, "missing")
		require.ErrorIs(t, err, errcode.ErrNotFound)
		c.requireSize(lab, "key", 1)
		var actions []string
		c.waitUntil(func() bool {
			page, err := c.admin.ListAuditRecords(c.ctx, catalog.AuditQuery{})
			require.NoError(t, err)
			actions = nil
			for _, record := range page.Records {
				actions = append(actions, record.Caller+" "+string(record.Action)+" "+record.Key)
			}
			return len(actions) >= 4
		})
		// A hedged lookup is recorded by each voter that sent the version.
		require.Equal(t, []string{"admin create-bucket ", "admin write key", "admin set-quota ", "lab read key"}, slices.Compact(actions))
	})
}

func TestRevocationReachesVotersAndClients(t *testing.T) {
	t.Parallel()
	clustertest.RunBubble(t, func(t *testing.T) {
		c := startCluster(t, 5, nil)
		c.commitKey("key", 1)
		revoked, other := c.identities.NewClientCredentials("revoked", "genomes:read"), c.identities.NewClientCredentials("other", "genomes:read")
		revokedClient, otherClient := c.newClient(revoked, nil), c.newClient(other, nil)
		c.requireSize(revokedClient, "key", 1)
		require.NoError(t, c.admin.ApplyConfig(c.ctx, c.identities.RevokePeer(revoked.GetSelf())))
		c.waitUntil(func() bool {
			c.requireSize(otherClient, "key", 1)
			_, err := revokedClient.Lookup(c.ctx, testBucket, "key")
			return other.GetConfig().Serial == 2 && errcode.GetCode(err) == errcode.Permission
		})
	})
}
