package catalog

import (
	"cmp"

	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/topology"
)

// MaxAbandonCount is the largest number of segments in an AbandonRequest.
const MaxAbandonCount = 256

// AbandonRequest excludes the registration of segments, which makes their shares dead. It has no effect on a segment
// that is registered already, or whose upload epoch is not open. A later registration fails with errcode.ErrStale.
type AbandonRequest struct {
	Descriptors []segment.Descriptor
	// Placement, if not 0, is the placement whose groups get the statements in their dead logs.
	Placement topology.PlacementID
}

func (r *AbandonRequest) validate() error {
	for _, descriptor := range r.Descriptors {
		if err := cmp.Or(ValidateBucketName(descriptor.Bucket), identity.ValidateClientName(descriptor.Writer)); err != nil {
			return err
		}
	}
	return checkRange("segment count", len(r.Descriptors), 1, MaxAbandonCount)
}

// authorize accepts any server: it can only make an unfinished write start again, and a server can deny service anyway.
func (r *AbandonRequest) authorize(peer *identity.Peer) error {
	if peer.IsServer() {
		return nil
	}
	for _, descriptor := range r.Descriptors {
		if descriptor.Writer != peer.Name {
			return errcode.New(errcode.Permission, "%s cannot abandon a segment of the writer %.80q", peer.GetSubject(), descriptor.Writer)
		}
		if err := requireWriter(peer, descriptor.Bucket); err != nil {
			return err
		}
	}
	return nil
}
