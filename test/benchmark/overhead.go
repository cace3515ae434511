//go:build linux

package main

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tinmoor/coset/internal/bench"
	"github.com/tinmoor/coset/test/benchmark/s3client"
)

// measureContentCost records the CPU time that this program takes to generate and to verify contents on clientCount
// cores. The rows of the transfers from and to memory include it, for every system.
func (e *environment) measureContentCost(name string, clientCount int) error {
	const blockSize = 256 << 10
	content := bench.Content{Size: blockSize}
	expected, err := io.ReadAll(content.NewReader())
	if err != nil {
		return err
	}
	for _, step := range []struct {
		name string
		run  func(block []byte) error
	}{
		{"generation", func(block []byte) error { _, err := content.ReadAt(block, 0); return err }},
		{"verification", func(block []byte) error { return content.CheckRange(block, 0) }},
	} {
		_, cpuSeconds, err := measureUsage(nil, func() error {
			var group errgroup.Group
			for range clientCount {
				group.Go(func() (err error) {
					for block, size := bytes.Clone(expected), 0; size < gigabyte && err == nil; size += blockSize {
						err = step.run(block)
					}
					return err
				})
			}
			return group.Wait()
		})
		if err != nil {
			return err
		}
		e.record(name+", "+step.name+" alone", cpuSecondsPerGigabyte, "benchmark", cpuSeconds/float64(clientCount))
	}
	return nil
}

// measureStreamLimit records the rate of the S3 client's one connection to a server that does nothing else:
// it discards what is written, and serves one object from memory.
func (e *environment) measureStreamLimit(ctx context.Context, name string) error {
	files := e.newFileSet(1, gigabyte)
	data := make([]byte, files.size)
	_, _ = files.contents[0].ReadAt(data, 0)
	server := httptest.NewTLSServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPut {
			_, _ = io.CopyBuffer(struct{ io.Writer }{io.Discard}, request.Body, make([]byte, 1<<20))
			return
		}
		response.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
		response.Header().Set("Content-Length", strconv.Itoa(len(data)))
		_, _ = response.Write(data)
	}))
	defer server.Close()
	service := &s3client.Service{
		Addresses: []string{server.Listener.Addr().String()}, AccessKey: "unused", SecretKey: "unused",
		TLSConfig: server.Client().Transport.(*http.Transport).TLSClientConfig,
	}
	contenders, err := listS3Contenders("HTTP alone", service, 1, 1)
	for count := 0; count < e.repeatCount && err == nil; count++ {
		system := contenders[0]
		err = errors.Join(
			e.measureTransfer(name+", write", system, files.size, func() error { return files.write(ctx, system.stores) }),
			e.measureTransfer(name+", read", system, files.size, func() error { return files.read(ctx, system.stores) }))
	}
	return err
}
