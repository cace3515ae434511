package gateway

import (
	"errors"
	"io"
	"net"
	"time"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/gateway/s3error"
)

// A proxy acknowledges a probe whether or not its client still waits. Only the signature's time then shows that a request is late.

const (
	signatureAgeLifetime = time.Hour
	maxSignatureAgeCount = 4096
	maxDeletionTimeCount = 4096
)

type signerKey struct{ accessKey, host string }

func (r *request) getSigner() signerKey {
	host, _, _ := net.SplitHostPort(r.RemoteAddr)
	return signerKey{r.accessKey, host}
}

// observeSignatureAge sets r.earliestSendTime if r's signature is older, by more than maxPromptDelay, than the youngest of its
// client. The caller must call finish at the end of r, so that requests which arrive together do not excuse each other.
func (g *Gateway) observeSignatureAge(r *request) (finish func()) {
	signedAt, isPresigned := r.verified.GetSigningTime()
	if isPresigned {
		return func() {}
	}
	signer, age := r.getSigner(), r.startedAt.Sub(signedAt)
	if clockOffset, _ := g.caches.minSignatureAges.get(signer); age-clockOffset > maxPromptDelay {
		r.earliestSendTime = signedAt.Add(max(0, clockOffset-maxPromptDelay))
	}
	return func() {
		if minAge, isKnown := g.caches.minSignatureAges.get(signer); !r.isRefusedAsLate && (!isKnown || age <= minAge) {
			g.caches.minSignatureAges.add(signer, max(0, age))
		}
	}
}

// refuseOvertakenRequest returns an error if r is late and one of keys may have changed since it was sent.
// A refusal must not let a later request pass: two attempts that a proxy delays equally look like a retry with a slow clock.
func (g *Gateway) refuseOvertakenRequest(r *request, keys ...string) (refusal error) {
	if r.earliestSendTime.IsZero() {
		return nil
	}
	defer func() { r.isRefusedAsLate = refusal != nil }()
	// The lookups must also see a change during this wait.
	if err := r.abandonment.waitForClose(); err != nil {
		return err
	}
	for _, key := range keys {
		info, err := g.client.Stat(r.Context(), r.bucket, key)
		isChanged := info.ModifiedAt.After(r.earliestSendTime)
		if errors.Is(err, coset.ErrNotFound) {
			// A signature's time has whole seconds.
			isChanged, err = g.findDeletionTime(r.bucket, key, err).Truncate(time.Second).After(r.earliestSendTime), nil
		}
		// A gateway with only the write grant cannot look a key up.
		if err != nil && !errors.Is(err, coset.ErrPermission) {
			return err
		} else if isChanged {
			// An unread body would reset the connection, and the client could lose the message. After a read error, it closes anyway.
			_, _ = io.CopyN(io.Discard, r.newBodyReader(), maxBodySize)
			return s3error.ServiceUnavailable.Errorf("The request arrived late or its client's clock is behind, and the key %q may have "+
				"changed since it was signed. The request had no effect. Send it again. If that fails too, correct the client's clock: "+
				"the gateway's time is %s.", key, time.Now().UTC().Format(time.RFC3339))
		}
	}
	return nil
}

// findDeletionTime takes an absent key and the error of its lookup. Without a delete marker, only a deletion by this gateway has a time.
func (g *Gateway) findDeletionTime(bucket, key string, lookupErr error) time.Time {
	if marker, isMarker := coset.GetDeleteMarker(lookupErr); isMarker {
		return marker.ModifiedAt
	}
	deletedAt, _ := g.caches.deletionTimes.get(versionKey{bucket: bucket, key: key})
	return deletedAt
}
