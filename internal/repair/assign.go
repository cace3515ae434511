package repair

import (
	"math/rand/v2"
	"slices"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
)

// RoleOptions describes the servers among which AssignRoles chooses. The zero value allows all of them.
type RoleOptions struct {
	// IsUp, if set, excludes the servers for which it is false.
	IsUp func(topology.ServerID) bool
	// Suspects get a role only if there is no plan without them.
	Suspects []topology.ServerID
	// Voters are the last choice for a role, because every read waits for them.
	Voters []topology.ServerID
	// Ordinal selects the dealers. It should be the same for all jobs of a placement, so that they reuse connections.
	Ordinal int
	// Rotation should count those jobs. It spreads the roles that need no new connection.
	Rotation int
	// Variation, unless it is 0, seeds a random choice of all roles.
	Variation uint64
	// FailureCount counts the failed attempts of the job, and MismatchCount those that ended in ErrMismatch.
	FailureCount, MismatchCount int
	// OmitsRelays makes the members deal the key's pad themselves.
	OmitsRelays bool
}

func (o *RoleOptions) isUp(server topology.ServerID) bool { return o.IsUp == nil || o.IsUp(server) }

// AssignRoles sets the dealers, processing nodes and relays of a plan that NewJob has returned.
func (p *Plan) AssignRoles(config *topology.Config, options RoleOptions) error {
	if p.IsLocal() {
		p.Threshold = config.GetLocalRepairThreshold()
		return nil
	}
	padCount := 1
	if len(p.Targets) > 0 {
		p.Processors, p.IsForwarded, padCount = SelectProcessors(p.Helpers, options.Rotation), true, 12
	}
	isTrusted := func(server topology.ServerID) bool {
		return options.isUp(server) && !slices.Contains(options.Suspects, server)
	}
	if !options.OmitsRelays && options.MismatchCount == 0 {
		p.AddRelays(config, isTrusted)
	}
	if p.DataBytes == 0 {
		return nil
	}
	servers := config.ListServers()
	rand.New(rand.NewPCG(options.Variation, uint64(options.Ordinal))).Shuffle(len(servers), func(a, b int) { servers[a], servers[b] = servers[b], servers[a] })
	for _, isAllowed := range []func(topology.ServerID) bool{isTrusted, options.isUp} {
		candidates := slices.DeleteFunc(slices.Clone(servers), func(server topology.ServerID) bool { return !isAllowed(server) })
		if p.Dealers = SelectDealers(config, p, candidates, padCount); p.Dealers != nil {
			return nil
		}
	}
	return errcode.New(errcode.Unavailable, "the servers that are up are too few, or in too few groups, to deal secret pads")
}

// GetJobBytes returns the bytes per share index at which a job with the roles of plan is efficient, and fits in memoryLimit.
func GetJobBytes(_ *topology.Config, _ *Plan, memoryLimit int) int {
	return min(MaxJobBytes, memoryLimit/128)
}
