package integrity

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/clustertest/memnet"
	"github.com/tinmoor/coset/internal/share/store"
	"github.com/tinmoor/coset/internal/topology"
)

const fileSize = 400_000

// forgedShares are all shares in which the forged codeword differs from the written one.
var forgedShares = []int{12, 14, 57, 58, 59, 60, 61, 62, 63, 64, 65, 66, 67, 68, 69, 70, 71, 72, 73, 74}

func runWithoutRepair(t *testing.T, groupCount int, test func(*testing.T, *clustertest.Cluster)) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{GroupCount: groupCount}, func(t *testing.T, cluster *clustertest.Cluster) {
		require.NoError(t, cluster.Session.Catalog.SetRepairLimits(t.Context(), topology.RepairLimits{Paused: true}))
		time.Sleep(3 * time.Second)
		test(t, cluster)
	})
}

// openReader returns a client whose reports cannot make a server drop a share.
func openReader(t *testing.T, cluster *clustertest.Cluster, link memnet.Link) *coset.Client {
	lab := cluster.NewLab(clustertest.LabOptions{Grants: clustertest.Bucket + ":read", Link: link})
	return clienttest.OpenOnLab(t, lab, coset.Options{Timeout: 5 * time.Second})
}

func TestSixServersAndPastReaderCannotForge(t *testing.T) {
	runWithoutRepair(t, 5, func(t *testing.T, cluster *clustertest.Cluster) {
		client := openReader(t, cluster, memnet.Link{})
		for _, isSigned := range []bool{false, true} {
			// A read of format 1 asks the witnesses 57, 58 and 60 to 63. Each set leaves one of them honest.
			for position, liars := range [][]int{{12}, {12, 57, 58, 60, 61, 62}, {12, 58, 60, 61, 62, 63}, {12, 14, 57, 58, 59, 60}} {
				f := storeFile(t, cluster, fmt.Sprint(isSigned, position), clienttest.GenerateData("file", fileSize), isSigned)
				f.forgeRow(int64(2*position), liars...)
				recoveryCount := client.GetStatistics().RecoveryCount
				clienttest.RequireData(t, client, f.key, f.data)
				require.Greater(t, client.GetStatistics().RecoveryCount, recoveryCount, "the read did not meet the forgery")
				// The client avoids wrong servers for a minute.
				client = openReader(t, cluster, memnet.Link{})
			}
		}
	})
}

// This also shows that the forgery of the other tests has valid tags.
func TestOnlySignaturesResistForgeryOfAllShares(t *testing.T) {
	runWithoutRepair(t, 5, func(t *testing.T, cluster *clustertest.Cluster) {
		client, data := openReader(t, cluster, memnet.Link{}), clienttest.GenerateData("file", 5000)
		storeFile(t, cluster, "unsigned", data, false).forgeRow(0, forgedShares...)
		actual, err := clienttest.ReadData(t.Context(), client, "unsigned")
		require.NoError(t, err)
		require.Equal(t, data[0]^0x80, actual[0])

		storeFile(t, cluster, "signed", data, true).forgeRow(0, forgedShares...)
		actual, err = clienttest.ReadData(t.Context(), client, "signed")
		require.ErrorIs(t, err, coset.ErrCorrupt)
		require.Empty(t, actual)
	})
}

func TestForgeryWhileGroupIsDown(t *testing.T) {
	runWithoutRepair(t, 5, func(t *testing.T, cluster *clustertest.Cluster) {
		data := clienttest.GenerateData("file", 5000)
		storeFile(t, cluster, "signed", data, true).forgeRow(0, 12)
		storeFile(t, cluster, "signed, all liars", data, true).forgeRow(0, 12, 14, 57, 58, 59)
		storeFile(t, cluster, "unsigned", data, false)
		// The 60 remaining shares show up to 3 liars. Here the forgery differs from them in 2 shares, and the file in 3.
		storeFile(t, cluster, "unsigned, 3 liars", data, false).forgeRow(0, 12, 57, 58)
		for _, stopGroup := range []func(...string){cluster.Partition, cluster.Kill} {
			cluster.Heal()
			stopGroup("g04")
			client := openReader(t, cluster, memnet.Link{})
			clienttest.RequireData(t, client, "signed", data)
			require.Zero(t, client.GetStatistics().UnverifiedCount)
			clienttest.RequireData(t, client, "unsigned", data)
			require.EqualValues(t, 1, client.GetStatistics().UnverifiedCount)
			for _, key := range []string{"signed, all liars", "unsigned, 3 liars"} {
				actual, err := clienttest.ReadData(t.Context(), client, key)
				require.Error(t, err, key)
				require.Empty(t, actual, key)
			}
		}
	})
}

