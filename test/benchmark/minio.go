//go:build linux

package main

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/encrypt"

	"github.com/tinmoor/coset/internal/devcluster"
	"github.com/tinmoor/coset/internal/wait"
	"github.com/tinmoor/coset/test/benchmark/s3client"
)

const (
	minioProcessCount = 16
	minioStartTimeout = 2 * time.Minute
)

// startMinIO starts 16 processes with 9 data and 7 parity shards. It returns nil if there is no MinIO binary.
func (e *environment) startMinIO(ctx context.Context) (*s3client.Service, error) {
	if e.minioExecutable == "" {
		return nil, nil
	}
	basePort, err := e.reservePorts(minioProcessCount)
	if err != nil {
		return nil, err
	}
	directory, err := filepath.Abs(filepath.Join(e.directory, "minio"))
	if err != nil {
		return nil, err
	}
	service := &s3client.Service{AccessKey: "benchmark", SecretKey: rand.Text(), Encryption: encrypt.NewSSE()}
	if service.TLSConfig, err = writeLoopbackCertificate(directory); err != nil {
		return nil, err
	}
	var drives []string
	for index := range minioProcessCount {
		service.Addresses = append(service.Addresses, fmt.Sprintf("127.0.0.1:%d", basePort+index))
		drives = append(drives, fmt.Sprintf("https://%s%s/drive%d", service.Addresses[index], directory, index))
	}
	masterKey := base64.StdEncoding.EncodeToString([]byte(rand.Text() + rand.Text())[:32])
	for _, address := range service.Addresses {
		command := exec.Command(e.minioExecutable, append([]string{"server", "--quiet", "--certs-dir", directory, "--address", address}, drives...)...)
		command.Env = append(strings.Fields(`MINIO_CI_CD=on MINIO_UPDATE=off MINIO_BROWSER=off MINIO_CALLHOME_ENABLE=off
			MINIO_STORAGE_CLASS_STANDARD=EC:7 AWS_EC2_METADATA_DISABLED=true`),
			"HOME="+directory, "_MINIO_SERVER_LOCAL="+address, "MINIO_KMS_SECRET_KEY=benchmark:"+masterKey,
			"MINIO_ROOT_USER="+service.AccessKey, "MINIO_ROOT_PASSWORD="+service.SecretKey)
		if err := e.startProcess(command); err != nil {
			return nil, err
		}
		service.ProcessIDs = append(service.ProcessIDs, command.Process.Pid)
	}
	if err := waitForMinIO(ctx, service); err != nil {
		return nil, err
	}
	store, err := service.NewStore(1)
	if err != nil {
		return nil, err
	}
	return service, store.SelectClient().MakeBucket(ctx, devcluster.Bucket, minio.MakeBucketOptions{})
}

func waitForMinIO(ctx context.Context, service *s3client.Service) error {
	ctx, cancel := context.WithTimeout(ctx, minioStartTimeout)
	defer cancel()
	client := http.Client{Transport: &http.Transport{TLSClientConfig: service.TLSConfig, DisableKeepAlives: true}, Timeout: 5 * time.Second}
	for _, address := range service.Addresses {
		for {
			response, err := client.Get("https://" + address + "/minio/health/cluster")
			if err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK {
				break
			}
			if wait.Sleep(ctx, 200*time.Millisecond) != nil {
				return fmt.Errorf("MinIO at %s is not ready: %w", address, errors.Join(err, ctx.Err()))
			}
		}
	}
	return nil
}

// writeLoopbackCertificate writes a self-signed certificate in the layout of MinIO's --certs-dir,
// and returns the client settings that trust it.
func writeLoopbackCertificate(directory string) (*tls.Config, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	template := &x509.Certificate{
		NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().Add(24 * time.Hour),
		IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}, IsCA: true, BasicConstraintsValid: true,
	}
	certificate, certificateErr := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	encodedKey, keyErr := x509.MarshalPKCS8PrivateKey(key)
	certificatePEM := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(certificatePEM)
	return &tls.Config{RootCAs: roots}, errors.Join(certificateErr, keyErr,
		os.MkdirAll(filepath.Join(directory, "CAs"), 0o700),
		os.WriteFile(filepath.Join(directory, "CAs", "root.crt"), certificatePEM, 0o600),
		os.WriteFile(filepath.Join(directory, "public.crt"), certificatePEM, 0o600),
		os.WriteFile(filepath.Join(directory, "private.key"), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey}), 0o600))
}
