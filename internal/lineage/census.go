package lineage

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tinmoor/coset/internal/topology"
)

// ArbiterSet describes one set of arbiter groups to a Threshold.
type ArbiterSet struct {
	GroupCount, GroupSize int
	// HasRecord is false if no server has an arbiter record, so that the set is all groups of the configuration.
	HasRecord bool
	// MaxUnconfirmedCount is the largest number of answers of one group that may come from an old or empty disk.
	MaxUnconfirmedCount int
}

// Threshold returns the number of servers of a set that must answer.
type Threshold func(ArbiterSet) int

// CountQuorum is the Threshold of a cold start, of a lossless recovery and of a change of the arbiters.
func CountQuorum(set ArbiterSet) int {
	return topology.CountArbiterQuorum(set.GroupCount, set.GroupSize)
}

// CountLeaseSet is the Threshold of a lease: the smallest set that shares a server with every quorum, even if the unconfirmed
// servers of any one group have forgotten a recovery.
func CountLeaseSet(set ArbiterSet) int {
	return set.GroupCount*set.GroupSize - CountQuorum(set) + 1 + set.MaxUnconfirmedCount
}

// CountLeaseEndingQuorum is the Threshold of a restore, and of a recovery that waits for the leases of missing voters.
// Without a record their arbiters are unknown, so it intersects the lease set of the smallest set.
func CountLeaseEndingQuorum(set ArbiterSet) int {
	if set.HasRecord {
		return CountQuorum(set)
	}
	return set.GroupCount*set.GroupSize - CountLeaseSet(ArbiterSet{GroupCount: topology.MinArbiterGroupCount, GroupSize: set.GroupSize}) + 1
}

// recordReporterCount is the number of servers that must report a record, so that no single server can forge one.
const recordReporterCount = 2

// Census counts the answers to one exchange with all servers. It does no I/O.
type Census struct {
	// Answered lists the servers that count. Replacements lists those that answered from a machine outside Applied.
	Answered, Replacements []topology.ServerID
	// Applied is the configuration whose machines count.
	Applied *topology.Config

	own *topology.Arbiters
	// recoveryCount is that of the asker's lineage. It cannot count under a record of a later catalog.
	recoveryCount uint64
	// counts maps the index of a stored record and a group to the number of answers.
	counts map[uint64]map[topology.GroupID]int
	// unconfirmedCounts is the part of counts, by group, that is from unconfirmed servers.
	unconfirmedCounts map[topology.GroupID]int
	bootIDs           map[topology.ServerID]uint64
	// holderBootIDs is the part of bootIDs whose servers have stored own.
	holderBootIDs map[topology.ServerID]uint64
	// reports holds the distinct records that are newer than own.
	reports []recordReport
}

type recordReport struct {
	record        *topology.Arbiters
	reporterCount int
}

// NewCensus returns an empty census of an asker whose newest record is own, which may be nil.
func NewCensus(applied *topology.Config, own *topology.Arbiters, recoveryCount uint64) *Census {
	return &Census{
		Applied: applied, own: own, recoveryCount: recoveryCount,
		counts: map[uint64]map[topology.GroupID]int{}, unconfirmedCounts: map[topology.GroupID]int{}, bootIDs: map[topology.ServerID]uint64{},
		holderBootIDs: map[topology.ServerID]uint64{},
	}
}

// AddAnswer counts the answer of server.
func (c *Census) AddAnswer(server topology.ServerID, answer *ExchangeResponse) {
	storedIndex, record := answer.ArbiterIndex, answer.Arbiters
	c.Answered, c.bootIDs[server] = append(c.Answered, server), answer.BootID
	if storedIndex == c.own.GetIndex() {
		c.holderBootIDs[server] = answer.BootID
	}
	if answer.IsUnconfirmed {
		c.unconfirmedCounts[server.Group]++
	}
	if c.counts[storedIndex] == nil {
		c.counts[storedIndex] = map[topology.GroupID]int{}
	}
	c.counts[storedIndex][server.Group]++
	if record.GetIndex() <= c.own.GetIndex() || topology.CountRecoveries(record.Index) > c.recoveryCount {
		return
	}
	if index := slices.IndexFunc(c.reports, func(report recordReport) bool { return report.record.IsEqual(record) }); index >= 0 {
		c.reports[index].reporterCount++
	} else if record.IsValid() {
		c.reports = append(c.reports, recordReport{record, 1})
	}
}

// SelectRecordHolders returns a value for CensusOptions.Previous that admits only the servers that have stored the asker's record.
func (c *Census) SelectRecordHolders() *Census { return &Census{bootIDs: c.holderBootIDs} }