func TestReadWaitsForSlowHonestWitnesses(t *testing.T) {
	runWithoutRepair(t, 5, func(t *testing.T, cluster *clustertest.Cluster) {
		f := storeFile(t, cluster, "file", clienttest.GenerateData("file", 5000), false)
		f.forgeRow(0, 12, 14, 57, 58, 59)
		// The first four zones agree on the forgery.
		for _, server := range cluster.ResolveTargets("g04") {
			cluster.GetHost(server).SetLink(memnet.Link{Delay: 100 * time.Millisecond})
		}
		client := openReader(t, cluster, memnet.Link{})
		clienttest.RequireData(t, client, f.key, f.data)
		require.Zero(t, client.GetStatistics().UnverifiedCount)
	})
}

func TestFalsePlacementHidesNoWitness(t *testing.T) {
	runWithoutRepair(t, 6, func(t *testing.T, cluster *clustertest.Cluster) {
		f := storeFile(t, cluster, "file", clienttest.GenerateData("file", 5000), false)
		// The catalog names the group of zone 0 that lacks the shares.
		groups := cluster.GetConfig().ListZoneGroups(0)
		for index, server := range f.servers[:cluster.GetConfig().Shape.GroupSize] {
			require.NoError(t, cluster.GetServer(server).Store.Delete(f.record.Descriptor.ComputeID()))
			f.servers[index].Group = groups[0] + groups[1] - server.Group
			f.replaceShare(index, f.shares[index])
		}
		client := openReader(t, cluster, memnet.Link{})
		clienttest.RequireData(t, client, f.key, f.data)
		require.Zero(t, client.GetStatistics().UnverifiedCount)
	})
}

// One lying participant can make repair store wrong shares on honest servers, but only as unverified ones.
func TestUnverifiedSharesConfirmNothing(t *testing.T) {
	runWithoutRepair(t, 10, func(t *testing.T, cluster *clustertest.Cluster) {
		client, data := openReader(t, cluster, memnet.Link{}), clienttest.GenerateData("file", 5000)
		repaired := storeFile(t, cluster, "repaired", data, false)
		repaired.mode = store.Unverified
		for _, index := range []int{3, 58} {
			repaired.replaceShare(index, repaired.shares[index])
		}
		clienttest.RequireData(t, client, repaired.key, data)
		require.Zero(t, client.GetStatistics().UnverifiedCount, "other holders confirm the read")

		// The placement's 75 shares are a forged codeword. The written shares of its last two zones are in other groups.
		f := storeFile(t, cluster, "forged", data, false)
		placement := slices.Clone(f.servers)
		for index := 45; index < len(f.servers); index++ {
			groups := cluster.GetConfig().ListZoneGroups(index / 15)
			f.servers[index].Group = groups[0] + groups[1] - placement[index].Group
			f.replaceShare(index, f.shares[index])
		}
		f.servers, f.mode = placement, store.Unverified
		for index := 45; index < len(f.servers); index++ {
			f.replaceShare(index, f.shares[index])
		}
		f.forgeRow(0, forgedShares[2:]...)
		f.mode = store.Verified
		f.forgeRow(0, forgedShares[:2]...)
		clienttest.RequireData(t, client, f.key, data)
		require.Zero(t, client.GetStatistics().UnverifiedCount)
	})
}

func TestVerificationCostsNoRoundTripAndFewBytes(t *testing.T) {
	runWithoutRepair(t, 5, func(t *testing.T, cluster *clustertest.Cluster) {
		const roundTrip = 20 * time.Millisecond
		lab := cluster.NewLab(clustertest.LabOptions{Link: memnet.Link{Delay: roundTrip / 2}})
		client := clienttest.OpenOnLab(t, lab, coset.Options{})
		// A read of signed rows asks for 3 spare shares, which hide slow servers and verify nothing.
		for isSigned, shareCount := range map[bool]int{false: 54, true: 54 + 3} {
			data := clienttest.GenerateData("file", fileSize)
			clienttest.RequireData(t, client, storeFile(t, cluster, fmt.Sprint("connect", isSigned), data, isSigned).key, data)
			f := storeFile(t, cluster, fmt.Sprint(isSigned), data, isSigned)
			start, fetchedBytes := time.Now(), client.GetStatistics().FetchedBytes
			clienttest.RequireData(t, client, f.key, f.data)
			require.EqualValues(t, 2, time.Since(start)/roundTrip, "round trips: the lookup and the fetch")
			require.Less(t, client.GetStatistics().FetchedBytes-fetchedBytes, int64(fileSize*shareCount/42*102/100))
		}
		// Only the start of a range has spares, so a large signed file meets the bound of 54 shares.
		const largeFileSize = 32 << 20
		data := clienttest.GenerateData("large", largeFileSize)
		clienttest.PutData(t, client, "large", data)
		fetchedBytes := client.GetStatistics().FetchedBytes
		clienttest.RequireData(t, client, "large", data)
		require.Less(t, client.GetStatistics().FetchedBytes-fetchedBytes, int64(largeFileSize*54/42*102/100))
	})
}
