package shareapi

import (
	"github.com/tinmoor/coset/internal/grant"
	"github.com/tinmoor/coset/internal/transport"
)

var (
	// StoreRevocation returns once the server has synced the revocation. It needs the admin grant of the bucket.
	StoreRevocation = transport.Endpoint[grant.Revocation, struct{}]{Method: 0x190, Priority: transport.Interactive}
	// ListRevocations returns a page of the server's revocations from an index on, or none after the last. Only servers may call it.
	ListRevocations = transport.Endpoint[int, RevocationPage]{Method: 0x191, Priority: transport.Bulk}
)

// RevocationPage is a part of a list that only grows while its Generation is the same.
type RevocationPage struct {
	Revocations []grant.Revocation
	Generation  uint64
}
