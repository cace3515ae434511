package fleet

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/consensus"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/wait"
)

const (
	renewalTimeout = 10 * time.Second
	// reconnectTimeout exceeds the transport's dial backoff, which follows the end of a connection under a retired CA.
	reconnectTimeout = 10 * time.Second
)

// ApplyConfig prints what a signed configuration changes, stores it in the catalog, and waits
// until every server that answers uses it. Unless isForced, it refuses a configuration
// that would lock out this administrator, or servers that the cluster cannot do without.
func (o *Operator) ApplyConfig(ctx context.Context, signed []byte, isForced bool) error {
	state, err := o.fetchLiveState(ctx)
	if err != nil {
		return err
	}
	if file, err := identity.ParseSignedConfig(signed); err == nil && file.Limited.Count > 0 && file.Serial <= state.Map.ConfigSerial {
		return o.applyLimitedRevocations(ctx, state, signed, file)
	}
	next, err := o.Session.Credentials.VerifySignedConfig(signed)
	if err != nil {
		return err
	}
	if next.Serial < state.Map.ConfigSerial {
		return errcode.New(errcode.Precondition, "the file has configuration %d, and the cluster already has %d; apply the CA's newest cluster.signed, "+
			"or bring a restored ca/ up to date with 'coset cluster update-ca'", next.Serial, state.Map.ConfigSerial)
	}
	if len(state.config.LimitedKeys) > 0 || state.config.Serial > state.Map.ConfigSerial {
		applied, err := o.fetchAppliedConfig(ctx, state)
		if err != nil {
			return err
		}
		if signed, next, err = identity.MergeSignedConfigs(applied, signed); err != nil {
			return err
		}
	}
	if next.Serial > state.Map.ConfigSerial {
		if !isForced && !o.IsDryRun {
			o.waitForRenewals(ctx, state, next)
		}
		if err := o.checkConfig(ctx, state, next, isForced); err != nil {
			return err
		}
	} else if applied, err := o.fetchAppliedConfig(ctx, state); err != nil {
		return err
	} else if !slices.Equal(applied, signed) {
		return o.checkConfig(ctx, state, next, isForced)
	}
	if err := o.commitChange(ctx, func(ctx context.Context) error { return o.Session.Catalog.ApplyConfig(ctx, signed) }); err != nil || o.IsDryRun {
		return err
	}
	if err := o.Session.Credentials.ApplySignedConfig(signed); err != nil {
		return err
	}
	if err := o.waitForConfig(ctx, state, next); err != nil {
		return err
	}
	return o.waitForFormat(ctx, next)
}

func (o *Operator) checkConfig(ctx context.Context, state *clusterState, next *topology.Config, isForced bool) error {
	_, current, err := o.fetchParsedConfig(ctx, state)
	if err != nil {
		return err
	}
	o.printLine("Configuration %d to %d:", current.Serial, next.Serial)
	for _, change := range listConfigChanges(current, next) {
		o.printLine("  %s", change)
	}
	for _, group := range current.Groups {
		if remainder := state.describeDrain(group.ID); next.FindGroup(group.ID) == nil && remainder != "" {
			return errcode.New(errcode.Precondition, "%s; run 'coset admin drain %s' before the group is removed", remainder, group.ID)
		}
	}
	if err := state.Map.CheckConfigChange(current, next, false); err != nil {
		return err
	}
	if err := o.checkLineage(ctx, state.Map.Voters, next); err != nil {
		return err
	}
	if next.CatalogFormat > current.CatalogFormat {
		if err := o.checkReleases(ctx, state, current, isForced); err != nil {
			return err
		}
	}
	if isForced {
		return nil
	}
	if err := checkLimitedRevocations(current, next); err != nil {
		return err
	}
	if err := state.checkServingSpares(current, next); err != nil {
		return err
	}
	if self := o.Session.Credentials.GetSelf(); self.IsRevoked(next) || !isIssuerTrusted(self, next) {
		return errcode.New(errcode.Precondition, "configuration %d invalidates the certificate of %s, which runs this command; use a renewed or another administrator's certificate", next.Serial, self.GetSubject())
	}
	var revoked []topology.ServerID
	for _, server := range next.ListServers() {
		switch details := state.servers[server]; {
		case details == nil:
		case details.Certificate.IsRevoked(next):
			revoked = append(revoked, server)
		case !isIssuerTrusted(&details.Certificate, next):
			return errcode.New(errcode.Precondition, "server %s still uses a certificate of the CA that configuration %d retires; renew and publish its certificate first", server, next.Serial)
		}
	}
	if err := o.waitForTakeovers(ctx, state, current, next); err != nil {
		return err
	}
	if len(revoked) == 0 {
		return nil
	}
	if err := o.CheckStop(ctx, revoked, 0); err != nil {
		return fmt.Errorf("configuration %d revokes running servers (--force applies it anyway): %w", next.Serial, err)
	}
	return nil
}

