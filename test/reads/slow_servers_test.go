package reads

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
	"github.com/tinmoor/coset/internal/topology"
)

// prepareFile stores a file, and reads it until the lab's window holds a range of 1 MiB.
func prepareFile(lab *distantLab, writer *coset.Client) []byte {
	data := clienttest.GenerateData("file", 4<<20)
	clienttest.PutData(lab, writer, "file", data)
	for range 3 {
		lab.measureRange("file", data, 0, 4<<20, 4<<20)
	}
	return data
}

// listNonVoters returns the servers of group that lookups do not use.
func listNonVoters(lab *distantLab, cluster *clustertest.Cluster, group string) []topology.ServerID {
	clusterMap, err := cluster.Session.Catalog.RefreshMap(lab.Context())
	require.NoError(lab, err)
	return slices.DeleteFunc(cluster.ResolveTargets(group), func(server topology.ServerID) bool {
		return slices.Contains(clusterMap.Voters, server)
	})
}

// cutPowerOfGroup returns once the lab's map lists group as down, and the catalog has had time to replace its voters.
func cutPowerOfGroup(lab *distantLab, cluster *clustertest.Cluster, data []byte, group string) {
	cluster.CutPower(group)
	for range 15 {
		lab.measureRange("file", data, 0, 100, 100)
	}
}

func TestRangeDoesNotWaitForSlowServers(t *testing.T) {
	for name, c := range map[string]struct {
		lostGroup  string
		slowGroups []string
	}{
		"healthy":    {"", []string{"g01", "g01", "g02"}},
		"group down": {"g00", []string{"g01", "g01", "g02", "g02", "g03", "g04"}},
	} {
		t.Run(name, func(t *testing.T) {
			runWithLab(t, clustertest.Options{}, func(lab *distantLab, writer *coset.Client, cluster *clustertest.Cluster) {
				data := prepareFile(lab, writer)
				if c.lostGroup != "" {
					cutPowerOfGroup(lab, cluster, data, c.lostGroup)
				}
				// Other servers are slow for each read, so the client cannot learn which.
				for round, length := range []int64{4096, 100_000, 1 << 20, 4096, 1 << 20} {
					var slowServers []topology.ServerID
					for position, group := range c.slowGroups {
						slowServers = append(slowServers, listNonVoters(lab, cluster, group)[2*round+position%2])
					}
					setDelay := func(delay time.Duration) {
						for _, server := range slowServers {
							cluster.GetHost(server).SetLink(memnet.Link{Delay: delay})
						}
					}
					setDelay(100 * time.Millisecond)
					require.Equal(lab, 1, lab.measureRange("file", data, 1_000_000, length, length).countRoundTrips(), "%d bytes", length)
					setDelay(0)
				}
			})
		})
	}
}

// A call to a server without power ends only with its dial, after 8 s.
func TestRangeDoesNotWaitForLostGroupAfterBriefFailure(t *testing.T) {
	runWithLab(t, clustertest.Options{}, func(lab *distantLab, writer *coset.Client, cluster *clustertest.Cluster) {
		data := prepareFile(lab, writer)
		cutPowerOfGroup(lab, cluster, data, "g00")
		// These leave rank 54, so the read needs the server that restarts.
		cluster.Kill(clustertest.FormatTargets(listNonVoters(lab, cluster, "g01")[:3]...)...)
		for _, server := range listNonVoters(lab, cluster, "g01")[3:6] {
			time.Sleep(2 * time.Second)
			restart := func() {
				cluster.Kill(server.String())
				time.AfterFunc(50*time.Millisecond, func() { cluster.Launch(server.String()) })
			}
			// measureRange first waits for a second.
			time.AfterFunc(time.Second-time.Millisecond, restart)
			require.Less(lab, lab.measureRange("file", data, 1_000_000, 100_000, 100_000).duration, time.Second)
		}
	})
}

func TestPauseOfLinkIsNotMultiplied(t *testing.T) {
	runWithLab(t, clustertest.Options{}, func(lab *distantLab, writer *coset.Client, cluster *clustertest.Cluster) {
		data := prepareFile(lab, writer)
		const pause = 1500 * time.Millisecond
		silent := clustertest.FormatTargets(listNonVoters(lab, cluster, "g01")[:5]...)
		time.AfterFunc(time.Second-time.Millisecond, func() {
			cluster.CutPower(silent...)
			lab.lab.SetLink(memnet.Link{Delay: pause})
		})
		time.AfterFunc(time.Second+time.Millisecond, func() { lab.lab.SetLink(memnet.Link{Delay: roundTrip / 2}) })
		require.Less(lab, lab.measureRange("file", data, 1_000_000, 100_000, 100_000).duration, pause+500*time.Millisecond)
	})
}

