package catalogclient

import (
	"context"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/errcode"
)

// certificateCheckTimeout bounds a check in the background.
const certificateCheckTimeout = 30 * time.Second

// PublishCertificates stores those of certificates that are newer than their subjects' published ones.
func (c *Client) PublishCertificates(ctx context.Context, certificates []catalog.PublishedCertificate) error {
	_, err := c.executeMutation(ctx, &catalog.Mutation{PublishCertificates: &certificates})
	return err
}

// ListCertificates returns every published certificate, without its PEM, in order of subject.
func (c *Client) ListCertificates(ctx context.Context) ([]catalog.PublishedCertificate, error) {
	format := newPageFormat(func(certificate *catalog.PublishedCertificate) string { return certificate.Subject })
	return collectPages(func(startAfter string) (*catalog.Page[catalog.PublishedCertificate], error) {
		return queryVoters(ctx, c, catalog.CertificatesEndpoint, &startAfter, format.decidePage)
	})
}

// GetCertificate returns the published certificate of subject, or the zero value. A lab may ask only for its own.
func (c *Client) GetCertificate(ctx context.Context, subject string) (*catalog.PublishedCertificate, error) {
	return queryVoters(ctx, c, catalog.CertificateEndpoint, &subject, findEqualValue)
}

// FindCertificate is GetCertificate as a transport.FindCertificateFunc.
func (c *Client) FindCertificate(ctx context.Context, subject string) ([]byte, error) {
	if len(subject) > catalog.MaxSubjectLength {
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
		_, err = c.executeMutation(ctx, &catalog.Mutation{ConfirmCertificate: &catalog.CertificateReference{Subject: self.GetSubject(), Serial: self.Serial}})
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
