// Package modelbuild builds a coset binary that contains package instrument, from the working tree or from any commit.
//
// It edits the standard library's package syscall for that build, so no file operation of the product or of its libraries
// bypasses the disk model. The go command allows that edit only in a toolchain outside the module cache.
package modelbuild

import (
	"context"
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"github.com/tinmoor/coset/internal/devcluster"
	"github.com/tinmoor/coset/test/faults/overlay"
)

//go:embed hooks.go.txt
var hookSource string

const provisionPackage = "test/benchmark/modelbuild/provision"

// Build is a directory of binaries.
type Build struct{ directory string }

// BuildRevision builds the binaries of revision in outputDirectory, which is absolute. An empty revision selects the working tree.
func BuildRevision(ctx context.Context, outputDirectory, revision string) (*Build, error) {
	return &Build{outputDirectory}, buildPackages(ctx, outputDirectory, revision, "./cmd/coset", "./"+provisionPackage)
}

// BuildProgram builds the main package at packagePath of the working tree in outputDirectory, and returns the binary's path.
func BuildProgram(ctx context.Context, outputDirectory, packagePath string) (string, error) {
	return filepath.Join(outputDirectory, filepath.Base(packagePath)), buildPackages(ctx, outputDirectory, "", packagePath)
}

// Provision is devcluster.Provision of the build's revision. The cluster runs the build's binary.
func (b *Build) Provision(ctx context.Context, options devcluster.Options) (*devcluster.Cluster, error) {
	encoded, err := json.Marshal(options)
	if err == nil {
		_, err = runCommand(ctx, "", filepath.Join(b.directory, "provision"), string(encoded))
	}
	if err != nil {
		return nil, err
	}
	return devcluster.Open(options.Directory, b.GetExecutable())
}

// GetExecutable returns the path of the coset binary.
func (b *Build) GetExecutable() string { return filepath.Join(b.directory, "coset") }

func buildPackages(ctx context.Context, outputDirectory, revision string, packagePaths ...string) error {
	paths, err := runCommand(ctx, "", "go", "env", "GOROOT", "GOMOD")
	if err != nil {
		return err
	}
	goRoot, moduleFile, _ := strings.Cut(paths, "\n")
	tree := filepath.Dir(moduleFile)
	if revision != "" {
		if tree, err = exportRevision(ctx, tree, revision, outputDirectory); err != nil {
			return err
		}
	}
	calls, dialer := filepath.Join(goRoot, "src/syscall/syscall_linux.go"), filepath.Join(tree, "internal/devcluster/netfault/conn.go")
	const (
		firstFunction = "func rawSyscallNoError("
		shortCall     = "func Syscall(trap, a1, a2, a3 uintptr) (r1, r2 uintptr, err Errno) {\n"
		longCall      = "func Syscall6(trap, a1, a2, a3, a4, a5, a6 uintptr) (r1, r2 uintptr, err Errno) {\n"
	)
	overlayPath, err := overlay.WriteFiles(outputDirectory,
		overlay.NewEdit(calls, firstFunction, hookSource+firstFunction),
		overlay.NewEdit(calls, shortCall, shortCall+"return runWithHook(trap, a1, a2, a3, 0, 0, 0)\n"),
		overlay.NewEdit(calls, longCall, longCall+"return runWithHook(trap, a1, a2, a3, a4, a5, a6)\n"),
		overlay.NewEdit(dialer, "import (\n", "import (\n\"github.com/tinmoor/coset/test/benchmark/instrument\"\n"),
		overlay.NewEdit(dialer, "rawtcp.Dial(ctx, address)", "instrument.Dial(ctx, address, rawtcp.Dial)"))
	if err != nil {
		return err
	}
	command := []string{"go", "build", "-buildvcs=false", "-trimpath", "-tags", "modelbuild", "-overlay", overlayPath, "-o", outputDirectory}
	_, err = runCommand(ctx, tree, append(command, packagePaths...)...)
	return err
}

// exportRevision returns a tree of revision in outputDirectory, with the models of workingTree.
func exportRevision(ctx context.Context, workingTree, revision, outputDirectory string) (string, error) {
	archive, tree := filepath.Join(outputDirectory, "tree.tar"), filepath.Join(outputDirectory, "tree")
	if _, err := runCommand(ctx, workingTree, "git", "archive", "--prefix", "tree/", "--output", archive, "--end-of-options", revision); err != nil {
		return "", err
	}
	_, err := runCommand(ctx, outputDirectory, "tar", "-xf", archive)
	for _, name := range []string{"test/benchmark/harddisk", "test/benchmark/instrument", provisionPackage} {
		err = errors.Join(err, os.RemoveAll(filepath.Join(tree, name)), os.CopyFS(filepath.Join(tree, name), os.DirFS(filepath.Join(workingTree, name))))
	}
	return tree, err
}

func runCommand(ctx context.Context, directory string, arguments ...string) (string, error) {
	var errorOutput strings.Builder
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	command.Dir, command.Stderr = directory, &errorOutput
	output, err := command.Output()
	if err != nil {
		return "", fmt.Errorf("%v: %w: %s", arguments, err, &errorOutput)
	}
	return strings.TrimSpace(string(output)), nil
}
