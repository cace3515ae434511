package repairtest

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/repair"
	"github.com/tinmoor/coset/internal/topology"
)

// NewJobAmongMembers returns a job in which the members of plan have all roles, so that it needs no other server.
func NewJobAmongMembers(test testing.TB, config *topology.Config, plan repair.Plan, ranges *repair.Ranges) *repair.Job {
	job, members := repair.NewJob(plan, ranges.Items, ranges.Descriptors), plan.ListMembers()
	isMember := func(server topology.ServerID) bool { return slices.Contains(members, server) }
	require.NoError(test, job.Plan.AssignRoles(config, repair.RoleOptions{IsUp: isMember, OmitsRelays: true}))
	return job
}

// AssignMostLanes returns plan with the roles of a large job, and without relays. They are valid for any job with data blocks.
// It panics if the servers do not suffice.
func AssignMostLanes(config *topology.Config, plan repair.Plan, options repair.RoleOptions) repair.Plan {
	plan.DataBytes, options.OmitsRelays = repair.MaxJobBytes, true
	if err := plan.AssignRoles(config, options); err != nil {
		panic(err)
	}
	return plan
}
