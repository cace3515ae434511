package catalog_test

import (
	"bytes"
	"context"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/backup"
	"github.com/tinmoor/coset/internal/catalog/recovery"
	"github.com/tinmoor/coset/internal/client/session"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/clustertest/memnet"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/consensus"
	"github.com/tinmoor/coset/internal/consensus/recoveryplan"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/lineage"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/vfsfile"
)

// runWithOldVersion calls test with a cluster in which "key" is "old", and which replaces a dead voter within seconds.
func runWithOldVersion(t *testing.T, options clustertest.Options, test func(t *testing.T, cluster *clustertest.Cluster, voters []string)) {
	if testing.Short() {
		t.Skip("takes CPU-minutes under the race detector")
	}
	t.Parallel()
	options.Timing.GracePeriod = 5 * time.Second
	clustertest.Run(t, options, func(t *testing.T, cluster *clustertest.Cluster) {
		putKey(t, cluster, "old")
		test(t, cluster, clustertest.FormatTargets(listVoters(t, cluster)...))
	})
}

// putKey and requireKey use a new lab, which knows only the voters of its configuration.
func putKey(t *testing.T, cluster *clustertest.Cluster, contents string) {
	clienttest.PutData(t, clienttest.Open(t, cluster, coset.Options{}), "key", []byte(contents))
}

func requireKey(t *testing.T, cluster *clustertest.Cluster, contents string) {
	clienttest.RequireData(t, clienttest.Open(t, cluster, coset.Options{}), "key", []byte(contents))
}

func requireRecovery(t *testing.T, cluster *clustertest.Cluster, isConfirmed bool) {
	output, err := recoverCatalog(t, cluster, isConfirmed)
	require.NoError(t, err, output)
	waitForAllVoters(t, cluster)
}

func waitForAllVoters(t *testing.T, cluster *clustertest.Cluster) {
	cluster.WaitUntil(time.Minute, "the catalog has its voters", func() bool { return len(listVoters(t, cluster)) >= 10 })
}

// recoverWithoutLineageQuorum is recover-catalog --confirm of the third release, which needs no minimum of servers.
func recoverWithoutLineageQuorum(t *testing.T, administrator *session.Session) {
	time.Sleep(5 * time.Second)
	plan, err := recoveryplan.MakePlan(t.Context(), administrator.Transport, administrator.Catalog.GetLineage())
	require.NoError(t, err)
	require.NoError(t, plan.Execute(t.Context(), func(lineage.ArbiterSet) int { return 0 }))
}

// replaceVoters stops each of targets until it is no voter.
func replaceVoters(t *testing.T, cluster *clustertest.Cluster, targets []string) {
	for batch := range slices.Chunk(targets, 3) {
		cluster.Stop(batch...)
		cluster.WaitUntil(time.Minute, "the voters are replaced", func() bool {
			return !slices.ContainsFunc(listVoters(t, cluster), func(voter topology.ServerID) bool { return slices.Contains(batch, voter.String()) })
		})
	}
}

// requireNoOpenGate checks for duration that no member of the first catalog serves.
func requireNoOpenGate(t *testing.T, cluster *clustertest.Cluster, duration time.Duration) {
	require.False(t, clustertest.PollUntil(duration, func() bool {
		return slices.ContainsFunc(cluster.GetConfig().InitialVoters, func(voter topology.ServerID) bool {
			running := cluster.GetServer(voter)
			if running == nil {
				return false
			}
			status := running.CatalogService.GetConsensusStatus()
			return status.IsGateOpen && topology.CountRecoveries(status.Membership.Index) == 0
		})
	}), "a voter of the replaced catalog serves")
}

func TestReplacedQuorumReturnsAfterTheSurvivorsHaveLeft(t *testing.T) {
	runWithOldVersion(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster, voters []string) {
		cluster.Kill(voters[:7]...)
		requireRecovery(t, cluster, true)
		replaceVoters(t, cluster, voters[7:])
		cluster.Start(voters[7:]...)
		putKey(t, cluster, "new")
		cluster.Launch(voters[:7]...)
		requireNoOpenGate(t, cluster, 10*time.Second)
		requireKey(t, cluster, "new")
		_, err := cluster.GetDisk(cluster.ResolveTargets(voters[0])[0]).GetFiles().Stat(path.Join(clustertest.DataDirectory, "catalog-fenced"))
		require.NoError(t, err)
	})
}

