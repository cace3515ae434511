package catalog_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/topology"
)

func TestAuditLogRecordsAScrubRequest(t *testing.T) {
	runWithFixture(t, 5, topology.Timing{}, func(t *testing.T, f *fixture) {
		f.WaitUntilHealthy()
		f.runCommand(0, "admin", "scrub")
		require.Regexp(t, f.Session.Credentials.GetSelf().Name+`\s+request-scrub`, f.runCommand(0, "admin", "audit-log"))
	})
}
