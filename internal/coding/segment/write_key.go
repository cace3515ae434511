package segment

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"math/bits"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
)

// The Nonce of a signed descriptor is the root of a hash tree over one secret per server and the verification key.
// For n share indexes, with || for concatenation:
//
//	node 0          = Nonce             = hash(node 1 || key node)
//	key node        = hash(verification key)
//	node i, i < n   = hash(node 2i || node 2i+1)
//	node n + index  = hash(secret || server's group || server's slot)
//
// A write token is one secret, the siblings from its leaf up to node 1, and the key node. Leaves are hashed, so a
// token contains no other server's secret. docs/integrity.md has the proof.
const (
	nodeSize      = 16
	nonceNumber   = 0
	tokenRoot     = 1
	keyNodeNumber = 1<<16 - 1

	// WriteSeedSize is the size of the seed of a WriteKey: the Ed25519 seed, then the seed of the tokens' secrets.
	WriteSeedSize = 64
)

type treeNode = [nodeSize]byte

// treeSalt separates the trees of descriptors that differ in a field other than Nonce.
type treeSalt [nodeSize]byte

func newTreeSalt(descriptor Descriptor) treeSalt {
	label := "coset write token v1"
	if descriptor.IsExtent {
		label = "coset extent write token v1"
	} else if descriptor.IsCopy {
		label = "coset copy write token v1"
	}
	digest := sha256.Sum256(descriptor.appendFields(make([]byte, 0, 256), label))
	return treeSalt(digest[:nodeSize])
}

// hashNode returns the value of the node with the given number.
func (s treeSalt) hashNode(number int, first, second []byte) treeNode {
	input := binary.LittleEndian.AppendUint16(append(make([]byte, 0, sha256.BlockSize), s[:]...), uint16(number))
	digest := sha256.Sum256(append(append(input, first...), second...))
	return treeNode(digest[:nodeSize])
}

func (s treeSalt) hashLeaf(number int, secret []byte, server topology.ServerID) treeNode {
	return s.hashNode(number, secret, []byte{byte(server.Group), byte(server.Group >> 8), server.Slot})
}

// WriteKey is the authority to write one segment: its signing key and its write tokens. It must never be stored or
// sent, and must be dropped when the write ends. Nothing in it depends on the payload.
type WriteKey struct {
	descriptor Descriptor
	signingKey ed25519.PrivateKey
	keyNode    treeNode
	// nodes is indexed by node number, and secrets by share index.
	nodes, secrets []treeNode
}

// NewWriteKey draws the key of a new segment. servers is its placement, by share index. The Nonce and IsSigned of
// descriptor are ignored; GetDescriptor returns the complete one.
func NewWriteKey(descriptor Descriptor, servers []topology.ServerID) *WriteKey {
	// The seed does not come from the caller's entropy source, so that no source can make an ID repeat.
	var seed [WriteSeedSize]byte
	rand.Read(seed[:])
	return DeriveWriteKey(seed, descriptor, servers)
}

// DeriveWriteKey is NewWriteKey for a given seed. A seed must serve one segment only.
func DeriveWriteKey(seed [WriteSeedSize]byte, descriptor Descriptor, servers []topology.ServerID) *WriteKey {
	salt, shareCount := newTreeSalt(descriptor), len(servers)
	key := &WriteKey{
		descriptor: descriptor, signingKey: ed25519.NewKeyFromSeed(seed[:ed25519.SeedSize]),
		nodes: make([]treeNode, 2*shareCount), secrets: make([]treeNode, shareCount),
	}
	for index, server := range servers {
		key.secrets[index] = salt.hashNode(2*shareCount+index, seed[ed25519.SeedSize:], nil)
		key.nodes[shareCount+index] = salt.hashLeaf(shareCount+index, key.secrets[index][:], server)
	}
	for number := shareCount - 1; number >= tokenRoot; number-- {
		key.nodes[number] = salt.hashNode(number, key.nodes[2*number][:], key.nodes[2*number+1][:])
	}
	key.keyNode = salt.hashNode(keyNodeNumber, key.getVerificationKey(), nil)
	key.descriptor.Nonce, key.descriptor.IsSigned = salt.hashNode(nonceNumber, key.nodes[tokenRoot][:], key.keyNode[:]), true
	return key
}

func (k *WriteKey) getVerificationKey() ed25519.PublicKey {
	return ed25519.PublicKey(k.signingKey[ed25519.SeedSize:])
}

// GetDescriptor returns the descriptor of the segment.
func (k *WriteKey) GetDescriptor() Descriptor { return k.descriptor }

// GetWriteToken returns the token of the server at shareIndex. It must be sent to that server only.
func (k *WriteKey) GetWriteToken(shareIndex int) []byte {
	leaf := len(k.secrets) + shareIndex
	token := append(make([]byte, 0, getTokenLength(leaf)), k.secrets[shareIndex][:]...)
	for number := leaf; number > tokenRoot; number /= 2 {
		token = append(token, k.nodes[number^1][:]...)
	}
	return append(token, k.keyNode[:]...)
}

func getTokenLength(leaf int) int { return (bits.Len(uint(leaf)) + 1) * nodeSize }

// VerifyWriteToken returns errcode.ErrPermission unless token is the one that the WriteKey of descriptor has for
// server. config gives the server's share index.
func VerifyWriteToken(config *topology.Config, descriptor Descriptor, server topology.ServerID, token []byte) error {
	if !descriptor.IsSigned {
		return errcode.New(errcode.Permission, "server %s accepts no client's share of format 1; upgrade the client", server)
	}
	shareIndex, isMember := config.GetShareIndex(server)
	number := config.CountShares() + shareIndex
	if isMember && len(token) == getTokenLength(number) {
		salt := newTreeSalt(descriptor)
		node := salt.hashLeaf(number, token[:nodeSize], server)
		for token = token[nodeSize:]; number > tokenRoot; number, token = number/2, token[nodeSize:] {
			if number%2 == 0 {
				node = salt.hashNode(number/2, node[:], token[:nodeSize])
			} else {
				node = salt.hashNode(number/2, token[:nodeSize], node[:])
			}
		}
		if nonce := salt.hashNode(nonceNumber, node[:], token); subtle.ConstantTimeCompare(nonce[:], descriptor.Nonce[:]) == 1 {
			return nil
		}
	}
	return errcode.New(errcode.Permission, "the write has no valid token of segment %s for server %s", descriptor.ComputeID(), server)
}

// hasVerificationKey reports whether the descriptor's Nonce commits to key, given node 1 of its tree.
func (d Descriptor) hasVerificationKey(root []byte, key ed25519.PublicKey) bool {
	salt := newTreeSalt(d)
	keyNode := salt.hashNode(keyNodeNumber, key, nil)
	return salt.hashNode(nonceNumber, root, keyNode[:]) == d.Nonce
}
