// Package virtualhost finds the bucket in the Host header of a virtual-hosted request.
package virtualhost

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/hashicorp/golang-lru/v2/expirable"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/gateway/s3error"
)

// minBucketNameLength tells a bucket from a label of the gateway's own name, as in s3.localhost.
const minBucketNameLength = 3

// missingBucketCount and missingBucketLifetime bound the cache of the host labels that named no bucket.
const (
	missingBucketCount    = 64
	missingBucketLifetime = time.Second
)

// Resolver knows the names of one gateway. It is safe for concurrent use.
type Resolver struct {
	client         *coset.Client
	domains        []string
	missingBuckets *expirable.LRU[string, struct{}]
}

// NewResolver returns a Resolver for a gateway with the names domains that serves client.
func NewResolver(client *coset.Client, domains []string) *Resolver {
	return &Resolver{client, domains, expirable.NewLRU[string, struct{}](missingBucketCount, nil, missingBucketLifetime)}
}

// SplitHost separates the bucket of a virtual-hosted request from the gateway's own name, which is one of its domains or an
// IP address. The bucket is empty for a path-style request. isKnown is false if the Host header contains no such name.
func (r *Resolver) SplitHost(hostHeader string) (bucket string, isKnown bool) {
	host := hostHeader
	if name, _, err := net.SplitHostPort(hostHeader); err == nil {
		host = name
	}
	host = strings.TrimSuffix(strings.ToLower(strings.Trim(host, "[]")), ".")
	for name, hasDot := host, true; hasDot; _, name, hasDot = strings.Cut(name, ".") {
		if _, err := netip.ParseAddr(name); err == nil || slices.ContainsFunc(r.domains, func(domain string) bool { return strings.EqualFold(domain, name) }) {
			if bucket = strings.TrimSuffix(host[:len(host)-len(name)], "."); len(bucket) < minBucketNameLength {
				return "", true
			}
			return bucket, true
		}
	}
	return "", false
}

// FindBucket returns the bucket of a virtual-hosted request, or "" for a path-style one. Under an unknown name
// a request is path-style, unless the name starts with that of a bucket: then either reading could be wrong.
func (r *Resolver) FindBucket(ctx context.Context, hostHeader string) (string, error) {
	if bucket, isKnown := r.SplitHost(hostHeader); isKnown {
		return bucket, nil
	}
	host := strings.ToLower(hostHeader)
	for index := range len(host) {
		if host[index] != '.' {
			continue
		}
		if err := r.checkHostPrefix(ctx, host[:index], host[index+1:]); err != nil {
			return "", err
		}
	}
	return "", nil
}

// checkHostPrefix refuses the host "label.domain" if label, which may have dots, names a bucket.
func (r *Resolver) checkHostPrefix(ctx context.Context, label, domain string) error {
	if coset.ValidateBucketName(label) != nil {
		return nil
	}
	if _, isCached := r.missingBuckets.Get(label); isCached {
		return nil
	}
	_, err := r.client.StatBucket(ctx, label)
	switch {
	case err == nil:
		domain, _, _ = strings.Cut(domain, ":")
		return s3error.InvalidRequest.Errorf("The host starts with the bucket name %[1]q, so the request may be virtual-hosted or path-style. "+
			"Start the gateway with --domain %.253[2]s for the former, or with --domain %[1]s.%.253[2]s for the latter.", label, domain)
	case errors.Is(err, coset.ErrBucketNotFound), errors.Is(err, coset.ErrPermission):
		r.missingBuckets.Add(label, struct{}{})
		return nil
	}
	return err
}
