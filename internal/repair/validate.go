package repair

import (
	"slices"

	"github.com/tinmoor/coset/internal/coding/gf64"
	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
)

// validPlan is a Plan that satisfies the rules of the secrecy proof under the signed configuration,
// with the values that a participant derives from the two.
type validPlan struct {
	*Plan
	config                       *topology.Config
	code                         *mrlrc.Code
	helperIndexes, targetIndexes mrlrc.ShareSet
	// helpers, targets and receivers (their union) are in ascending order of share index.
	helpers, targets, receivers []topology.ServerID
	// isLocal means that the members are in one group, which cannot check them. All other jobs end in a check.
	isLocal bool
	// laneLayout is zero in a plan without targets.
	laneLayout

	// members is the result of ListMembers, holders its part without targets, and memberIndexes their share indexes.
	members, holders []topology.ServerID
	memberIndexes    []int
	// verifiers receive the holders' projections.
	verifiers, maskDealers []topology.ServerID
	// extension maps a word's symbols at helperIndexes to those at extensionIndexes, the other indexes of members.
	extension        *gf64.Matrix
	extensionIndexes mrlrc.ShareSet
	keyRoutes
}

func newPlanError(format string, arguments ...any) error {
	return errcode.New(errcode.Invalid, "invalid repair plan: "+format, arguments...)
}

// ValidatePlan returns the error with which every participant would reject plan, or nil.
func ValidatePlan(config *topology.Config, plan *Plan) error {
	_, err := validatePlan(config, plan)
	return err
}

func validatePlan(config *topology.Config, plan *Plan) (*validPlan, error) {
	code, err := config.GetCode(plan.Dimension)
	if err != nil {
		return nil, err
	}
	valid := &validPlan{Plan: plan, config: config, code: code, isLocal: plan.IsLocal()}
	if err := valid.resolveIndexes(); err != nil {
		return nil, err
	}
	if err := valid.resolveMembers(); err != nil {
		return nil, err
	}
	// Key pads are words of C(k) only if the symbols of the helpers can be chosen freely.
	if rank := code.GetColumnRank(valid.helperIndexes); rank != len(plan.Helpers) {
		return nil, newPlanError("%d helpers have rank %d; expected independent helpers", len(plan.Helpers), rank)
	}
	if min(plan.KeyBytes, plan.DataBytes) < 0 || plan.KeyBytes > MaxItemCount*segment.KeyBlockSize || plan.DataBytes > plan.getMaxBytes()-plan.KeyBytes ||
		plan.KeyBytes%segment.KeyBlockSize != 0 || plan.DataBytes%gf64.SymbolSize != 0 || plan.KeyBytes+plan.DataBytes == 0 {
		return nil, newPlanError("%d key bytes and %d data bytes; expected whole blocks, 1 to %d bytes in all", plan.KeyBytes, plan.DataBytes, plan.getMaxBytes())
	}
	if err := valid.resolveRelays(); err != nil {
		return nil, err
	}
	return valid, valid.resolveRoles()
}

// resolveRoles checks the dealers, processing nodes and collectors.
func (p *validPlan) resolveRoles() error {
	err := p.validateServers()
	switch {
	case err != nil:
	case p.isLocal && (len(p.Targets) != 1 || len(p.Witnesses)+len(p.Collectors) > 0 || p.IsReplacement):
		err = newPlanError("one group cannot check its shares; expected one target, and no witness, collector or replacement")
	case len(p.Targets) == 0 && len(p.Processors)+len(p.Collectors) > 0:
		err = newPlanError("%d processing nodes and %d collectors; expected at least one target for them", len(p.Processors), len(p.Collectors))
	case len(p.Targets) == 0:
	default:
		err = p.resolveLanes()
	}
	if err != nil {
		return err
	}
	if !p.isLocal {
		p.verifiers = slices.Concat(p.Targets, p.Verifiers)
	}
	return p.resolveMaskDealers()
}

