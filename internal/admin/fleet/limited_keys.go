package fleet

import (
	"context"
	"fmt"
	"slices"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/topology"
)

// applyLimitedRevocations is ApplyConfig for a limited key's file, whose payload is not newer than the cluster's. Its payload has no
// effect, so it may be outdated, even from a retired CA.
func (o *Operator) applyLimitedRevocations(ctx context.Context, state *clusterState, signed []byte, file *topology.Config) error {
	applied, current, err := o.fetchParsedConfig(ctx, state)
	if err != nil {
		return err
	}
	if file.ClusterID != current.ClusterID {
		return errcode.New(errcode.Permission, "the file is from cluster %s, and this is cluster %s", file.ClusterID, current.ClusterID)
	}
	merged, next, err := identity.MergeSignedConfigs(applied, signed)
	if err != nil {
		return err
	}
	listed, err := identity.ParseListedRevocations(applied)
	if err != nil {
		return err
	}
	hasEffect := len(next.ListAddedRevocations(current)) > 0
	for _, change := range listConfigChanges(current, next) {
		o.printLine("  %s", change)
	}
	if err := o.commitChange(ctx, func(ctx context.Context) error { return o.Session.Catalog.ApplyConfig(ctx, merged) }); err != nil {
		return err
	}
	if !o.IsDryRun {
		// The catalog may have other keys' revocations by now, which the servers' counts include.
		if state, err = o.refreshLeader(ctx, state); err != nil {
			return err
		}
		if _, next, err = o.fetchParsedConfig(ctx, state); err != nil {
			return err
		}
		if err := o.waitForConfig(ctx, state, next); err != nil {
			return err
		}
	}
	return o.reportIneffectiveRevocations(file, next, listed, hasEffect)
}

// reportIneffectiveRevocations returns an error if next lacks a limited key's revocation in file. It only warns if the run hasEffect and an
// earlier one has submitted that revocation, which is then in listed. So the repetition of a failed run fails too.
func (o *Operator) reportIneffectiveRevocations(file, next, listed *topology.Config, hasEffect bool) error {
	missing, submitted := slices.DeleteFunc(file.ListAddedRevocations(next), isRootRevocation(file)), file.ListAddedRevocations(listed)
	if len(missing) == 0 {
		return nil
	}
	newIndex := slices.IndexFunc(missing, func(revocation topology.LabRevocation) bool { return slices.Contains(submitted, revocation) })
	err := errcode.New(errcode.Permission, "the revocation of %s has no effect, because its limited key has been removed, no longer covers that lab, or has "+
		"too many revocations; revoke it with the root key, and run 'coset cluster update-ca' for this directory", missing[max(0, newIndex)].Subject)
	if newIndex >= 0 || !hasEffect {
		return err
	}
	o.printLine("Warning: %v.", err)
	return nil
}

// isRootRevocation returns a predicate that holds for the revocations of the subjects to which no limited key has added anything in config.
func isRootRevocation(config *topology.Config) func(topology.LabRevocation) bool {
	isLimited := map[string]bool{}
	for _, revocation := range config.ListAddedRevocations(config.GetRootConfig()) {
		isLimited[revocation.Subject] = true
	}
	return func(revocation topology.LabRevocation) bool { return !isLimited[revocation.Subject] }
}

// refreshLeader returns state with the present leader and map.
func (o *Operator) refreshLeader(ctx context.Context, state *clusterState) (*clusterState, error) {
	fresh, err := o.fetchState(ctx)
	if err == nil {
		fresh.servers = state.servers
	}
	return fresh, err
}

// checkLimitedRevocations refuses a merged configuration next that lacks a revocation of a limited key in current.
func checkLimitedRevocations(current, next *topology.Config) error {
	if dropped := current.ListAddedRevocations(next); len(dropped) > 0 {
		return errcode.New(errcode.Precondition, "configuration %d would undo a limited key's revocation of %s; run 'coset admin fetch-config FILE' and "+
			"'coset cluster update-ca FILE' and repeat the change, or pass --force to discard the revocations of a stolen key", next.Serial, dropped[0].Subject)
	}
	return nil
}

func listLimitedKeyChanges(current, next *topology.Config) (changes []string) {
	for _, key := range next.LimitedKeys {
		if previous := current.FindLimitedKey(key.Name); previous == nil || identity.DescribeLimitedKey(previous) != identity.DescribeLimitedKey(&key) {
			changes = append(changes, fmt.Sprint("trust the ", identity.DescribeLimitedKey(&key)))
		}
	}
	return changes
}
