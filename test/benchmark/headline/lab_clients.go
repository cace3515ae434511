package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"os"
	"os/exec"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/devcluster"
	"github.com/tinmoor/coset/internal/gateway/gatewaytest"
)

// labClient writes a lab's file under a key, and reads and compares it.
type labClient struct {
	put, verify func(ctx context.Context, key string) error
	close       func()
}

// comparingWriter consumes the expected bytes.
type comparingWriter struct{ expected []byte }

func (w *comparingWriter) Write(data []byte) (int, error) {
	rest, isEqual := bytes.CutPrefix(w.expected, data)
	if !isEqual {
		return 0, errors.New("the bytes read differ from those written")
	}
	w.expected = rest
	return len(data), nil
}

// compareOutput returns an error unless read writes exactly the lab's file.
func (l *lab) compareOutput(read func(io.Writer) error) error {
	output := &comparingWriter{l.data}
	if err := read(output); err != nil || len(output.expected) == 0 {
		return err
	}
	return fmt.Errorf("the read lacks its last %d bytes", len(output.expected))
}

// runCommand runs a program in the lab's namespace.
func (l *lab) runCommand(ctx context.Context, environment []string, output io.Writer, arguments ...string) error {
	var errorOutput bytes.Buffer
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	command.Env, command.Stdout, command.Stderr = append(os.Environ(), environment...), output, &errorOutput
	err := l.enterZone(l.site, command.Start)
	if err == nil {
		err = command.Wait()
	}
	if err != nil {
		return fmt.Errorf("%v: %w: %s", arguments, err, &errorOutput)
	}
	return nil
}

// newProgramClient runs the command lines that put and get return for a key. get must write to standard output.
func (l *lab) newProgramClient(environment []string, put, get func(path string) []string) labClient {
	return labClient{
		put: func(ctx context.Context, key string) error {
			return l.runCommand(ctx, environment, nil, put(devcluster.Bucket+"/"+key)...)
		},
		verify: func(ctx context.Context, key string) error {
			return l.compareOutput(func(output io.Writer) error {
				return l.runCommand(ctx, environment, output, get(devcluster.Bucket+"/"+key)...)
			})
		},
		close: func() {},
	}
}

func newCommandClient(l *lab) (labClient, error) {
	executable := l.cluster.GetExecutable()
	return l.newProgramClient([]string{"COSET_CONFIG=" + l.cluster.GetClientConfigPath()},
		func(path string) []string { return []string{executable, "put", l.getInputPath(), path} },
		func(path string) []string { return []string{executable, "get", path, "-"} }), nil
}

// newAWSClient runs the AWS CLI with its default settings against a gateway in the lab.
func newAWSClient(l *lab) (labClient, error) {
	var gateway *gatewaytest.Process
	if err := l.enterZone(l.site, func() (err error) {
		gateway, err = gatewaytest.StartProcess(l.cluster.GetExecutable(), l.cluster.GetClientConfigPath(), io.Discard, "--no-cache")
		return err
	}); err != nil {
		return labClient{}, err
	}
	copyFile := func(source, destination string) []string {
		return []string{"aws", "--endpoint-url", gateway.URL, "s3", "cp", "--only-show-errors", source, destination}
	}
	client := l.newProgramClient([]string{
		"AWS_ACCESS_KEY_ID=" + gateway.Credentials.AccessKey, "AWS_SECRET_ACCESS_KEY=" + gateway.Credentials.SecretKey,
		"AWS_DEFAULT_REGION=us-east-1", "AWS_EC2_METADATA_DISABLED=true", "AWS_CONFIG_FILE=" + os.DevNull,
	},
		func(path string) []string { return copyFile(l.getInputPath(), "s3://"+path) },
		func(path string) []string { return copyFile("s3://"+path, "-") })
	client.close = gateway.Kill
	return client, nil
}

func (l *lab) openLibraryClient() (*coset.Client, error) {
	return coset.Open(context.Background(), l.cluster.GetClientConfigPath(), coset.Options{
		DialContext: func(ctx context.Context, protocol, address string) (conn net.Conn, err error) {
			err = l.enterZone(l.site, func() (err error) {
				conn, err = new(net.Dialer).DialContext(ctx, protocol, address)
				return err
			})
			return conn, err
		},
	})
}

func newLibraryClient(l *lab) (labClient, error) {
	client, err := l.openLibraryClient()
	return labClient{
		put: func(ctx context.Context, key string) error {
			_, err := client.Put(ctx, devcluster.Bucket, key, bytes.NewReader(l.data), coset.PutOptions{})
			return err
		},
		verify: func(ctx context.Context, key string) error {
			reader, err := client.Get(ctx, devcluster.Bucket, key)
			if err != nil {
				return err
			}
			defer reader.Close()
			return l.compareOutput(func(output io.Writer) error { _, err := reader.WriteTo(output); return err })
		},
		close: func() {
			log.Printf("the library client's statistics: %+v", client.GetStatistics())
			_ = client.Close() // It never fails.
		},
	}, err
}
