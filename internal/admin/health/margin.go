package health

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/client/session"
	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/share/shareapi"
	"github.com/tinmoor/coset/internal/share/survey"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/wait"
)

const (
	// A report probes whole placements up to maxRecountLength segments in all, and maxProbeLength with the newest of the others.
	maxRecountLength   = 1 << 13
	maxProbeLength     = 1 << 15
	marginProbeTimeout = 2 * time.Second
)

var errProbeLimit = errors.New("too many segments are not surveyed yet")

// margin is what is known of the losses that some segments survive.
type margin struct {
	// lowerBound is negative if the segments may be unreadable, and isUnreadable is set if one certainly is.
	lowerBound   int
	isUnreadable bool
	// incompleteCount counts the probed segments that lack a share.
	incompleteCount int64
	// omitsSuperseded means that lowerBound does not hold for superseded segments.
	omitsSuperseded bool
}

func (m *margin) merge(other margin) {
	m.lowerBound, m.isUnreadable = min(m.lowerBound, other.lowerBound), m.isUnreadable || other.isUnreadable
	m.incompleteCount += other.incompleteCount
}

// placementState is what the servers' answers and the groups' surveys say of one placement.
type placementState struct {
	placement topology.Placement
	totals    catalog.PlacementTotals
	// live holds the servers that serve. uncertain holds the others whose shares a reader may get all the same.
	live, uncertain mrlrc.ShareSet
	// Each segment up to surveyedSequence has, in every group, as many holders as surveyed has members.
	surveyed         mrlrc.ShareSet
	surveyedSequence uint64
}

// addSurvey accounts for one group. It trusts a survey only for the servers that have neither restarted nor dropped a
// share since: a share count proves nothing, because it includes dead shares.
func (p *placementState) addSurvey(config *topology.Config, group *GroupReport, progress *catalog.RepairProgress) {
	surveys := progress.PartialSurveys
	if progress.IsSurveyComplete {
		surveys = progress.Surveys
	}
	var covered []int
	for slot := range group.Servers {
		index := config.Shape.GetIndex(group.Zone, slot)
		if p.live.Has(index) && isSurveyed(&group.Servers[slot], progress) && !slices.Contains(progress.UnsurveyedSlots, slot) {
			covered = append(covered, index)
		}
	}
	if survey, exists := surveys[p.placement.ID]; exists && survey.MaxMissingCount >= 0 && len(covered) > survey.MaxMissingCount {
		p.surveyed = p.surveyed.Union(mrlrc.NewShareSet(covered[survey.MaxMissingCount:]...))
		p.surveyedSequence = min(p.surveyedSequence, survey.Sequence)
	}
}

func isSurveyed(server *ServerReport, progress *catalog.RepairProgress) bool {
	return int(server.ID.Slot) < len(progress.Generations) && progress.Generations[server.ID.Slot] == server.GetGeneration()
}

// getHighestDimension returns 0 for an empty placement.
func (p *placementState) getHighestDimension() (dimension int) {
	for candidate, count := range p.totals.SegmentCounts {
		if count > 0 {
			dimension = max(dimension, candidate)
		}
	}
	return dimension
}

// marginMeter bounds the margin of placements by their groups' surveys, and probes the segments that those do not cover.
type marginMeter struct {
	cluster *session.Session
	config  *topology.Config
	// isSuperseded holds the segments whose probes do not count.
	isSuperseded map[catalog.Tag]bool
	// probeQuota is the number of segments that may still be probed.
	probeQuota atomic.Int64
}

// measureSegments is one pass of measureMargin. The SegmentCounts of placements must omit the segments of isSuperseded.
func measureSegments(ctx context.Context, cluster *session.Session, config *topology.Config, placements []placementState,
	mayProbe bool, isSuperseded map[catalog.Tag]bool) margin {
	meter, recountQuota := marginMeter{cluster: cluster, config: config, isSuperseded: isSuperseded}, int64(0)
	if mayProbe {
		meter.probeQuota.Store(maxProbeLength)
		recountQuota = maxRecountLength
	}
	margins := make([]margin, len(placements))
	var probes errgroup.Group
	probes.SetLimit(probeConcurrency)
	for position, state := range placements {
		if state.surveyed != state.live && state.totals.SegmentCount <= recountQuota {
			recountQuota -= state.totals.SegmentCount
			state.surveyedSequence = 0
		}
		probes.Go(func() error {
			margins[position] = meter.measurePlacement(ctx, &state)
			return nil
		})
	}
	_ = probes.Wait() // No probe returns an error.
	total := margin{lowerBound: math.MaxInt}
	for _, measured := range margins {
		total.merge(measured)
	}
	return total
}

