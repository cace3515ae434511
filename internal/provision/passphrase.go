package provision

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"filippo.io/age"
	"filippo.io/age/armor"

	"github.com/tinmoor/coset/internal/config"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/textfile"
)

const (
	// PassphraseFileVariable is the environment variable with the default of Options.PassphraseFile.
	PassphraseFileVariable = "COSET_PASSPHRASE_FILE"

	passphraseExtension = ".passphrase"
	minPassphraseLength = 12
	maxPassphraseSize   = 4096
	generatedPrefix     = "coset-"
	// generatedWorkFactor replaces age's scrypt parameter of 18, which takes a second, for a passphrase of 128 random bits.
	generatedWorkFactor = 10
)

var generatedPassphrasePattern = regexp.MustCompile(`^` + generatedPrefix + `[A-Z2-7]{26,}$`)

// GetPassphrasePath returns the file that holds the generated passphrase of a CA directory. It is outside, so that no copy of the directory has it.
func GetPassphrasePath(directory string) string {
	return filepath.Clean(directory) + passphraseExtension
}

func isEncrypted(keyFile []byte) bool { return bytes.Contains(keyFile, []byte(armor.Header)) }

// encryptKey returns keyPEM as an armored age file, which `age --decrypt` also opens.
func encryptKey(keyPEM []byte, passphrase string) ([]byte, error) {
	recipient, err := age.NewScryptRecipient(passphrase)
	if err != nil {
		return nil, err
	}
	if generatedPassphrasePattern.MatchString(passphrase) {
		recipient.SetWorkFactor(generatedWorkFactor)
	}
	var file bytes.Buffer
	armored := armor.NewWriter(&file)
	plaintext, err := age.Encrypt(armored, recipient)
	if err != nil {
		return nil, err
	}
	_, err = plaintext.Write(keyPEM)
	err = errors.Join(err, plaintext.Close(), armored.Close())
	return file.Bytes(), err
}

func decryptKey(keyFile []byte, passphrase string) ([]byte, error) {
	scryptIdentity, err := age.NewScryptIdentity(passphrase)
	if err != nil {
		return nil, err
	}
	plaintext, err := age.Decrypt(armor.NewReader(bytes.NewReader(keyFile)), scryptIdentity)
	if errors.As(err, new(*age.NoIdentityMatchError)) {
		return nil, errors.New("the passphrase is wrong")
	} else if err != nil {
		return nil, err
	}
	return io.ReadAll(plaintext)
}

// readPassphraseFile returns the file's first line.
func readPassphraseFile(path string) (string, error) {
	text, err := textfile.Read(path, maxPassphraseSize)
	if err != nil {
		return "", errcode.New(errcode.Config, "read the passphrase: %w", err)
	}
	line, _, _ := strings.Cut(string(text), "\n")
	return line, nil
}

func (o *Options) getPassphraseFile() string {
	return cmp.Or(o.PassphraseFile, os.Getenv(PassphraseFileVariable))
}

// readKey returns the private key in the named file of the CA directory, in PEM.
func (i *Issuer) readKey(name string) ([]byte, error) {
	keyFile, err := textfile.Read(filepath.Join(i.directory, name), textfile.MaxSize)
	if err != nil || !isEncrypted(keyFile) {
		return keyFile, err
	}
	if i.passphrase == "" {
		if i.passphrase, err = i.getPassphrase(); err != nil {
			return nil, err
		}
	}
	keyPEM, err := decryptKey(keyFile, i.passphrase)
	if err != nil {
		return nil, errcode.New(errcode.Config, "decrypt %s: %w", name, err)
	}
	return keyPEM, nil
}

func (i *Issuer) getPassphrase() (string, error) {
	if path := i.options.getPassphraseFile(); path != "" {
		return readPassphraseFile(path)
	}
	passphrase, err := readPassphraseFile(GetPassphrasePath(i.directory))
	switch {
	case !errors.Is(err, fs.ErrNotExist):
		return passphrase, err
	case i.options.AskPassphrase != nil:
		return i.options.AskPassphrase("Passphrase of " + i.directory)
	}
	return "", errcode.New(errcode.Config, "its key is encrypted; run the command on a terminal, or name the passphrase's file in --passphrase-file or %s",
		PassphraseFileVariable)
}

