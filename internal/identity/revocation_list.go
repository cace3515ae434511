package identity

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
)

// A limited key's revocations travel beside the root key's payload in the signed configuration, and count as part of it. Two signed
// configurations merge into the payload with the higher serial and the union of the lists, so neither a key nor a restore can fork them.

const (
	revocationListLabel = "coset revocation list v1\x00"
	// maxKeyListSize limits the encoded lists of one limited key, in bytes. That is about 25,000 revocations.
	maxKeyListSize = 1 << 20
	// maxLabRevocationCount limits the entries of one lab in a list, which each of its requests searches.
	maxLabRevocationCount = 256
	// maxKeyListCount limits the lists of one key, which has several only if copies of its directory have diverged.
	maxKeyListCount = 8
)

// revocationList holds all revocations that one copy of a limited key has made or adopted.
type revocationList struct {
	_         struct{} `cbor:",toarray"`
	PublicKey ed25519.PublicKey
	// Revocations is sorted.
	Revocations []topology.LabRevocation
	Signature   []byte
}

func (l *revocationList) encodeMessage(clusterID string) []byte {
	return append([]byte(revocationListLabel), codec.Marshal([]any{clusterID, l.Revocations})...)
}

func (l *revocationList) includes(other *revocationList) bool {
	return l.PublicKey.Equal(other.PublicKey) && !slices.ContainsFunc(other.Revocations, func(revocation topology.LabRevocation) bool {
		_, isListed := slices.BinarySearchFunc(l.Revocations, revocation, topology.LabRevocation.Compare)
		return !isListed
	})
}

// findListKey returns the key of config that list names, or nil.
func findListKey(config *topology.Config, list *revocationList) *topology.LimitedKey {
	if index := slices.IndexFunc(config.LimitedKeys, func(key topology.LimitedKey) bool { return key.PublicKey.Equal(list.PublicKey) }); index >= 0 {
		return &config.LimitedKeys[index]
	}
	return nil
}

// exceedsKeyLimits reports whether the lists of publicKey are too many or too long.
func exceedsKeyLimits(lists []revocationList, publicKey ed25519.PublicKey) bool {
	listCount, size := 0, 0
	for _, list := range lists {
		if !list.PublicKey.Equal(publicKey) {
			continue
		}
		listCount, size = listCount+1, size+len(codec.Marshal(list))
		for index := maxLabRevocationCount; index < len(list.Revocations); index++ {
			if list.Revocations[index].Subject == list.Revocations[index-maxLabRevocationCount].Subject {
				return true
			}
		}
	}
	return listCount > maxKeyListCount || size > maxKeyListSize
}

// applyRevocationLists verifies lists, and returns root with their revocations. Those of a lab that the key does not cover have no
// effect, because the root key may have excluded it since.
func applyRevocationLists(root *topology.Config, lists []revocationList) (*topology.Config, error) {
	if len(lists) == 0 {
		return root, nil
	}
	var revocations []topology.LabRevocation
	for _, list := range lists {
		key := findListKey(root, &list)
		if key == nil || exceedsKeyLimits(lists, key.PublicKey) || !slices.IsSortedFunc(list.Revocations, topology.LabRevocation.Compare) ||
			!ed25519.Verify(key.PublicKey, list.encodeMessage(root.ClusterID), list.Signature) {
			return nil, errors.New("a list of revocations is too long, unsorted, or not signed by one of its limited keys")
		}
		for _, revocation := range list.Revocations {
			if lab, isLab := strings.CutPrefix(revocation.Subject, Client.String()+"/"); isLab && ValidateClientName(lab) == nil && key.CoversLab(lab) {
				revocations = append(revocations, revocation)
			}
		}
	}
	slices.SortFunc(revocations, topology.LabRevocation.Compare)
	revocations = slices.Compact(revocations)
	config, digest := root.CloneRevocations(), sha256.Sum256(codec.Marshal(revocations))
	config.Limited = topology.LimitedRevocations{Root: root, Count: len(revocations), Digest: binary.BigEndian.Uint64(digest[:])}
	for _, revocation := range revocations {
		config.AddLabRevocation(revocation)
	}
	return config, nil
}

