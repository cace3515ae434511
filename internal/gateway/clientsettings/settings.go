// Package clientsettings writes the settings that point S3 clients at a gateway, and gives each client process its session token.
package clientsettings

import (
	"bytes"
	"cmp"
	"embed"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"text/template"

	"github.com/tinmoor/coset/internal/atomicfile"
	"github.com/tinmoor/coset/internal/gateway/readpin"
)

// SourceVariable is the environment variable that holds the path of the Source of the settings in use.
const SourceVariable = "COSET_S3_SETTINGS"

//go:embed templates
var templateFiles embed.FS

var (
	templates = template.Must(template.New("").Funcs(template.FuncMap{
		"quote": QuoteWord, "json": formatJSON, "versionRegion": func() string { return readpin.VersionRegion },
		"htslibPrograms": func() []string { return []string{"samtools", "bcftools", "tabix", "bgzip", "htsfile"} },
	}).ParseFS(templateFiles, "templates/*"))
	plainWordPattern = regexp.MustCompile(`^[\w/.:@%+=,-]+$`)
)

// supportFiles maps the paths below the support directory to their templates.
var supportFiles = map[string]string{
	"source.json": "source.json", "aws-config": "aws-config", "htslib.s3cfg": "htslib.s3cfg", "s3cmd.s3cfg": "s3cmd.s3cfg",
	"botocore/s3/2006-03-01/endpoint-rule-set-1.json": "endpoint-rules.json",
}

// Settings describes a gateway and one key pair to its clients.
type Settings struct {
	Source Source
	// Executable is the absolute path of the coset program.
	Executable string
}

// templateData is the argument of every template.
type templateData struct {
	Settings
	Directory, Address string
	UsesTLS            bool
}

// WriteFiles writes a POSIX shell script to the absolute path, and the files that it names to the directory path.d.
// Only their owner can read them. The script appears last, and atomically.
func (s Settings) WriteFiles(path string) error {
	scheme, address, _ := strings.Cut(s.Source.Endpoint, "://")
	data := templateData{Settings: s, Directory: path + ".d", Address: address, UsesTLS: scheme == "https"}
	if err := RequireReplaceable(path); err != nil {
		return err
	}
	if err := createPrivateDirectory(data.Directory); err != nil {
		return err
	}
	for name, templateName := range supportFiles {
		if err := data.writeFile(filepath.Join(data.Directory, name), templateName); err != nil {
			return err
		}
	}
	return data.writeFile(path, "settings.sh")
}

// RequireReplaceable returns an error if path names anything but a regular file, because a write would replace it.
func RequireReplaceable(path string) error {
	if info, err := os.Lstat(path); err == nil && !info.Mode().IsRegular() {
		return fmt.Errorf("%s is not a regular file; name a new file", path)
	}
	return nil
}

// createPrivateDirectory also restricts a directory that exists.
func createPrivateDirectory(path string) error {
	if err := os.MkdirAll(path, 0o700); err != nil {
		return err
	}
	if info, err := os.Lstat(path); err != nil || !info.IsDir() {
		return cmp.Or(err, fmt.Errorf("%s is a symbolic link; remove it", path))
	}
	return os.Chmod(path, 0o700) //nolint:gosec // A directory needs the execute bit.
}

func (d templateData) writeFile(path, templateName string) error {
	var text bytes.Buffer
	if err := templates.ExecuteTemplate(&text, templateName, d); err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return atomicfile.Write(path, text.Bytes(), 0o600)
}

// QuoteWord returns word as one word of a POSIX shell.
func QuoteWord(word string) string {
	if plainWordPattern.MatchString(word) {
		return word
	}
	return "'" + strings.ReplaceAll(word, "'", `'\''`) + "'"
}

func formatJSON(value any) (string, error) {
	text, err := json.Marshal(value)
	return string(text), err
}
