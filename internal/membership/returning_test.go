package membership

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/tinmoor/coset/internal/topology"
)

func TestSpareYieldsOnlyIfNoOtherMemberNeedsIt(t *testing.T) {
	members, isUp := slices.Repeat([]member{{heartbeat: Heartbeat{ShareTotal: 1000}}}, 15), slices.Repeat([]bool{true}, 15)
	members[3].heartbeat.Spare, members[7].heartbeat.Spare = new(topology.NewSpareID(0, 0)), new(topology.NewSpareID(0, 1))
	members[7].heartbeat.ShareTotal = 500
	assert.Equal(t, 7, selectYieldingSlot(members, isUp, []uint8{3, 7}, false), "the spare that is being rebuilt")
	assert.Equal(t, -1, selectYieldingSlot(members, isUp, []uint8{3}, false), "slot 7 needs slot 3 for its local repair")
	assert.Equal(t, 3, selectYieldingSlot(members, isUp, []uint8{3}, true), "the others only have the shares of failed writes")
	assert.Equal(t, -1, selectYieldingSlot(members, isUp, []uint8{4}, true), "a primary never yields")
	isUp[0] = false
	assert.Equal(t, -1, selectYieldingSlot(members, isUp, []uint8{7}, true))
}
