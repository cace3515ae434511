// Package migrate converts a stopped cluster or a backup of an earlier release.
//
// Export reads each server's applied catalog state, Convert converts the most recent one and signs a new catalog that starts
// from it, and Install gives each server the result. No log entry is applied: Convert refuses while one may hold an
// acknowledged change. Each step can be repeated after a crash.
package migrate

import (
	"bufio"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
	"os"

	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/errcode"
)

// An export and a migration file hold a 4-byte big-endian length, an envelope in CBOR, and then, if there is a state, a stream of
// package consensus.
const (
	exportKind    = "export"
	migrationKind = "migration"
	maxHeaderSize = 16 << 20
)

type envelope struct {
	Kind     string
	Header   []byte
	Checksum [sha256.Size]byte
}

func writeHeader(destination io.Writer, kind string, header any) error {
	encoded := codec.Marshal(header)
	encoded = codec.Marshal(envelope{Kind: kind, Header: encoded, Checksum: sha256.Sum256(encoded)})
	_, err := destination.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(encoded))), encoded...))
	return err
}

// readFile decodes the header of the file at path, and then calls readState with the remainder, unless readState is nil.
func readFile(path, kind string, header any, readState func(io.Reader) error) error {
	file, err := os.Open(path)
	if err != nil {
		return errcode.New(errcode.Config, "%w", err)
	}
	defer file.Close()
	var size uint32
	var stored envelope
	source := bufio.NewReader(file)
	err = binary.Read(source, binary.BigEndian, &size)
	encoded, readErr := io.ReadAll(io.LimitReader(source, int64(min(size, maxHeaderSize))))
	if cmp.Or(err, readErr, codec.Unmarshal(encoded, &stored)) != nil || stored.Kind != kind || stored.Checksum != sha256.Sum256(stored.Header) {
		return errcode.New(errcode.Invalid, "%s is not an intact %s file of 'coset migrate'; write or copy it again", path, kind)
	}
	if err = codec.Unmarshal(stored.Header, header); err == nil && readState != nil {
		err = readState(source)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}
