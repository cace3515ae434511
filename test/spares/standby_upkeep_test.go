package spares

import (
	"context"
	"io"
	"maps"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/admin/fleet"
	"github.com/tinmoor/coset/internal/admin/health"
	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/keyrenewal"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/renewal"
	"github.com/tinmoor/coset/internal/share/generation"
	"github.com/tinmoor/coset/internal/share/store"
	"github.com/tinmoor/coset/internal/topology"
)

// createStandby returns a spare that has served as server, and still stores its shares.
func (f *fixture) createStandby(server string) topology.ServerID {
	f.Kill(server)
	spare := f.waitForSpare(server, 2*gracePeriod)
	f.WaitUntilHealthy()
	// Unlike the rebuilt shares, those that a client writes are verified.
	maps.Copy(f.objects, clienttest.PutObjects(f.t, f.client, "spare", 12, 30_000))
	f.Launch(server)
	f.waitForPrimary(server)
	f.WaitUntilHealthy()
	require.NotZero(f.t, f.GetServer(spare).Store.GetUsage().ShareCount)
	return spare
}

func (f *fixture) newOperator(output io.Writer) *fleet.Operator {
	return &fleet.Operator{Session: f.Session, Timeout: time.Minute, Output: output, Progress: io.Discard}
}

func (f *fixture) listRetiredDisks() *catalog.RetiredDisks {
	retired, err := f.Session.Catalog.ListRetiredDisks(f.t.Context())
	require.NoError(f.t, err)
	return retired
}

func (f *fixture) countKeyBlocks(machine topology.ServerID) (count int) {
	shares := f.GetServer(machine).Store
	ids := map[segment.ID]bool{}
	require.NoError(f.t, shares.VisitShares(func(share store.Listing) bool {
		ids[share.ID] = true
		return true
	}))
	for id := range ids {
		count += len(generation.NewStore(shares).ListGenerations(id).Held)
	}
	return count
}

func TestStandbyStaysCountedUntilARenewalHasErasedItsShares(t *testing.T) {
	runLongFixture(t, 5, func(f *fixture) {
		ctx := f.t.Context()
		spare := f.createStandby("g03s07")
		disks := []topology.DiskID{f.GetServer(spare).Store.GetDiskID()}
		require.ErrorIs(f.t, f.Session.Catalog.ConfirmDisksDestroyed(ctx, disks), errcode.ErrInvalid)

		f.Stop(spare.String())
		f.WaitUntil(gracePeriod, "the disk is recorded as destroyed", func() bool { return f.Session.Catalog.ConfirmDisksDestroyed(ctx, disks) == nil })
		require.Zero(f.t, f.listRetiredDisks().ExposedIndexCount)
		f.Launch(spare.String())
		f.WaitUntil(gracePeriod, "the disk counts again", func() bool { return f.listRetiredDisks().ExposedIndexCount == 1 })

		require.Equal(f.t, len(f.objects), f.countKeyBlocks(spare))
		require.NoError(f.t, renewal.RenewAll(ctx, f.Session.Catalog, keyrenewal.RoundRequest{}, time.Minute, func(int64) {}))
		require.Zero(f.t, f.countKeyBlocks(spare))
		status, err := f.Session.Catalog.GetStatus(ctx)
		require.NoError(f.t, err)
		require.EqualValues(f.t, len(f.objects), status.FindStandby(spare).Details.ErasedCount)
		require.EqualValues(f.t, len(f.objects), f.GetServer(spare).Store.GetUsage().ShareCount, "the rows are still those in use")

		require.NoError(f.t, renewal.RenewAll(ctx, f.Session.Catalog, keyrenewal.RoundRequest{RenewsRows: true}, time.Minute, func(int64) {}))
		require.Zero(f.t, f.GetServer(spare).Store.GetUsage().ShareCount)

		f.Kill("g03s07")
		require.Equal(f.t, spare, f.waitForSpare("g03s07", 2*gracePeriod))
		f.requireAllShares()
	})
}

func TestDrainNamesAStandbyUntilItHasErasedItsShares(t *testing.T) {
	runLongFixture(t, 6, func(f *fixture) {
		spare := f.createStandby("g00s05")
		f.Stop(spare.String())
		var output strings.Builder
		operator := f.newOperator(&output)
		require.NoError(f.t, operator.BeginDrain(f.t.Context(), 0))
		require.NoError(f.t, operator.WaitForDrain(f.t.Context(), 0))
		require.Contains(f.t, output.String(), "not compared with the new servers: "+spare.String())

		f.Launch(spare.String())
		f.WaitUntil(gracePeriod, "the spare stands by", func() bool { return f.countSpares(health.SpareStandby) == 1 })
		require.NoError(f.t, operator.WaitForDrain(f.t.Context(), 0))
		require.Contains(f.t, output.String(), "holds no live share")
		require.Zero(f.t, f.GetServer(spare).Store.GetUsage().ShareCount)
	})
}

func TestRestartIncludesTheStandbyOfAServer(t *testing.T) {
	runLongFixture(t, 5, func(f *fixture) {
		spare := f.createStandby("g03s07")
		var mutex sync.Mutex
		var restarted []topology.ServerID
		plan := fleet.RestartPlan{Servers: []topology.ServerID{parseID("g03s07")}}
		plan.RestartServer = func(_ context.Context, machine topology.ServerID, _ string) error {
			mutex.Lock()
			restarted = append(restarted, machine)
			mutex.Unlock()
			f.Stop(machine.String())
			f.Launch(machine.String())
			return nil
		}
		require.NoError(f.t, f.newOperator(io.Discard).RestartServers(f.t.Context(), plan))
		require.Equal(f.t, []topology.ServerID{parseID("g03s07"), spare}, restarted)
	})
}

func TestWaitHealthyAsksThePrimaryOfAServingSpare(t *testing.T) {
	runLongFixture(t, 5, func(f *fixture) {
		f.Wipe("g03s07")
		f.waitForSpare("g03s07", 2*gracePeriod)
		f.WaitUntilHealthy()
		// The primary runs, and none of its reports has reached the leader.
		f.DropTraffic([]string{"g03s07"}, []string{f.WaitForLeader().String()})
		f.Launch("g03s07")
		err := health.WaitUntilHealthy(f.t.Context(), f.Session, 2*time.Second, func(*health.Report) {})
		require.ErrorContains(f.t, err, "g03s07 is returning to its own machine")
	})
}

func TestDoctorSaysThatATakeoverLacksSigners(t *testing.T) {
	runLongFixture(t, 5, func(f *fixture) {
		f.Kill("g02s03", "g02s04", "g02s05")
		f.WaitUntil(gracePeriod, "doctor names the takeover", func() bool {
			for _, finding := range health.Diagnose(f.FetchReport(), f.Session.Credentials, time.Now()) {
				if strings.Contains(finding.Problem, "a takeover waits") {
					return strings.Contains(finding.Problem, "12 servers of g02 are up, and a takeover needs 13")
				}
			}
			return false
		})
	})
}