// withRevocationsOf returns s with those lists of other, which may be nil, whose keys s trusts. It returns s itself if that adds
// nothing. It skips a list that would exceed a limit, so no limited key can block a configuration of the root key.
func (s *trustState) withRevocationsOf(other *trustState) *trustState {
	if other == nil || other.config.ClusterID != s.config.ClusterID {
		return s
	}
	envelope, isChanged := s.envelope, false
	for _, added := range other.envelope.RevocationLists {
		if findListKey(s.config, &added) == nil || slices.ContainsFunc(envelope.RevocationLists, func(list revocationList) bool { return list.includes(&added) }) {
			continue
		}
		next := envelope
		next.RevocationLists = append(slices.DeleteFunc(slices.Clone(envelope.RevocationLists), func(list revocationList) bool { return added.includes(&list) }), added)
		slices.SortFunc(next.RevocationLists, func(a, b revocationList) int { return bytes.Compare(a.Signature, b.Signature) })
		if !exceedsKeyLimits(next.RevocationLists, added.PublicKey) && len(codec.Marshal(next)) <= MaxSignedConfigSize {
			envelope, isChanged = next, true
		}
	}
	if !isChanged {
		return s
	}
	merged, err := parseTrustState(codec.Marshal(envelope))
	if err != nil {
		panic(fmt.Sprintf("identity: the union of two valid configurations is invalid: %v", err))
	}
	return merged
}

// mergeTrustStates returns the state with the higher serial, or current for equal ones, with the revocation lists of both. current may be nil.
func mergeTrustStates(current, next *trustState) *trustState {
	if current == nil {
		return next
	} else if next.config.Serial <= current.config.Serial {
		return current.withRevocationsOf(next)
	}
	// The lists of current go first, so that a limit never displaces one of them.
	return next.withoutRevocationLists().withRevocationsOf(current).withRevocationsOf(next)
}

func (s *trustState) withoutRevocationLists() *trustState {
	if len(s.envelope.RevocationLists) == 0 {
		return s
	}
	envelope := s.envelope
	envelope.RevocationLists = nil
	return newTrustState(codec.Marshal(envelope), envelope, s.config.GetRootConfig(), s.authorities, s.crossCertificates)
}

// MergeSignedConfigs returns what replaces current when next is applied: the newer payload, with the revocations of limited keys from both.
// A next without such revocations that is not newer is returned as it is, for the caller to refuse. It does not verify the signer of next.
func MergeSignedConfigs(current, next []byte) ([]byte, *topology.Config, error) {
	currentState, currentErr := parseTrustState(current)
	nextState, nextErr := parseTrustState(next)
	if err := errors.Join(currentErr, nextErr); err != nil {
		return nil, nil, err
	}
	isSamePayload := bytes.Equal(currentState.envelope.Payload, nextState.envelope.Payload)
	if nextState.config.Serial > currentState.config.Serial || isSamePayload || len(nextState.envelope.RevocationLists) > 0 {
		nextState = mergeTrustStates(currentState, nextState)
	}
	return nextState.signed, nextState.config, nil
}

// ParseListedRevocations returns the configuration in signed with every revocation of its lists, also those that have no effect.
// The result is only for comparison.
func ParseListedRevocations(signed []byte) (*topology.Config, error) {
	state, err := parseTrustState(signed)
	if err != nil {
		return nil, err
	}
	config := state.config.CloneRevocations()
	for _, list := range state.envelope.RevocationLists {
		for _, revocation := range list.Revocations {
			config.AddLabRevocation(revocation)
		}
	}
	return config, nil
}

// VerifyConfigSigner returns an error unless a CA of the signed configuration trusted has signed next, or has cross-certified its signer.
func VerifyConfigSigner(trusted, next []byte) error {
	state, err := parseTrustState(trusted)
	if err == nil {
		_, err = state.verifySuccessor(next)
	}
	return err
}

// AddRevocations returns signed with a list that has the key's earlier revocations and added.
func (a *LimitedAuthority) AddRevocations(signed []byte, added []topology.LabRevocation) ([]byte, error) {
	state, err := parseTrustState(signed)
	if err != nil {
		return nil, err
	}
	own, envelope := revocationList{PublicKey: a.GetPublicKey(), Revocations: slices.Clone(added)}, state.envelope
	envelope.RevocationLists = slices.DeleteFunc(slices.Clone(envelope.RevocationLists), func(list revocationList) bool {
		if list.PublicKey.Equal(own.PublicKey) {
			own.Revocations = append(own.Revocations, list.Revocations...)
		}
		return list.PublicKey.Equal(own.PublicKey)
	})
	slices.SortFunc(own.Revocations, topology.LabRevocation.Compare)
	own.Revocations = slices.Compact(own.Revocations)
	own.Signature = ed25519.Sign(a.key, own.encodeMessage(state.config.ClusterID))
	if envelope.RevocationLists = append(envelope.RevocationLists, own); exceedsKeyLimits(envelope.RevocationLists, own.PublicKey) {
		return nil, errcode.New(errcode.Precondition, "the limited key's revocations would exceed %d bytes, or %d for one lab; replace the key",
			maxKeyListSize, maxLabRevocationCount)
	}
	if state, err = parseTrustState(codec.Marshal(envelope)); err != nil {
		return nil, err
	}
	return state.signed, nil
}
