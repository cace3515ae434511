package state

import (
	"testing"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/errcode"
)

func TestCommitDoesNotCountRevokedServers(t *testing.T) {
	h := newHarness(t)
	written := h.newSegment(1)
	revoked := h.config.ListGroupServers(h.listWritablePlacements()[0].Groups[0])[:2]
	for _, server := range revoked {
		signed := h.identities.RevokePeer(h.identities.NewServerCredentials(server).GetSelf())
		h.requireCode(errcode.OK, catalog.Mutation{ApplyConfig: &catalog.ApplyConfigRequest{Signed: signed}})
	}
	h.requireCode(errcode.Stale, makeCommit("key", written))
	for _, server := range revoked {
		h.replaceDisk(server)
	}
	h.requireCode(errcode.OK, makeCommit("key", h.newSegment(1)))
}
