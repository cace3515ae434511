package catalog_test

import (
	"io"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/clustertest/memdisk"
	"github.com/tinmoor/coset/internal/clustertest/memnet"
	"github.com/tinmoor/coset/internal/config"
	"github.com/tinmoor/coset/internal/consensus/quorum"
	"github.com/tinmoor/coset/internal/server"
	"github.com/tinmoor/coset/internal/topology"
)

// putBetweenLosses silences a voter and writes "new". It then kills a group plus 2 more of voters, but not the leader.
func putBetweenLosses(t *testing.T, cluster *clustertest.Cluster, voters []string) {
	client, leaderGroup := clienttest.Open(t, cluster, coset.Options{}), cluster.WaitForLeader().Group.String()
	clienttest.PutData(t, client, "other", []byte("data"))
	others := slices.DeleteFunc(voters, func(voter string) bool { return strings.HasPrefix(voter, leaderGroup) })
	cluster.CutPower(others[0])
	clienttest.PutData(t, client, "key", []byte("new"))
	cluster.Kill(others[2][:len(leaderGroup)], others[4], others[6])
}

// requireCatalogOutage requires that the lookup of "key" is refused.
func requireCatalogOutage(t *testing.T, cluster *clustertest.Cluster) {
	_, err := clienttest.Open(t, cluster, coset.Options{Timeout: 15 * time.Second}).Stat(t.Context(), bucket, "key")
	require.ErrorIs(t, err, coset.ErrUnavailable)
}

func TestPutAfterASilentVoterLossSurvivesAGroupPlusTwoVoters(t *testing.T) {
	runWithOldVersion(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster, voters []string) {
		putBetweenLosses(t, cluster, voters)
		requireKey(t, cluster, "new")
	})
}

func TestPutIsRefusedWhileEveryVoterReplacementFails(t *testing.T) {
	runWithOldVersion(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster, voters []string) {
		candidates := slices.DeleteFunc(clustertest.FormatTargets(cluster.GetConfig().ListServers()...), func(name string) bool { return slices.Contains(voters, name) })
		cluster.SetDiskFault(memdisk.Fault{PathContains: "/catalog/", Err: syscall.EACCES}, candidates...)
		dead := findFollower(t, cluster)
		cluster.CutPower(dead.String())
		client := clienttest.Open(t, cluster, coset.Options{Timeout: 25 * time.Second})
		_, err := client.Put(t.Context(), bucket, "other", strings.NewReader("data"), coset.PutOptions{})
		require.ErrorContains(t, err, "writes wait until the catalog has replaced its dead voters")
		requireKey(t, cluster, "old")

		cluster.SetDiskFault(memdisk.Fault{}, candidates...)
		putKey(t, cluster, "new")
		killGroupPlusTwoVoters(t, cluster, dead)
		requireKey(t, cluster, "new")
	})
}

// slowCreationFS adds delay to each opening of a catalog database, which locks its directory twice.
type slowCreationFS struct {
	vfs.FS
	delay time.Duration
}

func (f slowCreationFS) Lock(path string) (io.Closer, error) {
	if strings.Contains(path, "/catalog/") {
		time.Sleep(f.delay / 2)
	}
	return f.FS.Lock(path)
}

// Each new voter needs longer to create its database than a change waits for an invitation.
func TestPutWaitsForSlowNewVoters(t *testing.T) {
	const creationDelay, firstVoterSlot = 20 * time.Second, 13
	options := clustertest.Options{ConfigureServer: func(id topology.ServerID, _ *config.Server, options *server.Options) {
		if id.Slot < firstVoterSlot {
			options.FS = slowCreationFS{options.FS, creationDelay}
		}
	}}
	runWithOldVersion(t, options, func(t *testing.T, cluster *clustertest.Cluster, _ []string) {
		dead := findFollower(t, cluster)
		cluster.Kill(dead.String())
		startTime := time.Now()
		putKey(t, cluster, "new")
		assert.Greater(t, time.Since(startTime), creationDelay)
		assert.Less(t, time.Since(startTime), creationDelay+10*time.Second)
		killGroupPlusTwoVoters(t, cluster, dead)
		requireKey(t, cluster, "new")
	})
}

// The first learner would need minutes, although it acknowledges a chunk every 5 s.
func TestSlowLearnerGivesWayToAFasterOne(t *testing.T) {
	runWithOldVersion(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster, _ []string) {
		enlargeCatalog(t, cluster)
		leader := cluster.WaitForLeader()
		servers := cluster.GetConfig().ListGroupServers((leader.Group + 1) % 5)
		for _, candidate := range servers[1:13] {
			cluster.GetHost(candidate).SetLink(memnet.Link{BitsPerSecond: 1_700_000})
		}
		cluster.Kill(servers[14].String())
		var learners []quorum.MemberID
		cluster.WaitUntil(10*time.Second, "a learner joins", func() bool {
			learners = cluster.GetServer(leader).CatalogService.GetConsensusStatus().Membership.Learners
			return len(learners) > 0
		})
		for _, candidate := range servers[1:13] {
			if candidate != learners[0].GetServer() {
				cluster.GetHost(candidate).SetLink(memnet.Link{})
			}
		}
		cluster.WaitUntil(15*time.Second, "the dead voter is replaced", func() bool { return !slices.Contains(listVoters(t, cluster), servers[14]) })
	})
}

