package spares

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/admin/fleet"
	"github.com/tinmoor/coset/internal/admin/health"
	"github.com/tinmoor/coset/internal/catalog/catalogclient"
	"github.com/tinmoor/coset/internal/client/session"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/topology"
)

func TestStatusFindsAServingSpareWithoutAQuorum(t *testing.T) {
	runShortFixture(t, func(f *fixture) {
		spare := f.replaceBySpare("g03s07")
		voters := f.fetchMap().Voters
		f.Kill(clustertest.FormatTargets(voters...)...)

		// A new process has no map.
		newSession := &session.Session{Credentials: f.Session.Credentials, Transport: f.Session.Transport.NewPrimaryClient()}
		defer newSession.Transport.Close()
		newSession.Catalog = catalogclient.NewClient(newSession.Transport, newSession.Credentials)
		report, err := health.FetchReport(f.t.Context(), newSession)
		require.NoError(f.t, err)
		require.NotEmpty(f.t, report.CatalogError)
		require.Equal(f.t, 75-len(voters), report.ServersUp)
		require.Equal(f.t, "10 in all, 1 serving, 9 unknown ("+spare.String()+" as g03s07)", report.DescribeSpares())
	})
}

func TestCanStopAcceptsSpares(t *testing.T) {
	runShortFixture(t, func(f *fixture) {
		spare := f.replaceBySpare("g03s07")
		var output strings.Builder
		operator := f.newOperator(&output)
		require.NoError(f.t, operator.CheckTargetStop(f.t.Context(), []string{"g01x00"}, fleet.DefaultMargin))
		require.NoError(f.t, operator.CheckTargetStop(f.t.Context(), []string{spare.String()}, fleet.DefaultMargin))
		require.Regexp(f.t, "Safe to stop g01x00: no slot.*\nSafe to stop g03s07: ", output.String())
		require.ErrorIs(f.t, operator.CheckTargetStop(f.t.Context(), []string{spare.String()}, 20), errcode.ErrUnavailable)
		require.ErrorContains(f.t, operator.CheckTargetStop(f.t.Context(), []string{"g01x05"}, 0), "not in this cluster")
	})
}

func TestCorrectedReplacementDoesNotStopAServingSpare(t *testing.T) {
	runShortFixture(t, func(f *fixture) {
		spare := f.replaceBySpare("g03s07")
		address := f.GetConfig().FindSpare(spare).Address
		operator := f.newOperator(new(strings.Builder))
		operator.IsDryRun = true
		// replaceServer makes the changes of coset cluster replace-server.
		replaceServer := func(slot uint8, newAddress string) error {
			signed := f.Identity.UpdateConfig(func(config *topology.Config) {
				group := config.FindGroup(3)
				group.Addresses[slot] = newAddress
				if config.FindSpare(spare) != nil {
					group.Spares = []topology.Spare{group.Spares[1-spare.GetSpareNumber()]}
					config.Revocations = map[string]uint64{new(identity.NewServerPeer(spare, 0)).GetSubject(): 1 << 40}
				}
				config.Revocations[new(identity.NewServerPeer(topology.ServerID{Group: 3, Slot: slot}, 0)).GetSubject()] = 1 << 40
			})
			return operator.ApplyConfig(f.t.Context(), signed, false)
		}
		require.ErrorContains(f.t, replaceServer(8, address), "a machine must never hold two share indexes")
		require.ErrorContains(f.t, replaceServer(8, "replacement..invalid:1"), "replace-server g03s07 --address "+address)
		require.NoError(f.t, replaceServer(7, address))
	})
}
