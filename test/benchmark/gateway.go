//go:build linux

package main

import (
	"context"
	"crypto/md5"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"hash"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"github.com/tinmoor/coset/internal/bench"
	"github.com/tinmoor/coset/internal/devcluster"
	"github.com/tinmoor/coset/internal/gateway/gatewaytest"
	"github.com/tinmoor/coset/test/benchmark/s3client"
)

const gatewayName = "Coset gateway"

// s3Gateway is a running `coset gateway` without caches, so that every read reaches the servers. Like MinIO, it serves TLS.
type s3Gateway struct {
	*gatewaytest.Process
	service    *s3client.Service
	metricsURL string
}

func (c *cosetCluster) startGateway() (*s3Gateway, error) {
	metricsPort, err := c.environment.reservePorts(1)
	if err != nil {
		return nil, err
	}
	metricsAddress := fmt.Sprintf("127.0.0.1:%d", metricsPort)
	directory := filepath.Join(c.environment.directory, "gateway")
	tlsConfig, err := writeLoopbackCertificate(directory)
	if err != nil {
		return nil, err
	}
	process, err := gatewaytest.StartProcess(c.GetExecutable(), c.GetClientConfigPath(), os.Stderr, "--no-cache", "--metrics-listen", metricsAddress,
		"--tls-certificate", filepath.Join(directory, "public.crt"), "--tls-key", filepath.Join(directory, "private.key"))
	if err != nil {
		return nil, err
	}
	process.HTTPClient.Transport.(*http.Transport).TLSClientConfig = tlsConfig
	c.environment.addCleanup(func() error { process.Kill(); return nil })
	return &s3Gateway{process, &s3client.Service{
		Addresses: []string{strings.TrimPrefix(process.URL, "https://")}, TLSConfig: tlsConfig,
		AccessKey: process.Credentials.AccessKey, SecretKey: process.Credentials.SecretKey,
		ProcessIDs: append(c.listProcessIDs(), process.PID),
	}, "http://" + metricsAddress + "/metrics"}, nil
}

// startCosetWithGateway returns a new cluster, its gateway and a contender with one client of that gateway.
func (e *environment) startCosetWithGateway(ctx context.Context) (*cosetCluster, *s3Gateway, contender, error) {
	cluster, err := e.startCoset(ctx)
	if err != nil {
		return nil, nil, contender{}, err
	}
	gateway, err := cluster.startGateway()
	if err != nil {
		return nil, nil, contender{}, err
	}
	contenders, err := listS3Contenders(gatewayName, gateway.service, 1, 1)
	if err != nil {
		return nil, nil, contender{}, err
	}
	return cluster, gateway, contenders[0], nil
}

// startGatewayAndMinIO returns a new gateway, and contenders for it and for MinIO.
func (e *environment) startGatewayAndMinIO(ctx context.Context) (*s3Gateway, []contender, error) {
	_, gateway, system, err := e.startCosetWithGateway(ctx)
	if err != nil {
		return nil, nil, err
	}
	service, err := e.startMinIO(ctx)
	if err != nil {
		return nil, nil, err
	}
	others, err := listS3Contenders("MinIO", service, 1, 1)
	return gateway, append([]contender{system}, others...), err
}

// readTransferMetrics returns the share bytes that the gateway has fetched, and the bytes that its transfers hold.
func (g *s3Gateway) readTransferMetrics() (fetchedBytes, bufferedBytes float64, err error) {
	response, err := g.HTTPClient.Get(g.metricsURL)
	if err != nil {
		return 0, 0, err
	}
	defer response.Body.Close()
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(response.Body)
	if err != nil {
		return 0, 0, err
	}
	return families["coset_gateway_fetched_bytes_total"].Metric[0].GetCounter().GetValue(),
		families["coset_gateway_buffered_bytes"].Metric[0].GetGauge().GetValue(), nil
}