// hasRunOf reports whether server has answered c in the run with bootID.
func (c *Census) hasRunOf(server topology.ServerID, bootID uint64) bool {
	knownID, hasAnswered := c.bootIDs[server]
	return hasAnswered && knownID == bootID
}

// Tally is the count of one set of arbiter groups.
type Tally struct {
	// Record is nil if the set is all groups of the configuration, because no record is known.
	Record                                  *topology.Arbiters
	AnswerCount, RequiredCount, ServerCount int
}

// IsSufficient reports whether enough servers have answered.
func (t Tally) IsSufficient() bool { return t.AnswerCount >= t.RequiredCount }

// Count returns the tally under the newest record that has enough answers, or else under the newest record. Of a record's two
// sets, it describes the one with less margin.
func (c *Census) Count(threshold Threshold) Tally {
	records := []*topology.Arbiters{c.own}
	for _, report := range c.reports {
		if report.reporterCount >= recordReporterCount {
			records = append(records, report.record)
		}
	}
	slices.SortFunc(records, func(a, b *topology.Arbiters) int { return cmp.Compare(b.GetIndex(), a.GetIndex()) })
	tallies := make([]Tally, len(records))
	for index, record := range records {
		// A server with a newer record does not count, which retires a record once a quorum has stored its successor.
		tallies[index] = c.countUnder(record, threshold, 0)
	}
	return tallies[max(0, slices.IndexFunc(tallies, Tally.IsSufficient))]
}

// countUnder counts the servers whose stored record has an index from minStoredIndex to that of record.
func (c *Census) countUnder(record *topology.Arbiters, threshold Threshold, minStoredIndex uint64) Tally {
	sets, groupSize := [][]topology.GroupID{c.Applied.ListGroupIDs()}, c.Applied.Shape.GroupSize
	if record != nil {
		sets = record.ListSets()
	}
	storedIndexes := slices.DeleteFunc(slices.Collect(maps.Keys(c.counts)),
		func(storedIndex uint64) bool { return storedIndex < minStoredIndex || storedIndex > record.GetIndex() })
	var tallies []Tally
	for _, groups := range sets {
		set := ArbiterSet{GroupCount: len(groups), GroupSize: groupSize, HasRecord: record != nil}
		for _, group := range groups {
			set.MaxUnconfirmedCount = max(set.MaxUnconfirmedCount, c.unconfirmedCounts[group])
		}
		tally := Tally{Record: record, RequiredCount: threshold(set), ServerCount: len(groups) * groupSize}
		for _, storedIndex := range storedIndexes {
			for _, group := range groups {
				tally.AnswerCount += c.counts[storedIndex][group]
			}
		}
		tallies = append(tallies, tally)
	}
	return slices.MinFunc(tallies, func(a, b Tally) int { return cmp.Compare(a.AnswerCount-a.RequiredCount, b.AnswerCount-b.RequiredCount) })
}

// IsArbiterChangeDue reports whether a catalog with recoveryCount must commit a successor of current, which may be nil, to reach target.
func IsArbiterChangeDue(current *topology.Arbiters, target []topology.GroupID, recoveryCount uint64) bool {
	return IsInherited(current, recoveryCount) || current.OutgoingGroups != nil || !slices.Equal(current.Groups, target)
}

// IsInherited reports whether record is nil or of an earlier catalog. The servers may then have a newer one.
func IsInherited(record *topology.Arbiters, recoveryCount uint64) bool {
	return record == nil || topology.CountRecoveries(record.Index) < recoveryCount
}

// PlanArbiterChange returns the successor of the asker's record on the way to target, without an index. It returns nil if
// too few servers have answered, or have stored that record. The asker must be the leader, and no answer may have shown a later catalog.
func (c *Census) PlanArbiterChange(target []topology.GroupID) *topology.Arbiters {
	if IsInherited(c.own, c.recoveryCount) {
		switch tally := c.Count(CountLeaseEndingQuorum); {
		case !tally.IsSufficient():
			return nil
		case tally.Record == nil:
			return &topology.Arbiters{Groups: c.Applied.ListGroupIDs()}
		default:
			return &topology.Arbiters{Groups: tally.Record.Groups, OutgoingGroups: tally.Record.OutgoingGroups}
		}
	}
	switch {
	case !c.countUnder(c.own, CountQuorum, c.own.Index).IsSufficient():
		return nil
	case c.own.OutgoingGroups != nil:
		return &topology.Arbiters{Groups: c.own.Groups}
	case c.countUnder(&topology.Arbiters{Index: c.own.Index, Groups: target}, CountQuorum, 0).IsSufficient():
		return &topology.Arbiters{Groups: target, OutgoingGroups: c.own.Groups}
	default:
		return nil
	}
}
