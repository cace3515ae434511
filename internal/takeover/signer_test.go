package takeover_test

import (
	"context"
	"errors"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/memdisk"
	"github.com/tinmoor/coset/internal/takeover"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

const gracePeriod = 8 * time.Second

// runWithLyingSpares calls test with a function that requests a takeover for one of two spares of g03. They run no honest code.
// The honest spare g03x00 is stopped.
func runWithLyingSpares(t *testing.T, test func(t *testing.T, cluster *clustertest.Cluster, request func(number int, slot uint8) error)) {
	t.Parallel()
	options := clustertest.Options{SpareCount: 1, Timing: topology.Timing{GracePeriod: gracePeriod}}
	clustertest.Run(t, options, func(t *testing.T, cluster *clustertest.Cluster) {
		cluster.Kill("g03x00")
		first := cluster.Identity.AddSpare(topology.NewSpareID(3, 1), "g03x01..invalid:1")
		second := cluster.Identity.AddSpare(topology.NewSpareID(3, 2), "g03x02..invalid:1")
		require.NoError(t, cluster.Session.Catalog.ApplyConfig(t.Context(), cluster.Identity.GetSignedConfig()))
		spares := []*takeover.Options{{Credentials: first()}, {Credentials: second()}}
		for _, spare := range spares {
			spare.Client = transport.NewClient(transport.ClientOptions{
				Credentials: spare.Credentials,
				Dial: func(ctx context.Context, _ topology.ServerID, address string) (net.Conn, error) {
					return cluster.Administrator.DialContext(ctx, "tcp", address)
				},
			})
			defer spare.Client.Close()
		}
		test(t, cluster, func(number int, slot uint8) error {
			_, err := takeover.RequestSignatures(t.Context(), spares[number], slot)
			return err
		})
	})
}

func TestSpareGetsNoSecondIndexAfterEveryDiskHasBeenReplaced(t *testing.T) {
	if testing.Short() {
		t.Skip("starts every group again")
	}
	runWithLyingSpares(t, func(t *testing.T, cluster *clustertest.Cluster, request func(int, uint8) error) {
		cluster.Kill("g03s07")
		time.Sleep(gracePeriod / 2)
		require.ErrorContains(t, request(0, 7), "for the grace period")
		time.Sleep(gracePeriod)
		require.NoError(t, request(0, 7))
		for _, group := range []string{"g00", "g01", "g02", "g04", "g03"} {
			cluster.Wipe(group)
			cluster.Start(group)
			time.Sleep(3 * gracePeriod)
		}
		cluster.Wipe("g03")
		cluster.Start("g03")
		cluster.Kill("g03s08", "g03x00")
		time.Sleep(2 * gracePeriod)
		require.ErrorContains(t, request(0, 8), "has claimed two slots")
		require.NoError(t, request(1, 8))
	})
}

func TestConcurrentClaimsOfOneSpareGetAtMostOneTakeover(t *testing.T) {
	runWithLyingSpares(t, func(t *testing.T, cluster *clustertest.Cluster, request func(int, uint8) error) {
		cluster.Kill("g03s07", "g03s08")
		time.Sleep(2 * gracePeriod)
		var errs [2]error
		var requests sync.WaitGroup
		for index := range errs {
			requests.Go(func() { errs[index] = request(0, uint8(7+index)) })
		}
		requests.Wait()
		assert.ErrorContains(t, errors.Join(errs[:]...), "has claimed two slots")
		require.NoError(t, request(1, 8))
	})
}

func TestNoServerSignsForASlotThatAnswersIt(t *testing.T) {
	runWithLyingSpares(t, func(t *testing.T, cluster *clustertest.Cluster, request func(int, uint8) error) {
		cluster.SetDiskFault(memdisk.Fault{Delay: 300 * time.Millisecond}, "g03s07")
		cluster.WaitUntil(2*time.Minute, "the group excludes the slow server", func() bool {
			clusterMap, err := cluster.Session.Catalog.RefreshMap(t.Context())
			return err == nil && !clusterMap.GetServer(topology.ServerID{Group: 3, Slot: 7}).Up
		})
		time.Sleep(2 * gracePeriod)
		require.ErrorContains(t, request(0, 7), "and its disk works")
	})
}

func TestSpareWaitsForAnotherThatHasClaimedItsSlot(t *testing.T) {
	runWithLyingSpares(t, func(t *testing.T, cluster *clustertest.Cluster, request func(int, uint8) error) {
		cluster.Kill("g03s07")
		time.Sleep(gracePeriod + 2*time.Second)
		require.NoError(t, request(0, 7))
		cluster.Launch("g03x00")
		time.Sleep(gracePeriod * 3 / 2)
		require.Contains(t, cluster.FetchReport().Spares[3].Problem, "spare g03x01 has claimed slot 7 too")
		cluster.WaitUntilHealthy()
	})
}
