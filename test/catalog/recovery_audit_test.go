package catalog_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/clustertest"
)

func TestRecoveryHasAnAuditRecord(t *testing.T) {
	for detail, lostVoterCount := range map[string]int{"lossless=true": 5, "lossless=false": 7} {
		t.Run(detail, func(t *testing.T) {
			t.Parallel()
			clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
				cluster.Wipe([]string{"g00s14", "g01s14", "g02s14", "g03s14", "g04s14", "g00s13", "g01s13"}[:lostVoterCount]...)
				_, err := recoverCatalog(t, cluster, true)
				require.NoError(t, err)
				page, err := cluster.Session.Catalog.ListAuditRecords(t.Context(), catalog.AuditQuery{Action: catalog.AuditRecoverCatalog})
				require.NoError(t, err)
				require.Len(t, page.Records, 1)
				record := page.Records[0]
				assert.Equal(t, cluster.Administrator.Name, record.Caller)
				assert.Equal(t, detail, record.Detail)
				assert.Equal(t, lostVoterCount > 5, record.Sequence > 1<<20, "sequence %d must follow those of a lost history", record.Sequence)
			})
		})
	}
}
