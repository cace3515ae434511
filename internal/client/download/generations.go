package download

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/share/shareapi"
)

// Servers label the bytes of a renewed segment with their generation, and a fetch returns those of only one. The catalog is not asked,
// because after a restore it names generations that were erased long ago.

const (
	// maxUnlabelledHeaderLength is that of a shareapi.ReadResponse without a generation.
	maxUnlabelledHeaderLength = 3
	// maxOtherGenerationCount bounds the work that a lying server can cause.
	maxOtherGenerationCount = 16
)

var errMixedGenerations = errcode.New(errcode.Unavailable, "the shares are of different generations, because a renewal is in progress")

// hasSelectedGeneration reports whether err means that the read should be repeated at once.
func hasSelectedGeneration(err error) bool {
	return err == errMixedGenerations //nolint:errorlint // errors.Is compares only the code.
}

// generationChoice is how the fetches of a segment select a generation. The zero value leaves that to each server.
type generationChoice struct {
	requested *segment.Generation
	// isExhaustive is set after a requested generation was too scarce, so that the next choice knows all holders.
	isExhaustive bool
}

func (s *source) getGenerationChoice() generationChoice {
	return *cmp.Or(s.generationChoice.Load(), &noGenerationChoice)
}

var noGenerationChoice generationChoice

// labelledShares are the received shares whose responses have one header.
type labelledShares struct {
	header   []byte
	response shareapi.ReadResponse
	shares   mrlrc.ShareSet
}

// fetchLabels is the part of a fetch that tracks generations.
type fetchLabels struct {
	source *source
	choice generationChoice
	hasKey bool
	// labels omits the shares of the original generation whose servers have no other.
	labels []labelledShares
	// generation is that of bodies, once run has succeeded.
	generation segment.Generation
}

func newFetchLabels(s *source, ranges []shareapi.Range) fetchLabels {
	hasKey := slices.ContainsFunc(ranges, func(shareRange shareapi.Range) bool { return shareRange.Offset == 0 })
	return fetchLabels{source: s, choice: s.getGenerationChoice(), hasKey: hasKey}
}

// canCombine reports whether the fetched ranges are the same in both generations.
func (l *fetchLabels) canCombine(a, b segment.Generation) bool {
	return a == b || !l.hasKey && a.RowHash == b.RowHash
}

// recordLabel fails for a response that has another generation than the requested one.
func (l *fetchLabels) recordLabel(shareIndex int, header []byte) error {
	if len(header) <= maxUnlabelledHeaderLength && l.choice.requested == nil {
		return nil
	}
	label := new(labelledShares)
	if len(header) > maxUnlabelledHeaderLength {
		position := slices.IndexFunc(l.labels, func(known labelledShares) bool { return bytes.Equal(known.header, header) })
		if position < 0 {
			response, err := shareapi.Read.DecodeResponse(header)
			if err != nil || len(response.OtherGenerations) > maxOtherGenerationCount {
				return errcode.New(errcode.Corrupt, "the response has an invalid list of generations")
			}
			position, l.labels = len(l.labels), append(l.labels, labelledShares{header: bytes.Clone(header), response: *response})
		}
		label = &l.labels[position]
	}
	if requested := l.choice.requested; requested != nil && label.response.Generation != *requested {
		return errcode.New(errcode.Corrupt, "the response has generation %s; expected %s", label.response.Generation, requested)
	}
	label.shares.Add(shareIndex)
	return nil
}

// findShares returns those of received that are in generation, and those whose servers could have returned it.
func (l *fetchLabels) findShares(received mrlrc.ShareSet, generation segment.Generation) (served, held mrlrc.ShareSet) {
	isCompatible := func(other segment.Generation) bool { return l.canCombine(other, generation) }
	for _, label := range l.labels {
		if received = received.Subtract(label.shares); isCompatible(label.response.Generation) {
			served = served.Union(label.shares)
		} else if slices.ContainsFunc(label.response.OtherGenerations, isCompatible) {
			held = held.Union(label.shares)
		}
	}
	if isCompatible(segment.Generation{}) {
		served = served.Union(received)
	}
	return served, held.Union(served)
}

// selectGeneration takes the result of a finished fetch. It removes the bodies of all generations but one that has rank k. Without such
// a generation it makes the next fetch request the one that most servers have.
func (f *fetch) selectGeneration(err error) error {
	if err != nil || len(f.labels) == 0 {
		if err != nil && f.choice.requested != nil {
			f.source.generationChoice.Store(&generationChoice{isExhaustive: true})
		} else if err == nil && f.choice.isExhaustive {
			f.source.generationChoice.Store(nil)
		}
		return err
	}
	candidates := []segment.Generation{{}}
	for _, label := range f.labels {
		candidates = append(append(candidates, label.response.Generation), label.response.OtherGenerations...)
	}
	slices.SortStableFunc(candidates, func(a, b segment.Generation) int { return cmp.Compare(b.Number, a.Number) })
	var best segment.Generation
	var bestServed, bestHeld mrlrc.ShareSet
	for _, candidate := range slices.Compact(candidates) {
		served, held := f.findShares(f.received, candidate)
		if getRank := f.code.GetShape().GetRank; f.hasRank(served) || getRank(held) > getRank(bestHeld) {
			best, bestServed, bestHeld = candidate, served, held
		}
		if f.hasRank(served) {
			break
		}
	}
	// A recovery needs all the redundancy that there is.
	if !f.hasRank(bestServed) || f.isExhaustive && bestHeld != bestServed && f.choice.requested == nil {
		f.source.generationChoice.Store(&generationChoice{requested: &best})
		return errMixedGenerations
	}
	if f.generation = best; f.choice.isExhaustive {
		f.source.generationChoice.Store(nil)
	}
	f.refused = f.refused.Union(f.received.Subtract(bestHeld))
	f.discardBodies(f.received.Subtract(bestServed))
	return nil
}

func (f *fetch) discardBodies(shares mrlrc.ShareSet) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for index := range shares.All() {
		f.calls[index].Response.Body.Release()
		f.bodies[index] = nil
	}
	f.received, f.failed, f.unverified = f.received.Subtract(shares), f.failed.Union(shares), f.unverified.Subtract(shares)
}

// matchesHeader reports whether a response for the same ranges is in the generation of the finished fetch.
func (l *fetchLabels) matchesHeader(header []byte) bool {
	response, err := shareapi.Read.DecodeResponse(header)
	return err == nil && l.canCombine(response.Generation, l.generation)
}
