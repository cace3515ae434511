package service

import (
	"cmp"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/topology"
)

func hasAnyGrant(peer *identity.Peer, bucket string) bool {
	return peer.CanRead(bucket) || peer.CanWrite(bucket)
}

func isBucketVisible(peer *identity.Peer, bucket string) bool {
	return hasAnyGrant(peer, bucket) || peer.CanOperate()
}

func requireAnyGrant(peer *identity.Peer, bucket string) error {
	return peer.RequireGrant(hasAnyGrant(peer, bucket), "read or write", bucket)
}

func requireReader(peer *identity.Peer, bucket string) error {
	return peer.RequireGrant(peer.CanRead(bucket), "read", bucket)
}

func requireClient[Request any](peer *identity.Peer, _ *Request) error {
	if peer.IsServer() {
		return errcode.New(errcode.Permission, "%s is not a client", peer.GetSubject())
	}
	return nil
}

func requireServerOrOperator(peer *identity.Peer) error {
	if peer.IsServer() {
		return nil
	}
	return peer.RequireOperator()
}

func requireGroupMember(peer *identity.Peer, group topology.GroupID) error {
	if !peer.IsServer() || peer.Server.Group != group {
		return errcode.New(errcode.Permission, "%s is not a server of group %s", peer.GetSubject(), group)
	}
	return nil
}

func authorizeLookup(peer *identity.Peer, bucket, key string) error {
	return cmp.Or(catalog.ValidateBucketName(bucket), catalog.ValidateKey(key), requireReader(peer, bucket))
}

func authorizeUpload(peer *identity.Peer, upload *catalog.UploadReference) error {
	return cmp.Or(upload.Validate(), requireAnyGrant(peer, upload.Bucket))
}
