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
	"net/url"
	"os"
	"strings"
	"time"

	"github.com/minio/minio-go/v7/pkg/signer"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/gateway/auth"
	"github.com/tinmoor/coset/internal/gateway/sts"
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
	// Role and TokenFile replace the key pair for a person. Each process exchanges the OIDC token in TokenFile for temporary keys.
	Role      string `json:"role,omitempty"`
	TokenFile string `json:"token_file,omitempty"`

	// identityToken is the session token of temporary keys.
	identityToken string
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

// SignIn returns s with the temporary keys of its Role, or unchanged without one.
func (s Source) SignIn(ctx context.Context) (Source, error) {
	if s.Role == "" {
		return s, nil
	}
	token, err := textfile.Read(s.TokenFile, maxResponseSize)
	if err != nil {
		return s, errcode.New(errcode.Config, "the OIDC token: %w", err)
	}
	ctx, cancel := context.WithTimeout(ctx, tokenTimeout)
	defer cancel()
	form := url.Values{"Action": {sts.Operation}, "RoleArn": {s.Role}, "WebIdentityToken": {string(token)}}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, s.Endpoint+"/", strings.NewReader(form.Encode()))
	if err != nil {
		return s, errcode.New(errcode.Config, "the gateway's endpoint: %w", err)
	}
	request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	response, err := s.sendRequest(request)
	if err != nil {
		return s, err
	}
	defer response.Body.Close()
	decoder := xml.NewDecoder(io.LimitReader(response.Body, maxResponseSize))
	if response.StatusCode != http.StatusOK {
		var refusal sts.ErrorResponse
		_ = decoder.Decode(&refusal) // The status remains.
		return s, errcode.New(errcode.Permission, "the gateway at %s refused the sign-in: %s: %s", s.Endpoint, response.Status, refusal.Message)
	}
	var result sts.Response
	err = decoder.Decode(&result)
	keys := result.Result.Credentials
	s.AccessKey, s.SecretKey, s.identityToken = keys.AccessKeyID, keys.SecretAccessKey, keys.SessionToken
	return s, err
}

// FetchCredentials returns the key pair of s with a new session token from the gateway, or else from the cluster.
// With an error, the result is still usable, and as safe as static keys: its token pins nothing.
func (s Source) FetchCredentials(ctx context.Context) (ProcessCredentials, error) {
	ctx, cancel := context.WithTimeout(ctx, tokenTimeout)
	defer cancel()
	token, err := s.fetchToken(ctx)
	if err != nil {
		token = auth.CopyIdentity(auth.NewSession("", 0).FormatToken(), s.identityToken)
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
	response, err := s.sendRequest(signer.SignV4(*request, s.AccessKey, s.SecretKey, s.identityToken, "us-east-1"))
	if err != nil {
		return "", err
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

func (s Source) sendRequest(request *http.Request) (*http.Response, error) {
	transport := &http.Transport{Proxy: http.ProxyFromEnvironment, DisableKeepAlives: true}
	if request.URL.Scheme == "https" {
		transport.TLSClientConfig = &tls.Config{RootCAs: s.loadCertificates(), MinVersion: tls.VersionTLS12}
	}
	response, err := transport.RoundTrip(request)
	if _, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err); isUntrusted {
		return nil, fmt.Errorf("the gateway at %s: %w; set AWS_CA_BUNDLE", s.Endpoint, err)
	} else if err != nil {
		return nil, errcode.New(errcode.Unavailable, "the gateway at %s does not answer: %w", s.Endpoint, err)
	}
	return response, nil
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
