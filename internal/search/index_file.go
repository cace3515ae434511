package search

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"encoding/gob"
	"encoding/hex"
	"fmt"
	"os"
	"path/filepath"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/atomicfile"
)

// An index file is the gob encoding of a storedIndex under AES-256-GCM. Its name, its key and the keys of its hashes derive from the
// client's private key and from what it covers. Any other file counts as empty, and the cluster has all that it holds.

// storedIndex describes the versions as of Cursor. An entry may be newer, if the log has a later change of its key.
type storedIndex struct {
	Cursor  coset.Cursor
	Entries []*entry
}

type indexFile struct {
	// path is empty if nothing is to be stored.
	path           string
	cipher         cipher.AEAD
	tags, metadata termHasher
}

func newIndexFile(client *coset.Client, query *Query) (*indexFile, error) {
	deriveSecret := func(use string) []byte {
		secret := client.DeriveLocalSecret(fmt.Sprintf("search index v1 %s %t %s/%s", use, query.IncludesKeptVersions, query.Bucket, query.Prefix))
		return secret[:]
	}
	file := &indexFile{tags: termHasher{key: deriveSecret("tags")}, metadata: termHasher{key: deriveSecret("metadata"), isMetadata: true}}
	if query.IndexDirectory != "" {
		file.path = filepath.Join(query.IndexDirectory, hex.EncodeToString(deriveSecret("name")[:16]))
	}
	block, err := aes.NewCipher(deriveSecret("contents"))
	if err == nil {
		file.cipher, err = cipher.NewGCMWithRandomNonce(block)
	}
	return file, err
}

func (f *indexFile) load() (stored storedIndex) {
	contents, err := os.ReadFile(f.path)
	if err == nil {
		contents, err = f.cipher.Open(contents[:0], nil, contents, nil)
	}
	if err != nil || gob.NewDecoder(bytes.NewReader(contents)).Decode(&stored) != nil {
		return storedIndex{}
	}
	return stored
}

// save replaces the file atomically, so concurrent searches need no lock.
func (f *indexFile) save(stored storedIndex) error {
	if f.path == "" {
		return nil
	}
	var encoded bytes.Buffer
	if err := gob.NewEncoder(&encoded).Encode(stored); err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(f.path), 0o700); err != nil {
		return err
	}
	return atomicfile.Write(f.path, f.cipher.Seal(nil, nil, encoded.Bytes(), nil), 0o600)
}
