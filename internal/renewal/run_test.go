package renewal

import (
	"crypto/rand"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog/keyrenewal"
	"github.com/tinmoor/coset/internal/coding/entropy"
	"github.com/tinmoor/coset/internal/coding/gf64"
	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity/identitytest"
	"github.com/tinmoor/coset/internal/topology"
)

const segmentCount = 3

// testRun is one run among all members, without I/O.
type testRun struct {
	t      *testing.T
	config *topology.Config
	plan   *validPlan
	keys   []byte
	// parents and members are indexed by share index.
	parents [][]byte
	members []*run
}

func newBatch(segmentCount, dimension int) *keyrenewal.Batch {
	batch := &keyrenewal.Batch{Number: 9, Groups: []topology.GroupID{0, 1, 2, 3, 4}}
	for index := range segmentCount {
		batch.Parents = append(batch.Parents, keyrenewal.Statement{ID: segment.ID{byte(index + 1)}, Placement: 1, Dimension: dimension})
	}
	return batch
}

func newTestRun(t *testing.T, config *topology.Config, segmentCount, dimension int, absent ...int) *testRun {
	r := &testRun{t: t, config: config, keys: make([]byte, segmentCount*keyBytes)}
	members := r.config.Shape.GetAllShares().Subtract(mrlrc.NewShareSet(absent...))
	var err error
	r.plan, err = validatePlan(r.config, newPlan(r.config.Shape, 1, members, dimension), newBatch(segmentCount, dimension))
	require.NoError(t, err)
	rand.Read(r.keys)
	r.parents = r.encodeKeys(r.keys)
	return r
}

func (r *testRun) encodeKeys(keys []byte) (shares [][]byte) {
	for range r.config.CountShares() {
		shares = append(shares, make([]byte, len(keys)))
	}
	require.NoError(r.t, r.plan.code.GetKeyCode().EncodeInformation(shares, [][]byte{keys}, entropy.New(nil)))
	r.plan.code.EncodeParities(shares)
	return shares
}

// exchange delivers the messages of each member in phase.
func (r *testRun) exchange(phase Phase, getMessages func(sender *run) [][]byte) {
	for index := range r.plan.Members.All() {
		for receiver, message := range getMessages(r.members[index]) {
			if message != nil && r.plan.Members.Has(receiver) {
				require.NoError(r.t, r.members[receiver].receiveMessage(index, &Delivery{Run: r.members[index].id, Phase: phase}, message))
			}
		}
	}
}

func (r *testRun) bindMembers(changes ...func(*run)) {
	r.members = make([]*run, len(r.parents))
	var commitments []Hash
	for index := range r.plan.Members.All() {
		r.members[index] = newRun(r.plan, index, slices.Clone(r.parents[index]))
		for _, change := range changes {
			change(r.members[index])
		}
		commitments = append(commitments, r.plan.computeCommitment(index, r.members[index].nonce))
	}
	for index := range r.plan.Members.All() {
		require.NoError(r.t, r.members[index].bindCommitments(commitments))
		r.members[index].nextPhase = Deal
	}
}

// execute returns the key symbols of the children of the members that accept the run. lie may change the messages of the last dealer.
func (r *testRun) execute(lie func(messages [][]byte)) (children [][]byte) {
	r.bindMembers()
	r.exchange(Deal, func(sender *run) [][]byte {
		messages, err := sender.dealWords(entropy.New(nil))
		require.NoError(r.t, err)
		if lie != nil && sender.shareIndex == r.plan.Dealers[len(r.plan.Dealers)-1] {
			lie(messages)
		}
		return messages
	})
	var nonces []Hash
	for index := range r.plan.Members.All() {
		nonce, err := r.members[index].revealNonce()
		require.NoError(r.t, err)
		nonces = append(nonces, nonce)
	}
	r.exchange(Project, func(sender *run) [][]byte {
		projections, err := sender.computeProjections(nonces)
		require.NoError(r.t, err)
		return slices.Repeat([][]byte{projections}, len(r.members))
	})
	children = make([][]byte, len(r.members))
	for index := range r.plan.Members.All() {
		blocks, err := r.members[index].computeChildren()
		require.True(r.t, err == nil || errcode.GetCode(err) == errcode.Corrupt, "%v", err)
		for position, block := range blocks {
			require.NoError(r.t, segment.VerifyBlocks(r.plan.code, r.plan.batch.Parents[position].ID, index, 0, block.Bytes[:]))
			require.Equal(r.t, segment.Generation{Number: 9, KeyHash: r.members[index].id}, block.Generation)
			children[index] = append(children[index], block.Bytes[:keyBytes]...)
		}
	}
	return children
}

