package gateway

import (
	"encoding/xml"
	"errors"
	"net/http"
	"strings"
	"time"
)

// keepAliveInterval is below the shortest default timeout of a common client, Arrow's 3 s.
const keepAliveInterval = 500 * time.Millisecond

// unknownClientKeepAliveDelay is below minio-go's timeout of a minute for the status.
const unknownClientKeepAliveDelay = 20 * time.Second

// findsErrorAfterStatusOK reports whether the client is known to look for an error in the body of a copy's status 200.
func (r *request) findsErrorAfterStatusOK() bool {
	return r.isFromBotocore() || r.isFromRclone()
}

// runWithKeepAlive calls run, which must not touch the response. If that takes long, it meanwhile sends the status 200 and
// white space, as S3 does for a copy. The result then follows in the body. So does an error if findsErrorAfterStatusOK;
// for other clients, it resets the connection.
func (r *request) runWithKeepAlive(run func() error) (err error) {
	stopping, stopped := make(chan struct{}), make(chan struct{})
	delay := unknownClientKeepAliveDelay
	if r.findsErrorAfterStatusOK() || strings.Contains(r.UserAgent(), "aws-sdk-") {
		delay = keepAliveInterval
	}
	go func() {
		defer close(stopped)
		for padding := xml.Header; ; padding, delay = "    ", keepAliveInterval {
			select {
			case <-stopping:
				return
			case <-time.After(delay):
			}
			if r.sendPadding(padding) != nil {
				return
			}
		}
	}()
	defer func() {
		close(stopping)
		<-stopped
		if err != nil && r.isKeptAlive && !r.findsErrorAfterStatusOK() {
			r.status = http.StatusOK // handleRequest resets the connection after an error that follows the status.
		}
	}()
	return run()
}

func (r *request) sendPadding(padding string) error {
	r.earlyResponseMutex.Lock()
	defer r.earlyResponseMutex.Unlock()
	if !r.isKeptAlive {
		r.isKeptAlive = true
		r.setHeader("Content-Type", "application/xml")
		r.writer.WriteHeader(http.StatusOK)
	}
	return r.flushPadding(padding)
}

func (r *request) flushPadding(padding string) error {
	return errors.Join(r.writeBody([]byte(padding)), http.NewResponseController(r.writer).Flush())
}
