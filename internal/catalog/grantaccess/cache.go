package grantaccess

import (
	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/grant"
)

// cacheSize entries take about 15 MB.
const cacheSize = 1 << 14

type cacheKey struct {
	recipient, bucket string
	scope             segment.Scope
	actions           grant.Actions
}

type cachedGrant struct {
	generation uint64
	id         grant.ID
	evidence   grant.Evidence
}

// grantCache spares a request the database's seeks, which cost more than its lookup. The zero value holds nothing.
type grantCache struct {
	entries *lru.Cache[cacheKey, *cachedGrant]
	// generation is a result of state.Machine.GetGrantGeneration from before the snapshot of the Decision.
	generation uint64
}

// findEntry returns nil unless the state's grants and signers are still those from which the entry was read.
func (c grantCache) findEntry(key cacheKey) *cachedGrant {
	if c.entries != nil {
		if entry, exists := c.entries.Get(key); exists && entry.generation == c.generation {
			return entry
		}
	}
	return nil
}

func (c grantCache) addEntry(key cacheKey, id grant.ID, evidence grant.Evidence) {
	if c.entries != nil {
		c.entries.Add(key, &cachedGrant{c.generation, id, evidence})
	}
}

// findKeyGrant returns a grant in force that covers key and has one of actions. The caller may modify the result, but not its slices.
func (d *Decision) findKeyGrant(recipient, bucket, key string, actions grant.Actions) (*grant.Evidence, error) {
	for scope := range listCoveringScopes(key) {
		if entry := d.cache.findEntry(cacheKey{recipient, bucket, scope, actions}); entry != nil &&
			d.Verifier.CheckInForce(&entry.evidence.Signed.Grant, entry.id, entry.evidence.SignerCertificates) == nil {
			return new(entry.evidence), nil
		}
	}
	evidence, err := d.findGrant(recipient, bucket, actions, listCoveringScopes(key), nil)
	if err == nil {
		found := &evidence.Signed.Grant
		d.cache.addEntry(cacheKey{recipient, bucket, segment.ComputeScope(found.Prefix), actions}, found.ComputeID(), *evidence)
	}
	return evidence, err
}
