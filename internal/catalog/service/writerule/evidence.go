package writerule

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state/queries"
	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/share/shareapi"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

// probeTimeout ends the wait for silent servers. A probe that has enough answers ends at once.
const probeTimeout = 2 * time.Second

// segmentEvidence is what the leader knows about the shares of one segment.
type segmentEvidence struct {
	id segment.ID
	// placement is 0 for a segment that is neither registered nor written by the mutation. The state machine handles that.
	placement topology.PlacementID
	dimension int
	// extentLength and decision are those of shareapi.ProbeRequest.
	extentLength int64
	decision     segment.Decision
	// holders have acknowledged the segment or answered a probe, from disks, which is by share index.
	holders mrlrc.ShareSet
	disks   []topology.DiskID
	state   catalog.SourceState
}

func newWrittenEvidence(written *catalog.WrittenSegment) *segmentEvidence {
	record := &written.Record
	evidence := &segmentEvidence{
		id: record.Descriptor.ComputeID(), placement: record.Placement, dimension: record.Descriptor.Dimension, disks: written.Acknowledgements,
	}
	for index, disk := range written.Acknowledgements {
		if disk != 0 {
			evidence.holders.Add(index)
		}
	}
	return evidence
}

// loadRecord precedes a probe, because a registered segment may have moved or been renewed.
func (e *segmentEvidence) loadRecord(view *queries.View, clusterMap *topology.Map) {
	record := view.FindSegment(e.id)
	if record == nil {
		return
	}
	e.placement = record.Record.Placement
	e.dimension = record.Record.Descriptor.Dimension
	e.extentLength = record.GetExtentLength()
	e.decision = view.GetGenerationRecord(clusterMap, record).Decision
}

// clusterView is the leader's knowledge of the servers at one time.
type clusterView struct {
	client     *transport.Client
	config     *topology.Config
	clusterMap *topology.Map
	// trustedDisks caches listTrustedDisks.
	trustedDisks map[topology.PlacementID][]topology.DiskID
}

func newClusterView(leader Leader) *clusterView {
	return &clusterView{
		client: leader.Client, config: leader.Client.GetCredentials().GetConfig(), clusterMap: leader.GetMap(),
		trustedDisks: map[topology.PlacementID][]topology.DiskID{},
	}
}

// isProven reports whether the known holders of evidence satisfy the write rule without the servers that may have been lost since.
func (v *clusterView) isProven(evidence *segmentEvidence) bool {
	var holders mrlrc.ShareSet
	for index, disk := range v.listTrustedDisks(evidence.placement) {
		if evidence.holders.Has(index) && evidence.disks[index] == disk {
			holders.Add(index)
		}
	}
	return evidence.state == catalog.SourcesDurable && !holders.IsEmpty() && v.config.SatisfiesWriteRule(holders, evidence.dimension)
}

// listTrustedDisks returns, by share index, the disk of each server of a placement, or 0 if that server may be lost.
func (v *clusterView) listTrustedDisks(id topology.PlacementID) []topology.DiskID {
	placement := v.clusterMap.FindPlacement(id)
	if disks, isCached := v.trustedDisks[id]; isCached || placement == nil {
		return disks
	}
	servers := placement.ListServers(v.config)
	disks := make([]topology.DiskID, len(servers))
	groupSize := v.config.Shape.GroupSize
	for start := 0; start < len(servers); start += groupSize {
		// The map lists a lost group as up until catalog.GroupReportTimeout has passed. It learns of single servers from the next report.
		if !slices.ContainsFunc(servers[start:start+groupSize], v.isResponsive) {
			continue
		}
		for index := start; index < start+groupSize; index++ {
			if status := v.clusterMap.GetServer(servers[index]); status.Up && !v.mayBeRevoked(servers[index]) {
				disks[index] = status.Disk
			}
		}
	}
	v.trustedDisks[id] = disks
	return disks
}

func (v *clusterView) isResponsive(server topology.ServerID) bool {
	load := v.client.GetLoad(server)
	return !load.IsDown && load.UnresponsiveDuration < catalog.GroupReportInterval
}

