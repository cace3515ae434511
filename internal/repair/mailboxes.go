package repair

import (
	"slices"

	"github.com/tinmoor/coset/internal/topology"
)

// listSenders returns, for each kind, the servers from which the protocol sends this server a message.
func (a *attempt) listSenders() (senders [kindCount][]topology.ServerID) {
	plan := a.plan
	senders[KindKeyMask] = plan.listKeySenders(a.self)
	if plan.usesPads(a.self) {
		senders[KindKeyPad], senders[KindDataPad] = senders[KindKeyMask], plan.Dealers
	} else if slices.ContainsFunc(plan.listRelayedMembers(a.self), plan.usesPads) {
		senders[KindKeyPad] = senders[KindKeyMask]
	}
	if a.isChecked() {
		senders[KindDataMask] = plan.maskDealers
	}
	if a.processorPosition >= 0 {
		senders[KindBlindedShare] = listGroupMembers(plan.helpers, a.self.Group)
		if plan.IsForwarded && a.processorPosition > 0 {
			senders[KindPartialSum] = plan.Processors[a.processorPosition-1:][:1]
		}
	}
	if a.isTarget {
		senders[KindAggregate] = plan.Processors
		if plan.IsForwarded {
			senders[KindAggregate] = plan.Processors[len(plan.Processors)-1:]
		}
	}
	if a.isVerifier {
		senders[KindProjection] = plan.holders
	}
	return senders
}

// createInboxes opens a mailbox for each message that the protocol sends to this server, and sums the memory of its roles.
func (a *attempt) createInboxes() {
	plan, senders := a.plan, a.listSenders()
	a.inboxes = [kindCount]*inbox{
		KindKeyPad:       newInbox(senders[KindKeyPad], 1, plan.KeyBytes),
		KindDataPad:      newInbox(senders[KindDataPad], 1, plan.dealtBytes),
		KindBlindedShare: newInbox(senders[KindBlindedShare], 1, a.getJobBytes()),
		KindPartialSum:   newInbox(senders[KindPartialSum], len(plan.targets), a.getJobBytes()),
		KindAggregate:    newInbox(senders[KindAggregate], 1, a.getJobBytes()),
		KindKeyMask:      newInbox(senders[KindKeyMask], 1, maskBytes),
		KindDataMask:     newInbox(senders[KindDataMask], 1, maskBytes),
		KindProjection:   newInbox(senders[KindProjection], 1, getProjectionMessageBytes(len(a.items))),
		KindPackedShare:  newInbox(nil, 0, 0),
		KindPackedSum:    newInbox(nil, 0, 0),
	}
	for _, kind := range []Kind{KindKeyPad, KindAggregate, KindKeyMask, KindDataMask} {
		a.inboxes[kind].enableSum()
	}
	for padKind, maskKind := range maskKinds {
		a.inboxes[padKind].maskSenders, a.inboxes[padKind].masks = senders[maskKind], a.inboxes[maskKind]
	}
	if a.isHolder || a.isTarget {
		a.reservedBytes += a.getJobBytes()
	}
	if len(plan.Targets) == 0 {
		return
	}
	if a.isHelper {
		a.reservedBytes += a.getJobBytes()
	}
	if slices.Contains(plan.keyDealers, a.self) {
		padReceivers, _ := plan.listKeyReceivers(a.self)
		a.reservedBytes += len(padReceivers) * plan.KeyBytes
	}
	if a.isRelay {
		a.reservedBytes += plan.KeyBytes
	}
	if a.isDealer {
		a.reservedBytes += len(plan.receivers) * plan.dealtBytes
	}
	if a.processorPosition >= 0 {
		a.reservedBytes += len(plan.targets) * a.getJobBytes()
	}
}
