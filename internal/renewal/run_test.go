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

// testRun is one run among all participants, without I/O.
type testRun struct {
	t      *testing.T
	config *topology.Config
	plan   *validPlan
	// secretCode encodes secrets as parents, which is indexed by share index.
	secretCode       *mrlrc.Code
	secrets, parents [][]byte
	participants     map[topology.ServerID]*run
}

// newBatch returns a batch that renews rows unless rowBytes is 0.
func newBatch(segmentCount, dimension int, rowBytes int64) *keyrenewal.Batch {
	batch := &keyrenewal.Batch{Number: 9, Groups: []topology.GroupID{0, 1, 2, 3, 4}, RenewsRows: rowBytes > 0}
	for index := range segmentCount {
		batch.Parents = append(batch.Parents, keyrenewal.Statement{
			ID: segment.ID{byte(index + 1)}, Placement: 1, Dimension: dimension, ShareLength: segment.KeyBlockSize + max(rowBytes, 16),
		})
	}
	return batch
}

func newPlan(config *topology.Config, batch *keyrenewal.Batch, absent ...int) *Plan {
	clusterMap := &topology.Map{}
	for _, group := range config.Groups {
		clusterMap.Groups = append(clusterMap.Groups, topology.GroupStatus{ID: group.ID, Servers: slices.Repeat([]topology.ServerStatus{{Up: true}}, config.Shape.GroupSize)})
	}
	c := &coordinator{getMap: func() *topology.Map { return clusterMap }}
	return c.completePlan(config, Plan{Placement: 1, BatchNumber: batch.Number, Members: config.Shape.GetAllShares().Subtract(mrlrc.NewShareSet(absent...))}, batch)
}

func newTestRun(t *testing.T, config *topology.Config, batch *keyrenewal.Batch, plan *Plan) *testRun {
	valid, err := validatePlan(config, plan, batch)
	require.NoError(t, err)
	r := &testRun{t: t, config: config, plan: valid, secretCode: valid.code}
	if !batch.RenewsRows {
		r.secretCode = valid.code.GetKeyCode()
	}
	r.secrets, r.parents = r.encodeRandomSecrets()
	return r
}

func allocateBuffers(count, length int) [][]byte {
	return slices.Collect(slices.Chunk(make([]byte, count*length), length))
}

func (r *testRun) encodeRandomSecrets() (secrets, shares [][]byte) {
	secrets, shares = allocateBuffers(r.secretCode.GetDataCount(), r.plan.parentBytes), allocateBuffers(r.config.CountShares(), r.plan.parentBytes)
	for _, secret := range secrets {
		rand.Read(secret)
	}
	require.NoError(r.t, r.secretCode.EncodeInformation(shares, secrets, entropy.New(nil)))
	r.secretCode.EncodeParities(shares)
	return secrets, shares
}

func (r *testRun) getMember(shareIndex int) *run { return r.participants[r.plan.servers[shareIndex]] }

// exchange delivers the messages of each of senders in phase, in two fragments that arrive in reverse order.
func (r *testRun) exchange(phase Phase, senders []topology.ServerID, getMessages func(sender *run) [][]byte) {
	for _, sender := range senders {
		for index, message := range getMessages(r.participants[sender]) {
			if message != nil && r.plan.Members.Has(index) {
				id := r.participants[sender].id
				require.NoError(r.t, r.getMember(index).receiveFragment(sender, &Delivery{Run: id, Phase: phase, Offset: 5}, message[5:]))
				require.NoError(r.t, r.getMember(index).receiveFragment(sender, &Delivery{Run: id, Phase: phase}, message[:5]))
			}
		}
	}
}

// bindParticipants gives all members one nonce if hasFixedNonces.
func (r *testRun) bindParticipants(hasFixedNonces bool) {
	r.participants = map[topology.ServerID]*run{}
	var commitments []Hash
	for _, server := range r.plan.listParticipants() {
		started := newRun(r.plan, server)
		if r.participants[server] = started; hasFixedNonces {
			started.nonce = Hash{}
		}
		if started.isMember() {
			copy(started.parents, r.parents[started.shareIndex])
			commitments = append(commitments, r.plan.computeCommitment(started.shareIndex, started.nonce))
		}
	}
	for _, started := range r.participants {
		require.NoError(r.t, started.bindCommitments(commitments))
		started.nextPhase = Deal
	}
}