// checkServingSpares refuses a configuration that replaces a server, and removes a spare that serves another slot of its group.
// replace-server revokes the spare at the address that it gets, and the correction of a wrong address keeps that revocation.
func (s *clusterState) checkServingSpares(current, next *topology.Config) error {
	isReplaced := func(server topology.ServerID) bool {
		return next.GetRevokedSerial(server) > current.GetRevokedSerial(server)
	}
	for server, spare := range s.Map.CollectSpareHolders() {
		if s.servers[server] == nil || next.FindSpare(spare) != nil || isReplaced(server) {
			continue
		}
		if slices.ContainsFunc(current.ListGroupServers(server.Group), isReplaced) {
			address, _ := current.GetMachineAddress(spare)
			return errcode.New(errcode.Precondition, "configuration %d revokes spare %s, which serves as %s. To keep its shares in use, make its machine that server with "+
				"'coset cluster replace-server %s --address %s', and apply the result; --force stops the spare", next.Serial, spare, server, server, address)
		}
	}
	return nil
}

// checkLineage makes the check with which the leader refuses a configuration that cannot verify the voters.
func (o *Operator) checkLineage(ctx context.Context, voters []topology.ServerID, next *topology.Config) error {
	tracker := o.Session.Catalog.GetLineage()
	tracker.AskServers(ctx, o.Session.Transport, voters, len(voters))
	if state := tracker.GetState(); state.Current != nil {
		return consensus.CheckAnchor(state, state.Current, next)
	}
	return nil
}

// FetchSignedConfig returns the signed configuration that the cluster uses.
func (o *Operator) FetchSignedConfig(ctx context.Context) ([]byte, error) {
	state, err := o.fetchLiveState(ctx)
	if err != nil {
		return nil, err
	}
	return o.fetchAppliedConfig(ctx, state)
}

func (o *Operator) fetchParsedConfig(ctx context.Context, state *clusterState) (signed []byte, parsed *topology.Config, err error) {
	if signed, err = o.fetchAppliedConfig(ctx, state); err == nil {
		parsed, err = identity.ParseSignedConfig(signed)
	}
	return signed, parsed, err
}

// fetchAppliedConfig returns the leader's signed configuration. This client's own may be newer, after a renewal.
func (o *Operator) fetchAppliedConfig(ctx context.Context, state *clusterState) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, o.Timeout)
	defer cancel()
	reply, err := catalog.MapEndpoint.Call(ctx, o.Session.Transport, state.Leader, &catalog.MapRequest{KnownVersion: state.Map.Version})
	if err != nil {
		return nil, err
	}
	if reply.Value == nil {
		return nil, errcode.New(errcode.Unavailable, "the catalog leader changed; repeat the command")
	}
	return reply.Value.SignedConfig, nil
}

// waitForRenewals gives the servers whose CA next retires a few seconds to install a certificate that was just published.
// It updates state.
func (o *Operator) waitForRenewals(ctx context.Context, state *clusterState, next *topology.Config) {
	for deadline := time.Now().Add(min(o.Timeout, renewalTimeout)); time.Now().Before(deadline); {
		outdated := slices.DeleteFunc(next.ListServers(), func(server topology.ServerID) bool {
			return state.servers[server] == nil || isIssuerTrusted(&state.servers[server].Certificate, next)
		})
		if len(outdated) == 0 || wait.Sleep(ctx, renewalTimeout/20) != nil {
			return
		}
		maps.Copy(state.servers, o.inspectServers(ctx, outdated))
	}
}