func TestChildrenAreAnotherSharingOfTheSameKeys(t *testing.T) {
	for dimension, absent := range map[int][]int{54: {0, 29, 33}, 40: {60, 61, 62, 63, 64, 65, 66, 67, 68, 69, 70, 71, 72, 73, 74}} {
		r := newTestRun(t, identitytest.NewConfig(5), segmentCount, dimension, absent...)
		children := r.execute(nil)
		require.True(t, segment.IsCodeword(r.plan.code, children, r.plan.Members, nil, mrlrc.ShareSet{}))
		decoder, err := r.plan.code.GetKeyCode().NewDecoder(r.plan.Members)
		require.NoError(t, err)
		decoded := make([]byte, len(r.keys))
		decoder.Decode([][]byte{decoded}, children)
		require.Equal(t, r.keys, decoded)
		for index := range r.plan.Members.All() {
			require.NotEqual(t, r.parents[index], children[index])
		}
	}
}

func TestAllMembersRejectWrongWords(t *testing.T) {
	r := newTestRun(t, identitytest.NewConfig(5), segmentCount, 54)
	requireRejection := func(lie func([][]byte)) {
		require.Equal(t, make([][]byte, 75), r.execute(lie))
	}
	// This word is in C(k), so no later check would notice that the key has changed.
	requireRejection(func(messages [][]byte) {
		for index, symbols := range r.encodeKeys([]byte{1, 7: 0}) {
			gf64.Add(messages[index][:len(symbols)], symbols)
		}
	})
	for _, offset := range []int{0, segmentCount*keyBytes - 1, segmentCount * keyBytes, segmentCount*keyBytes + projectionBytes - 1} {
		requireRejection(func(messages [][]byte) { messages[7][offset] ^= 1 })
	}
	r.parents[20][40] ^= 1
	requireRejection(nil)
}

func TestMemberRefusesMessagesAndChallengesOutsideItsRun(t *testing.T) {
	r := newTestRun(t, identitytest.NewConfig(5), segmentCount, 54)
	r.bindMembers()
	dealers := r.plan.Dealers
	member, body := r.members[dealers[10]], make([]byte, segmentCount*keyBytes+projectionBytes)
	delivery := &Delivery{Run: member.id, Phase: Deal}
	require.Error(t, member.receiveMessage(dealers[11], &Delivery{Phase: Deal}, body), "another run")
	require.Error(t, member.receiveMessage(dealers[11], delivery, body[8:]), "another length")
	require.Error(t, member.receiveMessage(dealers[9], delivery, body), "an earlier dealer")
	require.Error(t, member.receiveMessage(-1, delivery, body), "a server outside the placement")
	for _, dealer := range dealers[10:] {
		_, err := member.revealNonce()
		require.Error(t, err, "the nonce precedes a dealer's symbols")
		require.NoError(t, member.receiveMessage(dealer, delivery, body))
	}
	require.Error(t, member.receiveMessage(dealers[11], delivery, body), "a second message")
	_, err := member.computeProjections(make([]Hash, 75))
	require.Error(t, err, "nonces that open no commitment")
	_, err = member.computeChildren()
	require.Error(t, err, "no projections")
	require.Error(t, newRun(r.plan, 3, nil).bindCommitments(member.commitments), "the commitment of an earlier run")
}

func TestInvalidPlansAreRefused(t *testing.T) {
	config := identitytest.NewConfig(5)
	for name, change := range map[string]func(*Plan, *keyrenewal.Batch){
		"no quorum": func(plan *Plan, _ *keyrenewal.Batch) {
			*plan = *newPlan(config.Shape, 1, plan.Members.Subtract(mrlrc.NewShareSet(0, 1)), 54)
		},
		"unknown member":     func(plan *Plan, _ *keyrenewal.Batch) { plan.Members.Add(75) },
		"too few dealers":    func(plan *Plan, _ *keyrenewal.Batch) { plan.Dealers = plan.Dealers[1:] },
		"repeated dealer":    func(plan *Plan, _ *keyrenewal.Batch) { plan.Dealers[0] = plan.Dealers[1] },
		"dependent dealers":  func(plan *Plan, _ *keyrenewal.Batch) { plan.Dealers = plan.Members.ListIndexes()[:54] },
		"dealer outside":     func(plan *Plan, _ *keyrenewal.Batch) { plan.Dealers[0] = -1 },
		"decided batch":      func(_ *Plan, batch *keyrenewal.Batch) { batch.IsDecided = true },
		"repeated segment":   func(_ *Plan, batch *keyrenewal.Batch) { batch.Parents[1].ID = batch.Parents[0].ID },
		"mixed dimensions":   func(_ *Plan, batch *keyrenewal.Batch) { batch.Parents[1].Dimension = 40 },
		"later decision":     func(_ *Plan, batch *keyrenewal.Batch) { batch.Parents[1].Decision.Number = batch.Number },
		"groups of one zone": func(_ *Plan, batch *keyrenewal.Batch) { batch.Groups[1] = 0 },
	} {
		plan, batch := newPlan(config.Shape, 1, config.Shape.GetAllShares(), 54), newBatch(segmentCount, 54)
		change(plan, batch)
		_, err := validatePlan(config, plan, batch)
		require.Error(t, err, name)
	}
}
