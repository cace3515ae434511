package topology

import (
	"cmp"
	"crypto/ed25519"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/errcode"
)

const (
	// MaxLimitedKeyCount limits the limited keys of a configuration.
	MaxLimitedKeyCount = 64
	// MaxPatternCount limits the patterns of a limited key's labs, and those of its buckets.
	MaxPatternCount = 10_000
	// LimitedIssuerPrefix begins the issuer name in each certificate of a limited key.
	LimitedIssuerPrefix = "coset-limited-"
	// LimitedKeySubjectPrefix and the key's name are the entry of a removed key in Config.Revocations.
	LimitedKeySubjectPrefix = "limited-key/"
)

// LimitedKey may certify and revoke some labs, for some buckets. A pattern is a name, or a prefix followed by *.
type LimitedKey struct {
	Name      string
	PublicKey ed25519.PublicKey
	// ExpiresAt is in Unix seconds. The key's certificates end with it, and its revocations stay.
	ExpiresAt int64
	// Labs holds sorted patterns.
	Labs []string
	// ExcludedLabs holds the sorted names that match Labs, but to which the root key has given more than Grants.
	ExcludedLabs []string `cbor:",omitempty"`
	// Grants maps a pattern of buckets to an identity.Permission.
	Grants map[string]uint8
}

// GetIssuerName returns the issuer name in the key's certificates.
func (k *LimitedKey) GetIssuerName() string {
	return fmt.Sprintf("%s%x", LimitedIssuerPrefix, []byte(k.PublicKey[:8]))
}

// GetExpiry returns ExpiresAt in UTC.
func (k *LimitedKey) GetExpiry() time.Time { return time.Unix(k.ExpiresAt, 0).UTC() }

// visitPatterns calls visit for each pattern that matches name.
func visitPatterns(name string, visit func(pattern string)) {
	visit(name)
	for length := range len(name) + 1 {
		visit(name[:length] + "*")
	}
}

// CoversLab reports whether the key may certify and revoke the lab.
func (k *LimitedKey) CoversLab(name string) (isCovered bool) {
	visitPatterns(name, func(pattern string) {
		_, isListed := slices.BinarySearch(k.Labs, pattern)
		isCovered = isCovered || isListed
	})
	_, isExcluded := slices.BinarySearch(k.ExcludedLabs, name)
	return isCovered && !isExcluded
}

// GetPermissions returns the union of the Grants that match bucket.
func (k *LimitedKey) GetPermissions(bucket string) (permissions uint8) {
	visitPatterns(bucket, func(pattern string) { permissions |= k.Grants[pattern] })
	return permissions
}

// FindLimitedKey returns the key with the given name, or nil.
func (c *Config) FindLimitedKey(name string) *LimitedKey {
	if index := slices.IndexFunc(c.LimitedKeys, func(key LimitedKey) bool { return key.Name == name }); index >= 0 {
		return &c.LimitedKeys[index]
	}
	return nil
}

// ListLabKeys returns the limited keys that cover the lab.
func (c *Config) ListLabKeys(lab string) (keys []*LimitedKey) {
	for index := range c.LimitedKeys {
		if c.LimitedKeys[index].CoversLab(lab) {
			keys = append(keys, &c.LimitedKeys[index])
		}
	}
	return keys
}

func (c *Config) validateLimitedKeys() error {
	if len(c.LimitedKeys) > MaxLimitedKeyCount {
		return errcode.New(errcode.Config, "%d limited keys exceed the limit of %d", len(c.LimitedKeys), MaxLimitedKeyCount)
	}
	for index, key := range c.LimitedKeys {
		switch {
		case c.Revocations[LimitedKeySubjectPrefix+key.Name] != 0:
			return errcode.New(errcode.Exists, "the limited key %s has been removed, and its name cannot be used again", key.Name)
		case c.FindLimitedKey(key.Name) != &c.LimitedKeys[index]:
			return errcode.New(errcode.Exists, "the limited key %s exists; use another name, or 'coset cluster limited-key extend'", key.Name)
		case len(key.Labs) > MaxPatternCount || len(key.Grants) > MaxPatternCount:
			return errcode.New(errcode.Config, "the limited key %s has %d patterns of labs and %d of buckets, and the limit of each is %d",
				key.Name, len(key.Labs), len(key.Grants), MaxPatternCount)
		case key.Grants["*"] != 0:
			return errcode.New(errcode.Invalid, "a limited key cannot have *, operate or audit; name its buckets, or their prefixes as in onc-*:read")
		case len(key.PublicKey) != ed25519.PublicKeySize || !slices.IsSorted(key.Labs) || !slices.IsSorted(key.ExcludedLabs):
			return errcode.New(errcode.Config, "the limited key %s has a malformed public key or unsorted labs", key.Name)
		}
	}
	return nil
}

