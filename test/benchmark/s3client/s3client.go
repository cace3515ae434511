// Package s3client connects the benchmarks to an S3 endpoint.
package s3client

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"strconv"
	"sync/atomic"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/encrypt"
	"golang.org/x/sync/errgroup"

	"github.com/tinmoor/coset/internal/devcluster"
)

const minimumPartSize = 5 << 20

// Service is a running S3 endpoint with the bucket devcluster.Bucket.
type Service struct {
	Addresses            []string
	AccessKey, SecretKey string
	TLSConfig            *tls.Config        // nil for plain HTTP
	Encryption           encrypt.ServerSide // may be nil
	ProcessIDs           []int
	// Dial, if set, opens the connections.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
}

// Store is a bench.Store that sends its requests to the service's addresses in turn.
type Store struct {
	service      *Service
	clients      []*minio.Client
	requestCount atomic.Uint64
	// PartCount is the number of parallel requests of Put and Download.
	PartCount int64
	// PartSize is the length of each. Zero divides an object into PartCount parts.
	PartSize int64
	// OpenEndedShare is the fraction of GetRange calls that name no end and abandon the rest of the reply, as htslib does.
	OpenEndedShare float64
}

// NewStore returns a client with connections of its own.
func (s *Service) NewStore(partCount int) (*Store, error) {
	store := &Store{service: s, PartCount: int64(partCount)}
	transport := &http.Transport{
		DialContext: s.Dial, TLSClientConfig: s.TLSConfig, MaxIdleConnsPerHost: 1024, WriteBufferSize: 64 << 10, ReadBufferSize: 64 << 10,
	}
	for _, address := range s.Addresses {
		client, err := minio.New(address, &minio.Options{
			Creds: credentials.NewStaticV4(s.AccessKey, s.SecretKey, ""), Secure: s.TLSConfig != nil, Transport: transport, Region: "us-east-1",
		})
		if err != nil {
			return nil, err
		}
		store.clients = append(store.clients, client)
	}
	return store, nil
}

// SelectClient returns the client of the next address.
func (s *Store) SelectClient() minio.Core {
	return minio.Core{Client: s.clients[s.requestCount.Add(1)%uint64(len(s.clients))]}
}

func (s *Store) getPartSize(objectSize int64) int64 {
	return cmp.Or(s.PartSize, max((objectSize+s.PartCount-1)/s.PartCount, minimumPartSize))
}

// forEachPart calls transfer in parallel for the parts of size bytes.
func (s *Store) forEachPart(size int64, transfer func(index int, offset, length int64) error) error {
	var group errgroup.Group
	group.SetLimit(int(s.PartCount))
	partSize := s.getPartSize(size)
	for offset := int64(0); offset < size; offset += partSize {
		group.Go(func() error { return transfer(int(offset/partSize), offset, min(partSize, size-offset)) })
	}
	return group.Wait()
}

// Put implements bench.Store. It computes no payload hash, which is the fastest setting.
func (s *Store) Put(ctx context.Context, key string, data *io.SectionReader) error {
	options := minio.PutObjectOptions{ServerSideEncryption: s.service.Encryption, DisableContentSha256: true}
	if s.PartCount == 1 {
		_, err := s.SelectClient().PutObject(ctx, devcluster.Bucket, key, data, data.Size(), "", "", options)
		return err
	}
	uploadID, err := s.SelectClient().NewMultipartUpload(ctx, devcluster.Bucket, key, options)
	if err != nil {
		return err
	}
	parts := make([]minio.CompletePart, (data.Size()-1)/s.getPartSize(data.Size())+1)
	if err := s.forEachPart(data.Size(), func(index int, offset, length int64) error {
		part, err := s.SelectClient().PutObjectPart(ctx, devcluster.Bucket, key, uploadID, index+1,
			io.NewSectionReader(data, offset, length), length, minio.PutObjectPartOptions{DisableContentSha256: true})
		parts[index] = minio.CompletePart{PartNumber: index + 1, ETag: part.ETag}
		return err
	}); err != nil {
		return err
	}
	_, err = s.SelectClient().CompleteMultipartUpload(ctx, devcluster.Bucket, key, uploadID, parts, minio.PutObjectOptions{})
	return err
}

// Get implements bench.Store with one request.
func (s *Store) Get(ctx context.Context, key string) (io.ReadCloser, error) {
	body, _, _, err := s.SelectClient().GetObject(ctx, devcluster.Bucket, key, minio.GetObjectOptions{})
	return body, err
}

// GetRange implements bench.Store.
func (s *Store) GetRange(ctx context.Context, key string, offset, length int64) (io.ReadCloser, error) {
	var options minio.GetObjectOptions
	last := strconv.FormatInt(offset+length-1, 10)
	if rand.Float64() < s.OpenEndedShare {
		last = ""
	}
	options.Set("Range", fmt.Sprintf("bytes=%d-%s", offset, last))
	body, _, _, err := s.SelectClient().GetObject(ctx, devcluster.Bucket, key, options)
	if err != nil || last != "" {
		return body, err
	}
	return struct {
		io.Reader
		io.Closer
	}{io.LimitReader(body, length), body}, nil
}

// Download writes an object of a known size to output, with parallel range requests.
func (s *Store) Download(ctx context.Context, key string, size int64, output io.WriterAt) error {
	return s.forEachPart(size, func(_ int, offset, length int64) error {
		body, err := s.GetRange(ctx, key, offset, length)
		if err != nil {
			return err
		}
		return CopyAndClose(io.NewOffsetWriter(output, offset), body)
	})
}

// CopyAndClose copies input to output and closes input.
func CopyAndClose(output io.Writer, input io.ReadCloser) error {
	defer input.Close()
	_, err := io.CopyBuffer(output, input, make([]byte, 256<<10))
	return err
}
