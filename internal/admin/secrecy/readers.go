package secrecy

import (
	"maps"
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/identity"
)

// Reader is a key that can read every file, or certify a reader of every file.
type Reader struct {
	// Kind is "root-key", "limited-key" or "lab".
	Kind   string `json:"kind"`
	Name   string `json:"name"`
	Grants string `json:"grants,omitempty"`
	// CoversLaterBuckets is false if the grants only happen to name every bucket that exists.
	CoversLaterBuckets bool      `json:"covers_later_buckets"`
	ExpiresAt          time.Time `json:"expires_at,omitzero"`
}

// LimitedKey is an entry of the signed configuration.
type LimitedKey struct {
	Name         string    `json:"name"`
	Labs         []string  `json:"labs"`
	ExcludedLabs []string  `json:"excluded_labs,omitempty"`
	Grants       string    `json:"grants"`
	ExpiresAt    time.Time `json:"expires_at"`
	// ReadableBucketCount counts the existing buckets whose files its holder can read.
	ReadableBucketCount int `json:"readable_bucket_count"`
}

func (r *Report) addReaders(credentials *identity.Credentials, certificates [][]byte, buckets []catalog.Bucket) {
	config := credentials.GetConfig()
	for _, authority := range config.Authorities {
		r.Readers = append(r.Readers, Reader{Kind: "root-key", Name: identity.GetAuthorityName(authority), CoversLaterBuckets: true})
	}
	// An empty bucket hides no file from a key that lacks it.
	filled := slices.DeleteFunc(slices.Clone(buckets), func(bucket catalog.Bucket) bool { return bucket.ObjectCount+bucket.KeptCount == 0 })
	readsEveryFile := func(canRead func(bucket string) bool) bool {
		return len(filled) > 0 && !slices.ContainsFunc(filled, func(bucket catalog.Bucket) bool { return !canRead(bucket.Name) })
	}
	for _, key := range config.LimitedKeys {
		canRead := func(bucket string) bool {
			return time.Now().Before(key.GetExpiry()) && identity.CanCertify(&key, bucket, identity.Read)
		}
		entry := LimitedKey{Name: key.Name, Labs: key.Labs, ExcludedLabs: key.ExcludedLabs, Grants: identity.FormatKeyGrants(&key), ExpiresAt: key.GetExpiry()}
		for _, bucket := range buckets {
			if canRead(bucket.Name) {
				entry.ReadableBucketCount++
			}
		}
		if r.LimitedKeys = append(r.LimitedKeys, entry); readsEveryFile(canRead) {
			r.Readers = append(r.Readers, Reader{Kind: "limited-key", Name: key.Name, Grants: entry.Grants, ExpiresAt: entry.ExpiresAt})
		}
	}
	labs := []*identity.Peer{credentials.GetSelf()}
	for _, certificatePEM := range certificates {
		if lab, err := credentials.VerifyCertificate(certificatePEM); err == nil && lab.Kind == identity.Client {
			labs = append(labs, lab)
		}
	}
	serials, readers := map[uint64]bool{}, map[string]*identity.Peer{}
	for _, lab := range labs {
		serials[lab.Serial] = true
		if known := readers[lab.Name]; (lab.CanRead(identity.AllBuckets) || readsEveryFile(lab.CanRead)) && (known == nil || known.Serial < lab.Serial) {
			readers[lab.Name] = lab
		}
	}
	r.CertificateCount = len(serials)
	for _, name := range slices.Sorted(maps.Keys(readers)) {
		lab := readers[name]
		r.Readers = append(r.Readers, Reader{
			Kind: "lab", Name: name, Grants: lab.FormatGrants(), CoversLaterBuckets: lab.CanRead(identity.AllBuckets), ExpiresAt: lab.NotAfter.UTC(),
		})
	}
}
