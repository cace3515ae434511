// Package dashboard serves a read-only page with the state of a cluster.
package dashboard

import (
	"cmp"
	"context"
	"crypto/subtle"
	"embed"
	"encoding/json"
	"io/fs"
	"net/http"
	"net/url"
	"sync"
	"time"

	"github.com/tinmoor/coset/internal/admin/health"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/wait"
)

const (
	sampleInterval = 2 * time.Second
	fetchTimeout   = 15 * time.Second
	// certificateInterval is long because the check lists the certificates of all labs.
	certificateInterval = time.Minute
	// minTokenLength keeps a configured token from being guessed.
	minTokenLength = 16
)

//go:embed static
var staticFiles embed.FS

// state is the JSON document that the page polls.
type state struct {
	Report   *health.Report   `json:"report"`
	Verdict  health.Verdict   `json:"verdict"`
	Findings []health.Finding `json:"findings"`
	// AgeMilliseconds is the time since the fetch of Report ended. The page needs no synchronized clock for it.
	AgeMilliseconds int64 `json:"age_ms"`
	// Error is set while Report is out of date, or nil.
	Error   string                              `json:"error,omitempty"`
	Samples []sample                            `json:"samples"`
	Servers map[topology.ServerID]serverHistory `json:"servers"`
}

// serverHistory is what the page shows about a server beyond the newest report, which has no version for one that is down.
type serverHistory struct {
	// Address is that of the machine that answers, which may be a spare. PrimaryAddress is that of the server's own.
	Address        string    `json:"address"`
	PrimaryAddress string    `json:"primary_address"`
	Version        string    `json:"version,omitempty"`
	LastError      string    `json:"last_error,omitempty"`
	LastErrorAt    time.Time `json:"last_error_at,omitzero"`
	// Warnings are the server's problems in the newest report.
	Warnings []string `json:"warnings,omitempty"`

	// damageCount is that of the server's last answer.
	damageCount uint64
}

// Options configures the dashboard.
type Options struct {
	// Token is what the page must present to get the cluster's data.
	Token       string
	Credentials *identity.Credentials
	FetchReport func(context.Context) (*health.Report, error)
	// CheckLabCertificates returns findings that a report does not cover.
	CheckLabCertificates func(context.Context) []health.Finding
}

type dashboard struct {
	Options
	mutex     sync.Mutex
	state     state
	fetchedAt time.Time

	// Only updateState uses these.
	certificateFindings   []health.Finding
	certificatesCheckedAt time.Time
}

// Start fetches a report now and then periodically until ctx ends, and returns the handler of the page.
// The page's files hold no cluster data.
func Start(ctx context.Context, options Options) (http.Handler, error) {
	if len(options.Token) < minTokenLength {
		return nil, errcode.New(errcode.Config, "the access token has %d characters; it needs at least %d", len(options.Token), minTokenLength)
	}
	d := &dashboard{Options: options}
	// The page is needed most while the cluster is down.
	if err := d.updateState(ctx); err != nil && errcode.GetCode(err) != errcode.Unavailable {
		return nil, err
	}
	go func() {
		for wait.Sleep(ctx, sampleInterval) == nil {
			_ = d.updateState(ctx) // The page shows the error.
		}
	}()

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

func (d *dashboard) updateState(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	report, err := d.FetchReport(ctx)
	now := time.Now()
	if err == nil && report.CatalogError == "" && now.Sub(d.certificatesCheckedAt) >= certificateInterval {
		d.certificateFindings, d.certificatesCheckedAt = d.CheckLabCertificates(ctx), now
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	previous := d.state
	if err != nil {
		d.state.Error, d.state.Samples = err.Error(), appendSample(previous.Samples, sample{UnixMilliseconds: now.UnixMilli()})
		return err
	}
	d.state = state{
		Report: report, Verdict: report.GetVerdict(), Findings: append(health.Diagnose(report, d.Credentials, now), d.certificateFindings...),
		Samples: []sample{}, Servers: map[topology.ServerID]serverHistory{},
	}
	if previous.Report != nil {
		d.state.Samples = appendSample(previous.Samples, newSample(previous.Report, report, now, now.Sub(d.fetchedAt)))
	}
	for server := range report.AllServers() {
		history := previous.Servers[server.ID]
		history.Address, _ = d.Credentials.GetConfig().GetMachineAddress(*cmp.Or(server.Spare, &server.ID))
		history.PrimaryAddress, _ = d.Credentials.GetConfig().GetMachineAddress(server.ID)
		history.Version = cmp.Or(server.Version, history.Version)
		if server.Error != "" {
			history.LastError, history.LastErrorAt = server.Error, now
		} else {
			if server.DamageCount > 0 && server.DamageCount != history.damageCount {
				history.LastError, history.LastErrorAt = "dropped corrupt shares", now
			}
			history.damageCount = server.DamageCount
		}
		history.Warnings = report.ListServerProblems(server, now)
		d.state.Servers[server.ID] = history
	}
	for _, spare := range report.Spares {
		address, _ := d.Credentials.GetConfig().GetMachineAddress(spare.ID)
		d.state.Servers[spare.ID] = serverHistory{Address: address}
	}
	d.fetchedAt = now
	return nil
}

func (d *dashboard) serveState(response http.ResponseWriter, request *http.Request) {
	// The page encodes the token, because a header cannot hold every character.
	authorization, _ := url.PathUnescape(request.Header.Get("Authorization"))
	if subtle.ConstantTimeCompare([]byte(authorization), []byte("Bearer "+d.Token)) != 1 {
		http.Error(response, "Open the address that coset dashboard printed: it ends in the access token.", http.StatusUnauthorized)
		return
	}
	d.mutex.Lock()
	current := d.state
	current.AgeMilliseconds = time.Since(d.fetchedAt).Milliseconds()
	d.mutex.Unlock()
	response.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(response).Encode(current) // It fails only if the browser has left.
}
