package gateway

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"unicode"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/config"
	"github.com/tinmoor/coset/internal/gateway/s3error"
	"github.com/tinmoor/coset/internal/gateway/signature"
	"github.com/tinmoor/coset/internal/textfile"
)

// action is a class of operations that a key pair may be allowed.
type action string

const (
	readAction   action = "read"
	listAction   action = "list"
	writeAction  action = "write"
	deleteAction action = "delete"
	// adminAction creates, configures and deletes buckets, and together with deleteAction destroys versions.
	adminAction action = "admin"
	// anyAction is that of the operations which every key pair of a bucket needs, such as GetBucketLocation.
	anyAction action = ""

	allBuckets = "*"
)

var allActions = []action{readAction, listAction, writeAction, deleteAction, adminAction}

// keyPair is one entry of the keys file. The client certificate's grants bound it too.
type keyPair struct {
	AccessKey string   `toml:"access_key"`
	SecretKey string   `toml:"secret_key"`
	Buckets   []string `toml:"buckets"`
	// Prefixes limits the keys. Empty means all.
	Prefixes []string `toml:"prefixes"`
	Actions  []action `toml:"actions"`
}

func (k *keyPair) normalize() error {
	if err := validateCredentials(signature.Credentials{AccessKey: k.AccessKey, SecretKey: k.SecretKey}); err != nil {
		return err
	}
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
		if k.Actions[index] = action(strings.ToLower(string(name))); !slices.Contains(allActions, k.Actions[index]) {
			return fmt.Errorf("action %q is not one of %v", name, allActions)
		}
	}
	if slices.ContainsFunc(k.Prefixes, func(prefix string) bool { return strings.HasSuffix(prefix, "*") }) {
		return errors.New("a prefix is plain text; remove the * at its end")
	}
	return nil
}

func validateCredentials(credentials signature.Credentials) error {
	switch {
	case credentials.AccessKey == "" || credentials.SecretKey == "":
		return errors.New("both an access key and a secret key are required")
	case strings.ContainsFunc(credentials.AccessKey+credentials.SecretKey, unicode.IsControl):
		return errors.New("the access key or the secret key has a control character; if it comes from a file, change its CRLF line endings to LF")
	}
	return nil
}

// isAllowed reports whether the key pair may apply required to name: a key, the prefix of a listing, or "" for the whole bucket.
func (k *keyPair) isAllowed(required action, bucket, name string) bool {
	if !slices.Contains(k.Buckets, bucket) && !slices.Contains(k.Buckets, allBuckets) {
		return false
	}
	hasPrefix := len(k.Prefixes) == 0 || slices.ContainsFunc(k.Prefixes, func(prefix string) bool { return strings.HasPrefix(name, prefix) })
	return required == anyAction || hasPrefix && slices.Contains(k.Actions, required)
}

func (k *keyPair) requireAction(required action, bucket, name string) error {
	if k.isAllowed(required, bucket, name) {
		return nil
	}
	return s3error.AccessDenied.Errorf("The access key %s may not %s %.80s/%.200s. Ask the gateway's operator.", k.AccessKey, cmp.Or(required, "use"), bucket, name)
}

// keyring holds the gateway's key pairs by access key.
type keyring struct {
	pairs atomic.Pointer[map[string]*keyPair]
	// reloader is nil without a keys file.
	reloader *textfile.Reloader
}

// newKeyring returns the key pairs of options. Its errors wrap coset.ErrConfig.
func newKeyring(options Options) (ring *keyring, err error) {
	ring = new(keyring)
	var fixed []*keyPair
	if owner := options.Credentials; owner != (signature.Credentials{}) || options.KeysFile == "" {
		if err := validateCredentials(owner); err != nil {
			return nil, fmt.Errorf("%w: %w; set COSET_S3_ACCESS_KEY and COSET_S3_SECRET_KEY, or access_key and secret_key in the [gateway] "+
				"table of the configuration, or pass --keys", coset.ErrConfig, err)
		}
		fixed = []*keyPair{{AccessKey: owner.AccessKey, SecretKey: owner.SecretKey, Buckets: []string{allBuckets}, Actions: allActions}}
	}
	if options.KeysFile == "" {
		return ring, ring.replacePairs(fixed)
	}
	ring.reloader, err = textfile.NewReloader(func(contents [][]byte) error {
		var file struct {
			Pairs []*keyPair `toml:"key"`
		}
		if err := config.DecodeTOML(contents[0], &file); err != nil {
			return err
		}
		for index, pair := range file.Pairs {
			if err := pair.normalize(); err != nil {
				return fmt.Errorf("key %d (%q): %w", index+1, pair.AccessKey, err)
			}
		}
		return ring.replacePairs(append(file.Pairs, fixed...))
	}, options.KeysFile)
	if err != nil {
		return nil, fmt.Errorf("%w: keys file: %w", coset.ErrConfig, err)
	}
	return ring, nil
}

func (r *keyring) replacePairs(list []*keyPair) error {
	pairs := make(map[string]*keyPair, len(list))
	for _, pair := range list {
		if pairs[pair.AccessKey] != nil {
			return fmt.Errorf("access key %q is listed twice", pair.AccessKey)
		}
		pairs[pair.AccessKey] = pair
	}
	r.pairs.Store(&pairs)
	return nil
}

// findPair returns nil for an unknown access key.
func (r *keyring) findPair(accessKey string) *keyPair {
	if r.reloader != nil {
		r.reloader.ReloadIfDue()
	}
	return (*r.pairs.Load())[accessKey]
}
