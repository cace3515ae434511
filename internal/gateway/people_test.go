package gateway_test

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/coreos/go-oidc/v3/oidc/oidctest"
	"github.com/go-jose/go-jose/v4"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/atomicfile"
	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/gateway"
	"github.com/tinmoor/coset/internal/gateway/gatewaytest"
	"github.com/tinmoor/coset/internal/gateway/signature"
	"github.com/tinmoor/coset/internal/textfile"
)

const roleEntry = `
[[role]]
name = "analyst"
issuer = %q
audience = "coset"
claims = { groups = "oncology" }
buckets = [%q]
prefixes = ["A", "home/${sub}/"]
actions = ["read", "list", "write"]
`

type tokenClaims = map[string]any

// providerRouter maps each host name to the http.Handler of a provider. It needs no socket, so it works in virtual time.
type providerRouter struct{ sync.Map }

var providers providerRouter

func init() { http.DefaultTransport = &providers }

func (r *providerRouter) RoundTrip(request *http.Request) (*http.Response, error) {
	provider, exists := r.Load(request.URL.Host)
	if !exists {
		return nil, fmt.Errorf("no provider has the host %s", request.URL.Host)
	}
	response := httptest.NewRecorder()
	provider.(http.Handler).ServeHTTP(response, request)
	return response.Result(), nil
}

// signInFixture is a gateway with one role, and that role's provider.
type signInFixture struct {
	*fixture
	key                         *ecdsa.PrivateKey
	issuer, keysPath, roleEntry string
	gateway                     *gatewaytest.Endpoint
}

func newSigningKey(f *fixture) *ecdsa.PrivateKey {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(f, err)
	return key
}

func newSignInFixture(f *fixture) *signInFixture {
	s := &signInFixture{fixture: f, key: newSigningKey(f), keysPath: filepath.Join(f.TempDir(), "keys.toml")}
	provider := &oidctest.Server{PublicKeys: []oidctest.PublicKey{{PublicKey: s.key.Public(), KeyID: "key", Algorithm: oidc.ES256}}}
	host := f.bucket + ".invalid"
	providers.Store(host, provider)
	s.issuer = "https://" + host
	provider.SetIssuer(s.issuer)
	s.roleEntry = fmt.Sprintf(roleEntry, s.issuer, f.bucket)
	require.NoError(f, os.WriteFile(s.keysPath, []byte(s.roleEntry), 0o600))
	s.gateway = s.startGateway("secret")
	return s
}

func (s *signInFixture) startGateway(sessionSecret string) *gatewaytest.Endpoint {
	return s.serveClient(s.client, gateway.Options{KeysFile: s.keysPath, SessionSecret: []byte(sessionSecret)})
}

// replaceKeysFile returns once the gateway uses text.
func (s *signInFixture) replaceKeysFile(text string) {
	require.NoError(s, atomicfile.Write(s.keysPath, []byte(text), 0o600))
	time.Sleep(textfile.ReloadInterval)
}

// formatClaims returns the claims of a valid token for alice, with changes.
func (s *signInFixture) formatClaims(changes tokenClaims) string {
	claims := tokenClaims{
		"iss": s.issuer, "aud": "coset", "sub": "alice", "groups": []string{"staff", "oncology"},
		"iat": time.Now().Unix(), "exp": time.Now().Add(time.Hour).Unix(),
	}
	maps.Copy(claims, changes)
	text, err := json.Marshal(claims)
	require.NoError(s, err)
	return string(text)
}

func (s *signInFixture) signToken(changes tokenClaims) string {
	return oidctest.SignIDToken(s.key, "key", oidc.ES256, s.formatClaims(changes))
}

// assumeRole takes further parameters as alternating names and values.
func (s *signInFixture) assumeRole(token string, parameters ...string) gatewaytest.Response {
	form := url.Values{"Action": {"AssumeRoleWithWebIdentity"}, "RoleArn": {"arn:aws:iam::000000000000:role/analyst"}, "WebIdentityToken": {token}}
	for index := 0; index < len(parameters); index += 2 {
		form.Set(parameters[index], parameters[index+1])
	}
	request, err := http.NewRequestWithContext(s.Context(), http.MethodPost, s.gateway.URL, strings.NewReader(form.Encode()))
	require.NoError(s, err)
	request.Header.Set("Content-Type", "application/x-www-form-urlencoded; charset=utf-8")
	response, err := s.gateway.Send(request)
	require.NoError(s, err)
	return response
}