// Seven voters of the replaced catalog start, which the restart gate alone would accept.
func TestColdStartWithAGroupRolledBackRemembersTheRecovery(t *testing.T) {
	runWithOldVersion(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster, voters []string) {
		images := cluster.CopyDisks("g04")
		cluster.Kill(voters[:5]...)
		requireRecovery(t, cluster, false)
		putKey(t, cluster, "new")
		cluster.Kill("all")
		cluster.RollBackDisks(images)
		cluster.Launch(append(slices.Clone(voters[:5]), "g04")...)
		requireNoOpenGate(t, cluster, 10*time.Second)
		cluster.Launch("g00", "g01", "g02s00", "g02s01")
		requireNoOpenGate(t, cluster, 10*time.Second)
		cluster.Start("all")
		requireKey(t, cluster, "new")
	})
}

func TestColdStartNeedsHalfOfTheServersPlusEight(t *testing.T) {
	runWithOldVersion(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster, voters []string) {
		cluster.Kill("all")
		others := slices.DeleteFunc(clustertest.FormatTargets(cluster.GetConfig().ListServers()...), func(name string) bool { return slices.Contains(voters, name) })
		cluster.Launch(slices.Concat(voters, others[:35])...)
		requireNoOpenGate(t, cluster, 10*time.Second)
		output, err := recoverCatalog(t, cluster, false)
		require.ErrorIs(t, err, errcode.ErrInvalid)
		require.Contains(t, output, "Only 45 servers answer")
		cluster.Launch(others[35])
		cluster.WaitForLeader()
	})
}

// The operator confirms on the wrong side of a partition, and the survivors are gone when it heals.
func TestRunningQuorumStopsOnceItReachesAnyServer(t *testing.T) {
	runWithOldVersion(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster, voters []string) {
		cluster.Partition(voters[:7]...)
		requireRecovery(t, cluster, true)
		replaceVoters(t, cluster, voters[7:])
		cluster.Heal()
		time.Sleep(3 * time.Second)
		requireNoOpenGate(t, cluster, 5*time.Second)
	})
}

func TestRecoveriesOnBothSidesOfAPartitionStopBothCatalogs(t *testing.T) {
	runWithOldVersion(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster, _ []string) {
		lab, side := cluster.NewLab(clustertest.LabOptions{}), []string{"g00", "g01", "g02s09", "g02s10", "g02s11", "g02s12", "g02s13"}
		cluster.Partition(append(slices.Clone(side), lab.Name)...)
		otherSession := lab.OpenSession()
		recoverWithoutLineageQuorum(t, otherSession)
		recoverWithoutLineageQuorum(t, cluster.Session)
		waitForAllVoters(t, cluster)
		time.Sleep(20 * time.Second)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		status, err := otherSession.Catalog.GetStatus(ctx)
		require.NoError(t, err)
		require.GreaterOrEqual(t, len(status.Map.Voters), 10)
		cluster.Heal()
		time.Sleep(15 * time.Second)
		_, hasLeader := cluster.FindLeader()
		require.False(t, hasLeader)
		_, err = recoverCatalog(t, cluster, true)
		require.ErrorContains(t, err, "hold different catalogs")

		cluster.Kill(clustertest.FormatTargets(status.Map.Voters...)...)
		_, err = recoverCatalog(t, cluster, false)
		require.ErrorIs(t, err, errcode.ErrInvalid)
		requireRecovery(t, cluster, true)
		cluster.Start("all")
		requireKey(t, cluster, "old")
	})
}

