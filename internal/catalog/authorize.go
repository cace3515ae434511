package catalog

import (
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
)

// RequireGrant returns errcode.ErrPermission unless isGranted, which says whether peer has the named
// grant on bucket.
func RequireGrant(isGranted bool, peer *identity.Peer, grant, bucket string) error {
	if isGranted {
		return nil
	}
	return errcode.New(errcode.Permission, "%s has no %s grant on bucket %.80q; ask the cluster's operator for one", peer.GetSubject(), grant, bucket)
}

// RequireAdministrator returns errcode.ErrPermission unless peer may administer the cluster.
func RequireAdministrator(peer *identity.Peer) error {
	return RequireGrant(peer.IsAdministrator(), peer, "admin", identity.AllBuckets)
}

func requireWriter(peer *identity.Peer, bucket string) error {
	return RequireGrant(peer.CanWrite(bucket), peer, "write", bucket)
}

func requireBucketAdministrator(peer *identity.Peer, bucket string) error {
	return RequireGrant(peer.CanAdminister(bucket), peer, "admin", bucket)
}

// Authorize returns errcode.ErrPermission unless peer may request the mutation, which must have
// passed Validate. The state machine also checks a server's role, which depends on the map.
func (m *Mutation) Authorize(peer *identity.Peer) error {
	if written := m.GetWrittenSegment(); written != nil {
		descriptor := &written.Record.Descriptor
		if descriptor.Writer != peer.Name {
			return errcode.New(errcode.Permission, "%s cannot register a segment of the writer %.80q", peer.GetSubject(), descriptor.Writer)
		}
		return requireWriter(peer, descriptor.Bucket)
	}
	switch {
	case m.Delete != nil:
		return requireWriter(peer, m.Delete.Bucket)
	case m.AbortUpload != nil:
		return requireWriter(peer, m.AbortUpload.Bucket)
	case m.CreateBucket != nil:
		return requireBucketAdministrator(peer, m.CreateBucket.Name)
	case m.DeleteBucket != nil:
		return requireBucketAdministrator(peer, m.DeleteBucket.Name)
	case m.ExtendRetention != nil:
		bucket := m.ExtendRetention.Head.Descriptor.Bucket
		return RequireGrant(peer.CanRead(bucket), peer, "read", bucket)
	case m.Move != nil, m.RecordReads != nil:
		if !peer.IsServer() {
			return errcode.New(errcode.Permission, "%s is not a server", peer.GetSubject())
		}
		return nil
	default:
		return RequireAdministrator(peer)
	}
}