func (s *signInFixture) signIn(changes tokenClaims, parameters ...string) *fixture {
	response := s.assumeRole(s.signToken(changes)+"\n", parameters...)
	require.Equal(s, http.StatusOK, response.Status, "%s", response.Body)
	person, endpoint := *s.fixture, *s.gateway
	endpoint.Credentials = signature.Credentials{AccessKey: response.GetElement("AccessKeyId"), SecretKey: response.GetElement("SecretAccessKey")}
	endpoint.SessionToken, person.endpoint = response.GetElement("SessionToken"), &endpoint
	return &person
}

func checkRefusedTokens(f *fixture) {
	s := newSignInFixture(f)
	encode := base64.RawURLEncoding.EncodeToString
	publicKey, err := x509.MarshalPKIXPublicKey(s.key.Public())
	require.NoError(f, err)
	symmetric, mac := encode([]byte(`{"alg":"HS256","kid":"key"}`))+"."+encode([]byte(s.formatClaims(nil))), hmac.New(sha256.New, publicKey)
	mac.Write([]byte(symmetric))
	for name, test := range map[string]struct{ token, code string }{
		"another issuer":    {s.signToken(tokenClaims{"iss": s.issuer + "/other"}), "InvalidIdentityToken"},
		"another audience":  {s.signToken(tokenClaims{"aud": "other"}), "InvalidIdentityToken"},
		"another key":       {oidctest.SignIDToken(newSigningKey(f), "key", oidc.ES256, s.formatClaims(nil)), "InvalidIdentityToken"},
		"no signature":      {encode([]byte(`{"alg":"none"}`)) + "." + encode([]byte(s.formatClaims(nil))) + ".", "InvalidIdentityToken"},
		"symmetric":         {symmetric + "." + encode(mac.Sum(nil)), "InvalidIdentityToken"},
		"empty":             {"", "InvalidIdentityToken"},
		"no subject":        {s.signToken(tokenClaims{"sub": ""}), "InvalidIdentityToken"},
		"control character": {s.signToken(tokenClaims{"sub": "alice\n"}), "InvalidIdentityToken"},
		"long subject":      {s.signToken(tokenClaims{"sub": strings.Repeat("a", coset.MaxPersonLength)}), "InvalidIdentityToken"},
		"future":            {s.signToken(tokenClaims{"iat": time.Now().Add(time.Hour).Unix()}), "InvalidIdentityToken"},
		"no issue time":     {s.signToken(tokenClaims{"iat": nil}), "InvalidIdentityToken"},
		"another client":    {s.signToken(tokenClaims{"aud": []string{"coset", "other"}, "azp": "other"}), "InvalidIdentityToken"},
		"several audiences": {s.signToken(tokenClaims{"aud": []string{"coset", "other"}}), "InvalidIdentityToken"},
		"logout event":      {s.signToken(tokenClaims{"events": map[string]any{"http://schemas.openid.net/event/backchannel-logout": struct{}{}}}), "InvalidIdentityToken"},
		"logout type":       {s.signTokenOfType("logout+jwt"), "InvalidIdentityToken"},
		"access type":       {s.signTokenOfType("at+jwt"), "InvalidIdentityToken"},
		"access claim":      {s.signToken(tokenClaims{"typ": "Bearer"}), "InvalidIdentityToken"},
		"access use":        {s.signToken(tokenClaims{"token_use": "access"}), "InvalidIdentityToken"},
		"expired":           {s.signToken(tokenClaims{"exp": time.Now().Unix() - 1}), "ExpiredTokenException"},
		"no expiry":         {s.signToken(tokenClaims{"exp": 0}), "ExpiredTokenException"},
		"another group":     {s.signToken(tokenClaims{"groups": "oncology-guests"}), "AccessDenied"},
		"oversized":         {strings.Repeat("a", 1<<17), "ValidationError"},
	} {
		require.Equal(f, test.code, s.assumeRole(test.token).GetElement("Code"), name)
	}
	for _, test := range [][3]string{
		{"RoleArn", "arn:aws:iam::000000000000:role/other", "AccessDenied"}, {"Action", "AssumeRole", "InvalidAction"},
		{"Policy", "{}", "ValidationError"}, {"DurationSeconds", "-1", "ValidationError"},
	} {
		require.Equal(f, test[2], s.assumeRole(s.signToken(nil), test[0], test[1]).GetElement("Code"), test[0])
	}
	require.NotEmpty(f, s.assumeRole(s.signTokenOfType("JWT")).GetElement("AccessKeyId"))
	checkUnverifiedAddresses(s)
}