// The survivor later leaves the voters, and signs a lineage of its own.
func TestRecoveryFromOneSurvivorGivesItNoPower(t *testing.T) {
	runWithOldVersion(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster, voters []string) {
		time.Sleep(time.Second)
		cluster.Wipe(voters[1:]...)
		// The first command ends before the survivor has a second voter.
		require.ErrorContains(t, recovery.RecoverCatalog(t.Context(), cluster.Session,
			recovery.Options{IsConfirmed: true, Timeout: 500 * time.Millisecond, Output: t.Output()}), "repeat the command")
		requireRecovery(t, cluster, true)
		require.EqualValues(t, 2, topology.CountRecoveries(cluster.Session.Catalog.GetLineage().GetState().Current.Index))
		requireKey(t, cluster, "old")
		replaceVoters(t, cluster, voters[:1])
		putKey(t, cluster, "new")

		tracker, survivor := cluster.Session.Catalog.GetLineage(), cluster.ResolveTargets(voters[0])[0]
		state := tracker.GetState()
		forged := topology.NewLineage(state.Current.CatalogID, state.Current.Index+1000, []topology.ServerID{survivor})
		signature := lineage.NewTracker(cluster.Identity.NewServerCredentials(survivor)).SignLineage(forged)
		chain := state.ListChains()[0]
		for length := range len(chain) + 1 {
			forgedChain := append(slices.Clone(chain[:length]), lineage.Link{Lineage: *forged, Signatures: []identity.Signature{signature}})
			require.Equal(t, state.Current, state.AddChains(forgedChain).Current)
		}
	})
}

// The caller has verified a recovery that names the running voters, and no server has heard of it.
func TestVotersRefuseACallerThatFollowsALaterCatalog(t *testing.T) {
	runWithOldVersion(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster, voters []string) {
		link, err := cluster.Session.Catalog.GetLineage().SignRecovery(0, cluster.ResolveTargets(voters...))
		require.NoError(t, err)
		client := cluster.NewLab(clustertest.LabOptions{}).OpenSession().Catalog
		_, err = client.RefreshMap(t.Context())
		require.NoError(t, err)
		client.GetLineage().AddChains(lineage.Chain{link})
		for name, call := range map[string]func(context.Context) (any, error){
			"map":       func(ctx context.Context) (any, error) { return client.RefreshMap(ctx) },
			"lookup":    func(ctx context.Context) (any, error) { return client.Lookup(ctx, bucket, "key") },
			"listing":   func(ctx context.Context) (any, error) { return client.List(ctx, catalog.ListRequest{Bucket: bucket}) },
			"statement": func(ctx context.Context) (any, error) { return client.GetSegments(ctx, []segment.ID{{1}}) },
			"mutation":  func(ctx context.Context) (any, error) { return nil, client.CreateBucket(ctx, "other", false) },
		} {
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
			_, err := call(ctx)
			cancel()
			// The outcome of the mutation is unknown if an attempt is in flight at the deadline.
			if name != "mutation" || errcode.GetCode(err) != errcode.OutcomeUnknown {
				assert.ErrorIs(t, err, errcode.ErrUnavailable, name)
			}
			assert.ErrorContains(t, err, "the catalog did not answer", name)
		}
		_, err = cluster.Session.Catalog.GetBucket(t.Context(), "other")
		require.ErrorIs(t, err, errcode.ErrBucketNotFound)
		requireKey(t, cluster, "old")
	})
}

// installRestoreFile gives the stopped voters restoreFile in place of any database.
func installRestoreFile(t *testing.T, cluster *clustertest.Cluster, voters []topology.ServerID, restoreFile []byte) {
	for _, voter := range voters {
		files := cluster.GetDisk(voter).GetFiles()
		require.NoError(t, files.RemoveAll(path.Join(clustertest.DataDirectory, consensus.DatabaseDirectoryName)))
		require.NoError(t, vfsfile.Replace(files, path.Join(clustertest.DataDirectory, consensus.RestoreFileName), slices.Clone(restoreFile)))
	}
}