func isIssuerTrusted(peer *identity.Peer, config *topology.Config) bool {
	return slices.Contains(listAuthorityNames(config), peer.Issuer)
}

func listAuthorityNames(config *topology.Config) []string {
	var names []string
	for _, certificate := range config.Authorities {
		names = append(names, identity.GetAuthorityName(certificate))
	}
	return names
}

// waitForConfig retries a server that answered before the change for reconnectTimeout, unless next revokes it.
func (o *Operator) waitForConfig(ctx context.Context, before *clusterState, next *topology.Config) error {
	pending, reconnectDeadline := next.ListServers(), time.Now().Add(min(o.Timeout/2, reconnectTimeout))
	// This closes the connections that began under a certificate which next no longer trusts.
	o.inspectServers(ctx, pending)
	var unreachable []topology.ServerID
	err := o.waitUntilDone(ctx, o.Timeout, func() (string, error) {
		answers := o.inspectServers(ctx, pending)
		pending = slices.DeleteFunc(pending, func(server topology.ServerID) bool {
			if answer := answers[server]; answer != nil {
				return answer.ConfigSerial > next.Serial || answer.ConfigSerial == next.Serial && answer.LimitedRevocationCount >= next.Limited.Count
			}
			if previous := before.servers[server]; previous != nil && !previous.Certificate.IsRevoked(next) && time.Now().Before(reconnectDeadline) {
				return false
			}
			unreachable = append(unreachable, server)
			return true
		})
		if len(pending) == 0 {
			return "", ctx.Err()
		}
		return fmt.Sprintf("configuration %d has not reached %s", next.Serial, formatServers(pending)), nil
	})
	if err != nil {
		return err
	}
	o.printLine("Configuration %d is in force on %d of %d servers.", next.Serial, next.CountServers()-len(unreachable), next.CountServers())
	if slices.SortFunc(unreachable, topology.ServerID.Compare); len(unreachable) > 0 {
		o.printLine("No answer from %s. A server fetches the configuration when it reaches the cluster.", formatServers(unreachable))
	}
	return nil
}

// listConfigChanges describes each difference between two configurations in one line.
func listConfigChanges(current, next *topology.Config) []string {
	var changes []string
	add := func(format string, arguments ...any) { changes = append(changes, fmt.Sprintf(format, arguments...)) }
	for _, group := range next.Groups {
		previous := current.FindGroup(group.ID)
		if previous == nil {
			add("add group %s to zone %d", group.ID, group.Zone)
			continue
		}
		for slot, server := range next.ListGroupServers(group.ID) {
			if previous.Addresses[slot] != group.Addresses[slot] {
				add("change the address of %s from %s to %s", server, previous.Addresses[slot], group.Addresses[slot])
			}
		}
	}
	for _, group := range current.Groups {
		if next.FindGroup(group.ID) == nil {
			add("remove group %s", group.ID)
		}
	}
	for _, spare := range next.ListSpares() {
		if current.FindSpare(spare) == nil {
			add("add spare %s", spare)
		}
	}
	for _, subject := range slices.Sorted(maps.Keys(next.Revocations)) {
		if next.Revocations[subject] > current.Revocations[subject] {
			add("revoke %s", subject)
		}
	}
	changes = append(changes, listLimitedKeyChanges(current, next)...)
	if names := listAuthorityNames(next); !slices.Equal(names, listAuthorityNames(current)) {
		add("trust the CAs %v", names)
	}
	if current.TrunkGuarantee != next.TrunkGuarantee {
		add("set the trunk guarantee to %t", next.TrunkGuarantee)
	}
	if next.CatalogFormat > current.CatalogFormat {
		add("end the upgrade, after which no server can return to release 0.5.0")
	}
	if next.Lineage.GetIndex() != current.Lineage.GetIndex() {
		add("set the catalog's lineage to %v", next.Lineage)
	}
	if current.MinDimension != next.MinDimension {
		add("set the lowest dimension of new files to %d", next.MinDimension)
	}
	if current.Timing != next.Timing {
		add("set the timing to %+v", next.Timing)
	}
	return changes
}
