package audit

import (
	"maps"
	"slices"

	"github.com/tinmoor/coset/test/faults/overlay"
)

// newLeakMutant removes a rule that alone stops the leak in tests.
func newLeakMutant(tests string, edits ...[]overlay.Edit) mutant {
	return mutant{tests: tests, finding: leakMessage, edits: slices.Concat(edits...)}
}

// newRefusalMutant removes a rule without which no known request leaks, but a job fails or stores a wrong result.
func newRefusalMutant(directory, tests string, edits ...[]overlay.Edit) mutant {
	return mutant{directory: "../../internal/" + directory, tests: tests, finding: `--- FAIL: Test`, edits: slices.Concat(edits...)}
}

// disableCondition makes the first operand of a condition false.
func disableCondition(path, operand string) []overlay.Edit {
	return newEdit("internal/"+path, operand, "false && "+operand)
}

// substituteZeros makes the role with statement fill the empty mailboxes of kind after a timeout.
func substituteZeros(statement, kind string) []overlay.Edit {
	return slices.Concat(newEdit("internal/repair/roles.go", "\t\"slices\"\n", "\t\"slices\"\n\"time\"\n"),
		newEdit("internal/repair/roles.go", statement, "time.Sleep(700 * time.Millisecond)\nbox := a.inboxes["+kind+"]\n"+
			"for _, sender := range box.senders { _ = box.deliver(mailboxKey{sender: sender}, buffer.Wrap(make([]byte, box.messageBytes))) }\n"+statement))
}

var zeroFillingHolder = slices.Concat(
	newEdit("internal/repair/shares.go", "info store.Info) error {\n", "info store.Info) error {\nif true { return nil }\n"),
	newEdit("internal/repair/shares.go", "\treads := make(", "clear(a.ranges.Bytes)\nreads := make("),
	newEdit("internal/repair/shares.go", "cmp.Or(err, read.Err,", "cmp.Or(err,"))

