package catalogclient

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/tinmoor/coset/internal/catalog"
)

const (
	// maxDirectQueryRate limits the queries per second that a CertificateFinder sends without consulting its cache.
	maxDirectQueryRate = 50
	// certificateListLifetime is how long a CertificateFinder uses one listing.
	certificateListLifetime = time.Second
)

// CertificateFinder answers unauthenticated peers. Beyond maxDirectQueryRate it uses a cached listing, and fetches each
// published certificate once. So such peers can neither overload the catalog nor cause the refusal of another peer's request.
type CertificateFinder struct {
	client  *Client
	limiter *rate.Limiter

	// lock guards the fields below. It is held during a query, so waiters honor their contexts.
	lock      *semaphore.Weighted
	bySubject map[string]*catalog.PublishedCertificate
	listedAt  time.Time
}

// NewCertificateFinder returns a CertificateFinder that queries through client.
func NewCertificateFinder(client *Client) *CertificateFinder {
	return &CertificateFinder{client: client, limiter: rate.NewLimiter(maxDirectQueryRate, maxDirectQueryRate), lock: semaphore.NewWeighted(1)}
}

// FindCertificate is a transport.FindCertificateFunc.
func (f *CertificateFinder) FindCertificate(ctx context.Context, subject string) ([]byte, error) {
	if f.limiter.Allow() {
		return f.client.FindCertificate(ctx, subject)
	}
	if err := f.lock.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer f.lock.Release(1)
	if err := f.refreshListLocked(ctx); err != nil || f.bySubject[subject] == nil {
		return nil, err
	}
	if len(f.bySubject[subject].PEM) == 0 {
		published, err := f.client.GetCertificate(ctx, subject)
		if err != nil {
			return nil, err
		}
		f.bySubject[subject] = published
	}
	return f.bySubject[subject].PEM, nil
}

func (f *CertificateFinder) refreshListLocked(ctx context.Context) error {
	if time.Since(f.listedAt) < certificateListLifetime {
		return nil
	}
	certificates, err := f.client.ListCertificates(ctx)
	if err != nil {
		return err
	}
	bySubject := make(map[string]*catalog.PublishedCertificate, len(certificates))
	for _, certificate := range certificates {
		if cached := f.bySubject[certificate.Subject]; cached != nil && cached.Serial == certificate.Serial {
			certificate.PEM = cached.PEM
		}
		bySubject[certificate.Subject] = &certificate
	}
	f.bySubject, f.listedAt = bySubject, time.Now()
	return nil
}