// mayBeRevoked covers a server that a coordinator with an older configuration reports as up. A connection proves a valid certificate.
func (v *clusterView) mayBeRevoked(server topology.ServerID) bool {
	if len(v.config.Revocations) == 0 {
		return false
	}
	peer := identity.NewServerPeer(v.clusterMap.GetHolder(server), 0)
	return v.config.Revocations[peer.GetSubject()] != 0 && !v.client.GetLoad(server).IsConnected
}

// probeSegments replaces the holders and the state of segments by the answers of their servers.
func (v *clusterView) probeSegments(ctx context.Context, segments []*segmentEvidence) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	byPlacement := map[topology.PlacementID][]*segmentEvidence{}
	for _, evidence := range segments {
		evidence.holders = mrlrc.ShareSet{}
		evidence.state = catalog.SourcesDurable
		byPlacement[evidence.placement] = append(byPlacement[evidence.placement], evidence)
	}
	delete(byPlacement, 0)
	var probes sync.WaitGroup
	for id, placed := range byPlacement {
		placement := v.clusterMap.FindPlacement(id)
		for batch := range slices.Chunk(placed, shareapi.MaxProbeCount) {
			probes.Go(func() { v.probeBatch(ctx, placement, batch) })
		}
	}
	probes.Wait()
}

// probeBatch is probeSegments for one request. placement is nil if the map lacks it.
func (v *clusterView) probeBatch(ctx context.Context, placement *topology.Placement, batch []*segmentEvidence) {
	// undecided holds the servers that are up and have not answered. They may be overloaded, or lost without the map showing it yet.
	var undecided mrlrc.ShareSet
	if placement != nil {
		answered := v.collectHolders(ctx, placement, batch)
		undecided = v.clusterMap.GetLiveShares(v.config, placement).Subtract(answered)
	}
	for _, evidence := range batch {
		switch {
		case v.config.SatisfiesWriteRule(evidence.holders, evidence.dimension):
		case v.config.SatisfiesWriteRule(evidence.holders.Union(undecided), evidence.dimension):
			evidence.state = catalog.SourcesUnknown
		default:
			evidence.state = catalog.SourcesDegraded
		}
	}
}

// collectHolders asks the servers that the map lists as down too, so that a lying coordinator cannot block writes. It does not wait for those
// that are also unresponsive.
func (v *clusterView) collectHolders(ctx context.Context, placement *topology.Placement, batch []*segmentEvidence) (answered mrlrc.ShareSet) {
	request := &shareapi.ProbeRequest{Placement: placement.ID}
	disks := make([]topology.DiskID, v.config.CountShares())
	for position, evidence := range batch {
		request.Decisions.Add(position, evidence.decision)
		request.AddSegment(evidence.id, evidence.extentLength)
		evidence.disks = disks
	}
	endpoint := shareapi.Probe
	endpoint.Priority = transport.Interactive
	servers := placement.ListServers(v.config)
	var awaited mrlrc.ShareSet
	for index, server := range servers {
		if v.clusterMap.GetServer(server).Up || v.isResponsive(server) {
			awaited.Add(index)
		}
	}
	unproven := batch
	endpoint.CallServers(ctx, v.client, servers, request, func(server topology.ServerID, response *shareapi.ProbeResponse, err error) bool {
		index := slices.Index(servers, server)
		awaited.Remove(index)
		// Shares of different generations do not add up. The next attempt reads the newer decision.
		if err != nil || response.HasOtherDecision {
			return !awaited.IsEmpty()
		}
		answered.Add(index)
		disks[index] = response.Disk
		for position, evidence := range batch {
			if response.IsStored(position) {
				evidence.holders.Add(index)
			}
		}
		for len(unproven) > 0 && v.config.SatisfiesWriteRule(unproven[0].holders, unproven[0].dimension) {
			unproven = unproven[1:]
		}
		return len(unproven) > 0 && !awaited.IsEmpty()
	})
	return answered
}
