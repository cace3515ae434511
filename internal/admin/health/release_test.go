package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/tinmoor/coset/internal/topology"
)

func TestServerOfAnEarlierReleaseIsNamedAfterTheUpgrade(t *testing.T) {
	now, upgraded := time.Now(), &Report{hasCatalogFormat6: true}
	server := &ServerReport{Up: true, CertificateExpiresAt: now.AddDate(1, 0, 0)}
	assert.Empty(t, new(Report).ListServerProblems(server, now))
	assert.Equal(t, []string{"earlier release after the end of the upgrade"}, upgraded.ListServerProblems(server, now))
	server.MaxCatalogFormat = topology.LatestCatalogFormat
	assert.Empty(t, upgraded.ListServerProblems(server, now))
}
