package sts

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"time"
	"unicode"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/gateway/auth"
	"github.com/tinmoor/coset/internal/gateway/s3error"
)

const (
	// providerLifetime bounds the time for which a key is accepted after its provider has withdrawn it.
	providerLifetime = 5 * time.Minute
	providerTimeout  = 10 * time.Second
	maxDocumentSize  = 1 << 20
	// Every token with an unknown key causes a fetch, and needs no credentials. So the requests to one issuer are limited.
	providerRequestRate  = 2
	providerRequestBurst = 10
	// maxClockSkew is how far a token may be dated ahead. A later date would pass a revocation's issued_before.
	maxClockSkew = time.Minute
)

// signingAlgorithms has neither "none" nor a symmetric algorithm.
var signingAlgorithms = []string{oidc.RS256, oidc.RS384, oidc.RS512, oidc.PS256, oidc.PS384, oidc.PS512, oidc.ES256, oidc.ES384, oidc.ES512, oidc.EdDSA}

// errProviderRequest marks a failure to fetch a provider's document.
var errProviderRequest = errors.New("the request to the provider failed")

type providerEntry struct {
	client *http.Client
	// provider is nil before the first discovery.
	provider     *oidc.Provider
	discoveredAt time.Time
}

// providerCache holds the discovery document and the keys of each issuer.
type providerCache struct {
	discoveries singleflight.Group
	mutex       sync.Mutex
	entries     map[string]providerEntry
}

func newProviderCache() *providerCache { return &providerCache{entries: map[string]providerEntry{}} }

// providerTransport limits the requests to one issuer and the sizes of its documents, and refuses URLs without TLS.
type providerTransport struct{ limiter *rate.Limiter }

func (t providerTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if !auth.IsSecureURL(request.URL) {
		return nil, fmt.Errorf("%w: %s is not an https URL", errProviderRequest, request.URL)
	}
	if err := t.limiter.Wait(request.Context()); err != nil {
		return nil, fmt.Errorf("%w: %w", errProviderRequest, err)
	}
	response, err := http.DefaultTransport.RoundTrip(request)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errProviderRequest, err)
	}
	if response.StatusCode >= http.StatusBadRequest {
		return nil, errors.Join(fmt.Errorf("%w: %s", errProviderRequest, response.Status), response.Body.Close())
	}
	response.Body = http.MaxBytesReader(nil, response.Body, maxDocumentSize)
	return response, nil
}

func (c *providerCache) getProvider(ctx context.Context, issuer string) (*oidc.Provider, error) {
	provider, err, _ := c.discoveries.Do(issuer, func() (_ any, err error) {
		c.mutex.Lock()
		entry := c.entries[issuer]
		c.mutex.Unlock()
		if entry.provider != nil && time.Since(entry.discoveredAt) < providerLifetime {
			return entry.provider, nil
		}
		if entry.client == nil {
			entry.client = &http.Client{Timeout: providerTimeout, Transport: providerTransport{rate.NewLimiter(providerRequestRate, providerRequestBurst)}}
		}
		entry.discoveredAt = time.Now()
		entry.provider, err = oidc.NewProvider(oidc.ClientContext(context.WithoutCancel(ctx), entry.client), issuer)
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.entries[issuer] = entry
		return entry.provider, err
	})
	if err != nil {
		return nil, s3error.IDPCommunicationError.Errorf("The discovery of the issuer %s failed: %.300s.", issuer, err.Error())
	}
	return provider.(*oidc.Provider), nil
}

// verifyToken checks the signature, kind, issuer, audience and times of text. The result has no session times.
func (c *providerCache) verifyToken(ctx context.Context, role *auth.Role, text string) (*auth.Identity, error) {
	provider, err := c.getProvider(ctx, role.Issuer)
	if err != nil {
		return nil, err
	}
	token, err := provider.Verifier(&oidc.Config{ClientID: role.Audience, SupportedSigningAlgs: signingAlgorithms}).Verify(ctx, text)
	if expired, isExpired := errors.AsType[*oidc.TokenExpiredError](err); isExpired {
		return nil, s3error.ExpiredTokenException.Errorf("The OIDC token expired at %s. Sign in again.", expired.Expiry.UTC().Format(time.RFC3339))
	} else if err != nil && strings.Contains(err.Error(), errProviderRequest.Error()) { // The library does not wrap this cause.
		return nil, s3error.IDPCommunicationError.Errorf("The keys of the issuer %s are unavailable: %.300s.", role.Issuer, err.Error())
	}
	var document map[string]any
	if err == nil {
		err = token.Claims(&document)
	}
	if err != nil {
		return nil, s3error.InvalidIdentityToken.Errorf("The OIDC token is not valid for the role %s: %.300s.", role.Name, err.Error())
	}
	if err := checkIDToken(text, document); err != nil {
		return nil, err
	}
	removeUnverifiedClaims(document)
	claims := convertClaims(document)
	subject, _ := document[role.SubjectClaim].(string)
	identity := &auth.Identity{
		Role: role.Name, Issuer: role.Issuer, Audience: role.Audience, SubjectClaim: role.SubjectClaim, Subject: subject,
		Claims: role.SelectClaims(claims), TokenIssuedAt: token.IssuedAt.Unix(), TokenExpiresAt: token.Expiry.Unix(),
	}
	switch {
	case subject == "" && verificationClaims[role.SubjectClaim] != "":
		return nil, s3error.InvalidIdentityToken.Errorf("The token needs the claim %s, with %s set to true.", role.SubjectClaim, verificationClaims[role.SubjectClaim])
	case subject == "" || strings.ContainsFunc(subject, unicode.IsControl) || len(identity.GetPerson()) > coset.MaxPersonLength:
		return nil, s3error.InvalidIdentityToken.Errorf("The claim %s must be text without control characters, of at most %d bytes with the issuer.",
			role.SubjectClaim, coset.MaxPersonLength)
	case document["azp"] != nil && document["azp"] != role.Audience:
		return nil, s3error.InvalidIdentityToken.Errorf("The claim azp names another client than the audience of the role %s.", role.Name)
	case document["azp"] == nil && len(token.Audience) > 1:
		return nil, s3error.InvalidIdentityToken.Errorf("The token has several audiences, and no claim azp that names the one of the role %s.", role.Name)
	case token.IssuedAt.Unix() <= 0:
		return nil, s3error.InvalidIdentityToken.Errorf("The token has no claim iat.")
	case time.Until(token.IssuedAt) > maxClockSkew:
		return nil, s3error.InvalidIdentityToken.Errorf("The claim iat is more than %v ahead of the gateway's clock.", maxClockSkew)
	}
	return identity, nil
}