// LabRevocation is one addition of a limited key to the revocations of a lab. A zero field adds nothing.
type LabRevocation struct {
	_ struct{} `cbor:",toarray"`
	// Subject is client/NAME. The others are its entries in Config.Revocations, Config.RevokedKeys and Config.Withdrawals.
	Subject                            string
	Serial, KeyFingerprint, Withdrawal uint64
}

// Compare gives revocations a total order.
func (r LabRevocation) Compare(other LabRevocation) int {
	return cmp.Or(cmp.Compare(r.Subject, other.Subject), cmp.Compare(r.Serial, other.Serial),
		cmp.Compare(r.KeyFingerprint, other.KeyFingerprint), cmp.Compare(r.Withdrawal, other.Withdrawal))
}

// LimitedRevocations describes what limited keys have added to a configuration. It is zero without any.
type LimitedRevocations struct {
	// Root is the configuration as the root key has signed it.
	Root *Config
	// Count is the number of distinct LabRevocations, and Digest their hash. Neither changes Config.Serial.
	Count  int
	Digest uint64
}

// GetRootConfig returns c without the revocations of limited keys.
func (c *Config) GetRootConfig() *Config { return cmp.Or(c.Limited.Root, c) }

// CloneRevocations returns a copy of c whose revocations AddLabRevocation may change.
func (c *Config) CloneRevocations() *Config {
	clone := *c
	clone.Revocations, clone.RevokedKeys, clone.Withdrawals = map[string]uint64{}, maps.Clone(c.RevokedKeys), maps.Clone(c.Withdrawals)
	maps.Copy(clone.Revocations, c.Revocations)
	return &clone
}

// AddLabRevocation adds revocation to the result of CloneRevocations.
func (c *Config) AddLabRevocation(revocation LabRevocation) {
	c.Revocations[revocation.Subject] = max(c.Revocations[revocation.Subject], revocation.Serial)
	if revocation.KeyFingerprint != 0 {
		AddSubjectValues(&c.RevokedKeys, revocation.Subject, revocation.KeyFingerprint)
	}
	if revocation.Withdrawal != 0 {
		AddSubjectValues(&c.Withdrawals, revocation.Subject, revocation.Withdrawal)
	}
}

// ListAddedRevocations returns the revocations that c has and previous lacks, sorted.
func (c *Config) ListAddedRevocations(previous *Config) (added []LabRevocation) {
	for subject, serial := range c.Revocations {
		earlierCount := len(added)
		for _, fingerprint := range c.RevokedKeys[subject] {
			if !slices.Contains(previous.RevokedKeys[subject], fingerprint) {
				added = append(added, LabRevocation{Subject: subject, Serial: serial, KeyFingerprint: fingerprint})
			}
		}
		for _, withdrawal := range c.Withdrawals[subject] {
			if !slices.Contains(previous.Withdrawals[subject], withdrawal) {
				added = append(added, LabRevocation{Subject: subject, Serial: serial, Withdrawal: withdrawal})
			}
		}
		if len(added) == earlierCount && serial > previous.Revocations[subject] {
			added = append(added, LabRevocation{Subject: subject, Serial: serial})
		}
	}
	return slices.SortedFunc(slices.Values(added), LabRevocation.Compare)
}

// AddSubjectValues replaces the list of subject by one that also has values, sorted and without duplicates.
func AddSubjectValues(lists *map[string][]uint64, subject string, values ...uint64) {
	if *lists == nil {
		*lists = map[string][]uint64{}
	}
	merged := slices.Concat((*lists)[subject], values)
	slices.Sort(merged)
	(*lists)[subject] = slices.Compact(merged)
}
