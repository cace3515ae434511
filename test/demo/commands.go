package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"github.com/tinmoor/coset/internal/admin/health"
	"github.com/tinmoor/coset/internal/bench"
)

// commandLine runs coset commands against one local cluster.
type commandLine struct {
	executable, directory string
}

func (c commandLine) getConfigPath() string {
	return filepath.Join(c.directory, "cluster", "client.toml")
}

func (c commandLine) runCommand(ctx context.Context, stdin io.Reader, arguments ...string) ([]byte, error) {
	command := exec.CommandContext(ctx, c.executable, arguments...)
	var stderr bytes.Buffer
	command.Env, command.Stdin, command.Stderr = append(os.Environ(), "COSET_CONFIG="+c.getConfigPath()), stdin, &stderr
	stdout, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("coset %s: %w: %s", strings.Join(arguments, " "), err, bytes.TrimSpace(stderr.Bytes()))
	}
	return stdout, nil
}

// runDevCommands runs each of the space-separated coset dev subcommands with arguments.
func (c commandLine) runDevCommands(ctx context.Context, subcommands string, arguments ...string) error {
	for subcommand := range strings.FieldsSeq(subcommands) {
		if _, err := c.runCommand(ctx, nil, append([]string{"dev", subcommand, "--dir", filepath.Join(c.directory, "cluster")}, arguments...)...); err != nil {
			return err
		}
	}
	return nil
}

func getKey(content bench.Content) string { return fmt.Sprintf("genomes/file-%d", content.Seed) }

func (c commandLine) writeFile(ctx context.Context, content bench.Content) error {
	_, err := c.runCommand(ctx, content.NewReader(), "put", "-", getKey(content))
	return err
}

func (c commandLine) getOutputPath() string { return filepath.Join(c.directory, "download") }

// checkFile downloads a file and compares every byte.
func (c commandLine) checkFile(ctx context.Context, content bench.Content, flags ...string) error {
	if _, err := c.runCommand(ctx, nil, append([]string{"get", getKey(content), c.getOutputPath()}, flags...)...); err != nil {
		return err
	}
	defer os.Remove(c.getOutputPath())
	file, err := os.Open(c.getOutputPath())
	if err != nil {
		return err
	}
	defer file.Close()
	return content.CheckReader(file, 0)
}

// waitUntilHealthy returns the status after coset admin wait-healthy.
func (c commandLine) waitUntilHealthy(ctx context.Context) (report health.Report, err error) {
	if _, err := c.runCommand(ctx, nil, "admin", "wait-healthy", "--timeout", "2m"); err != nil {
		return report, err
	}
	output, err := c.runCommand(ctx, nil, "status", "--json")
	if err != nil {
		return report, err
	}
	return report, json.Unmarshal(output, &report)
}
