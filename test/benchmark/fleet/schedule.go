package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/tinmoor/coset/internal/devcluster"
	"github.com/tinmoor/coset/internal/wait"
)

// The hosts have no connection but the cluster. Clients store in it when they were ready and what they measured.

const (
	pollInterval = time.Second
	// warmUpDuration lets the servers finish the initial writes' background work before the healthy period.
	warmUpDuration = 8 * time.Second
)

func (o *options) getClientConfigPath() string {
	return filepath.Join(o.dataDirectory, "admin", "client.toml")
}

func (o *options) copyClientConfig() error {
	return os.CopyFS(filepath.Dir(o.getClientConfigPath()), os.DirFS(filepath.Join(o.clusterDirectory, "clients", "admin")))
}

func (o *options) runCoset(ctx context.Context, input []byte, arguments ...string) ([]byte, error) {
	var stderr bytes.Buffer
	command := exec.CommandContext(ctx, o.executable, append([]string{"--timeout", o.timeout.String()}, arguments...)...)
	command.Env = append(os.Environ(), "COSET_CONFIG="+o.getClientConfigPath())
	command.Stdin, command.Stderr = bytes.NewReader(input), &stderr
	output, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("coset %v: %w: %s", arguments, err, &stderr)
	}
	return output, nil
}

func (o *options) storeRecord(ctx context.Context, name string, zone int, record any) error {
	text, err := json.Marshal(record)
	if err == nil {
		_, err = o.runCoset(ctx, text, "put", "-", fmt.Sprintf("%s/%s/%d", devcluster.Bucket, name, zone))
	}
	return err
}

// waitForRecord decodes the record of zone into result as soon as it is stored.
func (o *options) waitForRecord(ctx context.Context, name string, zone int, result any) error {
	ctx, cancel := context.WithTimeout(ctx, o.timeout)
	defer cancel()
	for {
		text, err := o.runCoset(ctx, nil, "get", fmt.Sprintf("%s/%s/%d", devcluster.Bucket, name, zone), "-")
		if err == nil {
			return json.Unmarshal(text, result)
		}
		if wait.Sleep(ctx, pollInterval) != nil {
			return err
		}
	}
}

// waitForLossTime returns the same time on every host.
func (o *options) waitForLossTime(ctx context.Context, hosts *hostList) (time.Time, error) {
	var latest time.Time
	for zone := range hosts.clients {
		var readyTime time.Time
		if err := o.waitForRecord(ctx, "ready", zone, &readyTime); err != nil {
			return latest, err
		}
		if readyTime.After(latest) {
			latest = readyTime
		}
	}
	return latest.Add(warmUpDuration + o.healthyDuration), nil
}