// execute returns the children of the members that accept the run. observe may read or change every message.
func (r *testRun) execute(hasFixedNonces bool, observe func(sender *run, phase Phase, messages [][]byte)) (children [][]byte) {
	r.bindParticipants(hasFixedNonces)
	r.exchange(Deal, r.plan.Dealers, func(sender *run) [][]byte {
		messages, err := sender.dealWords(entropy.New(nil))
		require.NoError(r.t, err)
		observe(sender, Deal, messages)
		return messages
	})
	var nonces []Hash
	for index := range r.plan.Members.All() {
		nonce, err := r.getMember(index).revealNonce()
		require.NoError(r.t, err)
		nonces = append(nonces, nonce)
	}
	r.exchange(Project, r.plan.listServers(r.plan.Members), func(sender *run) [][]byte {
		projections, err := sender.computeProjections(nonces)
		require.NoError(r.t, err)
		observe(sender, Project, [][]byte{projections})
		return slices.Repeat([][]byte{projections}, len(r.parents))
	})
	children = make([][]byte, len(r.parents))
	for index := range r.plan.Members.All() {
		var err error
		children[index], err = r.getMember(index).takeChildren()
		require.True(r.t, err == nil || errcode.GetCode(err) == errcode.Corrupt, "%v", err)
	}
	return children
}

func ignoreMessages(*run, Phase, [][]byte) {}

func TestChildrenAreAnotherSharingOfTheSameSecrets(t *testing.T) {
	for _, rowBytes := range []int64{0, 1024 + 48} {
		for groupCount, dimension := range map[int]int{5: 54, 6: 40, 20: 54, 40: 54} {
			config, batch := identitytest.NewConfig(groupCount), newBatch(3, dimension, rowBytes)
			r := newTestRun(t, config, batch, newPlan(config, batch, 0, 29, 33))
			children := r.execute(false, ignoreMessages)
			require.True(t, segment.IsCodeword(r.plan.code, children, r.plan.Members, nil, mrlrc.ShareSet{}))
			decoder, err := r.secretCode.NewDecoder(r.plan.Members)
			require.NoError(t, err)
			decoded := allocateBuffers(len(r.secrets), r.plan.parentBytes)
			decoder.Decode(decoded, children)
			require.Equal(t, r.secrets, decoded)
			for index := range r.plan.Members.All() {
				for offset := 0; offset < r.plan.parentBytes; offset += gf64.SymbolSize {
					require.NotEqual(t, [8]byte(r.parents[index][offset:]), [8]byte(children[index][offset:]))
				}
			}
			if rowBytes > 0 {
				t.Logf("%d groups: %d dealers yield %d words", groupCount, len(r.plan.Dealers), r.plan.extractor.GetRowCount())
			}
		}
	}
}

func TestAllMembersRejectWrongWords(t *testing.T) {
	for _, rowBytes := range []int64{0, 1024} {
		config, batch := identitytest.NewConfig(5), newBatch(3, 54, rowBytes)
		r := newTestRun(t, config, batch, newPlan(config, batch))
		requireRejection := func(lie func([][]byte)) {
			require.Equal(t, make([][]byte, 75), r.execute(false, func(sender *run, phase Phase, messages [][]byte) {
				if phase == Deal && sender.self == r.plan.Dealers[len(r.plan.Dealers)-1] {
					lie(messages)
				}
			}))
		}
		// This word is in C(k), so no later check would notice that the secret has changed.
		requireRejection(func(messages [][]byte) {
			_, shares := r.encodeRandomSecrets()
			for index, symbols := range shares {
				gf64.Add(messages[index][:gf64.SymbolSize], symbols[:gf64.SymbolSize])
			}
		})
		for _, offset := range []int{0, r.plan.wordBytes - 1, r.plan.wordBytes, r.plan.wordBytes + projectionBytes - 1} {
			requireRejection(func(messages [][]byte) { messages[7][offset] ^= 1 })
		}
		r.parents[20][r.plan.parentBytes-1] ^= 1
		requireRejection(func([][]byte) {})
	}
}