func (s *signInFixture) signTokenOfType(mediaType jose.ContentType) string {
	key := jose.SigningKey{Algorithm: jose.ES256, Key: jose.JSONWebKey{Key: s.key, KeyID: "key"}}
	signer, err := jose.NewSigner(key, new(jose.SignerOptions).WithType(mediaType))
	require.NoError(s, err)
	signed, err := signer.Sign([]byte(s.formatClaims(nil)))
	require.NoError(s, err)
	token, err := signed.CompactSerialize()
	require.NoError(s, err)
	return token
}

// checkUnverifiedAddresses uses the claim email in each place in which a role can name a claim.
func checkUnverifiedAddresses(s *signInFixture) {
	const address = "bob@example.org"
	head := fmt.Sprintf("[[role]]\nname = %q\nissuer = %q\naudience = 'coset'\nbuckets = [%q]\nactions = ['read']\n", "analyst", s.issuer, s.bucket)
	for _, use := range []string{"claims = {email = '" + address + "'}", "claims = {}\nprefixes = ['${email}']", "claims = {}\nsubject_claim = 'email'"} {
		s.replaceKeysFile(head + use + "\n")
		for _, verification := range []any{nil, false, "false", true, "true"} {
			response := s.assumeRole(s.signToken(tokenClaims{"email": address, "email_verified": verification}))
			isVerified := fmt.Sprint(verification) == "true"
			require.Equal(s, isVerified, response.GetElement("AccessKeyId") != "", "%s with email_verified = %v", use, verification)
		}
	}
}

func checkPeople(f *fixture) {
	s := newSignInFixture(f)
	for _, key := range []string{"A", "A/x", "AB/x", "home/bob/x"} {
		f.putObject(key, []byte(key))
	}
	alice, bob := s.signIn(nil), s.signIn(tokenClaims{"sub": "bob"})
	alice.requireContents("A", []byte("A"))
	alice.requireContents("A/x", []byte("A/x"))
	bob.requireContents("A/x", []byte("A/x"))
	bob.requireContents("home/bob/x", []byte("home/bob/x"))
	alice.putObject("home/alice/x", []byte("ACGT"))
	require.Equal(f, []string{"A/x"}, alice.requireStatus(http.StatusOK, "GET", "?prefix=A/", nil).ListElements("Key"))
	for _, request := range []string{"GET AB/x", "GET ?prefix=A", "GET home/bob/x", "PUT AB/y", "DELETE A/x"} {
		method, target, _ := strings.Cut(request, " ")
		alice.requireError("AccessDenied", method, target, nil)
	}
	s.signIn(tokenClaims{"sub": "bob/"}).requireError("AccessDenied", "GET", "home/bob//x", nil)

	// The keys work at every gateway with the same secret, and only with their own token.
	alice.endpoint.URL = s.startGateway("secret").URL
	alice.requireContents("A/x", []byte("A/x"))
	pinned, err := alice.endpoint.Call(f.Context(), "GET", "/?session-token", nil)
	require.NoError(f, err)
	f.putObject("A", []byte("new"))
	alice.requireStatus(http.StatusPreconditionFailed, "GET", "A", nil, "Range", "bytes=1-1")
	for _, token := range []string{"", bob.endpoint.SessionToken, alice.endpoint.SessionToken + "A"} {
		alice.endpoint.SessionToken = token
		alice.requireError("InvalidAccessKeyId", "GET", "A/x", nil)
	}
	alice.endpoint.SessionToken = pinned.GetElement("SessionToken")
	alice.requireStatus(http.StatusPartialContent, "GET", "A/x", nil, "Range", "bytes=1-1")
	alice.endpoint.URL = s.startGateway("another lab's secret").URL
	alice.requireError("InvalidAccessKeyId", "GET", "A/x", nil)

	administrator := f.cluster.Administrator.OpenSession()
	listPeople := func(action catalog.AuditAction, key string) map[string]bool {
		people, query := map[string]bool{}, catalog.AuditQuery{Bucket: f.bucket, KeyPrefix: key, Action: action}
		for page := (&catalog.AuditPage{IsTruncated: true}); page.IsTruncated; query.AfterSequence = page.NextAfterSequence {
			page, err = administrator.Catalog.ListAuditRecords(f.Context(), query)
			require.NoError(f, err)
			for _, record := range page.Records {
				_, person := record.SplitCaller()
				people[strings.TrimPrefix(person, s.issuer)] = true
			}
		}
		return people
	}
	require.Eventually(f, func() bool {
		return maps.Equal(map[string]bool{"#alice": true, "#bob": true}, listPeople(catalog.AuditRead, "A/x"))
	}, time.Minute, 100*time.Millisecond)
	require.Equal(f, map[string]bool{"#alice": true}, listPeople(catalog.AuditWrite, "home/alice"))
}

