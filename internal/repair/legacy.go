package repair

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tinmoor/coset/internal/coding/gf64"
	"github.com/tinmoor/coset/internal/topology"
)

// Release 0.4.0 has no collectors. Global repair must go on while a cluster runs both releases, so until the upgrade has ended,
// plans have that release's form. In place of each collector they have a further dealer, whose word is added to one lane. All
// blinded lanes are then uniform together, and one processing node per group may combine them.

// legacyJobBytes is that release's size of a job, for whose processing nodes all lanes are one message.
const legacyJobBytes = 1 << 20

// resolveLegacyPlan is resolveLanes for a global plan with targets and without collectors.
func (p *validPlan) resolveLegacyPlan() error {
	if p.config.HasCatalogFormat5() {
		return newPlanError("a global job has no collector, although the upgrade has ended")
	}
	laneCount := 1
	if p.DataBytes > 0 {
		laneCount = len(p.Dealers) - GetThreshold(p.config, p.Plan, p.Dealers)
	}
	if laneCount < 1 {
		return newPlanError("servers and trunks can expose all %d dealers", len(p.Dealers))
	}
	p.isLegacy, p.laneLayout = true, newLaneLayout(p.Plan, laneCount)
	return p.validateProcessors(1)
}

// convertToLegacy makes the collectors of a global plan dealers, and one helper of each group its processing node.
func (p *Plan) convertToLegacy(rotation int) {
	if p.DataBytes > 0 {
		p.Dealers = slices.Concat(p.Dealers, p.Collectors)
	}
	p.Processors, p.Collectors = nil, nil
	for _, group := range listGroups(p.Helpers) {
		helpers := listGroupMembers(p.Helpers, group)
		p.Processors = append(p.Processors, helpers[rotation%len(helpers)])
	}
}

// setLegacyMailboxes sets the mailboxes of server as processing node and target.
func (p *validPlan) setLegacyMailboxes(server topology.ServerID, mailboxes *[kindCount]mailboxList) {
	jobBytes := p.KeyBytes + p.DataBytes
	if position := slices.Index(p.Processors, server); position >= 0 {
		mailboxes[KindBlindedShare] = mailboxList{senders: listGroupMembers(p.helpers, server.Group), messageBytes: jobBytes}
		if p.IsForwarded && position > 0 {
			mailboxes[KindPartialSum] = mailboxList{senders: p.Processors[position-1:][:1], messageBytes: jobBytes, countPerSender: len(p.targets)}
		}
	}
	if slices.Contains(p.Targets, server) {
		mailboxes[KindAggregate] = mailboxList{senders: p.Processors, messageBytes: jobBytes, isSummed: true}
		if p.IsForwarded {
			mailboxes[KindAggregate].senders = p.Processors[len(p.Processors)-1:]
		}
	}
}

// addLanesToFirstWords overwrites one word for each of lanes with their sum, and returns those sums and the other words.
func addLanesToFirstWords(lanes, dealtWords [][]byte) (sums, otherWords [][]byte) {
	for position, lane := range lanes {
		gf64.Add(dealtWords[position], lane)
	}
	return dealtWords[:len(lanes)], dealtWords[len(lanes):]
}

// processAllLanes sends this group's masked values to the targets, or adds them to those of the previous processing node and
// forwards them.
func (a *attempt) processAllLanes(ctx context.Context) error {
	plan := a.plan
	storage, sums, err := a.combineBlindedShares(ctx, len(plan.targets))
	if err != nil {
		return err
	}
	defer storage.Release()
	partialSums, err := a.inboxes[KindPartialSum].wait(ctx)
	if err != nil {
		return err
	}
	for position, partialSum := range partialSums {
		gf64.Add(sums[position], partialSum)
	}
	next := slices.Index(plan.Processors, a.self) + 1
	if !plan.IsForwarded || next == len(plan.Processors) {
		return a.sendSymbols(ctx, KindAggregate, plan.targets, sums)
	}
	sends, ctx := errgroup.WithContext(ctx)
	for position, sum := range sums {
		sends.Go(func() error {
			return a.sendMessage(ctx, plan.Processors[next], Delivery{Job: a.id, Run: a.runID, Kind: KindPartialSum, Position: position}, sum)
		})
	}
	return sends.Wait()
}
