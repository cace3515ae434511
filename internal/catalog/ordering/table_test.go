package ordering

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/clustertest/bubble"
	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/topology"
)

// testLeader passes attempts through a Table as the catalog's service does.
type testLeader struct {
	*testing.T
	table        Table
	leadershipID uint64
}

func (l *testLeader) sendAttempt(mutation catalog.Mutation, ticket catalog.Ticket) (next catalog.Ticket, isAdmitted bool) {
	mutation.Ticket = ticket
	attempt := l.table.StartAttempt(&mutation)
	defer attempt.Close()
	require.NoError(l, attempt.WaitForPredecessors(l.Context()))
	isAdmitted = attempt.Admit(l.leadershipID)
	return attempt.NextTicket, isAdmitted
}

func (l *testLeader) requireRefusal(mutation catalog.Mutation, ticket catalog.Ticket) catalog.Ticket {
	next, isAdmitted := l.sendAttempt(mutation, ticket)
	require.False(l, isAdmitted)
	return next
}

func (l *testLeader) requireAdmission(mutation catalog.Mutation, ticket catalog.Ticket) catalog.Ticket {
	next, isAdmitted := l.sendAttempt(mutation, ticket)
	require.True(l, isAdmitted)
	return next
}

var initialTicket = catalog.Ticket{Sequence: 1}

// executeMutation acts as a new process.
func (l *testLeader) executeMutation(mutation catalog.Mutation) catalog.Ticket {
	return l.requireAdmission(mutation, l.requireRefusal(mutation, initialTicket))
}

func newDelete(keys ...string) catalog.Mutation {
	request := &catalog.DeleteRequest{Bucket: "genomes"}
	for _, key := range keys {
		request.Targets = append(request.Targets, catalog.DeleteTarget{Key: key})
	}
	return catalog.Mutation{Delete: request}
}

func TestTable(t *testing.T) {
	for name, check := range map[string]func(*testLeader){
		"a change of another key needs no repetition": func(l *testLeader) {
			ticket := l.executeMutation(newDelete("a"))
			l.executeMutation(newDelete("b"))
			l.requireAdmission(newDelete("a"), ticket)
			l.requireRefusal(newDelete("c", "b"), ticket)
		},
		"administrative mutations conflict": func(l *testLeader) {
			for _, mutation := range []catalog.Mutation{
				{SetQuota: &catalog.QuotaRequest{}}, {SetGroupState: &catalog.GroupStateRequest{}}, {SetRepairLimits: &topology.RepairLimits{}},
				{DeleteBucket: &catalog.BucketReference{Name: "genomes"}},
			} {
				ticket := l.executeMutation(mutation)
				l.executeMutation(mutation)
				l.requireRefusal(mutation, ticket)
			}
		},
		"a ticket ends with its leadership": func(l *testLeader) {
			ticket, reserved := l.executeMutation(newDelete("a")), l.requireRefusal(newDelete("b"), initialTicket)
			l.leadershipID++
			l.requireRefusal(newDelete("b"), reserved)
			l.requireRefusal(newDelete("a"), ticket)
		},
		"a reservation delays a conflicting mutation until it expires": func(l *testLeader) {
			reserved, startTime := l.requireRefusal(newDelete("a"), initialTicket), time.Now()
			l.executeMutation(newDelete("b"))
			require.Zero(l, time.Since(startTime))
			l.executeMutation(newDelete("a"))
			require.Equal(l, reservationTimeout, time.Since(startTime))
			l.requireRefusal(newDelete("a"), reserved)
		},
		"an expired reservation is valid without a conflict": func(l *testLeader) {
			reserved := l.requireRefusal(newDelete("a"), initialTicket)
			time.Sleep(time.Minute)
			l.requireAdmission(newDelete("a"), reserved)
		},
		"a dropped mark still refuses": func(l *testLeader) {
			ticket := l.executeMutation(newDelete("a"))
			current, keys := l.executeMutation(newDelete("a")), make([]string, catalog.MaxDeleteCount)
			for round := range 2*maxMarkCount/len(keys) + 2 {
				for index := range keys {
					keys[index] = fmt.Sprint(round, index)
				}
				current = l.requireAdmission(newDelete(keys...), current)
			}
			require.Positive(l, l.table.marks.floor)
			l.requireRefusal(newDelete("a"), ticket)
		},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) { check(&testLeader{T: t, leadershipID: 1}) })
		})
	}
}

// Voters of the previous release store the same results, and must write the same bytes.
func TestAbsentTicketIsNotEncoded(t *testing.T) {
	require.Equal(t, codec.Marshal(struct{}{}), codec.Marshal(catalog.MutationResult{}))
}
