package interop

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// programs maps each required program to arguments with which a working copy exits 0.
var programs = map[string][]string{
	"samtools": {"--version"},
	"bcftools": {"--version"},
	"tabix":    {"--version"},
	"bgzip":    {"--version"},
	"aws":      {"--version"},
	"rclone":   {"version"},
	"s3cmd":    {"--version"},
	"openssl":  {"version"},
	"python3":  {"-c", "import boto3; print('boto3', boto3.__version__)"},
}

// linkPrograms returns a directory with a wrapper for the first working copy of each program.
func linkPrograms(t *testing.T) string {
	directory := t.TempDir()
	var missing []string
	for name, arguments := range programs {
		path, version := findProgram(name, arguments)
		if path == "" {
			missing = append(missing, strings.Replace(name, "python3", "python3 with boto3", 1))
			continue
		}
		t.Logf("%s: %s", path, version)
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte("#!/bin/sh\nexec '"+path+"' \"$@\"\n"), 0o755))
	}
	if len(missing) > 0 {
		report := t.Skipf
		if os.Getenv("COSET_INTEROP_REQUIRED") != "" {
			report = t.Fatalf
		}
		report("missing programs: %s\nOn Debian or Ubuntu, run .ci/install-programs, or:\n"+
			"  apt-get install samtools bcftools tabix awscli python3-boto3 rclone s3cmd openssl", strings.Join(missing, ", "))
	}
	return directory
}

// findProgram prefers the distribution's copy to one on PATH, which may be a version manager's shim that needs its own environment.
func findProgram(name string, arguments []string) (path, version string) {
	directories := append(filepath.SplitList(os.Getenv("COSET_INTEROP_PATH")), "/usr/bin")
	for _, directory := range append(directories, filepath.SplitList(os.Getenv("PATH"))...) {
		path = filepath.Join(directory, name)
		if output, err := exec.Command(path, arguments...).Output(); err == nil {
			version, _, _ = strings.Cut(string(output), "\n")
			return path, version
		}
	}
	return "", ""
}
