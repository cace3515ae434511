package gateway

import (
	"errors"
	"net"
	"net/netip"
	"slices"
	"strings"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/gateway/s3error"
)

// minBucketNameLength tells a bucket from a label of the gateway's own name, as in s3.localhost.
const minBucketNameLength = 3

// splitHost separates the bucket of a virtual-hosted request from the gateway's own name, which is one of domains or an
// IP address. The bucket is empty for a path-style request. isKnown is false if the Host header contains no such name.
func splitHost(hostHeader string, domains []string) (bucket string, isKnown bool) {
	host := hostHeader
	if name, _, err := net.SplitHostPort(hostHeader); err == nil {
		host = name
	}
	host = strings.TrimSuffix(strings.ToLower(strings.Trim(host, "[]")), ".")
	for name, hasDot := host, true; hasDot; _, name, hasDot = strings.Cut(name, ".") {
		if _, err := netip.ParseAddr(name); err == nil || slices.ContainsFunc(domains, func(domain string) bool { return strings.EqualFold(domain, name) }) {
			if bucket = strings.TrimSuffix(host[:len(host)-len(name)], "."); len(bucket) < minBucketNameLength {
				return "", true
			}
			return bucket, true
		}
	}
	return "", false
}

// resolveHost takes the bucket from the Host header of a virtual-hosted request. Under an unknown name
// a request is path-style, unless the name starts with that of a bucket: then either reading could be wrong.
func (g *Gateway) resolveHost(r *request) error {
	bucket, isKnown := splitHost(r.Host, g.options.Domains)
	if bucket != "" {
		r.bucket, r.key = bucket, strings.TrimPrefix(r.URL.Path, "/")
	}
	if isKnown {
		return nil
	}
	host := strings.ToLower(r.Host)
	for index := range len(host) {
		if host[index] != '.' {
			continue
		}
		if err := g.checkHostPrefix(r, host[:index], host[index+1:]); err != nil {
			return err
		}
	}
	return nil
}

// checkHostPrefix refuses the host "label.domain" if label, which may have dots, names a bucket.
func (g *Gateway) checkHostPrefix(r *request, label, domain string) error {
	if coset.ValidateBucketName(label) != nil {
		return nil
	}
	if _, isCached := g.caches.missingBuckets.get(label); isCached {
		return nil
	}
	_, err := g.client.StatBucket(r.Context(), label)
	switch {
	case err == nil:
		domain, _, _ = strings.Cut(domain, ":")
		return s3error.InvalidRequest.Errorf("The host starts with the bucket name %[1]q, so the request may be virtual-hosted or path-style. "+
			"Start the gateway with --domain %.253[2]s for the former, or with --domain %[1]s.%.253[2]s for the latter.", label, domain)
	case errors.Is(err, coset.ErrBucketNotFound), errors.Is(err, coset.ErrPermission):
		g.caches.missingBuckets.add(label, struct{}{})
		return nil
	}
	return err
}
