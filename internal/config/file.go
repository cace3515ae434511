// Package config reads the TOML configuration files of servers and clients.
package config

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"strings"

	"github.com/BurntSushi/toml"
	"github.com/dustin/go-humanize"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/textfile"
)

// Default names of the credential files, in the directory of the configuration file.
const (
	CertificateFileName  = "certificate.pem"
	KeyFileName          = "key.pem"
	SignedConfigFileName = "cluster.signed"
)

// MaxFileSize limits a configuration file, in bytes.
const MaxFileSize = textfile.MaxSize

// Common holds the settings that servers and clients share. After loading, every path is absolute.
type Common struct {
	CertificateFile  string `toml:"certificate_file"`
	KeyFile          string `toml:"key_file"`
	SignedConfigFile string `toml:"signed_config_file"`
	// EntropyDevice, if not empty, is XORed into the default generator.
	EntropyDevice string `toml:"entropy_device"`
	// NetworkFaultFile is the partition table of a local cluster, and empty in production.
	NetworkFaultFile string `toml:"network_fault_file"`
	// MemoryLimit bounds the buffers of transfers in progress. Zero selects the default.
	MemoryLimit ByteSize `toml:"memory_limit"`
}

func (c *Common) resolvePaths(directory string) {
	c.CertificateFile = cmp.Or(c.CertificateFile, CertificateFileName)
	c.KeyFile = cmp.Or(c.KeyFile, KeyFileName)
	c.SignedConfigFile = cmp.Or(c.SignedConfigFile, SignedConfigFileName)
	resolvePaths(directory, &c.CertificateFile, &c.KeyFile, &c.SignedConfigFile, &c.EntropyDevice, &c.NetworkFaultFile)
}

// resolvePaths makes each non-empty relative path relative to directory.
func resolvePaths(directory string, paths ...*string) {
	for _, path := range paths {
		if *path != "" && !filepath.IsAbs(*path) {
			*path = filepath.Join(directory, *path)
		}
	}
}

// decodeFile decodes the file into settings and returns the file's absolute directory.
func decodeFile(path string, settings any) (string, error) {
	text, err := textfile.Read(path, MaxFileSize)
	if err != nil {
		return "", errcode.New(errcode.Config, "read the configuration file: %w", err)
	}
	if err := DecodeTOML(text, settings); err != nil {
		return "", errcode.New(errcode.Config, "configuration file %s: %w", path, err)
	}
	return filepath.Abs(filepath.Dir(path))
}

// DecodeTOML decodes text into settings. An unknown or repeated setting is an error, and no error quotes a secret.
func DecodeTOML(text []byte, settings any) error {
	metadata, err := toml.Decode(string(text), settings)
	if syntaxErr, isSyntax := errors.AsType[toml.ParseError](err); isSyntax && strings.Contains(strings.ToLower(syntaxErr.LastKey), "secret") {
		return fmt.Errorf("line %d: the value of %s must be one string in quotes", syntaxErr.Position.Line, syntaxErr.LastKey)
	}
	if unknown := metadata.Undecoded(); err == nil && len(unknown) > 0 {
		return fmt.Errorf("unknown setting %q; check its spelling, and that server and client files are not swapped", unknown[0])
	}
	return cmp.Or(err, checkDistinctKeys(metadata))
}

// checkDistinctKeys refuses a setting that is repeated in another letter case, of whose values the decoder keeps a random one.
func checkDistinctKeys(metadata toml.MetaData) error {
	spellings := map[string]string{}
	for _, key := range metadata.Keys() {
		name, foldedName := key.String(), strings.ToLower(key.String())
		if earlier, isRepeated := spellings[foldedName]; isRepeated && earlier != name {
			return fmt.Errorf("%q and %q are the same setting; use one spelling", earlier, name)
		}
		if metadata.Type(key...) == "ArrayHash" {
			clear(spellings) // Each table of an array has its own settings.
		}
		spellings[foldedName] = name
	}
	return nil
}

// ByteSize is a number of bytes, written as 4096, "10GB" or "10 GiB". It is also a command-line flag value.
type ByteSize int64

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *ByteSize) UnmarshalText(text []byte) error { return s.Set(string(text)) }

// Set implements pflag.Value.
func (s *ByteSize) Set(text string) error {
	// ParseBytes deletes commas, which would make 1,5TB ten times as large as its author meant.
	if strings.Contains(text, ",") {
		return fmt.Errorf("size %q has a comma, which may be a decimal or a thousands separator; write 1.5TB or 1500GB", text)
	}
	size, err := humanize.ParseBytes(text)
	if err != nil || size > math.MaxInt64 {
		return fmt.Errorf("%q is not a size such as 4096, 10GB or 10 GiB", text)
	}
	*s = ByteSize(size)
	return nil
}

// Type implements pflag.Value.
func (s *ByteSize) Type() string { return "size" }

// String returns the size in binary units, rounded.
func (s *ByteSize) String() string { return humanize.IBytes(uint64(*s)) }
