package auth

import (
	"bytes"
	"cmp"
	"crypto/subtle"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"regexp"
	"slices"
	"sync"
	"time"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/config"
	"github.com/tinmoor/coset/internal/gateway/signature"
	"github.com/tinmoor/coset/internal/textfile"
)

var (
	entryHeaderPattern = regexp.MustCompile(`(?m)^[ \t]*\[\[(key|role|revoked)]]`)
	// accessKeyPattern finds the access keys in an entry that is not valid TOML, and skips comments.
	accessKeyPattern = regexp.MustCompile(`(?im)^[ \t]*#.*|access[_-]?key(?:[_-]?id)?["']?[ \t]*[=:][ \t]*(?:["']+([^"'\r\n]+)|([^\s,}]+))`)
)

type keysDocument struct {
	Pairs       []*KeyPair    `toml:"key"`
	Roles       []*Role       `toml:"role"`
	Revocations []*Revocation `toml:"revoked"`
}

// keysContents is one version of the keys file. It is not modified.
type keysContents struct {
	// pairs maps the access key of an invalid or repeated entry to nil.
	pairs map[string]*KeyPair
	// roles is empty if the file has any error, because that may be in a revocation.
	roles map[string]*Role
	// revocations is indexed by person.
	revocations map[string][]*Revocation
}

// Keyring holds the gateway's key pairs. Unlike a textfile.Reloader it never falls back to earlier contents: a pair
// is valid only while the file has a valid entry for it.
type Keyring struct {
	// path is empty without a keys file, and owner is nil without a pair that has no limits.
	path   string
	owner  *KeyPair
	logger *slog.Logger
	// sessionKeys is nil without a secret. The file may then have no role.
	sessionKeys *sessionKeys

	mutex    sync.Mutex
	readAt   time.Time
	text     []byte
	contents keysContents
	// fileError is the first error of the last read.
	fileError error
}

// NewKeyring returns owner, which has no limits, and the pairs in the file at path. Either may be empty.
// Keyrings with the same sessionSecret accept each other's temporary keys. It refuses a file with any error. Its errors wrap coset.ErrConfig.
func NewKeyring(owner signature.Credentials, path string, sessionSecret []byte, logger *slog.Logger) (_ *Keyring, err error) {
	ring := &Keyring{path: path, logger: logger}
	if len(sessionSecret) > 0 {
		if ring.sessionKeys, err = newSessionKeys(sessionSecret); err != nil {
			return nil, err
		}
	}
	if owner != (signature.Credentials{}) || path == "" {
		if err := ValidateCredentials(owner); err != nil {
			return nil, fmt.Errorf("%w: %w; set both or neither of COSET_S3_ACCESS_KEY and COSET_S3_SECRET_KEY, or of access_key and secret_key "+
				"in the [gateway] table of the configuration", coset.ErrConfig, err)
		}
		ring.owner = &KeyPair{AccessKey: owner.AccessKey, SecretKey: owner.SecretKey, Limits: Limits{Buckets: []string{allBuckets}, Actions: allActions}}
	}
	if path == "" {
		return ring, nil
	}
	if ring.loadFile(); ring.fileError != nil {
		return nil, fmt.Errorf("%w: keys file %s: %w", coset.ErrConfig, ring.path, ring.fileError)
	}
	return ring, nil
}

// FindPair returns nil for an unknown access key. token is the request's session token, which temporary keys need. An error
// says why those allow nothing any more; it may come with a pair, so that only the holder of the secret key learns it.
func (r *Keyring) FindPair(accessKey, token string) (*KeyPair, error) {
	if r.owner != nil && r.owner.AccessKey == accessKey {
		return r.owner, nil
	}
	if pair := r.getContents().pairs[accessKey]; pair != nil {
		return pair, nil
	}
	return r.findPersonPair(accessKey, token)
}

// FindRole returns nil for an unknown name.
func (r *Keyring) FindRole(name string) *Role { return r.getContents().roles[name] }

