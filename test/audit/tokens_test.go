package audit

import (
	"bytes"
	"maps"
	"slices"
	"sync"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/identity/identitytest"
	"github.com/tinmoor/coset/internal/repair"
	"github.com/tinmoor/coset/internal/repair/repairtest"
)

// writeSeeds holds the results of crypto/rand that could be the seed of a segment.WriteKey, in the order of their reads.
var writeSeeds struct {
	mutex sync.Mutex
	seeds [][segment.WriteSeedSize]byte
}

func recordWriteSeed(seed [segment.WriteSeedSize]byte) {
	writeSeeds.mutex.Lock()
	defer writeSeeds.mutex.Unlock()
	writeSeeds.seeds = append(writeSeeds.seeds, seed)
}

// writeKeys maps the ID of a segment to its recomputed *segment.WriteKey.
var writeKeys sync.Map

// removeWriteKeyValues removes from values each nonce, write token and signature of a name that a recorded seed and public values determine.
// The derivation has no other input, so those values are independent of the file.
func (b *testbed) removeWriteKeyValues(values map[string]string) {
	// The names stay among the values.
	names := slices.DeleteFunc(slices.Collect(maps.Keys(values)), func(value string) bool { return !utf8.ValidString(value) })
	for id, s := range b.allSegments {
		if _, isPresent := values[string(s.descriptor.Nonce[:])]; !isPresent {
			continue
		}
		if _, isKnown := writeKeys.Load(id); !isKnown {
			b.findWriteKey(s)
		}
		if key, isKnown := writeKeys.Load(id); isKnown {
			delete(values, string(s.descriptor.Nonce[:]))
			for index := range s.shares {
				delete(values, string(key.(*segment.WriteKey).GetWriteToken(index)))
			}
			for _, name := range names {
				delete(values, string(key.(*segment.WriteKey).SignName(name)))
			}
		}
	}
}

// findWriteKey tries the newest seeds first, because each trial takes 300 hashes.
func (b *testbed) findWriteKey(s *writtenSegment) {
	writeSeeds.mutex.Lock()
	servers, seeds := b.listHolders(s), writeSeeds.seeds
	writeSeeds.mutex.Unlock()
	for _, seed := range slices.Backward(seeds) {
		if key := segment.DeriveWriteKey(seed, s.descriptor, servers); key.GetDescriptor() == s.descriptor {
			writeKeys.Store(s.id, key)
			return
		}
	}
}

// TestControlShareWithoutToken puts zero shares into the stores of a group outside the placement, as a server that
// checked no write token would. With 13 such helpers, the target receives the share of the 14th.
func TestControlShareWithoutToken(t *testing.T) {
	t.Parallel()
	clustertest.RunBubble(t, func(t *testing.T) {
		const exposedSlot = 1
		c := startFleet(t, identitytest.NewConfig(6), nil).newEncodedCampaign(12)
		s, outsiders := c.batch[0], c.config.ListGroupServers(c.config.ListZoneGroups(0)[1])
		planted := &writtenSegment{id: s.id, descriptor: s.descriptor, shares: allocateBuffers(len(s.shares), len(s.shares[0]))}
		// A key block of zeros counts as erased. Those of the 13 helpers therefore start with 1 (11 times), 2 and 3, whose sum is zero.
		for position, server := range outsiders[exposedSlot+1:] {
			planted.shares[c.getShareIndex(server)][0] = byte(max(1, position-9))
		}
		for index, share := range planted.shares {
			require.NoError(t, segment.WriteFingerprints(c.code, s.id, index, 0, share))
		}
		c.storeShares([]*writtenSegment{planted}, outsiders[exposedSlot+1:])
		plan := repair.Plan{
			Dimension: c.code.GetDimension(), Targets: outsiders[:1],
			Helpers: append(slices.Clone(outsiders[exposedSlot+1:]), c.config.ListGroupServers(s.groups[0])[exposedSlot]),
		}
		plan = repairtest.AssignMostLanes(c.config, plan, repair.RoleOptions{})
		require.NoError(t, c.runJob(t.Context(), newJob(plan, c.batch[:1])))

		received := make([]byte, len(s.shares[0]))
		require.NoError(t, c.getNode(plan.Targets[0]).Store.ReadAt(s.id, received, 0))
		owners, seenIndexes := indexShareSymbols(shareOwners{}, c.batch[:1]), map[uint8]bool{}
		for _, symbol := range decodeSymbols(received) {
			if owner, isShareSymbol := owners[symbol]; isShareSymbol {
				seenIndexes[owner] = true
			}
		}
		t.Log("the server of share index 0 received the symbols of share indexes", slices.Collect(maps.Keys(seenIndexes)))
		require.Equal(t, map[uint8]bool{exposedSlot: true}, seenIndexes)
		const keySize = segment.KeyBlockSize - segment.FingerprintSize
		require.True(t, bytes.Equal(s.shares[exposedSlot][:keySize], received[:keySize]), "the key symbols were not exposed")
	})
}
