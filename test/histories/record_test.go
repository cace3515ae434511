package histories

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
)

// operationsPerPair bounds the history that one search must order. It counts the operations that have begun.
const operationsPerPair = 80

// The buckets. A version is deleted only in lockedBucket, which has no undelete, so no alias becomes current.
const (
	plainBucket     = "plain"
	versionedBucket = "versioned"
	lockedBucket    = "locked"
)

var buckets = []string{plainBucket, versionedBucket, lockedBucket}

// pair is two keys under one prefix. The record's mutex guards its fields after prefix.
type pair struct {
	bucket, prefix string

	operations []*operation
	putCount   int
	// knownVersions has the IDs that responses have named, by key, the newest last.
	knownVersions [2][]coset.VersionID
	// grantTimes has the calls and successful returns of the creation and revocation of the prefix's grant.
	grantTimes grantTimes
}

type grantTimes struct{ createCall, createReturn, revokeCall, revokeReturn int64 }

func (p *pair) getKey(keyIndex int) string { return fmt.Sprint(p.prefix, keyIndex) }

func (p *pair) makeContents(size int64) []byte {
	return clienttest.GenerateData(fmt.Sprint(p.prefix, size), int(size))
}

// record is the state that all clients share.
type record struct {
	t     *testing.T
	clock atomic.Int64

	mutex      sync.Mutex
	pairs      []*pair
	startCount int
	// counts has the number of operations by action, variant and outcome.
	counts map[string]int
}

// selectPair returns the newest pair, or if mayBeEarlier sometimes its predecessor or any other.
func (r *record) selectPair(random *rand.Rand, mayBeEarlier bool) *pair {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if index := len(r.pairs); r.startCount%operationsPerPair == 0 {
		r.pairs = append(r.pairs, &pair{
			bucket: buckets[index%len(buckets)], prefix: fmt.Sprintf("p%04d/", index),
			grantTimes: grantTimes{math.MaxInt64, math.MaxInt64, math.MaxInt64, math.MaxInt64},
		})
	}
	r.startCount++
	if mayBeEarlier && random.IntN(5) == 0 {
		return r.pairs[len(r.pairs)-1-random.IntN(1+random.IntN(len(r.pairs)))]
	}
	return r.pairs[len(r.pairs)-1]
}

// selectVersion returns one of the last recentCount IDs that responses have named, or one that does not exist.
func (r *record) selectVersion(random *rand.Rand, p *pair, keyIndex, recentCount int) coset.VersionID {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if known := p.knownVersions[keyIndex]; len(known) > 0 {
		return known[len(known)-1-random.IntN(min(recentCount, len(known)))]
	}
	return coset.VersionID{1}
}

// selectSize returns a size of about baseSize that no other put of p has.
func (r *record) selectSize(p *pair, baseSize int) int64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	p.putCount++
	return int64(baseSize/operationsPerPair*operationsPerPair + p.putCount)
}

func (r *record) markTime(field *int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	*field = r.clock.Add(1)
}

// runOperation records o with the outcome that send returns.
func (r *record) runOperation(p *pair, o *operation, send func() outcome) outcome {
	o.callTime = r.clock.Add(1)
	o.outcome = send()
	o.returnTime = r.clock.Add(1)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.counts[fmt.Sprint(o.action, " ", o.variant, " ", o.outcome)]++
	isRead := o.action == readObject || o.action == listKeys || o.action == listVersions
	if o.outcome == refused || o.outcome == denied || o.outcome == unknown && isRead {
		return o.outcome
	}
	p.operations = append(p.operations, o)
	named := o.listed
	named[o.keyIndex] = append(slices.Clone(named[o.keyIndex]), o.entry)
	for keyIndex, entries := range named {
		for _, e := range slices.Backward(entries) {
			if e.id != (coset.VersionID{}) && !slices.Contains(p.knownVersions[keyIndex], e.id) {
				p.knownVersions[keyIndex] = append(p.knownVersions[keyIndex], e.id)
			}
		}
	}
	return o.outcome
}

// classifyError fails the test if err is not one that the request or the faults can explain.
func (r *record) classifyError(err error) outcome {
	isAny := func(targets ...error) bool {
		return slices.ContainsFunc(targets, func(target error) bool { return errors.Is(err, target) })
	}
	switch {
	case err == nil:
		return succeeded
	case isAny(coset.ErrOutcomeUnknown):
		return unknown
	case isAny(coset.ErrNotFound):
		return notFound
	case isAny(coset.ErrPrecondition):
		return mismatched
	case isAny(coset.ErrLocked):
		return locked
	case !isAny(coset.ErrUnavailable, coset.ErrOverloaded, coset.ErrUploadNotFound, coset.ErrNotShareable, context.DeadlineExceeded):
		r.t.Errorf("a request failed with the wrong kind of error: %v", err)
	}
	return refused
}

// checkBytes compares data, which may be incomplete, with the version of the given size from offset on.
func (r *record) checkBytes(p *pair, size, offset int64, data []byte) {
	if !bytes.HasPrefix(p.makeContents(size)[offset:], data) {
		r.t.Errorf("%d bytes at offset %d of the version of size %d under %s are wrong", len(data), offset, size, p.prefix)
	}
}
