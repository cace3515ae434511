package catalog_test

import (
	"bytes"
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/catalog/recovery"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
)

func listVoters(t *testing.T, cluster *clustertest.Cluster) []topology.ServerID {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	status, err := cluster.Session.Catalog.GetStatus(ctx)
	require.NoError(t, err)
	return status.Map.Voters
}

func recoverCatalog(t *testing.T, cluster *clustertest.Cluster, isConfirmed bool) (string, error) {
	var output bytes.Buffer
	err := recovery.RecoverCatalog(t.Context(), cluster.Session,
		recovery.Options{IsConfirmed: isConfirmed, Timeout: time.Minute, Output: &output})
	return output.String(), err
}

// The write begins as the zone dies, and the second loss follows its acknowledgement at once.
func TestWriteAfterAZoneLossSurvivesAGroupPlusTwoVoters(t *testing.T) {
	for name, groupCount := range map[string]int{"5 groups": 5, "10 groups": 10} {
		t.Run(name, func(t *testing.T) {
			if testing.Short() && groupCount > 5 {
				t.Skip("starts 150 servers")
			}
			t.Parallel()
			clustertest.Run(t, clustertest.Options{GroupCount: groupCount}, func(t *testing.T, cluster *clustertest.Cluster) {
				client := clienttest.Open(t, cluster, coset.Options{})
				cluster.Wipe("z1")
				objects := clienttest.PutObjects(t, client, "degraded", 1, 5000)
				voters := listVoters(t, cluster)
				require.Len(t, voters, 12)
				others := slices.DeleteFunc(voters, func(voter topology.ServerID) bool { return voter.Group == 2 })
				cluster.Wipe(append(clustertest.FormatTargets(others[:2]...), "g02")...)
				clienttest.RequireObjects(t, client, objects)

				cluster.Start("all")
				cluster.WaitUntil(3*time.Minute, "each zone has two voters", func() bool {
					counts := make([]int, 5)
					for _, voter := range listVoters(t, cluster) {
						counts[voter.Group%5]++
					}
					return slices.Equal(counts, []int{2, 2, 2, 2, 2})
				})
			})
		})
	}
}

func TestRecoveryAfterTheLossOfHalfOfTheVotersNeedsNoConfirmation(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		client := clienttest.Open(t, cluster, coset.Options{})
		objects := clienttest.PutObjects(t, client, "key", 3, 5000)
		output, err := recoverCatalog(t, cluster, false)
		require.NoError(t, err)
		require.Contains(t, output, "Nothing needs to be recovered")

		cluster.Wipe("g00s14", "g01s14", "g02s14", "g03s14", "g04s14")
		output, err = recoverCatalog(t, cluster, false)
		require.NoError(t, err)
		require.Contains(t, output, "nothing is lost")
		clienttest.RequireObjects(t, client, objects)
		clienttest.PutObjects(t, client, "later", 1, 5000)
		require.Len(t, listVoters(t, cluster), 10)
	})
}

func TestOnlyOneSideOfAPartitionRecoversWithoutConfirmation(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		client := clienttest.Open(t, cluster, coset.Options{})
		objects := clienttest.PutObjects(t, client, "key", 3, 5000)
		time.Sleep(10 * time.Second)
		halfOfVoters := []string{"g00", "g01s13", "g02s13", "g03s13"}
		cluster.Partition(append(halfOfVoters, cluster.Administrator.Name)...)
		time.Sleep(10 * time.Second)
		output, err := recoverCatalog(t, cluster, false)
		require.ErrorIs(t, err, errcode.ErrInvalid)
		require.Contains(t, output, "two catalogs")

		cluster.Partition(halfOfVoters...)
		output, err = recoverCatalog(t, cluster, false)
		require.NoError(t, err)
		require.Contains(t, output, "nothing is lost")
		clienttest.PutData(t, client, "later", []byte("new"))
		time.Sleep(30 * time.Second)

		// Only the replaced voters answer now. They learn of the recovery from the other servers.
		cluster.Partition(clustertest.FormatTargets(listVoters(t, cluster)...)...)
		time.Sleep(10 * time.Second)
		_, err = recoverCatalog(t, cluster, true)
		require.ErrorContains(t, err, "no server that answers holds catalog state")
		cluster.Heal()
		clienttest.RequireData(t, client, "later", []byte("new"))
		cluster.WaitUntilHealthy()
		clienttest.RequireObjects(t, client, objects)
	})
}

func TestRecoveryAfterTheLossOfAQuorumReportsTheLastCommitFirst(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		client := clienttest.Open(t, cluster, coset.Options{})
		objects := clienttest.PutObjects(t, client, "key", 3, 5000)
		time.Sleep(10 * time.Second)
		lossMinute := time.Now().UTC().Format("2006-01-02T15:04")
		cluster.Kill(clustertest.FormatTargets(listVoters(t, cluster)[:8]...)...)
		output, err := recoverCatalog(t, cluster, false)
		require.ErrorIs(t, err, errcode.ErrInvalid)
		require.Regexp(t, `last recovered commit is entry \d+ of `+lossMinute, output)
		require.Contains(t, output, "may be lost")

		_, err = recoverCatalog(t, cluster, true)
		require.NoError(t, err)
		clienttest.RequireObjects(t, client, objects)
		cluster.Start("all")
		clienttest.PutObjects(t, client, "later", 1, 5000)
		cluster.WaitUntilHealthy()
	})
}

func TestColdStartWithAGroupRolledBackNeverServesAnOldVersion(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		client := clienttest.Open(t, cluster, coset.Options{Timeout: 10 * time.Second})
		clienttest.PutData(t, client, "key", []byte("old"))
		time.Sleep(time.Second)
		images := cluster.CopyDisks("g02")
		cluster.Kill("g01", "g03s13", "g03s14")
		_, err := client.Put(t.Context(), clustertest.Bucket, "key", strings.NewReader("new"), coset.PutOptions{})
		require.NoError(t, err)
		cluster.Kill("all")
		cluster.RollBackDisks(images)
		cluster.Launch("g01", "g02", "g03")
		_, err = client.Stat(t.Context(), clustertest.Bucket, "key")
		require.ErrorIs(t, err, coset.ErrUnavailable)
		cluster.Start("all")
		clienttest.RequireData(t, client, "key", []byte("new"))
	})
}

func TestNewClientFindsTheCatalogAtOnceAfterItsInitialVotersHaveLostPower(t *testing.T) {
	runWithOldVersion(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster, voters []string) {
		for _, batch := range [][]int{{0, 2, 4, 6}, {1, 3, 5, 7}, {8, 9}} {
			for _, index := range batch {
				cluster.CutPower(voters[index])
			}
			putKey(t, cluster, "new")
		}
		session := cluster.NewLab(clustertest.LabOptions{Name: "operator"}).OpenSession()
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		_, err := session.Catalog.GetStatus(ctx)
		require.NoError(t, err)
	})
}

func TestInvitedServerIsNotItsOwnConfirmation(t *testing.T) {
	runWithOldVersion(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster, voters []string) {
		cluster.Partition(voters[:2]...)
		pair := cluster.ResolveTargets(voters[:2]...)
		invited := cluster.GetServer(pair[0])
		require.ErrorContains(t, invited.Catalog.GetLineage().ConfirmVoter(t.Context(), invited.TransportClient, pair[1]), "is not confirmed")
	})
}
