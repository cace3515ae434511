// Package sts serves AssumeRoleWithWebIdentity: it exchanges a person's OIDC token for temporary keys.
package sts

import (
	"context"
	"crypto/sha256"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/tinmoor/coset/internal/gateway/auth"
	"github.com/tinmoor/coset/internal/gateway/s3error"
)

const (
	// Operation is the only action that the package implements.
	Operation = "AssumeRoleWithWebIdentity"
	// Namespace is that of the XML documents.
	Namespace = "https://sts.amazonaws.com/doc/2011-06-15/"
	// maxBodySize is three times Amazon's limit of a token.
	maxBodySize = 64 << 10
)

// Service is safe for concurrent use.
type Service struct {
	keys      *auth.Keyring
	providers *providerCache
}

// NewService returns a Service for the roles of keys. It contacts only their issuers.
func NewService(keys *auth.Keyring) *Service {
	return &Service{keys: keys, providers: newProviderCache()}
}

// IsRequest reports whether request, whose parsed query is query, is for STS. No S3 call has its form.
func IsRequest(request *http.Request, query url.Values) bool {
	return request.URL.Path == "/" && (query.Has("Action") || request.Method == http.MethodPost && len(query) == 0)
}

// Response is the document that answers Operation.
type Response struct {
	Result struct {
		Credentials struct {
			AccessKeyID     string `xml:"AccessKeyId"`
			SecretAccessKey string
			SessionToken    string
			Expiration      time.Time
		}
		Subject       string `xml:"SubjectFromWebIdentityToken"`
		Provider      string
		Audience      string
		AssumedRoleID string `xml:"AssumedRoleUser>AssumedRoleId"`
		ARN           string `xml:"AssumedRoleUser>Arn"`
	} `xml:"AssumeRoleWithWebIdentityResult"`
	RequestID string `xml:"ResponseMetadata>RequestId"`
}

// ErrorResponse is the document of a refusal.
type ErrorResponse struct {
	Code      string `xml:"Error>Code"`
	Message   string `xml:"Error>Message"`
	RequestID string `xml:"RequestId"`
}

// AssumeRole answers request. person is set once the token is verified, also if the role then refuses it.
func (s *Service) AssumeRole(ctx context.Context, request *http.Request) (response *Response, person string, err error) {
	request.Body = http.MaxBytesReader(nil, request.Body, maxBodySize)
	if err := request.ParseForm(); err != nil {
		return nil, "", s3error.ValidationError.Errorf("The request is not a form of at most %d bytes.", maxBodySize)
	}
	role, duration, err := s.parseForm(request.Form)
	if err != nil {
		return nil, "", err
	}
	// A token file usually ends with a newline, which the SDKs send too.
	identity, err := s.providers.verifyToken(ctx, role, strings.TrimSpace(request.Form.Get("WebIdentityToken")))
	if err != nil {
		return nil, "", err
	}
	now := time.Now()
	identity.StartedAt, identity.EndsAt = now.Unix(), now.Add(duration).Unix()
	identity.EndsAt = identity.GetEnd(role).Unix()
	keys, err := s.keys.IssueKeys(identity)
	if err != nil {
		return nil, identity.GetPerson(), err
	}
	response = new(Response)
	result := &response.Result
	result.Credentials.AccessKeyID, result.Credentials.SecretAccessKey = keys.AccessKey, keys.SecretKey
	result.Credentials.SessionToken, result.Credentials.Expiration = keys.SessionToken, keys.ExpiresAt.UTC()
	result.Subject, result.Provider, result.Audience = identity.Subject, identity.Issuer, identity.Audience
	personHash := sha256.Sum256([]byte(identity.GetPerson()))
	result.AssumedRoleID = fmt.Sprintf("%s:%x", role.Name, personHash[:8])
	result.ARN = fmt.Sprintf("arn:aws:sts::000000000000:assumed-role/%s/%x", role.Name, personHash[:8])
	return response, identity.GetPerson(), nil
}

// parseForm returns the requested role, and the longest session that the caller accepts.
func (s *Service) parseForm(form url.Values) (*auth.Role, time.Duration, error) {
	if form.Get("Action") != Operation {
		return nil, 0, s3error.InvalidAction.Errorf("The gateway implements only the STS action %s.", Operation)
	}
	for name := range form {
		// Ignoring a policy would give the caller more rights than it has asked for.
		if strings.HasPrefix(name, "Policy") {
			return nil, 0, s3error.ValidationError.Errorf("The gateway supports no session policy. Use a role with narrower limits.")
		}
	}
	duration := auth.MaxSessionDuration
	if form.Has("DurationSeconds") {
		seconds, err := strconv.ParseUint(form.Get("DurationSeconds"), 10, 31)
		if err != nil || seconds == 0 {
			return nil, 0, s3error.ValidationError.Errorf("DurationSeconds must be a positive integer.")
		}
		duration = min(duration, time.Duration(seconds)*time.Second)
	}
	arn := form.Get("RoleArn")
	role := s.keys.FindRole(arn[strings.LastIndex(arn, "/")+1:])
	if role == nil {
		return nil, 0, s3error.AccessDenied.Errorf("RoleArn %.200q names no role of the gateway, or its keys file has an error. "+
			"Expected arn:aws:iam::000000000000:role/NAME.", arn)
	}
	return role, duration, nil
}
