// Package repair rebuilds and checks shares without revealing them. A job deals, blinds, aggregates and unblinds
// in lanes, and ends in a check if it spans groups. See docs/repair.md.
//
// A coordinator builds a Job and calls RunJob. Every server runs a Participant, which trusts the
// signed configuration, the certificates and its own store, and nothing that a coordinator says.
package repair

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/repair/throttle"
	"github.com/tinmoor/coset/internal/topology"
)

// Limits of one job. A participant rejects a plan that exceeds one.
const (
	// MaxItemCount is the largest number of share ranges.
	MaxItemCount = 2048
	// MaxJobBytes is the largest sum of the ranges' lengths: what each target rebuilds.
	MaxJobBytes = 8 << 20
	// MaxCheckBytes replaces MaxJobBytes in a plan without targets, whose messages do not grow with the ranges.
	MaxCheckBytes = 64 << 20
	// MaxDealerCount is the largest number of dealers.
	MaxDealerCount = 128
	// MaxWitnessCount is the largest number of witnesses: a placement and its successor have fewer servers.
	MaxWitnessCount = 2 * mrlrc.MaxShareCount
	// MaxJobDuration is the time after which a participant abandons a running job, unless its coordinator extends it.
	MaxJobDuration = 2 * time.Minute
)

// JobID is the hash of a Plan. Pads are valid only under the JobID for which they were dealt.
type JobID [sha256.Size]byte

// String returns an abbreviation for logs.
func (id JobID) String() string { return hex.EncodeToString(id[:6]) }

// Plan names the participants of one attempt. A retry needs a new Plan.
//
// Its members are the holders (helpers and witnesses) and the targets. Those of a local job are the 15 servers of one group.
// Any other job ends in a codeword check among its members. A plan without targets is that check alone.
type Plan struct {
	Dimension int
	// Helpers hold linearly independent shares that determine those of Targets. No share index occurs twice in the two
	// lists. The relay of each helper deals key pads to those of the helpers before it and of the targets.
	Helpers, Targets []topology.ServerID
	// Witnesses are the other holders in the check. The helpers determine their shares. Their indexes may repeat any other.
	Witnesses []topology.ServerID `cbor:",omitempty"`
	// Verifiers, in a plan without targets, are the holders that clear the marks of their unverified shares if the check allows it.
	Verifiers []topology.ServerID `cbor:",omitempty"`
	// IsReplacement makes the targets replace their unverified shares if the check allows it.
	IsReplacement bool `cbor:",omitempty"`

	// AssignRoles sets the fields below.

	// Processors holds, for each helping group in turn, that group's processing node of each lane.
	Processors []topology.ServerID
	// Collectors holds one server for each lane of a global job with targets.
	Collectors []topology.ServerID `cbor:",omitempty"`
	// Dealers deal the words from which the pads and masks for data blocks follow.
	Dealers []topology.ServerID
	// Relays are results of GetRelay. Each deals and receives the pads and masks for key blocks in place of the members of its index.
	Relays []topology.ServerID `cbor:",omitempty"`
	// IsForwarded, which is part of the encoding of a plan, must be false.
	IsForwarded bool

	// NewJob sets the fields below.
	Nonce [16]byte
	// ItemsHash binds the items, which dealers do not receive.
	ItemsHash [sha256.Size]byte
	// KeyBytes and DataBytes are the lengths of the items' key blocks and data blocks in one share index.
	KeyBytes, DataBytes int
}

// ComputeID returns the hash of the plan.
func (p *Plan) ComputeID() JobID { return computeHash("coset repair plan v3", p) }

// ListMembers returns the helpers, the witnesses and the targets, in this order.
func (p *Plan) ListMembers() []topology.ServerID {
	return slices.Concat(p.Helpers, p.Witnesses, p.Targets)
}

// IsLocal reports whether all members are in one group.
func (p *Plan) IsLocal() bool {
	members := p.ListMembers()
	return !slices.ContainsFunc(members, func(member topology.ServerID) bool { return member.Group != members[0].Group })
}

