//go:build linux

package main

import (
	"bytes"
	"context"
	"crypto/md5"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/tinmoor/coset/internal/devcluster"
	"github.com/tinmoor/coset/internal/gateway/gatewaytest"
)

// s3Tool is an S3 program with its default settings. Its arguments end with a source and a destination.
type s3Tool struct {
	name, arguments string
	// remotePrefix precedes the bucket.
	remotePrefix string
}

var s3Tools = []s3Tool{
	{"aws", "--endpoint-url URL s3 cp --quiet", "s3://"},
	{"s5cmd", "--endpoint-url URL --no-verify-ssl cp", "s3://"},
	{"rclone", "copyto --no-check-dest --s3-no-check-bucket --s3-provider Other --s3-env-auth --s3-endpoint URL", ":s3:"},
}

// toolTarget is a service that an s3Tool uses.
type toolTarget struct {
	contender
	url, accessKey, secretKey string
	// uploadArguments follow those of the tool.
	uploadArguments string
}

func (e *environment) newToolEnvironment(accessKey, secretKey string) []string {
	return []string{
		"PATH=" + os.Getenv("PATH"), "HOME=" + e.fileDirectory, "AWS_EC2_METADATA_DISABLED=true", "AWS_REGION=us-east-1",
		"AWS_ACCESS_KEY_ID=" + accessKey, "AWS_SECRET_ACCESS_KEY=" + secretKey,
	}
}

func (e *environment) runTool(ctx context.Context, tool s3Tool, target toolTarget, extraArguments string, paths ...string) error {
	arguments := strings.Fields(strings.ReplaceAll(tool.arguments, "URL", target.url) + " " + extraArguments)
	command := exec.CommandContext(ctx, tool.name, append(arguments, paths...)...)
	command.Env = e.newToolEnvironment(target.accessKey, target.secretKey)
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%s %v: %w: %s", tool.name, arguments, err, output)
	}
	return nil
}

// newNullHandler returns an S3 service that discards every upload, and serves data under every key.
func newNullHandler(data []byte) http.Handler {
	digest, modifiedAt := md5.Sum(data), time.Now()
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		_, _ = io.CopyBuffer(struct{ io.Writer }{io.Discard}, request.Body, make([]byte, 256<<10))
		response.Header().Set("ETag", `"null-1"`)
		switch request.Method {
		case http.MethodPut:
		case http.MethodPost:
			_, _ = io.WriteString(response, `<Result><UploadId>null</UploadId><ETag>"null-1"</ETag></Result>`)
		default:
			response.Header().Set("Content-Type", "application/octet-stream")
			response.Header().Set("X-Amz-Meta-Md5chksum", base64.StdEncoding.EncodeToString(digest[:]))
			http.ServeContent(response, request, "", modifiedAt, bytes.NewReader(data))
		}
	})
}

// measureTools moves one file with each installed s3Tool, through a gateway without TLS and to a null server. It also
// compares Coset's CLI with s5cmd and MinIO.
func measureTools(ctx context.Context, e *environment) error {
	cluster, service, err := e.startBoth(ctx)
	if err != nil {
		return err
	}
	gateway, err := gatewaytest.StartProcess(cluster.GetExecutable(), cluster.GetClientConfigPath(), os.Stderr, "--no-cache")
	if err != nil {
		return err
	}
	defer gateway.Kill()
	_, content := e.newContent(e.toolFileSize)
	data := make([]byte, content.Size)
	_, _ = content.ReadAt(data, 0)
	nullServer := httptest.NewServer(newNullHandler(data))
	defer nullServer.Close()
	inputPath, outputPath := filepath.Join(e.fileDirectory, "input"), filepath.Join(e.fileDirectory, "output")
	if err := os.WriteFile(inputPath, data, 0o600); err != nil {
		return err
	}
	// copyFile copies between a path and a key with its bucket.
	measureCopies := func(row string, system contender, copyFile func(source, destination string) error) error {
		key, _ := e.newContent(0)
		name, remotePath := fmt.Sprintf("%d MB, %s", content.Size/1e6, row), devcluster.Bucket+"/"+key
		return errors.Join(e.measureTransfer(name+", write", system, content.Size, func() error { return copyFile(inputPath, remotePath) }),
			e.measureTransfer(name+", read", system, content.Size, func() error { return copyFile(remotePath, outputPath) }),
			checkAndRemoveFile(outputPath, content))
	}
	measureTool := func(row string, tool s3Tool, target toolTarget) error {
		if _, err := exec.LookPath(tool.name); err != nil {
			log.Printf("skipping %s: %v", row, err)
			return nil
		}
		return measureCopies(row, target.contender, func(source, destination string) error {
			if source == inputPath {
				return e.runTool(ctx, tool, target, target.uploadArguments, source, tool.remotePrefix+destination)
			}
			return e.runTool(ctx, tool, target, "", tool.remotePrefix+source, destination)
		})
	}
	throughGateway := toolTarget{
		contender: contender{name: gatewayName, processIDs: append(cluster.listProcessIDs(), gateway.PID)},
		url:       gateway.URL, accessKey: gateway.Credentials.AccessKey, secretKey: gateway.Credentials.SecretKey,
	}
	withoutStorage := toolTarget{contender: contender{name: "null server"}, url: nullServer.URL, accessKey: "unused", secretKey: "unused"}
	for count := 0; count < e.repeatCount && err == nil; count++ {
		for _, tool := range s3Tools {
			err = errors.Join(err, measureTool(tool.name, tool, throughGateway), measureTool(tool.name, tool, withoutStorage))
		}
		err = errors.Join(err, measureCopies("CLI", contender{name: "Coset", processIDs: cluster.listProcessIDs()}, func(source, destination string) error {
			if source == inputPath {
				return cluster.runCommand(ctx, "put", source, destination)
			}
			return cluster.runCommand(ctx, "get", source, destination)
		}))
		if service != nil {
			err = errors.Join(err, measureTool("CLI", s3Tools[1], toolTarget{
				contender: contender{name: "MinIO with s5cmd", processIDs: service.ProcessIDs},
				url:       "https://" + service.Addresses[0], accessKey: service.AccessKey, secretKey: service.SecretKey, uploadArguments: "--sse AES256",
			}))
		}
	}
	return err
}
