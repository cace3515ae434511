package provision

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/config"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/topology"
)

// DefaultLimitedKeyLifetime is the validity of a new limited key.
const DefaultLimitedKeyLifetime = 3 * identity.DefaultLifetime

// KeyScope is what the root key gives to a limited key.
type KeyScope struct {
	// Labs and Grants hold patterns.
	Labs   []string
	Grants identity.Grants
	// AllowsOverlap accepts labs that another key covers too. Each of them can then replace or revoke the other's certificates.
	AllowsOverlap bool
}

// newLimitedKey is a key whose directory Commit writes.
type newLimitedKey struct {
	name, directory string
	keyPEM          []byte
}

// AddLimitedKey lists a new key in the configuration. Commit writes its CA directory into outputDirectory.
func (i *Issuer) AddLimitedKey(name string, scope KeyScope, outputDirectory string) error {
	if identity.ValidateClientName(name) != nil || len(scope.Labs) == 0 || len(scope.Grants) == 0 {
		return errcode.New(errcode.Invalid, "a limited key needs --labs, --grants, and a name of 1 to 64 lowercase letters, digits, '.', '_' or '-'")
	}
	key, keyPEM, err := identity.GenerateKey()
	if err != nil {
		return err
	}
	next := i.editConfig()
	next.LimitedKeys = append(next.LimitedKeys, topology.LimitedKey{
		Name: name, PublicKey: identity.NewLimitedAuthority(key).GetPublicKey(), Grants: map[string]uint8{},
		ExpiresAt: time.Now().Add(cmp.Or(i.options.Lifetime, DefaultLimitedKeyLifetime)).Unix(),
	})
	if err := next.Validate(); err != nil {
		return err
	}
	i.newKey = &newLimitedKey{name: name, directory: filepath.Join(outputDirectory, AuthorityDirectoryName), keyPEM: keyPEM}
	if entries, _ := os.ReadDir(i.newKey.directory); len(entries) > 0 {
		return errcode.New(errcode.Invalid, "%s exists and is not empty; name another directory in --out", i.newKey.directory)
	}
	return i.ExtendLimitedKey(name, scope)
}

// ExtendLimitedKey adds scope to a key, and with the options' Lifetime postpones its expiry. Nothing narrows a key, because an outdated copy
// of the CA directory could undo that unnoticed.
func (i *Issuer) ExtendLimitedKey(name string, scope KeyScope) error {
	key, err := i.findLimitedKey(name)
	if err != nil {
		return err
	}
	for _, other := range i.editConfig().LimitedKeys {
		if pattern := findOverlap(scope.Labs, other.Labs); pattern != "" && other.Name != name && !scope.AllowsOverlap {
			return errcode.New(errcode.Precondition, "the limited key %s also covers the labs %s; to replace that key, pass --allow-overlap", other.Name, pattern)
		}
	}
	key.Labs = slices.Compact(slices.Sorted(slices.Values(slices.Concat(key.Labs, scope.Labs))))
	for pattern, permissions := range scope.Grants {
		key.Grants[pattern] |= uint8(permissions)
	}
	if i.options.Lifetime != 0 {
		expiry := time.Now().Add(i.options.Lifetime).Unix()
		if expiry < key.ExpiresAt {
			return errcode.New(errcode.Invalid, "the limited key %s already lasts until %s; to end it earlier, remove it", name, key.GetExpiry().Format(time.RFC3339))
		}
		key.ExpiresAt = expiry
	}
	return cmp.Or(i.config.Validate(), i.updateAllExclusions())
}

// findOverlap returns a pattern of either list, all of whose names the other list matches, or "".
func findOverlap(first, second []string) string {
	for _, lists := range [][2][]string{{first, second}, {second, first}} {
		matcher := topology.LimitedKey{Labs: slices.Sorted(slices.Values(lists[1]))}
		if index := slices.IndexFunc(lists[0], matcher.CoversLab); index >= 0 {
			return lists[0][index]
		}
	}
	return ""
}