// The empty voter cannot confirm its invitation, so each attempt takes seconds to fail.
func TestFailingRejoinDelaysNoReplacement(t *testing.T) {
	runWithFirewall(t, clustertest.Options{}, func(t *testing.T, f *fixture, wall *firewall) {
		voters := listVoters(t, f.Cluster)
		empty, dead := voters[0], voters[2]
		f.Kill(clustertest.FormatTargets(voters...)...)
		f.Wipe(empty.String())
		isBlocked := func(dialer topology.ServerID, _ string) bool { return dialer == empty }
		wall.isBlocked.Store(&isBlocked)
		f.Launch(clustertest.FormatTargets(voters...)...)
		f.WaitForLeader()
		time.Sleep(time.Second)
		f.Kill(dead.String())
		f.WaitUntil(15*time.Second, "both voters are replaced", func() bool {
			current := listVoters(t, f.Cluster)
			return !slices.Contains(current, empty) && !slices.Contains(current, dead)
		})
		f.putObjects("key")
	})
}

func TestPutWaitsForTheReplacementOfAVoterThatHasNeverStarted(t *testing.T) {
	t.Parallel()
	clustertest.RunBubble(t, func(t *testing.T) {
		cluster := clustertest.New(t, clustertest.Options{})
		absent := cluster.GetConfig().InitialVoters[0]
		cluster.Start(clustertest.FormatTargets(slices.DeleteFunc(cluster.GetConfig().ListServers(), func(server topology.ServerID) bool { return server == absent })...)...)
		require.NoError(t, cluster.Session.Catalog.CreateBucket(t.Context(), bucket, false))
		startTime := time.Now()
		putKey(t, cluster, "new")
		assert.Less(t, time.Since(startTime), 5*time.Second)
		killGroupPlusTwoVoters(t, cluster, absent)
		requireKey(t, cluster, "new")
	})
}

func TestColdStartWithoutAGroupPlusTwoVotersNeedsAConfirmation(t *testing.T) {
	runWithOldVersion(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster, voters []string) {
		cluster.CutPower("all")
		lost := cluster.ResolveTargets("g00", voters[2], voters[4])
		for _, server := range cluster.GetConfig().ListServers() {
			if !slices.Contains(lost, server) {
				cluster.Launch(server.String())
			}
		}
		requireCatalogOutage(t, cluster)
		_, err := recoverCatalog(t, cluster, false)
		require.ErrorContains(t, err, "--confirm")
		requireRecovery(t, cluster, true)
		require.NoError(t, cluster.Session.Catalog.AcceptLostCommits(t.Context()))
		_, err = cluster.Session.Catalog.Lookup(t.Context(), bucket, "key")
		require.NoError(t, err)
	})
}

func TestColdStartAfterAGroupPlusTwoVotersHaveLostTheirDisks(t *testing.T) {
	runWithOldVersion(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster, voters []string) {
		cluster.CutPower("all")
		cluster.Wipe("g00", voters[2], voters[4])
		cluster.Launch("g01", "g02", "g03", "g04")
		requireNoOpenGate(t, cluster, 10*time.Second) // The silent voters may hold a commit that a rolled-back group has lost.
		cluster.Start("all")
		requireKey(t, cluster, "old")
	})
}

func TestPutWaitsAboutFiveSecondsWhenTheLostGroupHeldTheLeader(t *testing.T) {
	for name, stopServers := range map[string]func(*clustertest.Cluster, ...string){
		"kill": (*clustertest.Cluster).Kill, "power loss": (*clustertest.Cluster).CutPower,
	} {
		t.Run(name, func(t *testing.T) {
			runWithOldVersion(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster, _ []string) {
				client, leader := clienttest.Open(t, cluster, coset.Options{}), cluster.WaitForLeader()
				clienttest.PutData(t, client, "other", []byte("data"))
				stopServers(cluster, leader.Group.String(), ((leader.Group+1)%5).String()+"s05", ((leader.Group+2)%5).String()+"s05")
				cluster.WaitForLeader() // A split vote can prolong the election.
				startTime := time.Now()
				clienttest.PutData(t, client, "key", []byte("new"))
				assert.Less(t, time.Since(startTime), 5*time.Second)
			})
		})
	}
}

// Every server that could succeed the lost voter in its own zone is lost too, and the map shows that only after the first plan.
func TestPutDoesNotWaitForTheJoinOfALostServer(t *testing.T) {
	runWithOldVersion(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster, _ []string) {
		client := clienttest.Open(t, cluster, coset.Options{})
		clienttest.PutData(t, client, "other", []byte("data"))
		servers := cluster.GetConfig().ListGroupServers((cluster.WaitForLeader().Group + 1) % 5)
		cluster.CutPower(servers[14].String())
		time.Sleep(1500 * time.Millisecond)
		cluster.CutPower(clustertest.FormatTargets(servers[1:13]...)...)
		startTime := time.Now()
		clienttest.PutData(t, client, "key", []byte("new"))
		assert.Less(t, time.Since(startTime), 5500*time.Millisecond)
	})
}
