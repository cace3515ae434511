package lineage

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

// ApplyReplacements applies the administrator's configuration on the servers without a catalog, so that its replacements count.
// fenced is the administrator's statement of the servers whose previous machines are off. It must include every replaced server.
// The result is the number of those, and 0 if the servers have applied the configuration already.
func (t *Tracker) ApplyReplacements(ctx context.Context, client *transport.Client, fenced []topology.ServerID) (replacedCount int, err error) {
	census := t.TakeAdministratorCensus(ctx, client)
	config := t.credentials.GetConfig()
	replaced := census.Applied.ListReplacedServers(config)
	if len(replaced) == 0 {
		return 0, nil
	}
	if unfenced := slices.DeleteFunc(slices.Clone(replaced), func(server topology.ServerID) bool { return slices.Contains(fenced, server) }); len(unfenced) > 0 {
		return 0, errcode.New(errcode.Invalid, "nothing was changed: configuration %d also replaces or revokes %s; "+
			"make sure that their previous machines are off, and add them to --fenced", config.Serial, formatServers(unfenced))
	}
	if !canApplyWithoutCatalog(census.Applied, config) {
		return 0, errcode.New(errcode.Precondition, "nothing was changed: configuration %d removes a group of configuration %d or drops a revocation, "+
			"which needs the catalog; use a configuration that only replaces servers", config.Serial, census.Applied.Serial)
	}
	if err := t.TakeCensus(ctx, client, CensusOptions{Applied: config}).CheckAnswerCount(CountQuorum); err != nil {
		return 0, err
	}
	census = t.TakeCensus(ctx, client, CensusOptions{Applied: config, SignedConfig: t.credentials.GetSignedConfig()})
	if tally := census.Count(CountQuorum); !tally.IsSufficient() {
		return 0, errcode.New(errcode.Unavailable, "%d servers have applied configuration %d, and %d must; run the command again",
			tally.AnswerCount, config.Serial, tally.RequiredCount)
	}
	return len(replaced), nil
}

// AcceptReplacements applies an administrator's configuration on a server if it replaces a server and removes none.
func (t *Tracker) AcceptReplacements(signed []byte) error {
	current, signedCurrent := t.credentials.GetAppliedConfig()
	if signedCurrent == nil {
		return nil // This server learns the configuration from those that apply it.
	}
	if next, err := t.credentials.VerifySignedConfig(signed); err != nil || !canApplyWithoutCatalog(current, next) {
		return nil
	}
	return t.ApplyUpdate(&Update{SignedConfig: signed})
}

// canApplyWithoutCatalog reports whether next replaces a server and removes none. Any other configuration waits for the checks of the catalog.
func canApplyWithoutCatalog(current, next *topology.Config) bool {
	removesGroup := slices.ContainsFunc(current.Groups, func(group topology.Group) bool { return next.FindGroup(group.ID) == nil })
	return next.Serial > current.Serial && current.CheckSuccessor(next) == nil && !removesGroup && len(current.ListReplacedServers(next)) > 0
}

// CheckAnswerCount returns an error that tells an administrator what to do if the census is below threshold.
func (c *Census) CheckAnswerCount(threshold Threshold) error {
	tally := c.Count(threshold)
	if tally.IsSufficient() {
		return nil
	}
	advice := "start them or repair the network, and start lost servers with empty disks; " +
		"for replacements, copy ca/cluster.signed over this client's cluster.signed and name them with --fenced"
	if len(c.Replacements) > 0 {
		advice = fmt.Sprintf("%d replacements answer too, which configuration %d lacks; if their previous machines are off, and not merely cut off, "+
			"copy ca/cluster.signed over this client's cluster.signed and pass --fenced %s; if those still run, that makes two catalogs",
			len(c.Replacements), c.Applied.Serial, formatServers(c.Replacements))
	}
	return errcode.New(errcode.Invalid, "nothing was changed: %d of %d servers answer, and %d must, or the others could still run the catalog; %s",
		tally.AnswerCount, tally.ServerCount, tally.RequiredCount, advice)
}

// formatServers returns servers in ascending order as the value of a flag.
func formatServers(servers []topology.ServerID) string {
	var names []string
	for _, server := range slices.SortedFunc(slices.Values(servers), topology.ServerID.Compare) {
		names = append(names, server.String())
	}
	return strings.Join(names, ",")
}