// RemoveLimitedKey ends a key and all its certificates. Of its revocations, only those stay that AdoptConfig has adopted.
func (i *Issuer) RemoveLimitedKey(name string) error {
	if _, err := i.findLimitedKey(name); err != nil {
		return err
	}
	i.setRevocation(topology.LimitedKeySubjectPrefix+name, i.allocateSerial())
	i.dropRemovedKeys()
	return nil
}

func (i *Issuer) dropRemovedKeys() {
	i.config.LimitedKeys = slices.DeleteFunc(slices.Clone(i.config.LimitedKeys), func(key topology.LimitedKey) bool {
		return i.config.Revocations[topology.LimitedKeySubjectPrefix+key.Name] != 0
	})
}

func (i *Issuer) findLimitedKey(name string) (*topology.LimitedKey, error) {
	if key := i.config.FindLimitedKey(name); key != nil {
		return key, nil
	}
	return nil, errcode.New(errcode.NotFound, "configuration %d has no limited key %.80q; 'coset cluster show' lists them", i.config.Serial, name)
}

func (i *Issuer) updateAllExclusions() error {
	if len(i.config.LimitedKeys) == 0 {
		return nil
	}
	records, err := i.ListRecords(nil)
	for _, record := range records {
		if !record.HasLimitedIssuer() {
			i.updateExclusions(&record.Peer)
		}
	}
	return err
}

// updateExclusions takes the subject of a root-issued certificate from each key whose grants it exceeds, and returns it to the others.
func (i *Issuer) updateExclusions(peer *identity.Peer) {
	for index := range i.config.LimitedKeys {
		key := &i.config.LimitedKeys[index]
		unrestricted := *key
		unrestricted.ExcludedLabs = nil
		position, wasExcluded := slices.BinarySearch(key.ExcludedLabs, peer.Name)
		isExcluded := peer.Kind == identity.Client && unrestricted.CoversLab(peer.Name) && identity.CheckKeyScope(&unrestricted, peer) != nil
		switch {
		case isExcluded == wasExcluded:
			continue
		case isExcluded:
			key.ExcludedLabs = slices.Insert(key.ExcludedLabs, position, peer.Name)
		default:
			key.ExcludedLabs = slices.Delete(key.ExcludedLabs, position, position+1)
		}
		i.editConfig()
	}
}

// writeNewKey writes the directory of the key of AddLimitedKey, with the records of the labs that it covers.
func (i *Issuer) writeNewKey() error {
	if i.newKey == nil {
		return nil
	}
	key := i.config.FindLimitedKey(i.newKey.name)
	records, err := i.ListRecords(nil)
	if err != nil {
		return err
	}
	passphrase, err := i.choosePassphrase(i.newKey.directory, i.options.NewPassphraseFile)
	if err != nil {
		return err
	}
	files := map[string][]byte{
		config.SignedConfigFileName: i.signed,
		serialFileName:              fmt.Appendf(nil, "%d\n", i.lastSerial),
		filepath.Join(IssuedDirectoryName, issuerConfigFileName): i.signed,
		filepath.Join(IssuedDirectoryName, limitedKeyMarkerName): []byte(key.Name + "\n"),
	}
	if files[getLimitedKeyFileName(key)], err = encryptKey(i.newKey.keyPEM, passphrase); err != nil {
		return err
	}
	for _, record := range records {
		if name := getRecordName(record.GetSubject()); identity.CheckKeyScope(key, &record.Peer) == nil {
			if files[name], err = os.ReadFile(filepath.Join(i.directory, name)); err != nil {
				return err
			}
		}
	}
	return writeFiles(i.newKey.directory, files)
}

func getLimitedKeyFileName(key *topology.LimitedKey) string {
	return key.GetIssuerName() + "-" + config.KeyFileName
}
