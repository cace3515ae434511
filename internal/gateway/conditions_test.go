package gateway

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/clustertest/knownbug"
)

func TestKnownBugDateMissesWriteInSameSecond(t *testing.T) {
	first := coset.ObjectInfo{Version: coset.VersionID{1}, ModifiedAt: time.UnixMilli(1100).UTC()}
	second := coset.ObjectInfo{Version: coset.VersionID{2}, ModifiedAt: time.UnixMilli(1900).UTC()}
	status := evaluateReadConditions(http.Header{"If-Modified-Since": {getLastModified(first).Format(http.TimeFormat)}}, "", second)
	knownbug.ExpectFailure(t, func(t assert.TestingT) { assert.NotEqual(t, http.StatusNotModified, status) })
}
