package repair

import (
	"context"
	"slices"

	"github.com/tinmoor/coset/internal/buffer"
	"github.com/tinmoor/coset/internal/topology"
)

// Dealing the key's pad takes a connection between every two helpers. The relay of a share index deals and receives in place
// of that index's members, so all placements share those connections. A member whose relay is not in the plan is its own.
// A relay learns only symbols at its own index; see "Key relays" in docs/secrecy.md.

// GetRelay returns the relay of a share index. A zone's groups take the slots in turn, so that the loss of a group, or a trunk,
// affects few indexes.
func GetRelay(config *topology.Config, index int) topology.ServerID {
	groups, slot := config.ListZoneGroups(config.Shape.GetZone(index)), config.Shape.GetSlot(index)
	return topology.ServerID{Group: groups[slot%len(groups)], Slot: uint8(slot)}
}

// AddRelays gives the plan of a new job the relays that satisfy isAvailable. It sorts the helpers by share index, so that the
// relays of all plans deal in the same direction.
func (p *Plan) AddRelays(config *topology.Config, isAvailable func(topology.ServerID) bool) {
	if p.KeyBytes == 0 || p.IsLocal() {
		return
	}
	for _, member := range p.ListMembers() {
		index, _ := config.GetShareIndex(member)
		if relay := GetRelay(config, index); relay != member && !slices.Contains(p.Relays, relay) && isAvailable(relay) {
			p.Relays = append(p.Relays, relay)
		}
	}
	p.Helpers = slices.SortedFunc(slices.Values(p.Helpers), func(a, b topology.ServerID) int {
		first, _ := config.GetShareIndex(a)
		second, _ := config.GetShareIndex(b)
		return first - second
	})
}

// keyRoutes holds the servers that deal and receive the key words of a plan. It is empty if the plan has no key block.
type keyRoutes struct {
	// memberRelays holds the relay of each of the plan's members.
	memberRelays []topology.ServerID
	// keyDealers and targetRelays are the parts of memberRelays for Plan.Helpers and for Plan.Targets.
	keyDealers, targetRelays []topology.ServerID
	// otherRelays holds those that are not keyDealers, each once.
	otherRelays []topology.ServerID
}

// resolveRelays checks Plan.Relays against the signed configuration, and sets keyRoutes.
func (p *validPlan) resolveRelays() error {
	if len(p.Relays) > 0 && (p.KeyBytes == 0 || p.isLocal) {
		return newPlanError("%d relays in a job that is local or has no key block", len(p.Relays))
	}
	if p.KeyBytes == 0 {
		return nil
	}
	relays := make(map[int]topology.ServerID, len(p.members))
	for _, relay := range p.Relays {
		index, exists := p.config.GetShareIndex(relay)
		if _, isRepeated := relays[index]; !exists || isRepeated || !slices.Contains(p.memberIndexes, index) || relay != GetRelay(p.config, index) {
			return newPlanError("%s is repeated, or is not the relay of a member's share index in configuration %d", relay, p.config.Serial)
		}
		relays[index] = relay
	}
	for position, relay := range p.members {
		if listed, isListed := relays[p.memberIndexes[position]]; isListed {
			relay = listed
		}
		if position >= len(p.Helpers) && !slices.Contains(p.memberRelays, relay) {
			p.otherRelays = append(p.otherRelays, relay)
		}
		p.memberRelays = append(p.memberRelays, relay)
	}
	p.keyDealers, p.targetRelays = p.memberRelays[:len(p.Helpers)], p.memberRelays[len(p.holders):]
	return nil
}

// listKeyReceivers returns the receivers of the pads and of the masks of dealer, which is one of keyDealers.
func (p *validPlan) listKeyReceivers(dealer topology.ServerID) (padReceivers, maskReceivers []topology.ServerID) {
	dealers := p.keyDealers[:slices.Index(p.keyDealers, dealer)+1]
	if !p.isLocal {
		maskReceivers = slices.Concat(dealers, p.otherRelays)
	}
	return slices.Concat(dealers, p.targetRelays), maskReceivers
}

// listKeySenders returns the servers whose messages add up to the key's pad and mask at the index of receiver.
func (p *validPlan) listKeySenders(receiver topology.ServerID) []topology.ServerID {
	if slices.Contains(p.memberRelays, receiver) {
		return p.keyDealers[max(0, slices.Index(p.keyDealers, receiver)):]
	}
	if position := slices.Index(p.members, receiver); position >= 0 && p.KeyBytes > 0 {
		return p.memberRelays[position:][:1]
	}
	return nil
}

// listRelayedMembers returns the other servers whose relay is relay. They have its share index.
func (p *validPlan) listRelayedMembers(relay topology.ServerID) (members []topology.ServerID) {
	for position, memberRelay := range p.memberRelays {
		if memberRelay == relay && p.members[position] != relay {
			members = append(members, p.members[position])
		}
	}
	return members
}

// usesPads reports whether server blinds or unblinds a share. At most one server of each share index does.
func (p *validPlan) usesPads(server topology.ServerID) bool {
	return len(p.targets) > 0 && slices.Contains(p.receivers, server)
}

// relayKeySums sends the sum of the key masks to each relayed member, and that of the key pads to the one that uses pads.
func (a *attempt) relayKeySums(ctx context.Context) error {
	members := a.plan.listRelayedMembers(a.self)
	maskSum, err := a.inboxes[KindKeyMask].wait(ctx)
	if err != nil {
		return err
	}
	var padMessage *buffer.Buffer
	if slices.ContainsFunc(members, a.plan.usesPads) {
		padSum, err := a.inboxes[KindKeyPad].wait(ctx)
		if err != nil {
			return err
		}
		padMessage = buffer.Get(a.plan.KeyBytes + maskBytes)
		defer eraseBuffer(padMessage)
		copy(padMessage.Bytes, padSum[0])
		copy(padMessage.Bytes[a.plan.KeyBytes:], maskSum[0])
	}
	return a.sendMessages(ctx, members, func(position int) (Delivery, []byte) {
		if a.plan.usesPads(members[position]) {
			return Delivery{Kind: KindKeyPad}, padMessage.Bytes
		}
		return Delivery{Kind: KindKeyMask}, maskSum[0]
	})
}