// Every server that has stored the recovery is down while the restore is signed. Later the restore file is used again.
func TestRestoreReplacesAnUnseenRecoveryAndYieldsToALaterOne(t *testing.T) {
	runWithOldVersion(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster, _ []string) {
		var backupFile, restoreFile bytes.Buffer
		_, err := backup.Write(t.Context(), cluster.Session, &backupFile, time.Minute)
		require.NoError(t, err)
		time.Sleep(confirmationDuration) // 43 servers give a new lease only if they are confirmed.
		cluster.Kill("g03", "g04", "g02s13", "g02s14")
		recoverWithoutLineageQuorum(t, cluster.Session)
		waitForAllVoters(t, cluster)
		require.NoError(t, cluster.Session.Catalog.CreateBucket(t.Context(), "recovered", false))
		cluster.Kill("all")

		cluster.Launch("g03", "g04")
		var voters []topology.ServerID
		for group := range topology.GroupID(5) {
			voters = append(voters, topology.ServerID{Group: group, Slot: 3}, topology.ServerID{Group: group, Slot: 4})
		}
		_, err = backup.WriteRestoreFile(t.Context(), cluster.NewLab(clustertest.LabOptions{}).OpenSession(), &restoreFile, &backupFile, voters)
		require.NoError(t, err)
		targets := clustertest.FormatTargets(voters...)
		cluster.Kill(targets...)
		installRestoreFile(t, cluster, voters, restoreFile.Bytes())
		cluster.Start("all")
		time.Sleep(5 * time.Second)
		_, err = cluster.Session.Catalog.GetBucket(t.Context(), "recovered")
		require.ErrorIs(t, err, errcode.ErrBucketNotFound)
		requireKey(t, cluster, "old")

		cluster.Kill(targets[:6]...)
		requireRecovery(t, cluster, true)
		replaceVoters(t, cluster, targets[6:])
		cluster.Start("all")
		putKey(t, cluster, "new")
		cluster.Kill(targets...)
		installRestoreFile(t, cluster, voters, restoreFile.Bytes())
		cluster.Launch(targets...)
		for _, voter := range voters {
			require.Zero(t, cluster.GetServer(voter).CatalogService.GetConsensusStatus().Member, "%s has accepted the restore file", voter)
		}
		requireKey(t, cluster, "new")
	})
}

// applyLineage signs a configuration with current as its anchor.
func applyLineage(ctx context.Context, cluster *clustertest.Cluster, current *topology.Lineage) error {
	return cluster.Session.Catalog.ApplyConfig(ctx, cluster.Identity.UpdateConfig(func(config *topology.Config) { config.Lineage = current }))
}

func TestSignerOfARecoveryIsRevokedOnlyWithANewAnchor(t *testing.T) {
	runWithOldVersion(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster, voters []string) {
		signer := cluster.NewLab(clustertest.LabOptions{}).OpenSession()
		cluster.Kill(voters[:5]...)
		require.NoError(t, recovery.RecoverCatalog(t.Context(), signer, recovery.Options{Timeout: time.Minute, Output: t.Output()}))
		cluster.Start("all")
		time.Sleep(10 * time.Second)
		require.ErrorContains(t, cluster.Session.Catalog.ApplyConfig(t.Context(), cluster.Identity.RevokePeer(signer.Credentials.GetSelf())), "fetch-lineage")
		current, err := recovery.FetchLineage(t.Context(), cluster.Session)
		require.NoError(t, err)
		require.NoError(t, applyLineage(t.Context(), cluster, current))
		requireKey(t, cluster, "old")
	})
}

func TestMinDimensionRefusesWritesWhileAZoneIsDown(t *testing.T) {
	options := clustertest.Options{ConfigureCluster: func(config *topology.Config) { config.MinDimension = config.Dimension }}
	runWithOldVersion(t, options, func(t *testing.T, cluster *clustertest.Cluster, _ []string) {
		cluster.Kill("z1")
		client := clienttest.Open(t, cluster, coset.Options{Timeout: 15 * time.Second})
		_, err := client.Put(t.Context(), bucket, "key", strings.NewReader("new"), coset.PutOptions{})
		require.ErrorIs(t, err, coset.ErrUnavailable)
		requireKey(t, cluster, "old")
	})
}

// A lookup is sent beside the request for the first map, so a read waits for the later of the two.
func TestFirstMapTakesNoLongerAfterTwoVotersAreReplaced(t *testing.T) {
	runWithOldVersion(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster, voters []string) {
		const linkDelay = 20 * time.Millisecond
		lab := cluster.NewLab(clustertest.LabOptions{Link: memnet.Link{Delay: linkDelay}})
		measureFirstMap := func() time.Duration {
			startTime := time.Now()
			_, err := lab.OpenSession().Catalog.GetMap(t.Context())
			require.NoError(t, err)
			return time.Since(startTime)
		}
		expected := measureFirstMap()
		replaceVoters(t, cluster, voters[:2])
		cluster.Start(voters[0])
		time.Sleep(5 * time.Second)
		for range 30 {
			require.Less(t, measureFirstMap(), expected+linkDelay)
		}
	})
}