// getContents returns a version that is at most textfile.ReloadInterval older than the file.
func (r *Keyring) getContents() keysContents {
	if r.path == "" {
		return keysContents{}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if time.Since(r.readAt) >= textfile.ReloadInterval {
		previousError := fmt.Sprint(r.fileError)
		if r.loadFile(); r.fileError != nil && r.fileError.Error() != previousError {
			r.logger.Error("the keys file has an error; only its valid key pairs are accepted, and no role", "path", r.path, "error", r.fileError)
		}
	}
	return r.contents
}

// IsSecretKey reports whether text is the secret key of a valid pair.
func (r *Keyring) IsSecretKey(text string) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.ContainsFunc(append(slices.Collect(maps.Values(r.contents.pairs)), r.owner), func(pair *KeyPair) bool {
		return pair != nil && subtle.ConstantTimeCompare([]byte(pair.SecretKey), []byte(text)) == 1
	})
}

func (r *Keyring) loadFile() {
	r.readAt = time.Now()
	text, err := textfile.Read(r.path, textfile.MaxSize)
	if err != nil {
		r.text, r.contents, r.fileError = nil, keysContents{}, err
	} else if r.contents.pairs == nil || !bytes.Equal(text, r.text) {
		r.text, r.contents = text, keysContents{}
		if r.contents.pairs, r.fileError = r.parsePairs(text); r.fileError == nil {
			r.contents.roles, r.contents.revocations, r.fileError = r.parseRoles(text)
		}
	}
}

// parseRoles returns the roles and revocations of text, or neither.
func (r *Keyring) parseRoles(text []byte) (map[string]*Role, map[string][]*Revocation, error) {
	var document keysDocument
	if err := config.DecodeTOML(text, &document); err != nil {
		return nil, nil, err
	}
	roles, revocations := map[string]*Role{}, map[string][]*Revocation{}
	for _, role := range document.Roles {
		err := role.normalize()
		if roles[role.Name] != nil {
			err = cmp.Or(err, errors.New("it is listed twice"))
		} else if r.sessionKeys == nil {
			err = cmp.Or(err, errors.New("the gateway has no session secret"))
		}
		if roles[role.Name] = role; err != nil {
			return nil, nil, fmt.Errorf("role %q: %w", role.Name, err)
		}
	}
	for _, revocation := range document.Revocations {
		if err := revocation.validate(); err != nil {
			return nil, nil, fmt.Errorf("[[revoked]]: %w", err)
		}
		revocations[revocation.Person] = append(revocations[revocation.Person], revocation)
	}
	return roles, revocations, nil
}

// parsePairs returns the valid pairs of text, and the first error. Each entry is decoded alone, so that an error voids only its own.
func (r *Keyring) parsePairs(text []byte) (map[string]*KeyPair, error) {
	// The line numbers of this error are those of the file.
	firstError := config.DecodeTOML(text, new(keysDocument))
	pairs, start := map[string]*KeyPair{}, 0
	for _, header := range append(entryHeaderPattern.FindAllIndex(text, -1), []int{len(text)}) {
		var entry keysDocument
		if err := config.DecodeTOML(text[start:header[0]], &entry); err != nil {
			firstError, entry.Pairs = cmp.Or(firstError, err), nil
			for _, match := range accessKeyPattern.FindAllStringSubmatch(string(text[start:header[0]]), -1) {
				pairs[match[1]+match[2]] = nil
			}
		}
		start = header[0]
		for _, pair := range entry.Pairs {
			err := pair.normalize()
			if _, isListed := pairs[pair.AccessKey]; isListed || r.owner != nil && r.owner.AccessKey == pair.AccessKey {
				err = cmp.Or(err, errors.New("it is listed twice"))
			}
			if pairs[pair.AccessKey] = pair; err != nil {
				pairs[pair.AccessKey], firstError = nil, cmp.Or(firstError, fmt.Errorf("access key %q: %w", pair.AccessKey, err))
			}
		}
	}
	return pairs, firstError
}