func TestMemberRefusesMessagesAndChallengesOutsideItsRun(t *testing.T) {
	config, batch := identitytest.NewConfig(5), newBatch(3, 54, 0)
	r := newTestRun(t, config, batch, newPlan(config, batch))
	r.bindParticipants(false)
	dealers := r.plan.Dealers
	member, body := r.participants[dealers[10]], make([]byte, r.plan.wordBytes+projectionBytes)
	delivery := &Delivery{Run: member.id, Phase: Deal}
	require.Error(t, member.receiveFragment(dealers[11], &Delivery{Phase: Deal}, body), "another run")
	require.Error(t, member.receiveFragment(dealers[11], &Delivery{Run: member.id, Phase: Deal, Offset: 8}, body), "too long")
	require.Error(t, member.receiveFragment(dealers[9], delivery, body), "an earlier dealer")
	require.Error(t, member.receiveFragment(topology.ServerID{Group: 9}, delivery, body), "a server outside the placement")
	for _, dealer := range dealers[10:] {
		_, err := member.revealNonce()
		require.Error(t, err, "the nonce precedes a dealer's symbols")
		require.NoError(t, member.receiveFragment(dealer, delivery, body))
		require.Error(t, member.receiveFragment(dealer, delivery, body[:1]), "a repeated byte")
	}
	_, err := member.revealNonce()
	require.NoError(t, err)
	require.Error(t, member.receiveFragment(dealers[11], delivery, body), "symbols after the nonce")
	_, err = member.computeProjections(make([]Hash, 75))
	require.Error(t, err, "nonces that open no commitment")
	_, err = member.takeChildren()
	require.Error(t, err, "no projections")
	require.Error(t, newRun(r.plan, dealers[3]).bindCommitments(member.commitments), "the commitment of an earlier run")
}

func TestInvalidPlansAreRefused(t *testing.T) {
	config := identitytest.NewConfig(40)
	requireRefusals := func(rowBytes int64, changes map[string]func(*Plan, *keyrenewal.Batch)) {
		for name, change := range changes {
			batch := newBatch(3, 54, rowBytes)
			plan := newPlan(config, batch)
			change(plan, batch)
			_, err := validatePlan(config, plan, batch)
			require.Error(t, err, name)
		}
	}
	requireRefusals(0, map[string]func(*Plan, *keyrenewal.Batch){
		"no quorum":          func(plan *Plan, batch *keyrenewal.Batch) { *plan = *newPlan(config, batch, 0, 1) },
		"unknown member":     func(plan *Plan, _ *keyrenewal.Batch) { plan.Members.Add(75) },
		"too few dealers":    func(plan *Plan, _ *keyrenewal.Batch) { plan.Dealers = plan.Dealers[1:] },
		"repeated dealer":    func(plan *Plan, _ *keyrenewal.Batch) { plan.Dealers[0] = plan.Dealers[1] },
		"dependent dealers":  func(plan *Plan, _ *keyrenewal.Batch) { plan.Dealers = config.ListServers()[:54] },
		"dealer outside":     func(plan *Plan, _ *keyrenewal.Batch) { plan.Dealers[0].Group += 5 },
		"other batch":        func(plan *Plan, _ *keyrenewal.Batch) { plan.BatchNumber++ },
		"claimed rows":       func(plan *Plan, _ *keyrenewal.Batch) { plan.RowHash[0] = 1 },
		"keys before rows":   func(_ *Plan, batch *keyrenewal.Batch) { batch.RenewsRows = true },
		"decided batch":      func(_ *Plan, batch *keyrenewal.Batch) { batch.IsDecided = true },
		"repeated segment":   func(_ *Plan, batch *keyrenewal.Batch) { batch.Parents[1].ID = batch.Parents[0].ID },
		"mixed dimensions":   func(_ *Plan, batch *keyrenewal.Batch) { batch.Parents[1].Dimension = 40 },
		"later decision":     func(_ *Plan, batch *keyrenewal.Batch) { batch.Parents[1].Decision.Number = batch.Number },
		"groups of one zone": func(_ *Plan, batch *keyrenewal.Batch) { batch.Groups[1] = 0 },
	})
	requireRefusals(2048, map[string]func(*Plan, *keyrenewal.Batch){
		"batch of keys":         func(_ *Plan, batch *keyrenewal.Batch) { batch.RenewsRows = false },
		"part of a block":       func(plan *Plan, _ *keyrenewal.Batch) { plan.RowLength = 1000 },
		"offset inside a block": func(plan *Plan, _ *keyrenewal.Batch) { plan.RowOffset, plan.RowLength = 8, 1024 },
		"negative offset":       func(plan *Plan, _ *keyrenewal.Batch) { plan.RowOffset = -40 },
		"negative length":       func(plan *Plan, _ *keyrenewal.Batch) { plan.RowLength = -1024 },
		"beyond the batch":      func(plan *Plan, _ *keyrenewal.Batch) { plan.RowOffset = 1024 },
		"twelve dealers":        func(plan *Plan, _ *keyrenewal.Batch) { plan.Dealers = plan.Dealers[len(plan.Dealers)-12:] },
		"behind three trunks":   func(plan *Plan, _ *keyrenewal.Batch) { plan.Dealers = config.ListServers()[:75] },
	})
}
