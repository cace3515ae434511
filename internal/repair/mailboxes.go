package repair

import (
	"slices"

	"github.com/tinmoor/coset/internal/topology"
)

// listMailboxes returns, for each kind, the messages that the protocol sends to server. itemCount is that of the job.
func (p *validPlan) listMailboxes(server topology.ServerID, itemCount int) (mailboxes [kindCount]mailboxList) {
	keySenders := p.listKeySenders(server)
	if !p.isLocal {
		mailboxes[KindKeyMask] = mailboxList{senders: keySenders, messageBytes: maskBytes, isSummed: true}
	}
	if p.usesPads(server) || slices.ContainsFunc(p.listRelayedMembers(server), p.usesPads) {
		mailboxes[KindKeyPad] = mailboxList{senders: keySenders, messageBytes: p.KeyBytes, isSummed: true}
	}
	if p.usesPads(server) {
		mailboxes[KindDataPad] = mailboxList{senders: p.Dealers, messageBytes: p.laneBytes}
	}
	if slices.Contains(p.members, server) {
		mailboxes[KindDataMask] = mailboxList{senders: p.maskDealers, messageBytes: maskBytes, isSummed: true}
	}
	if slices.Contains(p.verifiers, server) {
		mailboxes[KindProjection] = mailboxList{senders: p.holders, messageBytes: getProjectionMessageBytes(itemCount)}
	}
	if lane := p.getProcessorLane(server); lane >= 0 {
		// The shares of a whole group add up to zero.
		isSummed := p.isLocal && len(p.members) == p.config.Shape.GroupSize
		mailboxes[KindBlindedShare] = mailboxList{senders: listGroupMembers(p.helpers, server.Group), messageBytes: p.getMessageBytes(lane), isSummed: isSummed}
	}
	if lane := slices.Index(p.Collectors, server); lane >= 0 {
		mailboxes[KindPartialSum] = mailboxList{senders: p.listLaneProcessors(lane), messageBytes: p.getSumCount() * p.getMessageBytes(lane), isSummed: true}
	}
	if slices.Contains(p.Targets, server) {
		mailboxes[KindAggregate] = mailboxList{senders: p.listLaneSenders(), messageBytes: p.laneBytes, firstExtraBytes: p.KeyBytes}
	}
	return mailboxes
}

// createInboxes opens a mailbox for each message that the protocol sends to this server, and sums the memory of its roles.
func (a *attempt) createInboxes() {
	mailboxes := a.plan.listMailboxes(a.self, len(a.items))
	for kind, list := range mailboxes {
		a.inboxes[kind] = newInbox(list)
	}
	for padKind, maskKind := range maskKinds {
		a.inboxes[padKind].maskSenders, a.inboxes[padKind].masks = mailboxes[maskKind].senders, a.inboxes[maskKind]
	}
	a.reservedBytes = a.plan.getReservedBytes(a.self, &mailboxes)
}

// getReservedBytes returns the memory of the inboxes of server, and of the buffers of its roles.
func (p *validPlan) getReservedBytes(server topology.ServerID, mailboxes *[kindCount]mailboxList) (byteCount int) {
	for _, list := range mailboxes {
		byteCount += list.getCapacityBytes()
	}
	jobBytes := max(p.KeyBytes+p.DataBytes, p.getPaddedBytes())
	if slices.Contains(p.members, server) {
		byteCount += jobBytes
	}
	if len(p.Targets) == 0 {
		return byteCount
	}
	if !p.isLocal && slices.Contains(p.Helpers, server) {
		byteCount += jobBytes
	}
	if slices.Contains(p.keyDealers, server) {
		padReceivers, _ := p.listKeyReceivers(server)
		byteCount += len(padReceivers) * p.KeyBytes
	}
	if slices.Contains(p.Relays, server) {
		byteCount += p.KeyBytes
	}
	if slices.Contains(p.Dealers, server) {
		byteCount += len(p.receivers) * p.laneBytes
	}
	return byteCount + len(p.targets)*mailboxes[KindBlindedShare].messageBytes
}

// ListReservedBytes returns the memory that each participant reserves for job, or nil if its plan is not valid.
func ListReservedBytes(config *topology.Config, job *Job) map[topology.ServerID]int64 {
	plan, err := validatePlan(config, &job.Plan)
	if err != nil {
		return nil
	}
	byteCounts := map[topology.ServerID]int64{}
	for _, server := range job.Plan.ListParticipants() {
		mailboxes := plan.listMailboxes(server, len(job.Items))
		byteCounts[server] = int64(plan.getReservedBytes(server, &mailboxes))
	}
	return byteCounts
}

// GetReservedBytes returns the largest result of ListReservedBytes, or 0.
func GetReservedBytes(config *topology.Config, job *Job) (largestBytes int) {
	for _, byteCount := range ListReservedBytes(config, job) {
		largestBytes = max(largestBytes, int(byteCount))
	}
	return largestBytes
}
