package gateway

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

type statusRecorder struct {
	http.ResponseWriter
	statuses []int
}

func (r *statusRecorder) WriteHeader(status int) { r.statuses = append(r.statuses, status) }

func TestSlowUploadKeepsBotocoreWaiting(t *testing.T) {
	for userAgent, expected := range map[string][]int{
		"aws-cli/2.9.19 Python/3.11": {100, 100, 100}, "Boto3/1.34.0 Botocore/1.34.0": {100, 100, 100}, "rclone/v1.60": nil,
	} {
		synctest.Test(t, func(t *testing.T) {
			writer := new(statusRecorder)
			r := &request{Request: &http.Request{Header: http.Header{"User-Agent": {userAgent}}}, writer: writer}
			require.NoError(t, r.runWithUploadKeepAlive(func() error {
				time.Sleep(7 * interimResponseInterval / 2)
				return nil
			}))
			require.Equal(t, expected, writer.statuses, userAgent)
		})
	}
}
