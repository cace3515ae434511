package renewal

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/renewal"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

// runAtEachStep calls inject in the middle of each step, in successive rounds of one cluster. prepare runs before each round.
func runAtEachStep(t *testing.T, prepare func(f *fixture) (inject func(driver topology.ServerID))) {
	runBothKinds(t, clustertest.Options{}, func(f *fixture) {
		for _, reached := range listSteps() {
			f.t.Log("step", reached.name)
			inject := prepare(f)
			inject(f.renewUntil(reached))
			f.recordStores()
			f.requireRecovery()
			require.NoError(f.t, f.checkMargin())
		}
		f.requireCleanRound()
		f.requireToleranceOfLosses("g04", "g00s02", "g01s03")
	})
}

func TestPowerLossOfAllServersAtEachStep(t *testing.T) {
	runAtEachStep(t, func(f *fixture) func(topology.ServerID) {
		return func(topology.ServerID) {
			f.CutPower(clustertest.AllServers)
			f.Launch(clustertest.AllServers)
			f.recordStores()
			require.NoError(f.t, f.checkMargin())
			f.Start(clustertest.AllServers)
		}
	})
}

// The files stay readable while the driver's group and 2 more servers are cut off, with the generations that the step has left.
func TestPartitionAtEachStep(t *testing.T) {
	skipUnlessLong(t)
	runAtEachStep(t, func(f *fixture) func(topology.ServerID) {
		return func(driver topology.ServerID) {
			others := clustertest.FormatTargets(topology.ServerID{Group: (driver.Group + 1) % 5, Slot: 2}, topology.ServerID{Group: (driver.Group + 2) % 5, Slot: 2})
			f.Partition(append(others, driver.Group.String())...)
			f.requireReadable()
			time.Sleep(20 * time.Second)
			f.requireReadable()
			f.Heal()
		}
	})
}

// Repair must rebuild a lost group from whichever generation the catalog then decides on.
func TestLossOfGroupAtEachStep(t *testing.T) {
	skipUnlessLong(t)
	runAtEachStep(t, func(f *fixture) func(topology.ServerID) {
		return func(driver topology.ServerID) {
			f.setTap(nil)
			lost := ((driver.Group + 1) % 5).String()
			f.Wipe(lost)
			f.requireReadable()
			f.Start(lost)
		}
	})
}

func TestRollbackOfGroupAtEachStep(t *testing.T) {
	skipUnlessLong(t)
	runAtEachStep(t, func(f *fixture) func(topology.ServerID) {
		images := f.CopyDisks("g03")
		f.renewAll()
		return func(topology.ServerID) {
			f.setTap(nil)
			f.RollBackDisks(images)
			f.Start("g03")
		}
	})
}

// The backup names a generation that the round before the interrupted one has erased.
func TestRestoreOfCatalogAtEachStep(t *testing.T) {
	skipUnlessLong(t)
	runAtEachStep(t, func(f *fixture) func(topology.ServerID) {
		restoreFile := f.backUpCatalog()
		f.renewAll()
		return func(topology.ServerID) {
			f.restoreCatalog(restoreFile)
			f.requireReadable()
			// Only a catalog that has adopted the holders' generation can repair this.
			f.setTap(nil)
			f.Wipe("g02s04")
			f.Start("g02s04")
			f.WaitUntilHealthy()
			f.requireCleanScrub()
		}
	})
}

func TestLyingMemberOnlyDelaysRenewal(t *testing.T) {
	liar := topology.ServerID{Group: 2, Slot: 1}
	lies := map[string]func(receiver topology.ServerID, phase renewal.Phase) bool{
		"deals one wrong symbol": func(receiver topology.ServerID, phase renewal.Phase) bool {
			return phase == renewal.Deal && receiver.Slot == 4
		},
		// Half of the members store the child, and the others reject it.
		"sends some members wrong projections": func(receiver topology.ServerID, phase renewal.Phase) bool {
			return phase == renewal.Project && receiver.Slot%2 == 0
		},
	}
	for name, isChanged := range lies {
		t.Run(name, func(t *testing.T) {
			runBothKinds(t, clustertest.Options{}, func(f *fixture) {
				var lieCount atomic.Int32
				f.setTap(f.monitorMargin(func(event transport.TapEvent) {
					if event.Method != renewal.DeliverEndpoint.Method || event.IsOutgoing || event.IsResponse || event.Peer.Server != liar {
						return
					}
					if delivery, err := renewal.DeliverEndpoint.DecodeRequest(event.Header); err == nil && isChanged(event.Self.Server, delivery.Phase) {
						event.Body[0] ^= 1
						lieCount.Add(1)
					}
				}))
				// The dealers are drawn at random.
				for roundCount := 0; lieCount.Load() == 0; roundCount++ {
					require.Less(f.t, roundCount, 50)
					old := f.readShares()
					f.renewAll()
					f.requireRecovery()
					f.requireAllDiffer(old, f.readShares())
				}
				f.setTap(nil)
				f.requireCleanRound()
			})
		})
	}
}

func (f *fixture) requireAllDiffer(old, current map[segment.ID][][]byte) {
	for id, shares := range current {
		for index, share := range shares {
			for position, part := range f.listRenewedParts(share) {
				require.NotEqual(f.t, f.listRenewedParts(old[id][index])[position], part)
			}
		}
	}
}
