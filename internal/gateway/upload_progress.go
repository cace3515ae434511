package gateway

import (
	"io"
	"net/http"
	"strings"
	"time"
)

// interimResponseInterval is well below botocore's read timeout of 60 seconds.
const interimResponseInterval = 10 * time.Second

// progressReader sends "100 Continue" again while a request body is being consumed.
//
// The kernel's buffers take megabytes of each upload at once, and the client's timeout for the response starts then.
// On a slow link, ten parallel parts need minutes to leave those buffers, so the client would send each of them again.
type progressReader struct {
	body         io.Reader
	writer       http.ResponseWriter
	responseTime time.Time
}

func (r *request) isFromBotocore() bool {
	return strings.Contains(r.UserAgent(), "Botocore") || strings.HasPrefix(r.UserAgent(), "aws-cli/")
}

// reportProgress wraps body for botocore, and so the AWS CLI, which skips any number of interim responses. Other clients limit them.
func (r *request) reportProgress(body io.Reader) io.Reader {
	if !r.isFromBotocore() {
		return body
	}
	return &progressReader{body, r.writer, time.Now()}
}

func (r *progressReader) Read(destination []byte) (int, error) {
	count, err := r.body.Read(destination)
	if time.Since(r.responseTime) >= interimResponseInterval {
		r.responseTime = time.Now()
		sendInterimResponse(r.writer)
	}
	return count, err
}

func sendInterimResponse(writer http.ResponseWriter) {
	_ = http.NewResponseController(writer).SetWriteDeadline(time.Now().Add(writeTimeout))
	writer.WriteHeader(http.StatusContinue)
}
