//go:build linux

package main

import (
	"cmp"
	"context"
	"crypto/tls"
	"io"
	"net/http"
	"sync/atomic"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/encrypt"
	"golang.org/x/sync/errgroup"

	"github.com/tinmoor/coset/internal/devcluster"
)

const minimumPartSize = 5 << 20

// s3Service is a running S3 endpoint with the bucket devcluster.Bucket.
type s3Service struct {
	addresses            []string
	accessKey, secretKey string
	tlsConfig            *tls.Config        // nil for plain HTTP
	encryption           encrypt.ServerSide // may be nil
	processIDs           []int
}

// s3Store is a bench.Store that sends its requests to the service's addresses in turn.
type s3Store struct {
	service      *s3Service
	clients      []*minio.Client
	requestCount atomic.Uint64
	// partCount is the number of parallel requests of Put and download.
	partCount int64
	// partSize is the length of each. Zero divides an object into partCount parts.
	partSize int64
}

func (s *s3Service) newStore(partCount int) (*s3Store, error) {
	store := &s3Store{service: s, partCount: int64(partCount)}
	transport := &http.Transport{TLSClientConfig: s.tlsConfig, MaxIdleConnsPerHost: 1024, WriteBufferSize: 64 << 10, ReadBufferSize: 64 << 10}
	for _, address := range s.addresses {
		client, err := minio.New(address, &minio.Options{
			Creds: credentials.NewStaticV4(s.accessKey, s.secretKey, ""), Secure: s.tlsConfig != nil, Transport: transport, Region: "us-east-1",
		})
		if err != nil {
			return nil, err
		}
		store.clients = append(store.clients, client)
	}
	return store, nil
}

func (s *s3Store) selectClient() minio.Core {
	return minio.Core{Client: s.clients[s.requestCount.Add(1)%uint64(len(s.clients))]}
}

func (s *s3Store) getPartSize(objectSize int64) int64 {
	return cmp.Or(s.partSize, max((objectSize+s.partCount-1)/s.partCount, minimumPartSize))
}

// forEachPart calls transfer in parallel for the parts of size bytes.
func (s *s3Store) forEachPart(size int64, transfer func(index int, offset, length int64) error) error {
	var group errgroup.Group
	group.SetLimit(int(s.partCount))
	partSize := s.getPartSize(size)
	for offset := int64(0); offset < size; offset += partSize {
		group.Go(func() error { return transfer(int(offset/partSize), offset, min(partSize, size-offset)) })
	}
	return group.Wait()
}

// Put implements bench.Store. It computes no payload hash, which is the fastest setting.
func (s *s3Store) Put(ctx context.Context, key string, data *io.SectionReader) error {
	options := minio.PutObjectOptions{ServerSideEncryption: s.service.encryption, DisableContentSha256: true}
	if s.partCount == 1 {
		_, err := s.selectClient().PutObject(ctx, devcluster.Bucket, key, data, data.Size(), "", "", options)
		return err
	}
	uploadID, err := s.selectClient().NewMultipartUpload(ctx, devcluster.Bucket, key, options)
	if err != nil {
		return err
	}
	parts := make([]minio.CompletePart, (data.Size()-1)/s.getPartSize(data.Size())+1)
	if err := s.forEachPart(data.Size(), func(index int, offset, length int64) error {
		part, err := s.selectClient().PutObjectPart(ctx, devcluster.Bucket, key, uploadID, index+1,
			io.NewSectionReader(data, offset, length), length, minio.PutObjectPartOptions{DisableContentSha256: true})
		parts[index] = minio.CompletePart{PartNumber: index + 1, ETag: part.ETag}
		return err
	}); err != nil {
		return err
	}
	_, err = s.selectClient().CompleteMultipartUpload(ctx, devcluster.Bucket, key, uploadID, parts, minio.PutObjectOptions{})
	return err
}

// Get implements bench.Store with one request.
func (s *s3Store) Get(ctx context.Context, key string) (io.ReadCloser, error) {
	body, _, _, err := s.selectClient().GetObject(ctx, devcluster.Bucket, key, minio.GetObjectOptions{})
	return body, err
}

// download writes an object of a known size to output, with parallel range requests.
func (s *s3Store) download(ctx context.Context, key string, size int64, output io.WriterAt) error {
	return s.forEachPart(size, func(_ int, offset, length int64) error {
		var options minio.GetObjectOptions
		if err := options.SetRange(offset, offset+length-1); err != nil {
			return err
		}
		body, _, _, err := s.selectClient().GetObject(ctx, devcluster.Bucket, key, options)
		if err != nil {
			return err
		}
		return copyAndClose(io.NewOffsetWriter(output, offset), body)
	})
}

func copyAndClose(output io.Writer, input io.ReadCloser) error {
	defer input.Close()
	_, err := io.CopyBuffer(output, input, make([]byte, 256<<10))
	return err
}