func measureGatewayStream(ctx context.Context, e *environment) error {
	_, contenders, err := e.startGatewayAndMinIO(ctx)
	if err != nil {
		return err
	}
	return e.compareTransfers(ctx, "1 GB stream", contenders, 1, gigabyte)
}

// measureGatewayParts uses the default part sizes and concurrency of the AWS CLI and of rclone's uploads.
func measureGatewayParts(ctx context.Context, e *environment) error {
	_, contenders, err := e.startGatewayAndMinIO(ctx)
	for _, shape := range []struct{ partMebibytes, partCount int64 }{{8, 10}, {5, 4}} {
		if err != nil {
			break
		}
		for _, system := range contenders {
			store := system.stores[0].(*s3client.Store)
			store.PartSize, store.PartCount = shape.partMebibytes<<20, shape.partCount
		}
		err = e.compareTransfers(ctx, fmt.Sprintf("1 GB in parts of %d MiB, %d at a time", shape.partMebibytes, shape.partCount), contenders, 1, gigabyte)
	}
	return err
}

func measureGatewaySmallFiles(ctx context.Context, e *environment) error {
	_, contenders, err := e.startGatewayAndMinIO(ctx)
	if err != nil {
		return err
	}
	if err := e.compareSmallFiles(ctx, "4 KB", contenders, 4000, 1, smallConcurrency); err != nil {
		return err
	}
	return e.compareSmallFiles(ctx, "64 KB", contenders, 64_000, smallConcurrency)
}

// measureGatewayOverhead compares the gateway with the library, and with the speed of each checksum that a client may ask for.
func measureGatewayOverhead(ctx context.Context, e *environment) error {
	cluster, gateway, system, err := e.startCosetWithGateway(ctx)
	if err != nil {
		return err
	}
	library, err := listContenders(ctx, cluster, nil, 1)
	if err != nil {
		return err
	}
	err = errors.Join(e.compareTransfers(ctx, "1 GB stream", append([]contender{system}, library...), 1, gigabyte),
		e.measureStreamLimit(ctx, "1 GB stream without storage"))
	for count := 0; count < e.repeatCount && err == nil; count++ {
		err = errors.Join(
			e.measureChecksumWrite(ctx, gateway, system, "x-amz-content-sha256", sha256.New(), hex.EncodeToString),
			e.measureChecksumWrite(ctx, gateway, system, "Content-MD5", md5.New(), base64.StdEncoding.EncodeToString))
	}
	return err
}

func (e *environment) measureChecksumWrite(ctx context.Context, gateway *s3Gateway, system contender,
	headerName string, digest hash.Hash, encode func([]byte) string,
) error {
	name := "1 GB stream with " + headerName + ", write"
	_, content := e.newContent(gigabyte)
	data := make([]byte, content.Size)
	_, _ = content.ReadAt(data, 0)
	startTime := time.Now()
	digest.Write(data)
	hashSeconds := time.Since(startTime).Seconds()
	err := e.measureTransfer(name, system, content.Size, func() error {
		_, err := gateway.callBucket(ctx, http.MethodPut, "checksummed", data, headerName, encode(digest.Sum(nil)))
		return err
	})
	e.record(name, megabytesPerSecond, "the checksum alone", float64(content.Size)/1e6/hashSeconds)
	return err
}

// callBucket sends a request for target, relative to devcluster.Bucket, that must get the status 200.
func (g *s3Gateway) callBucket(ctx context.Context, method, target string, body []byte, headers ...string) (gatewaytest.Response, error) {
	response, err := g.Call(ctx, method, "/"+devcluster.Bucket+"/"+target, body, headers...)
	if err == nil && response.Status != http.StatusOK {
		err = fmt.Errorf("%s %s: status %d: %.300s", method, target, response.Status, response.Body)
	}
	return response, err
}

// readAndCheck reads length bytes from body and verifies that they are content at offset.
func readAndCheck(body io.Reader, content bench.Content, offset, length int64) error {
	data := make([]byte, length)
	if _, err := io.ReadFull(body, data); err != nil {
		return err
	}
	return content.CheckRange(data, offset)
}
