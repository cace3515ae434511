package gateway

import (
	"encoding/xml"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
)

func TestSlowCopySendsWhiteSpaceAndThenItsError(t *testing.T) {
	for duration, status := range map[time.Duration]int{keepAliveInterval / 2: http.StatusServiceUnavailable, time.Minute: http.StatusOK} {
		synctest.Test(t, func(t *testing.T) {
			response := httptest.NewRecorder()
			r := newRequest(response, httptest.NewRequest(http.MethodPut, "/bucket/key", nil))
			r.writeError(r.runWithKeepAlive(func() error {
				time.Sleep(duration)
				return coset.ErrUnavailable
			}))
			require.Equal(t, status, response.Code)
			require.Greater(t, response.Body.Len(), 4*int(duration/keepAliveInterval))
			var document struct{ Code string }
			require.NoError(t, xml.Unmarshal(response.Body.Bytes(), &document))
			require.Equal(t, "ServiceUnavailable", document.Code)
		})
	}
}
