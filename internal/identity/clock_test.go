package identity_test

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/identity/identitytest"
	"github.com/tinmoor/coset/internal/topology"
)

func TestCheckSelfFailsBeforeTheCertificateStarts(t *testing.T) {
	credentials := identitytest.NewCluster(t, identitytest.NewConfig(5)).NewServerCredentials(topology.ServerID{})
	require.NoError(t, credentials.CheckSelf())
	// The clock of synctest starts in the year 2000.
	synctest.Test(t, func(t *testing.T) { require.ErrorContains(t, credentials.CheckSelf(), "not valid before") })
}
