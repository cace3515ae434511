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
	"samtools":  {"--version"},
	"bcftools":  {"--version"},
	"tabix":     {"--version"},
	"bgzip":     {"--version"},
	"aws":       {"--version"},
	"rclone":    {"version"},
	"s3cmd":     {"--version"},
	"s5cmd":     {"version"},
	"minio":     {"--version"},
	"mc":        {"admin", "--help"}, // Midnight Commander has that name too.
	"rsync":     {"--version"},
	"snakemake": {"--version"},
	"openssl":   {"version"},
	"python3":   {"-c", "import boto3; print('boto3', boto3.__version__)"},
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
	missing = append(missing, linkTools(t, directory)...)
	if len(missing) > 0 {
		skipUnlessRequired(t, "missing programs: %s\nOn Debian or Ubuntu, run .ci/install-programs, which needs micromamba for Arrow, s5cmd and MinIO. The others are in:\n"+
			"  apt-get install samtools bcftools tabix awscli python3-boto3 rclone s3cmd openssl fuse3 rsync snakemake", strings.Join(missing, ", "))
	}
	return directory
}

// skipUnlessRequired fails the test if COSET_INTEROP_REQUIRED is set, and otherwise skips it.
func skipUnlessRequired(t *testing.T, format string, arguments ...any) {
	t.Helper()
	if os.Getenv("COSET_INTEROP_REQUIRED") != "" {
		t.Fatalf(format, arguments...)
	}
	t.Skipf(format, arguments...)
}

// findProgram prefers the distribution's copy to one on PATH, which may be a version manager's shim that needs its own environment.
func findProgram(name string, arguments []string) (path, version string) {
	directories := append(filepath.SplitList(os.Getenv("COSET_INTEROP_PATH")), getToolPath("minio/bin"), "/usr/bin", getToolPath("s5cmd/bin"))
	for _, directory := range append(directories, filepath.SplitList(os.Getenv("PATH"))...) {
		path = filepath.Join(directory, name)
		if output, err := exec.Command(path, arguments...).Output(); err == nil {
			version, _, _ = strings.Cut(string(output), "\n")
			return path, version
		}
	}
	return "", ""
}

// getToolPath returns the absolute path of name in bin/tools.
func getToolPath(name string) string {
	path, _ := filepath.Abs(filepath.Join("../../bin/tools", name)) // Without a working directory, the tool counts as missing.
	return path
}

// linkTools adds wrappers for the clients that .ci/install-programs puts into bin/tools, and returns those that are missing.
func linkTools(t *testing.T, directory string) (missing []string) {
	tools := getToolPath("")
	node, _ := exec.LookPath("node")
	for name, tool := range map[string]struct{ description, command, check string }{
		"arrow-python": {"pyarrow", "exec '" + tools + "/arrow/bin/python'", "import pyarrow; print(pyarrow.__version__)"},
		"oidc-node": {
			"oidc-provider", "NODE_PATH='" + tools + "/oidc/node_modules' exec '" + node + "'",
			`console.log(require("oidc-provider/package.json").version)`,
		},
		"aws-node": {
			"the AWS SDK for JavaScript", "NODE_PATH='" + tools + "/javascript/node_modules' exec '" + node + "'",
			`console.log(require("@aws-sdk/client-s3/package.json").version)`,
		},
	} {
		path := filepath.Join(directory, name)
		require.NoError(t, os.WriteFile(path, []byte("#!/bin/sh\n"+tool.command+" \"$@\"\n"), 0o755))
		command := exec.Command("sh", path, "-")
		command.Stdin = strings.NewReader(tool.check)
		version, err := command.Output()
		if t.Logf("%s: %s", tool.description, version); err != nil {
			missing = append(missing, tool.description)
		}
	}
	return missing
}
