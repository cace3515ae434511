package library

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/client/session"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/config"
)

// Clients and gateways before release 0.4.0 send mutations without a Ticket.
func TestLateMutationWithoutTicketDeletesNoNewerWrite(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		lab, writer := cluster.NewLab(clustertest.LabOptions{}), openClient(t, cluster, coset.Options{})
		dialer := &clienttest.DelayingDialer{Dial: lab.DialContext}
		settings, err := config.LoadClient(lab.ConfigPath)
		require.NoError(t, err)
		settings.DialContext = dialer.DialContext
		sender, err := session.Open(settings)
		require.NoError(t, err)
		defer sender.Close()
		clusterMap, err := sender.Catalog.FetchMapVersion(t.Context(), 1)
		require.NoError(t, err)
		leader := cluster.WaitForLeader()
		sendDelete := func() error {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			_, err := catalog.MutateEndpoint.Call(ctx, sender.Transport, leader, &catalog.Mutation{
				RequestID: catalog.NewRequestID(clusterMap),
				Delete:    &catalog.DeleteRequest{Bucket: bucket, Targets: []catalog.DeleteTarget{{Key: "key"}}},
			})
			return err
		}
		require.ErrorContains(t, sendDelete(), "replace this client or gateway") // Connects to the leader.
		address, _ := cluster.GetConfig().GetAddress(leader)
		dialer.SetOutage(address)
		require.Error(t, sendDelete())
		putData(t, writer, "key", []byte("acknowledged"))
		require.Positive(t, dialer.DeliverBytes())
		_, err = clienttest.ReadData(t.Context(), writer, "key")
		require.NoError(t, err)
	})
}
