package renewal

import (
	"slices"

	"github.com/tinmoor/coset/internal/catalog/keyrenewal"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/repair"
	"github.com/tinmoor/coset/internal/topology"
)

// The rows of a batch are those of its segments, in order. A series of runs covers them without gaps, and a run for the key blocks ends it.

// MaxRangeLength is the largest number of bytes per share index in one run.
const MaxRangeLength = 4 << 20

// piece is the part of a run's range in one share.
type piece struct {
	parent         *keyrenewal.Statement
	offset, length int64
}

func countRowBytes(batch *keyrenewal.Batch) (byteCount int64) {
	for _, parent := range batch.Parents {
		byteCount += parent.ShareLength - segment.KeyBlockSize
	}
	return byteCount
}

// listPieces returns the whole blocks among the maxLength bytes of the batch's rows from offset on, and their length.
// It returns none unless a block starts at offset.
func listPieces(batch *keyrenewal.Batch, offset, maxLength int64) (pieces []piece, length int64) {
	for position := range batch.Parents {
		parent := &batch.Parents[position]
		rowBytes := parent.ShareLength - segment.KeyBlockSize
		if offset >= rowBytes {
			offset -= rowBytes
			continue
		}
		next := piece{parent, segment.KeyBlockSize + offset, rowBytes - offset}
		isCut := next.length > maxLength-length
		if isCut {
			next.length = (maxLength - length) / segment.BlockSize * segment.BlockSize
		}
		if next.length <= 0 || offset < 0 || !segment.IsBlockStart(next.offset) {
			break
		}
		if pieces, length, offset = append(pieces, next), length+next.length, 0; isCut {
			break
		}
	}
	return pieces, length
}

// getThreshold returns the most words of dealers that the adversary observes, as in a repair with those members (rule 4).
func getThreshold(config *topology.Config, members, dealers []topology.ServerID) int {
	return repair.GetThreshold(config, &repair.Plan{Helpers: members}, dealers)
}

// selectRowDealers returns those of candidates that give the most words per dealer. A trunk between two groups of members exposes the
// dealers of both, so under the trunk guarantee each of those groups has half as many as the others.
func selectRowDealers(config *topology.Config, members, candidates []topology.ServerID) (best []topology.ServerID) {
	if !config.TrunkGuarantee {
		return members
	}
	bestWordCount := 0
	for groupLimit := 1; groupLimit <= config.Shape.GroupSize; groupLimit++ {
		var dealers []topology.ServerID
		counts := map[topology.GroupID]int{}
		for _, server := range candidates {
			limit := groupLimit
			if slices.ContainsFunc(members, func(member topology.ServerID) bool { return member.Group == server.Group }) {
				limit /= 2
			}
			if counts[server.Group] < limit && len(dealers) < repair.MaxDealerCount {
				dealers = append(dealers, server)
				counts[server.Group]++
			}
		}
		if wordCount := len(dealers) - getThreshold(config, members, dealers); wordCount > 0 && (best == nil || wordCount*len(best) > bestWordCount*len(dealers)) {
			best, bestWordCount = dealers, wordCount
		}
	}
	return best
}
