package catalog

import (
	"cmp"
	"context"
	"time"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

const (
	// MaxCertificateBatchSize limits the bytes of the certificates in one request.
	MaxCertificateBatchSize = 256 << 10
	maxCertificateSize      = 64 << 10
	maxSubjectLength        = 80

	// certificateCheckTimeout bounds a check in the background.
	certificateCheckTimeout = 30 * time.Second
)

// PublishedCertificate is the newest certificate that the operator has published for a server or a lab. It is public.
type PublishedCertificate struct {
	Subject  string    `cbor:"1,keyasint"`
	Serial   uint64    `cbor:"2,keyasint"`
	NotAfter Timestamp `cbor:"3,keyasint"`
	// PEM is empty in a listing.
	PEM []byte `cbor:"4,keyasint,omitempty"`
	// IsInstalled is set once a process of the subject has stored the certificate.
	IsInstalled bool `cbor:"5,keyasint,omitempty"`
}

// The states of a published certificate.
const (
	CertificateInstalled = "installed"
	CertificatePending   = "pending"
	CertificateRevoked   = "revoked"
)

// GetState returns the certificate's state under config.
func (p *PublishedCertificate) GetState(config *topology.Config) string {
	switch {
	case p.Serial <= config.Revocations[p.Subject]:
		return CertificateRevoked
	case p.IsInstalled:
		return CertificateInstalled
	}
	return CertificatePending
}

// CertificateReference names a subject's certificate.
type CertificateReference struct {
	Subject string
	Serial  uint64
}

// The RPCs of published certificates. CertificateEndpoint returns the zero value for a subject that has none.
var (
	CertificateEndpoint  = newEndpoint[string, PublishedCertificate](0x240, transport.Interactive)
	CertificatesEndpoint = newEndpoint[string, Page[PublishedCertificate]](0x241, transport.Interactive)
)

func validateCertificates(certificates []PublishedCertificate) error {
	size := 0
	for _, certificate := range certificates {
		size += len(certificate.PEM)
		if err := cmp.Or(checkRange("length of a subject", len(certificate.Subject), 1, maxSubjectLength),
			checkRange("size of a certificate", len(certificate.PEM), 1, maxCertificateSize)); err != nil {
			return err
		}
	}
	return checkRange("size of a batch of certificates", size, 0, MaxCertificateBatchSize)
}

// PublishCertificates stores those of certificates that are newer than their subjects' published ones.
func (c *Client) PublishCertificates(ctx context.Context, certificates []PublishedCertificate) error {
	_, err := c.executeMutation(ctx, &Mutation{PublishCertificates: &certificates})
	return err
}

// ListCertificates returns every published certificate, without its PEM, in order of subject.
func (c *Client) ListCertificates(ctx context.Context) ([]PublishedCertificate, error) {
	format := newPageFormat(func(certificate *PublishedCertificate) string { return certificate.Subject })
	return collectPages(func(startAfter string) (*Page[PublishedCertificate], error) {
		return queryVoters(ctx, c, CertificatesEndpoint, &startAfter, format.decidePage)
	})
}

// GetCertificate returns the published certificate of subject, or the zero value. A lab may ask only for its own.
func (c *Client) GetCertificate(ctx context.Context, subject string) (*PublishedCertificate, error) {
	return queryVoters(ctx, c, CertificateEndpoint, &subject, findEqualValue)
}

// FindCertificate is GetCertificate as a transport.FindCertificateFunc.
func (c *Client) FindCertificate(ctx context.Context, subject string) ([]byte, error) {
	if len(subject) > maxSubjectLength {
		return nil, nil
	}
	published, err := c.GetCertificate(ctx, subject)
	if err != nil {
		return nil, err
	}
	return published.PEM, nil
}

// RenewCertificate installs the process's published certificate if it is newer, and records that for the operator.
func (c *Client) RenewCertificate(ctx context.Context) error {
	published, err := c.GetCertificate(ctx, c.credentials.GetSelf().GetSubject())
	if err != nil || published.Subject == "" {
		return err
	}
	if _, err := c.credentials.InstallRenewal(published.PEM); err != nil {
		return errcode.New(errcode.Config, "the renewed certificate is in use, but: %w", err)
	}
	if self := c.credentials.GetSelf(); !published.IsInstalled && self.Serial >= published.Serial && c.credentials.IsCertificateStored() {
		_, err = c.executeMutation(ctx, &Mutation{ConfirmCertificate: &CertificateReference{self.GetSubject(), self.Serial}})
	}
	return err
}

// startCertificateCheckLocked runs RenewCertificate in the background, once per epoch of the published certificates.
// After a failure that may pass, the next map starts it again.
func (c *Client) startCertificateCheckLocked(epoch uint64) {
	if epoch <= c.certificateEpoch || c.certificateCheck != nil {
		return
	}
	done := make(chan struct{})
	c.certificateCheck = done
	go func() {
		defer close(done)
		ctx, cancel := context.WithTimeout(context.Background(), certificateCheckTimeout)
		defer cancel()
		err := c.RenewCertificate(ctx)
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if c.certificateCheck = nil; !errcode.IsRetryable(err) {
			c.certificateEpoch = epoch
			c.startCertificateCheckLocked(c.GetCachedMap().CertificateEpoch)
		}
	}()
}

// WaitForCertificateCheck lets a process that has reached the catalog install a renewal before it exits. It waits at most timeout.
func (c *Client) WaitForCertificateCheck(timeout time.Duration) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	if c.hasReply.Load() {
		_, _ = c.waitForFirstMap(ctx) // Without a map there is no check to wait for.
	}
	c.mutex.Lock()
	done := c.certificateCheck
	c.mutex.Unlock()
	if done != nil {
		select {
		case <-done:
		case <-ctx.Done():
		}
	}
}
