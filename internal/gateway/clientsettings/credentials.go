package clientsettings

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"time"

	"github.com/minio/minio-go/v7/pkg/signer"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/gateway/auth"
	"github.com/tinmoor/coset/internal/textfile"
	"github.com/tinmoor/coset/internal/wait"
)

const (
	// TokenSubresource is the parameter of the request "GET /" that returns a new session token.
	TokenSubresource = "session-token"

	// credentialLifetime outlasts every process. A client that renewed its token during a download could join two versions.
	credentialLifetime = 20 * 365 * 24 * time.Hour
	// tokenTimeout covers a gateway's restart or an election. The AWS SDK for Go ends a credential_process after a minute.
	tokenTimeout    = 15 * time.Second
	gatewayTimeout  = 3 * time.Second
	retryInterval   = 250 * time.Millisecond
	maxResponseSize = 64 << 10
)

// Source holds a key pair, and says where its clients get their session tokens.
type Source struct {
	// Endpoint is the gateway's scheme://HOST:PORT.
	Endpoint  string `json:"endpoint"`
	AccessKey string `json:"access_key"`
	SecretKey string `json:"secret_key"`
	// CertificateFile, if not empty, has certificates to trust for Endpoint, beside the system's.
	CertificateFile string `json:"certificate_file,omitempty"`
	// ConfigFile, if not empty, is a client configuration. Its cluster gives the token while Endpoint does not.
	ConfigFile string `json:"config_file,omitempty"`
}

// ProcessCredentials is the output of a credential_process of the AWS SDKs.
type ProcessCredentials struct {
	Version         int
	AccessKeyID     string `json:"AccessKeyId"`
	SecretAccessKey string
	SessionToken    string
	Expiration      time.Time
}

// TokenResult is the document that answers TokenSubresource.
type TokenResult struct{ SessionToken string }

// LoadSource reads the Source that WriteFiles has stored at path.
func LoadSource(path string) (Source, error) {
	var source Source
	text, err := textfile.Read(path, textfile.MaxSize)
	if err == nil {
		err = json.Unmarshal(text, &source)
	}
	if err != nil {
		return source, errcode.New(errcode.Config, "gateway settings %s: %w; write them again with coset gateway --env-file", path, err)
	}
	return source, nil
}

// FetchCredentials returns the key pair of s with a new session token from the gateway, or else from the cluster.
// With an error, the result is still usable, and as safe as static keys: its token pins nothing.
func (s Source) FetchCredentials(ctx context.Context) (ProcessCredentials, error) {
	ctx, cancel := context.WithTimeout(ctx, tokenTimeout)
	defer cancel()
	token, err := s.fetchToken(ctx)
	if err != nil {
		token = auth.NewSession("", 0).FormatToken()
	}
	return ProcessCredentials{
		Version: 1, AccessKeyID: s.AccessKey, SecretAccessKey: s.SecretKey, SessionToken: token,
		Expiration: time.Now().Add(credentialLifetime).UTC().Truncate(time.Second),
	}, err
}

func (s Source) fetchToken(ctx context.Context) (string, error) {
	for {
		token, gatewayErr := s.fetchGatewayToken(ctx)
		if gatewayErr == nil {
			return token, nil
		}
		token, clusterErr := s.fetchClusterToken(ctx)
		if clusterErr == nil {
			return token, nil
		}
		if errcode.GetCode(gatewayErr) != errcode.Unavailable || wait.Sleep(ctx, retryInterval) != nil {
			return "", fmt.Errorf("%w; %w", gatewayErr, clusterErr)
		}
	}
}

func (s Source) fetchClusterToken(ctx context.Context) (string, error) {
	if s.ConfigFile == "" {
		return "", errors.New("the settings name no client configuration")
	}
	client, err := coset.Open(ctx, s.ConfigFile, coset.Options{})
	if err != nil {
		return "", err
	}
	defer client.Close()
	return auth.IssueToken(ctx, client)
}

// fetchGatewayToken fails with errcode.Unavailable if a retry may succeed.
func (s Source) fetchGatewayToken(ctx context.Context) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, gatewayTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, s.Endpoint+"/?"+TokenSubresource, http.NoBody)
	if err != nil {
		return "", errcode.New(errcode.Config, "the gateway's endpoint: %w", err)
	}
	request.Header.Set("X-Amz-Content-Sha256", "UNSIGNED-PAYLOAD")
	transport := &http.Transport{Proxy: http.ProxyFromEnvironment, DisableKeepAlives: true}
	if request.URL.Scheme == "https" {
		transport.TLSClientConfig = &tls.Config{RootCAs: s.loadCertificates(), MinVersion: tls.VersionTLS12}
	}
	response, err := transport.RoundTrip(signer.SignV4(*request, s.AccessKey, s.SecretKey, "", "us-east-1"))
	if _, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err); isUntrusted {
		return "", fmt.Errorf("the gateway at %s: %w; set AWS_CA_BUNDLE", s.Endpoint, err)
	} else if err != nil {
		return "", errcode.New(errcode.Unavailable, "the gateway at %s does not answer: %w", s.Endpoint, err)
	}
	defer response.Body.Close()
	var result struct {
		TokenResult
		Message string
	}
	if err = xml.NewDecoder(io.LimitReader(response.Body, maxResponseSize)).Decode(&result); err == nil && result.SessionToken != "" {
		return result.SessionToken, nil
	}
	err = fmt.Errorf("the gateway at %s gave no session token: %s: %s", s.Endpoint, response.Status, result.Message)
	switch response.StatusCode {
	case http.StatusBadGateway, http.StatusServiceUnavailable, http.StatusGatewayTimeout:
		return "", errcode.New(errcode.Unavailable, "%w", err)
	default:
		return "", err
	}
}

// loadCertificates skips unreadable files: the handshake's error then names the missing authority.
func (s Source) loadCertificates() *x509.CertPool {
	pool, err := x509.SystemCertPool()
	if err != nil {
		pool = x509.NewCertPool()
	}
	for _, path := range []string{s.CertificateFile, os.Getenv("AWS_CA_BUNDLE")} {
		if text, err := os.ReadFile(path); err == nil { //nolint:gosec // The user names both files.
			pool.AppendCertsFromPEM(text)
		}
	}
	return pool
}
