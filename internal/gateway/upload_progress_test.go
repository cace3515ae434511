package gateway

import (
	"net/http"
	"strings"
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
			body := r.reportProgress(strings.NewReader("1234567"))
			for range 7 {
				time.Sleep(interimResponseInterval / 2)
				_, err := body.Read(make([]byte, 1))
				require.NoError(t, err)
			}
			require.Equal(t, expected, writer.statuses, userAgent)
		})
	}
}
