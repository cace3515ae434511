package catalog_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/topology"
)

func TestAuditLogRecordsAScrubRequestInFormat4(t *testing.T) {
	runBeforeFormat4(t, topology.Timing{}, func(t *testing.T, f *fixture) {
		f.WaitUntilHealthy()
		f.runCommand(0, "admin", "scrub")
		require.NotContains(t, f.runCommand(0, "admin", "audit-log"), "request-scrub", "a voter of an earlier release cannot apply the mutation")
		f.endUpgrade()
		f.runCommand(0, "admin", "scrub")
		require.Regexp(t, f.Session.Credentials.GetSelf().Name+`\s+request-scrub`, f.runCommand(0, "admin", "audit-log"))
	})
}
