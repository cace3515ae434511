// Package dashboard serves a read-only page with the state of a cluster.
package dashboard

import (
	"context"
	"crypto/subtle"
	"embed"
	"encoding/json"
	"io/fs"
	"net/http"
	"sync"
	"time"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/health"
	"github.com/tinmoor/coset/internal/wait"
)

const (
	sampleInterval = 2 * time.Second
	// minTokenLength keeps a configured token from being guessed.
	minTokenLength = 16
)

//go:embed static
var staticFiles embed.FS

// state is the JSON document that the page polls.
type state struct {
	Report   *health.Report   `json:"report"`
	Findings []health.Finding `json:"findings"`
	// Error is set while Report is out of date.
	Error   string   `json:"error,omitempty"`
	Samples []sample `json:"samples"`
}

type dashboard struct {
	authorization []byte
	mutex         sync.Mutex
	state         state
}

// Start fetches a report now and then periodically until ctx ends, and returns the handler of the page.
// The page's files hold no cluster data; the data needs token.
func Start(ctx context.Context, token string, fetchReport func(context.Context) (*health.Report, error)) (http.Handler, error) {
	if len(token) < minTokenLength {
		return nil, errcode.New(errcode.Config, "the access token has %d characters; it needs at least %d", len(token), minTokenLength)
	}
	report, err := fetchReport(ctx)
	if err != nil {
		return nil, err
	}
	d := &dashboard{authorization: []byte("Bearer " + token), state: state{Report: report, Samples: []sample{}}}
	go d.followCluster(ctx, fetchReport)

	static, err := fs.Sub(staticFiles, "static")
	if err != nil {
		return nil, err
	}
	mux := http.NewServeMux()
	mux.Handle("GET /", http.FileServerFS(static))
	mux.HandleFunc("GET /state", d.serveState)
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		response.Header().Set("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'")
		response.Header().Set("X-Content-Type-Options", "nosniff")
		response.Header().Set("Cache-Control", "no-store")
		mux.ServeHTTP(response, request)
	}), nil
}

func (d *dashboard) followCluster(ctx context.Context, fetchReport func(context.Context) (*health.Report, error)) {
	for previousTime := time.Now(); wait.Sleep(ctx, sampleInterval) == nil; {
		now := time.Now()
		report, err := fetchReport(ctx)
		d.mutex.Lock()
		if err != nil {
			d.state.Error = err.Error()
		} else {
			samples := append(d.state.Samples, newSample(d.state.Report, report, now, now.Sub(previousTime)))
			d.state, previousTime = state{Report: report, Samples: samples[max(0, len(samples)-maxSampleCount):]}, now
		}
		d.mutex.Unlock()
	}
}

func (d *dashboard) serveState(response http.ResponseWriter, request *http.Request) {
	if subtle.ConstantTimeCompare([]byte(request.Header.Get("Authorization")), d.authorization) != 1 {
		http.Error(response, "Open the address that coset dashboard printed: it ends in the access token.", http.StatusUnauthorized)
		return
	}
	d.mutex.Lock()
	current := d.state
	d.mutex.Unlock()
	current.Findings = current.Report.ListServerFindings(time.Now())
	response.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(response).Encode(current) // It fails only if the browser has left.
}
