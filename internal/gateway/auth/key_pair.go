// Package auth holds the key pairs and roles of a gateway, their limits, and the session tokens of its clients.
package auth

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/config"
	"github.com/tinmoor/coset/internal/gateway/s3error"
	"github.com/tinmoor/coset/internal/gateway/signature"
)

// Action is a class of operations that a key pair may be allowed.
type Action string

// The actions of the keys file.
const (
	Read   Action = "read"
	List   Action = "list"
	Write  Action = "write"
	Delete Action = "delete"
	// Admin creates, configures and deletes buckets, and together with Delete destroys versions and deletes
	// from write-once buckets. It has no effect in a pair with prefixes.
	Admin Action = "admin"
	// Any is that of the operations which every key pair of a bucket needs, such as GetBucketLocation.
	Any Action = ""

	allBuckets = "*"
)

var allActions = []Action{Read, List, Write, Delete, Admin}

// Limits are what a key pair or a role allows. The lab's grants bound them too.
type Limits struct {
	Buckets []string `toml:"buckets"`
	// Prefixes limits the keys. Nil means all.
	Prefixes []string `toml:"prefixes"`
	Actions  []Action `toml:"actions"`
	// exactKeys are allowed beside Prefixes, but not as the prefix of a listing.
	exactKeys []string
}

// KeyPair is a [[key]] entry of the keys file, or the temporary keys of a person.
type KeyPair struct {
	AccessKey string `toml:"access_key"`
	SecretKey string `toml:"secret_key"`
	// Person is empty for an entry of the file.
	Person string `toml:"-"`
	Limits
	// ExpiresAt is nil for a pair that never expires.
	ExpiresAt *expiryTime `toml:"expires_at"`
}

// expiryTime is a TOML date or time, with or without quotes.
type expiryTime struct{ time.Time }

// UnmarshalTOML implements toml.Unmarshaler.
func (e *expiryTime) UnmarshalTOML(value any) error {
	var unquoted map[string]any
	if text, isQuoted := value.(string); isQuoted && config.DecodeTOML([]byte("time = "+text), &unquoted) == nil {
		value = unquoted["time"]
	}
	var isTime bool
	if e.Time, isTime = value.(time.Time); !isTime {
		return errors.New("expected a date such as 2027-12-31, or a time such as 2027-12-31T18:00:00Z")
	}
	return nil
}

func (k *KeyPair) normalize() error {
	if err := ValidateCredentials(signature.Credentials{AccessKey: k.AccessKey, SecretKey: k.SecretKey}); err != nil {
		return err
	}
	return k.Limits.normalize()
}

func (k *Limits) normalize() error {
	if len(k.Buckets) == 0 || len(k.Actions) == 0 {
		return fmt.Errorf("it needs buckets, such as [%q], and actions from %v", allBuckets, allActions)
	}
	for index, bucket := range k.Buckets {
		k.Buckets[index] = strings.ToLower(bucket)
		if err := coset.ValidateBucketName(k.Buckets[index]); err != nil && bucket != allBuckets {
			return err
		}
	}
	for index, name := range k.Actions {
		if k.Actions[index] = Action(strings.ToLower(string(name))); !slices.Contains(allActions, k.Actions[index]) {
			return fmt.Errorf("action %q is not one of %v", name, allActions)
		}
	}
	if k.Prefixes != nil && len(k.Prefixes) == 0 || slices.Contains(k.Prefixes, "") {
		return errors.New("prefixes is empty or has an empty prefix; remove the setting to allow every key, or the entry to allow none")
	}
	if slices.ContainsFunc(k.Prefixes, func(prefix string) bool { return strings.HasSuffix(prefix, "*") }) {
		return errors.New("a prefix is plain text; remove the * at its end")
	}
	return nil
}

// ValidateCredentials returns an error if clients cannot sign with credentials.
func ValidateCredentials(credentials signature.Credentials) error {
	switch {
	case credentials.AccessKey == "" || credentials.SecretKey == "":
		return errors.New("both an access key and a secret key are required")
	case strings.ContainsFunc(credentials.AccessKey+credentials.SecretKey, unicode.IsControl):
		return errors.New("the access key or the secret key has a control character; if it comes from a file, change its CRLF line endings to LF")
	}
	return nil
}

// IsAllowed reports whether the limits permit applying required to name: a key, the prefix of a listing, or "" for the whole bucket.
func (k *Limits) IsAllowed(required Action, bucket, name string) bool {
	if !slices.Contains(k.Buckets, bucket) && !slices.Contains(k.Buckets, allBuckets) {
		return false
	}
	isInScope := k.Prefixes == nil || required != Admin && (k.hasPrefixOf(name) || required != List && slices.Contains(k.exactKeys, name))
	return required == Any || isInScope && slices.Contains(k.Actions, required)
}

// Includes reports whether k allows everything that other allows.
func (k *Limits) Includes(other *Limits) bool {
	isMissingBucket := func(bucket string) bool { return !k.IsAllowed(Any, bucket, "") }
	isMissingAction := func(action Action) bool { return !slices.Contains(k.Actions, action) }
	isMissingPrefix := func(prefix string) bool { return !k.hasPrefixOf(prefix) }
	isMissingKey := func(key string) bool { return !k.hasPrefixOf(key) && !slices.Contains(k.exactKeys, key) }
	return !slices.ContainsFunc(other.Buckets, isMissingBucket) && !slices.ContainsFunc(other.Actions, isMissingAction) &&
		(k.Prefixes == nil || other.Prefixes != nil && !slices.ContainsFunc(other.Prefixes, isMissingPrefix) && !slices.ContainsFunc(other.exactKeys, isMissingKey))
}

func (k *Limits) hasPrefixOf(name string) bool {
	return slices.ContainsFunc(k.Prefixes, func(prefix string) bool { return strings.HasPrefix(name, prefix) })
}

// RequireAction returns AccessDenied unless IsAllowed.
func (k *KeyPair) RequireAction(required Action, bucket, name string) error {
	if k.IsAllowed(required, bucket, name) {
		return nil
	}
	var scope string
	if k.Prefixes != nil {
		scope = fmt.Sprintf(" It is limited to the prefixes %.400s.", fmt.Sprintf("%q", k.Prefixes))
	}
	return s3error.AccessDenied.Errorf("The access key %s may not %s %.80s/%.200s.%s Ask the gateway's operator.",
		k.AccessKey, cmp.Or(required, "use"), bucket, name, scope)
}

// IsParentOfPrefix reports whether key, with or without a final slash, is outside the pair's prefixes and a directory above one.
func (k *KeyPair) IsParentOfPrefix(key string) bool {
	directory := strings.TrimSuffix(key, "/") + "/"
	return !k.hasPrefixOf(key) && !slices.Contains(k.exactKeys, key) &&
		slices.ContainsFunc(k.Prefixes, func(prefix string) bool { return strings.HasPrefix(prefix, directory) })
}

// RequireUnexpired returns AccessDenied, or ExpiredToken for a person, once now has reached ExpiresAt.
func (k *KeyPair) RequireUnexpired(now time.Time) error {
	switch {
	case k.ExpiresAt == nil || now.Before(k.ExpiresAt.Time):
		return nil
	case k.Person != "":
		return s3error.ExpiredToken.Errorf("The session ended at %s. Sign in again.", k.ExpiresAt.UTC().Format(time.RFC3339))
	}
	return s3error.AccessDenied.Errorf("The access key %s expired at %s. Ask the gateway's operator.", k.AccessKey, k.ExpiresAt.Format(time.RFC3339))
}
