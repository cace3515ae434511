package gateway

import (
	"encoding/xml"
	"errors"
	"net/http"
	"strings"
	"time"

	"github.com/tinmoor/coset/internal/httpserver"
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
func (r *request) runWithKeepAlive(run func() error) error {
	delay := unknownClientKeepAliveDelay
	if r.findsErrorAfterStatusOK() || strings.Contains(r.UserAgent(), "aws-sdk-") {
		delay = keepAliveInterval
	}
	return r.recordErrorAfterPadding(runWithPeriodicCall(run, delay, keepAliveInterval, r.sendPadding))
}

// runWithCompletionKeepAlive is runWithKeepAlive that withholds the status as long as the client waits for it, because a header
// of the result has the version ID. The caller must pass the request's error to recordErrorAfterPadding.
func (r *request) runWithCompletionKeepAlive(run func() error) error {
	switch {
	case r.isFromHtslib(): // It has no timeout.
		return run()
	case r.isFromBotocore():
		return r.runWithUploadKeepAlive(run)
	case r.getProgram() == arrowProgram:
		return runWithPeriodicCall(run, keepAliveInterval, keepAliveInterval, r.sendPadding)
	default:
		return runWithPeriodicCall(run, unknownClientKeepAliveDelay, keepAliveInterval, r.sendPadding)
	}
}

// runWithPeriodicCall calls run. Meanwhile it calls send after delay, and then at interval until that fails.
func runWithPeriodicCall(run func() error, delay, interval time.Duration, send func() error) error {
	stopping, stopped := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(stopped)
		for ; ; delay = interval {
			select {
			case <-stopping:
				return
			case <-time.After(delay):
			}
			if send() != nil {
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

// recordErrorAfterPadding returns err.
func (r *request) recordErrorAfterPadding(err error) error {
	if err != nil && r.isKeptAlive && !r.findsErrorAfterStatusOK() {
		r.status = http.StatusOK // handleRequest resets the connection after an error that follows the status.
	}
	return err
}

func (r *request) sendPadding() error {
	r.earlyResponseMutex.Lock()
	defer r.earlyResponseMutex.Unlock()
	if r.isKeptAlive {
		return r.flushBodyText("    ")
	}
	r.isKeptAlive = true
	r.setHeader("Content-Type", "application/xml")
	r.writer.WriteHeader(http.StatusOK)
	// If the process ends now, a proxy that speaks HTTP/1.0 must not take the close for the end of the body.
	defer httpserver.SetResetOnClose(r.getConnection(), true)
	return r.flushBodyText(xml.Header)
}

func (r *request) flushBodyText(padding string) error {
	return errors.Join(r.writeBody([]byte(padding)), http.NewResponseController(r.writer).Flush())
}

// interimResponseInterval is well below botocore's read timeout of 60 seconds.
const interimResponseInterval = 10 * time.Second

func (r *request) isFromBotocore() bool {
	return strings.Contains(r.UserAgent(), "Botocore") || strings.HasPrefix(r.UserAgent(), "aws-cli/")
}

// runWithUploadKeepAlive calls run, which stores the request's body. Meanwhile it repeats "100 Continue" for botocore, and so the AWS CLI,
// which skips any number of interim responses. Other clients limit them.
//
// The kernel and the gateway buffer megabytes of each upload, and the client's timeout for the response starts then.
// On a slow link, ten parallel parts need minutes to leave those buffers, so the client would send each of them again.
func (r *request) runWithUploadKeepAlive(run func() error) error {
	if !r.isFromBotocore() {
		return run()
	}
	return runWithPeriodicCall(run, interimResponseInterval, interimResponseInterval, func() error {
		sendInterimResponse(r.writer)
		return nil
	})
}

func sendInterimResponse(writer http.ResponseWriter) {
	_ = http.NewResponseController(writer).SetWriteDeadline(time.Now().Add(writeTimeout))
	writer.WriteHeader(http.StatusContinue)
}