func checkEndOfSessions(f *fixture) {
	s := newSignInFixture(f)
	f.putObject("A/large", make([]byte, 32<<20))
	startDownload := func(person *fixture) io.Reader {
		request, err := person.endpoint.NewRequest(f.Context(), "GET", "/"+f.bucket+"/A/large", nil)
		require.NoError(f, err)
		response, err := person.endpoint.HTTPClient.Do(request)
		require.NoError(f, err)
		f.Cleanup(func() { _ = response.Body.Close() })
		require.Equal(f, http.StatusOK, response.StatusCode)
		return response.Body
	}
	revoked, other := s.signIn(tokenClaims{"sub": "bob", "iat": time.Now().Unix() - 10}), s.signIn(tokenClaims{"sub": "carol", "azp": "coset"})
	revokedBody, otherBody := startDownload(revoked), startDownload(other)
	expiry := time.Now().Add(4 * time.Second)
	expiring := s.signIn(tokenClaims{"exp": expiry.Unix()})
	expiringBody := startDownload(expiring)
	uploadBody, uploadWriter := io.Pipe()
	upload, err := expiring.endpoint.NewRequest(f.Context(), "PUT", "/"+f.bucket+"/A/upload", []byte("ACGT"))
	require.NoError(f, err)
	upload.Body, upload.GetBody = uploadBody, nil
	uploadErrors := make(chan error, 1)
	go func() {
		_, err := expiring.endpoint.Send(upload)
		uploadErrors <- err
	}()
	revocation := fmt.Sprintf("[[revoked]]\nperson = \"%s#bob\"\nissued_before = %s\n", s.issuer, time.Now().Add(-5*time.Second).Format(time.RFC3339))
	s.replaceKeysFile(s.roleEntry + revocation)
	time.Sleep(time.Until(expiry.Add(4 * time.Second)))

	for _, body := range []io.Reader{revokedBody, expiringBody} {
		_, err := io.Copy(io.Discard, body)
		require.Error(f, err)
	}
	_, err = io.Copy(io.Discard, otherBody)
	require.NoError(f, err)
	_, _ = io.Copy(uploadWriter, bytes.NewReader([]byte("ACGT")))
	require.NoError(f, uploadWriter.Close())
	require.Error(f, <-uploadErrors)
	f.requireStatus(http.StatusNotFound, "HEAD", "A/upload", nil)
	expiring.requireError("ExpiredToken", "GET", "A/large", nil)
	revoked.requireError("AccessDenied", "GET", "A/large", nil)
	require.Equal(f, "AccessDenied", s.assumeRole(s.signToken(tokenClaims{"sub": "bob", "iat": time.Now().Unix() - 60})).GetElement("Code"))
	s.signIn(tokenClaims{"sub": "bob"}).requireStatus(http.StatusOK, "HEAD", "A/large", nil)

	// A misspelt revocation must not restore the access.
	s.replaceKeysFile(s.roleEntry + "[[key]]\n" + strings.Replace(revocation, "revoked", "revokd", 1))
	revoked.requireError("AccessDenied", "GET", "A/large", nil)
}

func TestInvalidRolesAreRefused(t *testing.T) {
	valid := fmt.Sprintf(roleEntry, "https://login.example", "genomes")
	validate := func(text string) error {
		path := filepath.Join(t.TempDir(), "keys.toml")
		require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
		return gateway.Options{KeysFile: path, SessionSecret: []byte("secret")}.Validate()
	}
	require.NoError(t, validate(valid))
	require.NoError(t, validate(strings.Replace(valid, `{ groups = "oncology" }`, "{}\nduration = \"8h\"", 1)))
	for _, test := range [][3]string{
		{"https://login", "http://login", "https URL"}, {`audience = "coset"`, "", "audience"}, {`claims = { groups = "oncology" }`, "", "claims"},
		{"${sub}", "${sub}/${sub}", "one placeholder"}, {"${sub}", "${sub", "one placeholder"}, {"actions", "duration = \"13h\"\nactions", "duration"},
		{"actions", "duration = 3600\nactions", "duration"}, {"[[role]]", valid + "[[role]]", "twice"},
		{"[[role]]", "[[revoked]]\nperson = \"alice\"\n[[role]]", "ISSUER#SUBJECT"},
	} {
		require.ErrorContains(t, validate(strings.Replace(valid, test[0], test[1], 1)), test[2])
	}
}