// resolveMembers checks the roles of the codeword check.
func (p *validPlan) resolveMembers() (err error) {
	if len(p.Witnesses) > MaxWitnessCount || len(p.Verifiers) > MaxWitnessCount {
		return newPlanError("%d witnesses and %d verifiers; the limit is %d", len(p.Witnesses), len(p.Verifiers), MaxWitnessCount)
	}
	p.members = p.ListMembers()
	p.holders = p.members[:len(p.members)-len(p.Targets)]
	for position, member := range p.members {
		index, exists := p.config.GetShareIndex(member)
		if !exists || slices.Contains(p.members[:position], member) {
			return newPlanError("member %s is repeated, or is not in configuration %d", member, p.config.Serial)
		}
		if p.memberIndexes = append(p.memberIndexes, index); !p.helperIndexes.Has(index) {
			p.extensionIndexes.Add(index)
		}
	}
	for position, verifier := range p.Verifiers {
		if len(p.Targets) > 0 || !slices.Contains(p.holders, verifier) || slices.Contains(p.Verifiers[:position], verifier) {
			return newPlanError("verifier %s is repeated, is not a holder, or is in a plan with targets", verifier)
		}
	}
	if p.extension, err = p.code.GetRepairMatrix(p.helperIndexes, p.extensionIndexes); err != nil || len(p.members) == len(p.Helpers) {
		return newPlanError("helpers %v do not determine the other members %v, or there are none", p.helperIndexes, p.extensionIndexes)
	}
	return nil
}

// resolveIndexes rejects a repeated share index: two servers with one index would blind with the same pad symbol.
func (p *validPlan) resolveIndexes() error {
	config := p.config
	var indexes mrlrc.ShareSet
	servers := make([]topology.ServerID, config.CountShares())
	for position, server := range slices.Concat(p.Helpers, p.Targets) {
		index, exists := config.GetShareIndex(server)
		if !exists {
			return newPlanError("server %s is not in configuration %d", server, config.Serial)
		}
		if indexes.Has(index) {
			return newPlanError("%s and %s both have share index %d", servers[index], server, index)
		}
		indexes.Add(index)
		servers[index] = server
		if position < len(p.Helpers) {
			p.helperIndexes.Add(index)
		}
	}
	p.targetIndexes = indexes.Subtract(p.helperIndexes)
	for index := range indexes.All() {
		p.receivers = append(p.receivers, servers[index])
		if p.helperIndexes.Has(index) {
			p.helpers = append(p.helpers, servers[index])
		} else {
			p.targets = append(p.targets, servers[index])
		}
	}
	return nil
}

// validateItems checks that items are the plan's, and that every key block falls under the key pad.
func validateItems(plan *Plan, items []Item) error {
	if len(items) > MaxItemCount || computeItemsHash(items) != plan.ItemsHash {
		return newPlanError("the %d items exceed the limit of %d or do not match their hash", len(items), MaxItemCount)
	}
	for _, item := range items {
		end := item.Offset + item.Length
		if item.Offset < 0 || item.Length <= 0 || item.Length > int64(plan.getMaxBytes()) || end < 0 || end > item.ShareLength ||
			end < segment.KeyBlockSize || item.Length%gf64.SymbolSize != 0 ||
			!segment.IsBlockStart(item.Offset) || end != item.ShareLength && !segment.IsBlockStart(end) {
			return newPlanError("offset %d and length %d are not whole blocks of a share of %d bytes", item.Offset, item.Length, item.ShareLength)
		}
	}
	if keyBytes, dataBytes := sumItemBytes(items); keyBytes != plan.KeyBytes || dataBytes != plan.DataBytes {
		return newPlanError("the items have %d key bytes and %d data bytes; expected %d and %d", keyBytes, dataBytes, plan.KeyBytes, plan.DataBytes)
	}
	return nil
}

func validateDescriptors(job *Job) error {
	if len(job.Descriptors) != len(job.Items) {
		return newPlanError("%d descriptors for %d items", len(job.Descriptors), len(job.Items))
	}
	for position, descriptor := range job.Descriptors {
		if descriptor.Dimension != job.Plan.Dimension || descriptor.ComputeID() != job.Items[position].ID {
			return newPlanError("descriptor %d does not match its item and dimension %d", position, job.Plan.Dimension)
		}
	}
	return nil
}
