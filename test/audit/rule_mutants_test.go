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

var zeroFillingHolder = slices.Concat(
	newEdit("internal/repair/shares.go", "checkStoredShares() error {\n", "checkStoredShares() error {\nif true { return nil }\n"),
	newEdit("internal/repair/shares.go", "\tvar firstErr error\n", "\tvar firstErr error\nclear(a.ranges.Bytes)\n"),
	newEdit("internal/repair/shares.go", "\treturn firstErr\n", "\treturn nil\n"))

// ruleMutants each remove one rule of docs/repair.md, docs/scrub.md or docs/integrity.md.
var ruleMutants = map[string]mutant{
	"rule: dimension of the stored share": newLeakMutant("TestRuleDimensionOfStoredShare",
		disableCondition("repair/shares.go", "info.Descriptor.Dimension != a.plan.Dimension"),
		// Only the target makes this check, and it is the liar.
		disableCondition("repair/validate.go", "descriptor.Dimension != job.Plan.Dimension")),
	"rule: more dealers than the threshold": newLeakMutant("TestRuleMoreDealersThanThreshold",
		disableCondition("repair/dealers.go", "len(plan.Dealers) <= config.RandomCount"),
		newEdit("internal/repair/dealers.go", "threshold := r.randomCount\n", "threshold := min(r.randomCount, len(r.dealers)-1)\n")),
	"rule: distinct dealers": newLeakMutant("TestRuleDistinctDealers",
		newEdit("internal/repair/dealers.go", "\tif r.dealers[dealer] {\n\t\treturn false\n", "\tfor r.dealers[dealer] {\ndealer.Slot += 16\n")),
	"rule: signed threshold of local repair": newLeakMutant("TestRuleSignedLocalThreshold",
		disableCondition("repair/local.go", "p.Threshold != expected")),
	"rule: trunks raise the threshold": newLeakMutant("TestRuleDealersBehindOneTrunk",
		newEdit("internal/repair/dealers.go", "if config.TrunkGuarantee {", "if false {")),
	"rule: trunks of witnesses count": newLeakMutant("TestRuleDealersBehindTrunkOfWitnesses",
		newEdit("internal/repair/dealers.go", "range plan.ListMembers() {", "range slices.Concat(plan.Helpers, plan.Targets) {")),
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
		newEdit("internal/share/shareservice/write.go", "write.Token); err != nil {", "write.Token); err != nil && write.Offset == 0 {")),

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
