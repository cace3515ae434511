package gateway

import (
	"encoding/xml"
	"net/http"
	"time"
)

// keepAliveInterval is below the shortest default timeout of a common client, Arrow's 3 s.
const keepAliveInterval = 500 * time.Millisecond

// runWithKeepAlive calls run, which must not touch the response. If that takes long, it meanwhile sends the
// status 200 and white space, as S3 does for a copy. The result or the error then follows in the body.
func (r *request) runWithKeepAlive(run func() error) error {
	stopping, stopped := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(stopped)
		for padding := xml.Header; ; padding = "    " {
			select {
			case <-stopping:
				return
			case <-time.After(keepAliveInterval):
			}
			if !r.isKeptAlive {
				r.isKeptAlive = true
				r.setHeader("Content-Type", "application/xml")
				r.writer.WriteHeader(http.StatusOK)
			}
			if r.writeBody([]byte(padding)) != nil || http.NewResponseController(r.writer).Flush() != nil {
				return
			}
		}
	}()
	defer func() {
		close(stopping)
		<-stopped
	}()
	return run()
}