// ruleMutants each remove one rule of docs/repair.md, docs/scrub.md or docs/integrity.md.
var ruleMutants = map[string]mutant{
	"rule: dimension of the stored share": newLeakMutant("TestRuleDimensionOfStoredShare",
		disableCondition("repair/shares.go", "info.Descriptor.Dimension != a.plan.Dimension"),
		// Only the target makes this check, and it is the liar.
		disableCondition("repair/validate.go", "descriptor.Dimension != job.Plan.Dimension")),
	"rule: as many dealers as the threshold": newLeakMutant("TestRuleAsManyDealersAsThreshold",
		newEdit("internal/repair/lanes.go", "len(p.Dealers) < threshold {", "len(p.Dealers) < threshold-1 {")),
	"rule: distinct dealers": newLeakMutant("TestRuleDistinctDealers",
		disableCondition("repair/dealers.go", "slices.Contains(p.Dealers[:position], dealer)")),
	"rule: a dealer is no processing node": newLeakMutant("TestRuleOneWordPerServer/dealer",
		newEdit("internal/repair/lanes.go", "slices.Concat(laneServers, p.Dealers) {", "laneServers {")),
	"rule: a server has one lane": newLeakMutant("TestRuleOneWordPerServer/collector",
		newEdit("internal/repair/lanes.go", "word = position % p.laneCount\n", "word = 0\n")),
	"rule: processing nodes are in their group": newLeakMutant("TestRuleProcessorsInTheirGroup",
		newEdit("internal/repair/lanes.go", "slices.Index(groups, processors[0].Group)", "slices.Index(groups, processors[0].Group%5)"),
		newEdit("internal/repair/plan.go", "return server.Group != group })", "return server.Group%5 != group%5 })")),
	"rule: trunks raise the threshold": newLeakMutant("TestRuleWordsBehindOneTrunk/two_dealers$",
		newEdit("internal/repair/dealers.go", "if config.TrunkGuarantee {", "if false {")),
	"rule: collectors count for the threshold": newLeakMutant("TestRuleWordsBehindOneTrunk/dealer_and",
		newEdit("internal/repair/lanes.go", "slices.Concat(p.Dealers, p.Collectors), func", "slices.Clone(p.Dealers), func")),
	"rule: outside dealers of a local job count": newLeakMutant("TestRuleWordsBehindOneTrunk/two_dealers_of",
		newEdit("internal/repair/lanes.go", "return p.isLocal && server.Group == p.Targets[0].Group", "return p.isLocal")),
	"rule: collectors in the target group count": newLeakMutant("TestRuleCollectorsInTargetGroup",
		newEdit("internal/repair/lanes.go", "return p.isLocal && server.Group", "return server.Group")),
	"rule: trunks of witnesses count": newLeakMutant("TestRuleDealersBehindTrunkOfWitnesses",
		newEdit("internal/repair/dealers.go", "listGroups(plan.ListMembers())", "listGroups(slices.Concat(plan.Helpers, plan.Targets))")),
	"rule: a parity only for a whole zone": newLeakMutant("TestRuleTargetGetsOwnIndex",
		newEdit("internal/repair/lanes.go", "return !p.isLocal && p.targetIndexes ==", "return len(p.targets) == p.config.Shape.GroupSize || p.targetIndexes ==")),
	"rule: a processing node waits for all helpers": newLeakMutant("TestRuleWaitForAllInputs/processing",
		substituteZeros("blindedShares, err := ", "KindBlindedShare")),
	"rule: a collector waits for all groups": newLeakMutant("TestRuleWaitForAllInputs/collector", substituteZeros("total, err := ", "KindPartialSum")),
	"rule: key blocks stay out of the lanes": newLeakMutant("TestRuleKeyBlocksStayOutOfLanes",
		disableCondition("repair/plan.go", "i.Offset == 0")),
	"rule: items match the plan": newLeakMutant("TestRuleItemsOfPlan",
		disableCondition("repair/validate.go", "computeItemsHash(items) != plan.ItemsHash")),
	"rule: one message per sender": newLeakMutant("TestRuleOneMessagePerSender",
		newEdit("internal/repair/inbox.go", "\tbox, isExpected := b.incomplete[key]\n",
			"if _, isOwn := b.incomplete[key]; !isOwn { for key = range b.incomplete { break } }\nbox, isExpected := b.incomplete[key]\n")),
	"rule: fresh draws in every run": newLeakMutant("TestRuleFreshDrawsInReplayedPlan",
		newEdit("internal/repair/deal.go", "\t\"slices\"\n", "\t\"slices\"\n\"math/rand/v2\"\n"),
		newEdit("internal/repair/deal.go", "Sample(symbols.selectIndexes(indexes), a.participant.options.Entropy)",
			"Sample(symbols.selectIndexes(indexes), entropy.NewUnmixed(rand.NewChaCha8(computeCommitment(a.id, a.self, Nonce{}))))")),
	"rule: a helper has its share":  newLeakMutant("TestRuleHelperHasShare", zeroFillingHolder),
	"rule: a witness has its share": newLeakMutant("TestRuleWitnessHasShare", zeroFillingHolder),
	"rule: early masks belong to the run": newLeakMutant("TestRuleMasksOfOwnRun/early",
		disableCondition("repair/challenge.go", "run != own")),
	"rule: late masks belong to the run": newLeakMutant("TestRuleMasksOfOwnRun/late",
		disableCondition("repair/challenge.go", "run != expected")),
	"rule: nonces open the commitments": newLeakMutant("TestRuleNoncesOpenCommitments",
		disableCondition("repair/challenge.go", "computeCommitment(run.Job, member, nonces[position]) != run.Commitments[position]")),
	"rule: a member waits for all masks": newLeakMutant("TestRuleMemberWaitsForAllMasks",
		newEdit("internal/repair/check.go", "sum, err := a.inboxes[kind].wait(ctx)\n\t\tif err != nil {",
			"limited, cancel := context.WithTimeout(ctx, 20*time.Millisecond)\ndefer cancel()\nsum, err := a.inboxes[kind].wait(limited)\nif ctx.Err() != nil {")),
	"rule: key and data have their own masks": {tests: "TestScrubRevealsNothing", finding: `projections are not those`,
		edits: newEdit("internal/repair/check.go", "\tcopy(message, a.masks[:])\n", "\tcopy(message, a.masks[:])\ncopy(message[:maskBytes], a.masks[maskBytes:])\n")},
	"rule: a token leads to the nonce": newLeakMutant("TestRuleWriteTokens/token_of_another_index",
		newEdit("internal/coding/segment/write_key.go", "descriptor.Nonce[:]) == 1 {", "descriptor.Nonce[:]) >= 0 {")),
	"rule: no client writes format 1": newLeakMutant("TestRuleWriteTokens/format_1",
		newEdit("internal/coding/segment/write_key.go", "\tif !descriptor.IsSigned {\n", "\tif !descriptor.IsSigned {\nif true { return nil }\n")),
	"rule: every range has a token": newLeakMutant("TestRuleWriteTokens/later_range",
		newEdit("internal/share/shareservice/write.go", "mode == store.WaitAsNeeded); err != nil {", "mode == store.WaitAsNeeded); err != nil && write.Offset == 0 {")),

	"rule: a token names its server": newRefusalMutant("share/shareservice", "TestWriterCertificateCannotAddShareWithoutToken",
		newEdit("internal/coding/segment/write_key.go", "[]byte{byte(server.Group), byte(server.Group >> 8), server.Slot}", "[]byte{server.Slot}")),
	"rule: length of the stored share": newRefusalMutant("repair", "TestHelperRejectsForgedPlan/other_share_length",
		disableCondition("repair/shares.go", "info.Length != item.ShareLength")),
	"rule: independent helpers": newRefusalMutant("repair", "TestHelperRejectsForgedPlan/dependent_helpers",
		disableCondition("repair/validate.go", "rank != len(plan.Helpers)")),
	"rule: the configuration fixes the relays": newRefusalMutant("repair", "TestHelperRejectsForgedPlan/relay_of_the_coordinator",
		disableCondition("repair/relays.go", "relay != GetRelay(p.config, index)")),
	"rule: no index occurs twice": newRefusalMutant("repair", "TestHelperRejectsForgedPlan/target_with_a_helper",
		newEdit("internal/repair/validate.go", "if indexes.Has(index) {", "if false {")),
	"rule: key blocks match the key length": newRefusalMutant("repair", "TestHelperRejectsForgedPlan/key_block_under",
		newEdit("internal/repair/validate.go", "keyBytes != plan.KeyBytes || dataBytes != plan.DataBytes", "keyBytes+dataBytes != plan.KeyBytes+plan.DataBytes")),
	"rule: own commitment in the run": newRefusalMutant("repair", "TestMemberRejectsRunWithoutOwnCommitment",
		disableCondition("repair/attempt.go", "a.isChecked() && request.Commitments[")),
	"rule: a member answers once": newRefusalMutant("repair", "TestCoordinatorCannotChooseChallenge",
		newEdit("internal/repair/participant.go", "\tdefer p.removeAttempt(a)\n", "\tdefer p.awaitCheck(a)\n")),
	"rule: unverified shares do not count": newRefusalMutant("repair", "TestUnverifiedSharesVerifyNoOthers",
		disableCondition("repair/verified_holders.go", "isMarkedUnverified(message, position)")),
	"rule: only the placement counts": newRefusalMutant("repair", "TestOnlyEnoughHoldersVerifyShares",
		newEdit("internal/repair/verified_holders.go", "slices.Contains(a.holderGroups[position], group)", "group == group")),
	"rule: no job replaces a verified share": newRefusalMutant("repair", "TestOnlyUnverifiedShareIsReplaced",
		disableCondition("repair/verified_holders.go", "info.UnverifiedSince.IsZero()")),
}

func init() { maps.Copy(mutants, ruleMutants) }
