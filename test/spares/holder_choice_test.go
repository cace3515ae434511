package spares

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/admin/health"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/clustertest/memdisk"
	"github.com/tinmoor/coset/internal/topology"
)

// shortGracePeriod keeps the tests that wait for several grace periods quick.
const shortGracePeriod = 6 * time.Second

func runShortFixture(t *testing.T, test func(f *fixture)) {
	skipIfShort(t)
	runFixtureWithGracePeriod(t, 5, shortGracePeriod, test)
}

// replaceBySpare kills server, and returns its spare once that has all shares.
func (f *fixture) replaceBySpare(server string) topology.ServerID {
	f.Kill(server)
	spare := f.waitForSpare(server, 4*shortGracePeriod)
	f.WaitUntilHealthy()
	return spare
}

func (f *fixture) requireHolderFor(duration time.Duration, server string, expected topology.ServerID) {
	f.t.Helper()
	for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(time.Second) {
		require.Equal(f.t, expected, f.fetchMap().GetHolder(parseID(server)))
	}
}

func (f *fixture) formatFindings() string {
	return fmt.Sprint(health.Diagnose(f.FetchReport(), f.Session.Credentials, time.Now()))
}

func TestEmptyPrimaryWaitsUntilItCanBeFilled(t *testing.T) {
	runShortFixture(t, func(f *fixture) {
		spare := f.replaceBySpare("g03s07")
		f.Wipe("g03s07")
		f.SetFreeBytes(2<<20, "g03s07")
		f.Launch("g03s07")
		f.requireHolderFor(shortGracePeriod, "g03s07", spare)
		f.requireAllShares()
		require.Contains(f.t, f.formatFindings(), "g03s07 (its disk has no room")

		f.setRepairPaused(true)
		f.SetFreeBytes(memdisk.DefaultCapacity, "g03s07")
		f.requireHolderFor(2*shortGracePeriod, "g03s07", spare)
		require.Contains(f.t, f.formatFindings(), "g03s07 (it lacks shares, and repair is paused")

		f.setRepairPaused(false)
		f.waitForPrimary("g03s07")
		f.requireAllShares()
	})
}

func TestPrimaryGetsTheSlotOfADeadSpareWithoutSigners(t *testing.T) {
	runShortFixture(t, func(f *fixture) {
		spare := f.replaceBySpare("g03s07")
		f.Kill(spare.String(), "g03s08", "g03s09")
		f.Launch("g03s07")
		f.waitForPrimary("g03s07")
		// The group has 13 signers again.
		f.WaitUntil(4*shortGracePeriod, "g03 has 14 servers", func() bool { return f.fetchMap().FindGroup(3).CountUpServers() == 14 })
	})
}

func TestYieldingSpareKeepsItsSlotWhileTheGroupIsIncomplete(t *testing.T) {
	runShortFixture(t, func(f *fixture) {
		// A member that lacks under 1% of the shares lets the spare yield.
		clienttest.PutObjects(f.t, f.client, "small", 400, 100)
		f.WaitUntilHealthy()
		f.putWithoutServer("g03s05")
		f.Kill("g03s07")
		spare := f.waitForSpare("g03s07", 4*shortGracePeriod)
		f.Launch("g03s07")
		f.WaitUntil(4*shortGracePeriod, "the spare yields", func() bool { return !f.fetchMap().GetServer(parseID("g03s07")).Up })
		f.requireHolderFor(2*shortGracePeriod, "g03s07", spare)
		require.True(f.t, f.fetchMap().GetServer(parseID("g03s07")).Up, "the spare serves again")

		f.setRepairPaused(false)
		f.waitForPrimary("g03s07")
		f.requireAllShares()
	})
}

func TestFullSpareIsReplacedByAFreeOne(t *testing.T) {
	runShortFixture(t, func(f *fixture) {
		first := f.replaceBySpare("g03s07")
		f.SetFreeBytes(2<<20, first.String())
		f.WaitUntil(6*shortGracePeriod, "another spare holds g03s07", func() bool { return f.fetchMap().GetHolder(parseID("g03s07")) != first })
		f.requireAllShares()
	})
}

func TestSpareWithRoomIsAssignedFirst(t *testing.T) {
	runShortFixture(t, func(f *fixture) {
		f.SetFreeBytes(2<<20, "g01x00", "g02x01", "g03x00", "g04x01")
		f.Kill("g01s07", "g02s07", "g03s07", "g04s07")
		for server, expected := range map[string]string{"g01s07": "g01x01", "g02s07": "g02x00", "g03s07": "g03x01", "g04s07": "g04x00"} {
			require.Equal(f.t, parseID(expected), f.waitForSpare(server, 4*shortGracePeriod))
		}
	})
}

func TestSpareIsNotAssignedASlotThatTooFewPrimariesCanSign(t *testing.T) {
	runShortFixture(t, func(f *fixture) {
		f.replaceBySpare("g03s07")
		f.Kill("g03s08", "g03s09")
		time.Sleep(2 * shortGracePeriod)
		require.Equal(f.t, 9, f.countSpares(health.SpareFree))
		require.Contains(f.t, f.formatFindings(), "12 servers of g03 are up, and a takeover needs 13")
	})
}
