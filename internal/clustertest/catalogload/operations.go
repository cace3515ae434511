package catalogload

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/client/session"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/coding/segment"
)

// ErrWrongVersion means that a lookup has returned a version that CommitKey did not store under its key.
var ErrWrongVersion = errors.New("the lookup returned the version of another key")

// Operation is LookUpKey or CommitKey.
type Operation = func(ctx context.Context, lab *session.Session, index int) error

// WithAdmission returns an Operation that fails instead of waiting for saturated voters.
func WithAdmission(operation Operation) Operation {
	return func(ctx context.Context, lab *session.Session, index int) error {
		admitted, err := lab.Catalog.Admit(ctx)
		if err != nil {
			return err
		}
		return operation(admitted, lab, index)
	}
}

func formatKey(index int) string { return fmt.Sprintf("cohort/sample-%06d.vcf", index) }

// LookUpKey looks up the key that CommitKey has stored for index.
func LookUpKey(ctx context.Context, lab *session.Session, index int) error {
	lab.Catalog.PrefetchMap()
	version, err := lab.Catalog.Lookup(ctx, clustertest.Bucket, formatKey(index))
	if err == nil && version.Size != int64(index+1) {
		return fmt.Errorf("%w: key %s has %d bytes", ErrWrongVersion, formatKey(index), version.Size)
	}
	return err
}

// CommitKey commits a segment of index+1 bytes that no server stores.
func CommitKey(ctx context.Context, lab *session.Session, index int) error {
	lab.Catalog.PrepareMutation()
	clusterMap, err := lab.Catalog.GetMap(ctx)
	if err != nil {
		return err
	}
	config, placement := lab.Credentials.GetConfig(), &clusterMap.Placements[0]
	descriptor := segment.Descriptor{Writer: lab.Credentials.GetSelf().Name, Bucket: clustertest.Bucket, Dimension: config.Dimension, UploadEpoch: clusterMap.UploadEpoch}
	_, _ = rand.Read(descriptor.Nonce[:]) // Read never returns an error.
	head := catalog.WrittenSegment{Record: catalog.SegmentRecord{Descriptor: descriptor, Placement: placement.ID, DataLength: int64(index + 1), TrailerLength: 128}}
	for _, server := range placement.ListServers(config) {
		head.Acknowledgements = append(head.Acknowledgements, clusterMap.GetServer(server).Disk)
	}
	_, err = lab.Catalog.Commit(ctx, catalog.CommitRequest{Key: formatKey(index), Head: head})
	return err
}
