package gateway

import (
	"encoding/xml"
	"net/http"
	"net/http/httptest"
	"slices"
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

func TestFailedCopyIsNoCompleteStatusOKForUnknownClient(t *testing.T) {
	for _, test := range []struct {
		userAgent            string
		duration             time.Duration
		isKeptAlive, isReset bool
	}{
		{"MinIO (linux; amd64) minio-go/v7.0.90", 10 * time.Second, false, false},
		{"MinIO (linux; amd64) minio-go/v7.0.90", time.Minute, true, true},
		{"aws-sdk-cpp/1.11", time.Second, true, true},
		{"aws-cli/2.9.19", time.Second, true, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			r := newRequest(httptest.NewRecorder(), httptest.NewRequest(http.MethodPut, "/bucket/key", nil))
			r.Header.Set("User-Agent", test.userAgent)
			require.Error(t, r.runWithKeepAlive(func() error {
				time.Sleep(test.duration)
				return coset.ErrQuota
			}))
			require.Equal(t, []bool{test.isKeptAlive, test.isReset}, []bool{r.isKeptAlive, r.status != 0}, "%v", test)
		})
	}
}

func TestKeepAliveOfCompletionDependsOnClient(t *testing.T) {
	for _, test := range []struct {
		userAgent        string
		duration         time.Duration
		expectedStatuses []int
	}{
		{"aws-sdk-cpp/1.11", 2 * time.Second, []int{http.StatusOK}},
		{"rclone/v1.60", 10 * time.Second, nil},
		{"rclone/v1.60", 50 * time.Second, []int{http.StatusOK}},
		{"aws-cli/2.9.19", 50 * time.Second, []int{http.StatusContinue}},
		{"htslib/1.16", time.Hour, nil},
	} {
		synctest.Test(t, func(t *testing.T) {
			writer := &statusRecorder{ResponseWriter: httptest.NewRecorder()}
			r := newRequest(writer, httptest.NewRequest(http.MethodPost, "/bucket/key", nil))
			r.Header.Set("User-Agent", test.userAgent)
			require.NoError(t, r.runWithCompletionKeepAlive(func() error {
				time.Sleep(test.duration)
				return nil
			}))
			require.Equal(t, test.expectedStatuses, slices.Compact(writer.statuses), "%v", test)
		})
	}
}
