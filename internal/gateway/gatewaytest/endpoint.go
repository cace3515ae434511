// Package gatewaytest starts gateways and sends them signed requests, for tests and benchmarks.
package gatewaytest

import (
	"bytes"
	"cmp"
	"context"
	"encoding/xml"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/minio/minio-go/v7/pkg/signer"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/gateway"
	"github.com/tinmoor/coset/internal/gateway/signature"
	"github.com/tinmoor/coset/internal/httpserver"
)

// Credentials is the key pair of every gateway that this package starts.
var Credentials = signature.Credentials{AccessKey: "test-access-key", SecretKey: "test-secret-key"}

// Endpoint is an S3 endpoint.
type Endpoint struct {
	URL         string // scheme://HOST:PORT
	Credentials signature.Credentials
	// SessionToken may be empty. So may Region, which is then us-east-1.
	SessionToken, Region string
	HTTPClient           *http.Client
	// Metrics serves the metrics of a gateway that Start made.
	Metrics http.Handler
}

// NewEndpoint returns an endpoint at url with Credentials, whose HTTP client keeps its connections open and never uses a proxy.
func NewEndpoint(url string) *Endpoint {
	transport := &http.Transport{MaxIdleConnsPerHost: 1024, DisableCompression: true, ExpectContinueTimeout: time.Minute}
	return &Endpoint{URL: url, Credentials: Credentials, HTTPClient: &http.Client{Transport: transport}}
}

// Start serves client on a loopback port in this process until the test ends.
func Start(test testing.TB, client *coset.Client, options gateway.Options) *Endpoint {
	test.Helper()
	listener, err := httpserver.Listen("127.0.0.1:0", nil)
	require.NoError(test, err)
	return StartOnListener(test, client, options, listener)
}

// StartOnListener is Start on listener.
func StartOnListener(test testing.TB, client *coset.Client, options gateway.Options, listener net.Listener) *Endpoint {
	test.Helper()
	options.Credentials = Credentials
	handler, err := gateway.New(client, options)
	require.NoError(test, err)
	ctx, cancel := context.WithCancel(context.Background())
	serveErrors := make(chan error, 1)
	go func() { serveErrors <- handler.Serve(ctx, listener) }()
	endpoint := NewEndpoint("http://" + listener.Addr().String())
	endpoint.Metrics = handler.NewMetricsHandler()
	test.Cleanup(func() {
		endpoint.HTTPClient.CloseIdleConnections()
		cancel()
		require.NoError(test, <-serveErrors)
	})
	return endpoint
}

// NewRequest returns a signed request. target is the encoded path and query; headers alternates names and values.
// The payload is unsigned unless headers sets x-amz-content-sha256.
func (e *Endpoint) NewRequest(ctx context.Context, method, target string, body []byte, headers ...string) (*http.Request, error) {
	request, err := http.NewRequestWithContext(ctx, method, e.URL+target, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("X-Amz-Content-Sha256", "UNSIGNED-PAYLOAD")
	for i := 0; i < len(headers); i += 2 {
		request.Header.Set(headers[i], headers[i+1])
	}
	return signer.SignV4(*request, e.Credentials.AccessKey, e.Credentials.SecretKey, e.SessionToken, cmp.Or(e.Region, "us-east-1")), nil
}

// Response is a complete HTTP response.
type Response struct {
	Status int
	Header http.Header
	Body   []byte
}

// Call sends the request that NewRequest returns for the same arguments.
func (e *Endpoint) Call(ctx context.Context, method, target string, body []byte, headers ...string) (Response, error) {
	request, err := e.NewRequest(ctx, method, target, body, headers...)
	if err != nil {
		return Response{}, err
	}
	return e.Send(request)
}

// Send sends request and reads its whole response. An error status is not an error.
func (e *Endpoint) Send(request *http.Request) (Response, error) {
	response, err := e.HTTPClient.Do(request)
	if err != nil {
		return Response{}, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	return Response{response.StatusCode, response.Header, body}, err
}

// ListElements returns the text of each XML element with the given name, at any depth.
func (r Response) ListElements(name string) (texts []string) {
	decoder := xml.NewDecoder(bytes.NewReader(r.Body))
	for token, err := decoder.Token(); err == nil; token, err = decoder.Token() {
		var text string
		if start, ok := token.(xml.StartElement); ok && start.Name.Local == name && decoder.DecodeElement(&text, &start) == nil {
			texts = append(texts, text)
		}
	}
	return texts
}

// GetElement returns the first result of ListElements, or "".
func (r Response) GetElement(name string) string { return append(r.ListElements(name), "")[0] }