// choosePassphrase returns the passphrase for a new key in directory: that in the file at path, else one from the terminal, else that at
// GetPassphrasePath, which it generates if necessary.
func (i *Issuer) choosePassphrase(directory, path string) (passphrase string, err error) {
	switch {
	case path != "":
		passphrase, err = readPassphraseFile(path)
	case i.options.AskPassphrase != nil:
		var repeated string
		if passphrase, err = i.options.AskPassphrase("New passphrase of " + directory); err == nil {
			repeated, err = i.options.AskPassphrase("Repeat it")
		}
		if err == nil && repeated != passphrase {
			err = errcode.New(errcode.Invalid, "the two passphrases differ; nothing was changed")
		}
	default:
		path = GetPassphrasePath(directory)
		if passphrase, err = readPassphraseFile(path); errors.Is(err, fs.ErrNotExist) {
			passphrase = generatedPrefix + rand.Text()
			err = writeFiles(filepath.Dir(path), map[string][]byte{filepath.Base(path): []byte(passphrase + "\n")})
		} else if err == nil && directory == i.directory && passphrase == i.passphrase {
			err = errcode.New(errcode.Invalid, "%s has the present passphrase; run the command on a terminal, or name a new one in --new-passphrase-file", path)
		}
		i.storedPassphrasePath = path
	}
	if err == nil && len(passphrase) < minPassphraseLength {
		err = errcode.New(errcode.Invalid, "the new passphrase has %d bytes; expected at least %d", len(passphrase), minPassphraseLength)
	}
	return passphrase, err
}

// GetStoredPassphrasePath returns the file beside a CA directory that holds the passphrase which Commit has chosen, or "".
func (i *Issuer) GetStoredPassphrasePath() string { return i.storedPassphrasePath }

// HasPlainKey reports whether the directory's key is stored without encryption.
func (i *Issuer) HasPlainKey() bool { return i.passphrase == "" && !i.needsPassphrase }

// ChangePassphrase makes Commit encrypt every key of the directory with a new passphrase.
func (i *Issuer) ChangePassphrase() error {
	entries, err := os.ReadDir(i.directory)
	if err != nil {
		return err
	}
	_, currentName := getAuthorityFileNames(i.config.Authorities[0])
	for _, entry := range entries {
		if name := entry.Name(); strings.HasSuffix(name, "-"+config.KeyFileName) {
			keyPEM, err := i.readKey(name)
			if err == nil {
				_, err = identity.ParseKey(keyPEM)
			}
			// An interrupted change may have left an earlier CA's key, which signs nothing any more, with another passphrase.
			if err == nil {
				i.pendingKeys[name] = keyPEM
			} else if name == currentName {
				return err
			}
		}
	}
	i.needsPassphrase = true
	return nil
}

// writeKeys writes pendingKeys, encrypted unless the directory has a plain key.
func (i *Issuer) writeKeys() (err error) {
	if i.needsPassphrase {
		if i.passphrase, err = i.choosePassphrase(i.directory, i.options.NewPassphraseFile); err != nil {
			return err
		}
	}
	files := map[string][]byte{}
	for name, keyPEM := range i.pendingKeys {
		if files[name] = keyPEM; i.passphrase != "" {
			if files[name], err = encryptKey(keyPEM, i.passphrase); err != nil {
				return err
			}
		}
	}
	if err := writeFiles(i.directory, files); err != nil || !i.needsPassphrase {
		return err
	}
	// The previous passphrase would take precedence over the terminal.
	if stored, err := readPassphraseFile(GetPassphrasePath(i.directory)); err == nil && stored != i.passphrase {
		return os.Remove(GetPassphrasePath(i.directory))
	}
	return nil
}
