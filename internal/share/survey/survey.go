// Package survey asks servers which shares they hold now.
package survey

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/share/shareapi"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
	"github.com/tinmoor/coset/internal/wait"
)

// Result holds the answers to one probe.
type Result struct {
	// Holders holds, for each probed segment, the share indexes whose servers store one generation of it.
	Holders []mrlrc.ShareSet
	// Unverified holds, for each probed segment, the Holders whose shares no codeword check has verified since their repair.
	Unverified []mrlrc.ShareSet
	// Answered holds the share indexes whose servers answered. Nothing is known about the others.
	Answered mrlrc.ShareSet
	// Disks holds, by share index, the disk that answered, or 0.
	Disks []topology.DiskID
	// Failures holds the error of each probed server that did not answer.
	Failures map[topology.ServerID]error
	// HasOtherDecision is that of any response. The Holders of a segment may then be of another generation than the request's.
	HasOtherDecision bool

	// responses is indexed by share index.
	responses []shareapi.ProbeResponse
	// generations has the answers for each position on which some server has a higher decision.
	generations map[int][]*generationAnswer
	// repetitions has the result that describes each position whose Holders come from a second probe.
	repetitions map[int]*Result
}

// NewRequest returns a probe for entries of placement. The share of an extent counts as stored from the length of its entry.
func NewRequest(placement topology.PlacementID, entries []*catalog.IndexEntry) *shareapi.ProbeRequest {
	request := &shareapi.ProbeRequest{Placement: placement}
	for _, entry := range entries {
		AddSegment(request, entry.ID, &entry.Descriptor, entry.ShareLength, entry.Decision)
	}
	return request
}

// ListPointers returns the address of each of entries.
func ListPointers(entries []catalog.IndexEntry) []*catalog.IndexEntry {
	pointers := make([]*catalog.IndexEntry, len(entries))
	for position := range entries {
		pointers[position] = &entries[position]
	}
	return pointers
}

// AddSegment adds a segment to request, with its shareLength if it is an extent.
func AddSegment(request *shareapi.ProbeRequest, id segment.ID, descriptor *segment.Descriptor, shareLength int64, decision segment.Decision) {
	request.Decisions.Add(len(request.Segments), decision)
	if !descriptor.IsExtent {
		shareLength = 0
	}
	request.AddSegment(id, shareLength)
}

// ProbeServers sends request to servers, and waits at most timeout for their answers. Of servers with one share index, only Holders
// describes all.
//
// Shares of different generations do not add up. If only some servers have a higher decision on a segment, ProbeServers asks again
// for that generation, which the others may hold too, and returns the generation with the higher rank.
func ProbeServers(ctx context.Context, client *transport.Client, config *topology.Config, servers []topology.ServerID,
	request *shareapi.ProbeRequest, timeout time.Duration) *Result {
	return ProbeServersEvenly(ctx, client, config, servers, request, timeout, 0)
}

// ProbeServersEvenly is ProbeServers that spreads the requests over sendDuration, and extends timeout by as much.
func ProbeServersEvenly(ctx context.Context, client *transport.Client, config *topology.Config, servers []topology.ServerID,
	request *shareapi.ProbeRequest, timeout, sendDuration time.Duration) *Result {
	result := probeOnce(ctx, client, config, servers, request, timeout, sendDuration)
	repeatedRequest, isNeeded := result.selectGenerations(request)
	if !isNeeded {
		return result
	}
	answeredServers := slices.DeleteFunc(slices.Clone(servers), func(server topology.ServerID) bool { return result.Failures[server] != nil })
	repetition := probeOnce(ctx, client, config, answeredServers, repeatedRequest, timeout, sendDuration)
	repetition.selectGenerations(repeatedRequest)
	result.repetitions = map[int]*Result{}
	for position := range result.generations {
		if config.Shape.GetRank(repetition.Holders[position]) >= config.Shape.GetRank(result.Holders[position]) {
			result.Holders[position] = repetition.Holders[position]
			result.Unverified[position] = repetition.Unverified[position]
			result.repetitions[position] = repetition
		}
	}
	return result
}