func TestPartOfSeenVersionTakesOneRoundTripAfterItsMove(t *testing.T) {
	options := clustertest.Options{GroupCount: 6, Timing: topology.Timing{GracePeriod: time.Second}}
	runWithLab(t, options, func(lab *distantLab, writer *coset.Client, cluster *clustertest.Cluster) {
		const fileCount, partSize = 8, 5000
		files := map[string][]byte{}
		for index := range fileCount {
			key := fmt.Sprint("file", index)
			files[key] = putEqualParts(lab.T, writer, key, 2, partSize)
			lab.readRange(key, files[key], 0, 100, 100)
		}
		others := clienttest.PutObjects(lab, writer, "other", 20, 100)
		readOthers := func() {
			for key, data := range others {
				clienttest.RequireData(lab, lab.Client, key, data)
			}
		}
		readOthers()
		cluster.Kill("g00")
		cluster.WaitUntil(4*time.Minute, "no placement has g00", func() bool {
			clusterMap, err := cluster.Session.Catalog.RefreshMap(lab.Context())
			return err == nil && !slices.ContainsFunc(clusterMap.Placements, func(p topology.Placement) bool { return p.HasGroup(0) })
		})
		// This fetches the map, and connects to the new voters.
		readOthers()
		for key, data := range files {
			require.Equal(lab, 1, lab.measureRange(key, data, partSize, 100, 100).countRoundTrips(), "the second part of %s", key)
		}
	})
}

func TestLookupDoesNotWaitForSlowVoters(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{Network: memnet.Options{ZoneDelay: roundTrip / 2}}, func(t *testing.T, cluster *clustertest.Cluster) {
		host := cluster.NewLab(clustertest.LabOptions{Zone: new(2)})
		lab, data := &distantLab{t, clienttest.OpenOnLab(t, host, coset.Options{}), host}, clienttest.GenerateData("file", 100)
		clienttest.PutData(t, lab.Client, "file", data)
		lab.measureRange("file", data, 0, 100, 100)
		voters := cluster.Session.Catalog.GetCachedMap().Voters
		for position, voter := range voters {
			setDelay := func(delay time.Duration) {
				cluster.GetHost(voter).SetLink(memnet.Link{Delay: delay})
				cluster.GetHost(voters[(position+3)%len(voters)]).SetLink(memnet.Link{Delay: delay})
			}
			setDelay(roundTrip)
			require.Equal(t, 1, lab.measureRange("file", data, 0, 100, 100).countRoundTrips(), "voter %s is slow", voter)
			setDelay(0)
			// The client forgets the slow answers.
			for range 10 {
				lab.readRange("file", data, 0, 100, 100)
			}
		}
	})
}

// A lab in the leader's zone has only one nearby follower, so it may need a distant voter to send the version.
func TestLookupInTheLeadersZoneDoesNotWaitForTwoSlowVoters(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{Network: memnet.Options{ZoneDelay: roundTrip / 2}}, func(t *testing.T, cluster *clustertest.Cluster) {
		leader := cluster.WaitForLeader()
		host := cluster.NewLab(clustertest.LabOptions{Zone: &cluster.GetConfig().FindGroup(leader.Group).Zone})
		lab := &distantLab{t, clienttest.OpenOnLab(t, host, coset.Options{}), host}
		data := clienttest.GenerateData("file", 100)
		clienttest.PutData(t, lab.Client, "file", data)
		lab.measureRange("file", data, 0, 100, 100)
		voters := cluster.Session.Catalog.GetCachedMap().Voters
		followerIndex := slices.IndexFunc(voters, func(voter topology.ServerID) bool { return voter.Group == leader.Group && voter != leader })
		for _, voter := range voters {
			setDelay := func(delay time.Duration) {
				cluster.GetHost(voters[followerIndex]).SetLink(memnet.Link{Delay: delay})
				cluster.GetHost(voter).SetLink(memnet.Link{Delay: delay})
			}
			setDelay(roundTrip)
			require.Equal(t, 1, lab.measureRange("file", data, 0, 100, 100).countRoundTrips(), "voter %s is slow", voter)
			setDelay(0)
			// The client forgets the slow answers.
			for range 30 {
				lab.readRange("file", data, 0, 100, 100)
			}
		}
	})
}
