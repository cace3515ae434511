package segment

import (
	"bytes"
	"crypto/ed25519"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/errcode"
)

var testDescriptor = Descriptor{Writer: "lab", Bucket: "genomes", Dimension: 54, UploadEpoch: 3}

func TestTokenIsValidOnlyAtItsServer(t *testing.T) {
	key := NewWriteKey(testDescriptor, testServers)
	for index, owner := range testServers {
		token := key.GetWriteToken(index)
		for _, server := range testConfig.ListServers() {
			err := VerifyWriteToken(testConfig, key.GetDescriptor(), server, token)
			require.Equal(t, server == owner, err == nil, "token of %s at %s", owner, server)
		}
		for otherIndex, secret := range key.secrets {
			require.Equal(t, otherIndex == index, bytes.Contains(token, secret[:]), "secret %d in token %d", otherIndex, index)
		}
	}
}

func TestChangedTokenOrDescriptorIsRefused(t *testing.T) {
	key := NewWriteKey(testDescriptor, testServers)
	token := key.GetWriteToken(74)
	requireRefusal := func(descriptor Descriptor, token []byte) {
		t.Helper()
		require.ErrorIs(t, VerifyWriteToken(testConfig, descriptor, testServers[74], token), errcode.ErrPermission)
	}
	for position := range token {
		changed := slices.Clone(token)
		changed[position] ^= 1
		requireRefusal(key.GetDescriptor(), changed)
		requireRefusal(key.GetDescriptor(), token[:position])
	}
	requireRefusal(key.GetDescriptor(), append(slices.Clone(token), make([]byte, nodeSize)...))
	for _, change := range []func(*Descriptor){
		func(d *Descriptor) { d.Writer += "x" }, func(d *Descriptor) { d.Bucket += "x" }, func(d *Descriptor) { d.Dimension = 40 },
		func(d *Descriptor) { d.UploadEpoch++ }, func(d *Descriptor) { d.Nonce[15]++ }, func(d *Descriptor) { d.IsSigned = false },
	} {
		descriptor := key.GetDescriptor()
		change(&descriptor)
		requireRefusal(descriptor, token)
	}
}

func TestDescriptorEncoding(t *testing.T) {
	// These are the bytes that stores and catalogs of format 1 hold.
	unsigned := slices.Concat([]byte("\x85\x63lab\x67genomes\x18\x36\x03\x50"), make([]byte, 16))
	signed := slices.Concat([]byte{0x86}, unsigned[1:], []byte{2})
	for isSigned, encoded := range map[bool][]byte{false: unsigned, true: signed} {
		expected, decoded := testDescriptor, Descriptor{IsSigned: !isSigned}
		expected.IsSigned = isSigned
		require.Equal(t, encoded, codec.Marshal(expected))
		require.NoError(t, codec.Unmarshal(encoded, &decoded))
		require.Equal(t, expected, decoded)
	}
	signed[len(signed)-1] = 4
	var head Descriptor
	require.NoError(t, codec.Unmarshal(signed, &head))
	require.True(t, head.IsCopy && head.IsSigned && !head.IsExtent)
	require.Equal(t, signed, codec.Marshal(head))
	plain := head
	plain.IsCopy = false
	require.NotEqual(t, plain.ComputeID(), head.ComputeID())
	signed[len(signed)-1] = 5
	require.ErrorContains(t, codec.Unmarshal(signed, new(Descriptor)), "upgrade")
}

// BenchmarkAuthorizeWrite measures the writer's and all servers' work for one segment: the hash tree, and the
// alternative of one signature per server.
func BenchmarkAuthorizeWrite(b *testing.B) {
	b.Run("tree", func(b *testing.B) {
		for b.Loop() {
			key := NewWriteKey(testDescriptor, testServers)
			for index, server := range testServers {
				require.NoError(b, VerifyWriteToken(testConfig, key.GetDescriptor(), server, key.GetWriteToken(index)))
			}
		}
	})
	b.Run("signatures", func(b *testing.B) {
		for b.Loop() {
			public, private, err := ed25519.GenerateKey(nil)
			require.NoError(b, err)
			for _, server := range testServers {
				message := append(make([]byte, len(ID{})), server.String()...)
				require.True(b, ed25519.Verify(public, message, ed25519.Sign(private, message)))
			}
		}
	})
}