func (m *marginMeter) measurePlacement(ctx context.Context, state *placementState) margin {
	dimension, result := state.getHighestDimension(), margin{lowerBound: math.MaxInt}
	if dimension == 0 {
		return result
	}
	if m.config.Shape.GetRank(state.live.Union(state.uncertain)) < dimension {
		return margin{lowerBound: m.config.CountSurvivableLosses(state.live, dimension), isUnreadable: true}
	}
	if state.surveyedSequence > 0 {
		result.lowerBound = m.config.CountSurvivableLosses(state.surveyed, dimension)
	}
	if state.surveyedSequence >= state.totals.LastSequence {
		return result
	}
	if m.probeQuota.Load() <= 0 || survey.VisitIndexPages(ctx, m.cluster.Catalog, state.placement.ID, state.surveyedSequence, catalogTimeout,
		func(entries []catalog.IndexEntry, request *shareapi.ProbeRequest) error {
			if m.probeQuota.Add(-int64(len(entries))) < 0 {
				return errProbeLimit
			}
			probed, err := m.probeEntries(ctx, state, entries, request)
			result.merge(probed)
			return err
		}) != nil {
		result.lowerBound = -1
	}
	return result
}

func (m *marginMeter) probeEntries(ctx context.Context, state *placementState, entries []catalog.IndexEntry,
	request *shareapi.ProbeRequest) (margin, error) {
	all := state.placement.ListServers(m.config)
	var servers []topology.ServerID
	for index := range state.live.All() {
		servers = append(servers, all[index])
	}
	probe := survey.ProbeServers(ctx, m.cluster.Transport, m.config, servers, request, marginProbeTimeout)
	isLacking := func(holders mrlrc.ShareSet) bool { return holders != state.live }
	// The last shares of a new segment may be in transit.
	if state.surveyed == state.live && slices.ContainsFunc(probe.Holders, isLacking) && wait.Sleep(ctx, lateShareDelay) == nil {
		probe = survey.ProbeServers(ctx, m.cluster.Transport, m.config, servers, request, marginProbeTimeout)
	}
	placements, err := m.confirmPlacements(ctx, request.Segments, slices.ContainsFunc(probe.Holders, isLacking))
	if err != nil {
		return margin{lowerBound: -1}, err
	}
	result, uncertain := margin{lowerBound: math.MaxInt}, state.uncertain.Union(state.live.Subtract(probe.Answered))
	for position, holders := range probe.Holders {
		if m.isSuperseded[catalog.GetTag(entries[position].ID)] {
			continue
		}
		dimension := entries[position].Descriptor.Dimension
		if placements != nil && placements[position] != state.placement.ID {
			// The segment has died or moved since the listing. A move commits with rank k and more at its destination.
			if placements[position] != 0 {
				result.lowerBound = min(result.lowerBound, max(0, m.config.CountSurvivableLosses(holders, dimension)))
			}
			continue
		}
		result.lowerBound = min(result.lowerBound, m.config.CountSurvivableLosses(holders, dimension))
		result.isUnreadable = result.isUnreadable || m.config.Shape.GetRank(holders.Union(uncertain)) < dimension
		if holders.Count() < len(all) {
			result.incompleteCount++
		}
	}
	return result, nil
}

// confirmPlacements returns where the segments are now, or nil unless isNeeded.
func (m *marginMeter) confirmPlacements(ctx context.Context, ids []segment.ID, isNeeded bool) ([]topology.PlacementID, error) {
	if !isNeeded {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, catalogTimeout)
	defer cancel()
	return m.cluster.Catalog.GetSegments(ctx, ids)
}
