// Package lineage establishes which catalog is the cluster's. The signed configuration holds one topology.Lineage, the
// anchor, and a chain of signed links leads from there to the current one. docs/consensus.md has the rules.
package lineage

import (
	"slices"

	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/topology"
)

const (
	// MaxChainLength bounds the links after the anchor. A chain grows only when the voters have turned over.
	MaxChainLength = 1024
	// signerCount is the number of voters that sign a change, so that no single server can forge one.
	signerCount = 2

	signatureLabel = "coset catalog lineage v1\x00"
)

// Link is a lineage with the signatures of an administrator, or of voters of the previous link.
type Link struct {
	Lineage    topology.Lineage
	Signatures []identity.Signature
}

// Chain holds links in ascending order of index. It is immutable.
type Chain []Link

// getLast returns the lineage of the last link, or anchor if there is none.
func (c Chain) getLast(anchor *topology.Lineage) *topology.Lineage {
	if len(c) == 0 {
		return anchor
	}
	return &c[len(c)-1].Lineage
}

// selectVerified returns the links above the anchor of config, up to the first invalid one.
func (c Chain) selectVerified(config *topology.Config) (verified Chain) {
	for _, link := range c[:min(len(c), MaxChainLength)] {
		if len(verified) == 0 && link.Lineage.Index <= config.Lineage.GetIndex() {
			continue
		}
		if !link.isSuccessorOf(config, verified.getLast(config.Lineage)) {
			break
		}
		verified = append(verified, link)
	}
	return verified
}

// isSuccessorOf verifies the link. previous is nil in a cluster without an anchor.
func (l *Link) isSuccessorOf(config *topology.Config, previous *topology.Lineage) bool {
	next := &l.Lineage
	if next.Validate() != nil || next.Index <= previous.GetIndex() || len(l.Signatures) > signerCount {
		return false
	}
	isRecovery := next.IsRecovery()
	if !isRecovery && !canFollow(previous, next) {
		return false
	}
	var signers []topology.ServerID
	for _, signature := range l.Signatures {
		switch signer, err := signature.VerifyMessage(config, encodeMessage(config, next)); {
		case err != nil:
			return false
		case isRecovery:
			return signer.IsAdministrator() && !signer.IsRevoked(config)
		case signer.IsServer() && previous.HasVoter(signer.Server) && !slices.Contains(signers, signer.Server):
			signers = append(signers, signer.Server)
		}
	}
	return !isRecovery && len(signers) == signerCount
}

// canFollow reports whether next is a later lineage of the catalog of previous.
func canFollow(previous, next *topology.Lineage) bool {
	return previous != nil && previous.Index < next.Index && previous.CatalogID == next.CatalogID &&
		topology.CountRecoveries(previous.Index) == topology.CountRecoveries(next.Index)
}

func encodeMessage(config *topology.Config, lineage *topology.Lineage) []byte {
	return append([]byte(signatureLabel), codec.Marshal([]any{config.ClusterID, lineage})...)
}