// probeOnce leaves the holders with a higher decision in generations, and out of Holders.
func probeOnce(ctx context.Context, client *transport.Client, config *topology.Config, servers []topology.ServerID,
	request *shareapi.ProbeRequest, timeout, sendDuration time.Duration) *Result {
	result := &Result{
		generations: map[int][]*generationAnswer{},
		Holders:     make([]mrlrc.ShareSet, len(request.Segments)),
		Unverified:  make([]mrlrc.ShareSet, len(request.Segments)),
		Disks:       make([]topology.DiskID, config.CountShares()),
		responses:   make([]shareapi.ProbeResponse, config.CountShares()),
		Failures:    map[topology.ServerID]error{},
	}
	message := shareapi.Probe.NewMessage(request, nil)
	done := make(chan *transport.Call, len(servers))
	ctx, cancel := context.WithTimeout(ctx, timeout+sendDuration)
	defer cancel()
	for _, server := range wait.IterateEvenly(ctx, servers, sendDuration) {
		client.Go(ctx, server, &transport.Call{Request: message}, done)
	}
	for range servers {
		call := <-done
		if err := result.addAnswer(config, call); err != nil {
			result.Failures[call.Server] = err
		}
	}
	return result
}

func (r *Result) addAnswer(config *topology.Config, call *transport.Call) error {
	if call.Err != nil {
		return call.Err
	}
	call.Response.Body.Release()
	response, err := shareapi.Probe.DecodeResponse(call.Response.Header)
	if err != nil {
		return err
	}
	index, exists := config.GetShareIndex(call.Server)
	if !exists {
		return errcode.New(errcode.Stale, "server %s is not in configuration %d", call.Server, config.Serial)
	}
	r.Answered.Add(index)
	r.HasOtherDecision = r.HasOtherDecision || response.HasOtherDecision
	r.Disks[index], r.responses[index] = response.Disk, *response
	for position := range r.Holders {
		holders, unverified := &r.Holders[position], &r.Unverified[position]
		if decision := response.OtherDecisions.Get(position); decision != (segment.Decision{}) {
			other := r.findOrAddAnswer(position, decision)
			holders, unverified = &other.holders, &other.unverified
		}
		if response.IsStored(position) {
			holders.Add(index)
			if response.IsUnverified(position) {
				unverified.Add(index)
			}
		}
	}
	return nil
}

// getResponse returns the answer of the server of index that describes the segment at position.
func (r *Result) getResponse(index, position int) *shareapi.ProbeResponse {
	return &cmp.Or(r.repetitions[position], r).responses[index]
}

// GetDetails returns what the server of index has answered about the segment at position, if the request had IncludesDetails.
func (r *Result) GetDetails(index, position int) shareapi.ShareDetails {
	return r.getResponse(index, position).GetDetails(position)
}

// HaveOnlyRows reports whether all of indexes lack nothing but the key block of the segment at position.
func (r *Result) HaveOnlyRows(indexes mrlrc.ShareSet, position int) bool {
	for index := range indexes.All() {
		if !r.getResponse(index, position).HasOnlyRows(position) {
			return false
		}
	}
	return !indexes.IsEmpty()
}

// GetDiskPosition returns the ShareDetails.Position of the first holder of the segment at position that has stated one, or 0.
func (r *Result) GetDiskPosition(position int) uint64 {
	for index := range r.Holders[position].All() {
		if diskPosition := r.GetDetails(index, position).Position; diskPosition != 0 {
			return diskPosition
		}
	}
	return 0
}

// GetVerified returns the holders of the segment at position whose shares are verified.
func (r *Result) GetVerified(position int) mrlrc.ShareSet {
	return r.Holders[position].Subtract(r.Unverified[position])
}

// ListAcknowledgements returns, by share index, the disks of holders, and 0 for the other indexes.
func (r *Result) ListAcknowledgements(holders mrlrc.ShareSet) []topology.DiskID {
	disks := make([]topology.DiskID, len(r.Disks))
	for index := range holders.All() {
		disks[index] = r.Disks[index]
	}
	return disks
}