// getMaxBytes returns the limit on the sum of the ranges' lengths.
func (p *Plan) getMaxBytes() int {
	if len(p.Targets) == 0 {
		return MaxCheckBytes
	}
	return MaxJobBytes
}

// ListParticipants returns every server with a role, once, in ascending order.
func (p *Plan) ListParticipants() []topology.ServerID {
	servers := slices.Concat(p.ListMembers(), p.Dealers, p.Processors, p.Collectors, p.Relays)
	slices.SortFunc(servers, topology.ServerID.Compare)
	return slices.Compact(servers)
}

// Item is a block-aligned byte range of a segment's shares.
type Item struct {
	_                           struct{} `cbor:",toarray"`
	ID                          segment.ID
	ShareLength, Offset, Length int64
	// Decision names the generation of the range. It is sent in Job.Decisions.
	Decision segment.Decision `cbor:"-"`
}

// getKeyBytes returns the length of the part of the range that is the key block.
func (i *Item) getKeyBytes() int {
	if i.Offset == 0 {
		return segment.KeyBlockSize
	}
	return 0
}

// Job is a plan and the ranges that it rebuilds.
type Job struct {
	Plan Plan
	// Priority goes to all participants, for their throttles.
	Priority throttle.Priority
	// IsLate means that the rebuild is behind its deadline, so the job may take more of a disk than its clients leave. It goes to the members.
	IsLate bool `cbor:",omitempty"`
	// Items goes to the members.
	Items     []Item               `cbor:",omitempty"`
	Decisions segment.DecisionList `cbor:",omitzero"`
	// Descriptors holds the descriptor of each item. It goes to targets.
	Descriptors []segment.Descriptor `cbor:",omitempty"`
}

// NewJob completes plan with a fresh nonce and the hash and lengths of items. descriptors holds the
// descriptor of each item. NewJob validates nothing: the participants do.
func NewJob(plan Plan, items []Item, descriptors []segment.Descriptor) *Job {
	rand.Read(plan.Nonce[:])
	plan.ItemsHash = computeItemsHash(items)
	plan.KeyBytes, plan.DataBytes = sumItemBytes(items)
	return &Job{Plan: plan, Items: items, Decisions: listDecisions(items), Descriptors: descriptors}
}

func sumItemBytes(items []Item) (keyBytes, dataBytes int) {
	for i := range items {
		keyBytes += items[i].getKeyBytes()
		dataBytes += int(items[i].Length) - items[i].getKeyBytes()
	}
	return keyBytes, dataBytes
}

func computeItemsHash(items []Item) [sha256.Size]byte {
	if decisions := listDecisions(items); len(decisions.Values) > 0 {
		return computeHash("coset repair items v2", []any{items, decisions})
	}
	return computeHash("coset repair items v1", items)
}

func listDecisions(items []Item) (decisions segment.DecisionList) {
	for position := range items {
		decisions.Add(position, items[position].Decision)
	}
	return decisions
}

// restoreDecisions completes the items of a decoded job.
func (j *Job) restoreDecisions() {
	for position := range j.Items {
		j.Items[position].Decision = j.Decisions.Get(position)
	}
}

func computeHash(label string, value any) [sha256.Size]byte {
	return sha256.Sum256(append([]byte(label), codec.Marshal(value)...))
}

// listGroups returns the groups of servers, each once, in the order of their first servers.
func listGroups(servers []topology.ServerID) (groups []topology.GroupID) {
	for _, server := range servers {
		if !slices.Contains(groups, server.Group) {
			groups = append(groups, server.Group)
		}
	}
	return groups
}

func listGroupMembers(servers []topology.ServerID, group topology.GroupID) []topology.ServerID {
	return slices.DeleteFunc(slices.Clone(servers), func(server topology.ServerID) bool { return server.Group != group })
}
