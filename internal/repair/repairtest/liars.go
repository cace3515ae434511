package repairtest

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/coding/gf64"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/repair"
	"github.com/tinmoor/coset/internal/share/store"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

// Lie is a way in which a server deviates from the protocol.
type Lie int

// The lies. No fingerprint detects any of them in a block that starts a message of a global job.
const (
	// WrongPads is a dealer that sends wrong data pads.
	WrongPads Lie = iota + 1
	// WrongMasks is a dealer that sends one member a wrong mask, so that the member seems to lie.
	WrongMasks
	// WrongBlindedShares is a helper that sends a wrong share and right projections.
	WrongBlindedShares
	// WrongSums is a processing node or collector that sends wrong sums.
	WrongSums
	// WrongProjections is a holder that sends wrong projections to the verifiers and to the coordinator.
	WrongProjections
	// Equivocation is a holder that sends wrong projections to the verifiers only.
	Equivocation
	// WrongResults is a target that changes what it has rebuilt, and then accuses the others.
	WrongResults
	// WrongNonces is a member that fails every check, by disclosing another nonce than it has committed to.
	WrongNonces
)

// fingerprintWeights are those of the first two symbols of a block; see docs/formats.md.
var fingerprintWeights = gf64.DeriveConstants("coset fingerprint weights v1", 2)

// AddUndetectedError adds a random error to block that leaves its fingerprint valid.
func AddUndetectedError(block []byte) { addError(block, rand.Uint64()|1) }

func addError(block []byte, factor uint64) {
	difference := binary.LittleEndian.AppendUint64(nil, gf64.Mul(factor, fingerprintWeights[1]))
	gf64.Add(block[:2*gf64.SymbolSize], binary.LittleEndian.AppendUint64(difference, gf64.Mul(factor, fingerprintWeights[0])))
}

// PlantWrongShare replaces the share of id in shares by one with an undetected error in the block at offset.
func PlantWrongShare(test testing.TB, shares *store.Store, id segment.ID, offset int64) {
	PlantError(test, shares, id, offset, rand.Uint64()|1)
}

// PlantError is PlantWrongShare with an error that is proportional to factor. The new share is marked as verified.
func PlantError(test testing.TB, shares *store.Store, id segment.ID, offset int64, factor uint64) {
	info, isStored := shares.Stat(id)
	require.True(test, isStored)
	share := make([]byte, info.Length)
	require.NoError(test, shares.ReadAt(id, share, 0))
	addError(share[offset:], factor)
	StoreVerifiedShare(test, shares, info.Descriptor, share)
}

// StoreVerifiedShare adds share to shares, or replaces the present one, without a check against other shares.
func StoreVerifiedShare(test testing.TB, shares *store.Store, descriptor segment.Descriptor, share []byte) {
	require.NoError(test, shares.Delete(descriptor.ComputeID()))
	_, err := shares.WriteRepaired(descriptor, 0, share, int64(len(share)), store.Verified)
	require.NoError(test, err)
}

// Liars makes production servers lie, by changing their messages as these arrive. The zero value has no liar.
type Liars struct {
	mutex sync.Mutex
	// recruits holds the lies that wait for the next server in their role.
	recruits []Lie
	lies     map[topology.ServerID]Lie
	counts   map[topology.ServerID]int
	// framed is the member whose masks WrongMasks changes.
	framed *topology.ServerID
}

// AddLiar makes server tell lie from now on.
func (l *Liars) AddLiar(server topology.ServerID, lie Lie) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.addLiar(server, lie)
}

func (l *Liars) addLiar(server topology.ServerID, lie Lie) {
	if l.lies == nil {
		l.lies, l.counts = map[topology.ServerID]Lie{}, map[topology.ServerID]int{}
	}
	l.lies[server], l.counts[server] = lie, 0
}

// RecruitLiars gives each of lies to the next honest server that has the role for it.
func (l *Liars) RecruitLiars(lies ...Lie) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.recruits = append(l.recruits, lies...)
}

// ListActiveLiars returns the liars that have changed a message.
func (l *Liars) ListActiveLiars() (liars []topology.ServerID) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for server, count := range l.counts {
		if count > 0 {
			liars = append(liars, server)
		}
	}
	return liars
}

// ChangeMessage is the transport.Tap of every server.
func (l *Liars) ChangeMessage(event transport.TapEvent) {
	if event.IsOutgoing || event.IsError || !event.Peer.IsServer() {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	sender, receiver := event.Peer.Server, event.Self.Server
	if event.IsResponse && event.Method == repair.CheckEndpoint.Method && len(event.Body) > 0 && l.lies[sender] == WrongProjections {
		addError(event.Body, uint64(sender.Slot)+1)
		l.counts[sender]++
	}
	if event.IsResponse && event.Method == repair.RunEndpoint.Method && l.lies[sender] == WrongNonces {
		if outcome, err := repair.RunEndpoint.DecodeResponse(event.Header); err == nil && outcome.Nonce != nil {
			event.Header[bytes.Index(event.Header, outcome.Nonce[:])]++
			l.counts[sender]++
		}
	}
	if event.IsResponse || event.Method != repair.DeliverEndpoint.Method {
		return
	}
	delivery, err := repair.DeliverEndpoint.DecodeRequest(event.Header)
	if err != nil || delivery.Offset > 0 || len(event.Body) < 2*gf64.SymbolSize {
		return
	}
	switch kind := delivery.Kind; {
	case kind == repair.KindDataPad && l.isLying(sender, WrongPads),
		kind == repair.KindBlindedShare && l.isLying(sender, WrongBlindedShares),
		(kind == repair.KindPartialSum || kind == repair.KindAggregate) && l.isLying(sender, WrongSums),
		kind == repair.KindAggregate && l.isLying(receiver, WrongResults):
		AddUndetectedError(event.Body)
	case kind == repair.KindProjection && (l.isLying(sender, WrongProjections) || l.isLying(sender, Equivocation)):
		addError(event.Body, uint64(sender.Slot)+1)
	case kind == repair.KindDataMask && (l.framed == nil || *l.framed == receiver) && l.isLying(sender, WrongMasks):
		l.framed = &receiver
		AddUndetectedError(event.Body)
	}
}

// isLying reports whether server tells lie now. It recruits server if that lie has no liar yet.
func (l *Liars) isLying(server topology.ServerID, lie Lie) bool {
	own, isLiar := l.lies[server]
	if position := slices.Index(l.recruits, lie); !isLiar && position >= 0 {
		l.recruits = slices.Delete(l.recruits, position, position+1)
		l.addLiar(server, lie)
	} else if !isLiar || own != lie {
		return false
	}
	l.counts[server]++
	return true
}
