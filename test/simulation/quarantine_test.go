package simulation

import (
	"errors"
	"io"
	"slices"

	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/share/store/quarantine"
	"github.com/tinmoor/coset/internal/topology"
)

// reportedShare is an unverified share that its server has quarantined after a client's report.
type reportedShare struct {
	server topology.ServerID
	id     segment.ID
	data   []byte
}

// findReportedShare returns the newest quarantined share of id on server, or nil if that is no reportedShare.
func (m *monitor) findReportedShare(server topology.ServerID, id segment.ID) *reportedShare {
	running := m.GetServer(server)
	if !m.hasHadLiars.Load() || running == nil {
		return nil
	}
	for _, share := range slices.Backward(running.Store.ListQuarantined()) {
		if share.ID != id {
			continue
		}
		if share.Reason != quarantine.Reported || !share.WasUnverified {
			return nil
		}
		// The file is read directly, because the disk may have a fault.
		file, err := m.GetDisk(server).GetFiles().Open(running.Store.GetQuarantinePath(&share))
		if err != nil {
			return nil
		}
		data := make([]byte, share.Length)
		if _, err = io.ReadFull(file, data); errors.Join(err, file.Close()) != nil {
			return nil
		}
		return &reportedShare{server, id, data}
	}
	return nil
}

// checkReportedShare requires that reported differs from the codeword of the honest servers' verified shares. It returns
// false if those have a rank below k in current, so that a later snapshot must decide.
func (m *monitor) checkReportedShare(reported *reportedShare, current *clusterSnapshot) bool {
	live, isLive := current.segments[reported.id]
	if !isLive {
		return true
	}
	shares, verified := make([][]byte, m.config.CountShares()), mrlrc.ShareSet{}
	for index, holder := range live.placement.ListServers(m.config) {
		if running := m.GetServer(holder); running != nil && !m.isLiar(holder) && !m.getDiskFault(holder).hasFailed() {
			if info, isStored := running.Store.Stat(reported.id); isStored && info.UnverifiedSince.IsZero() {
				if shares[index] = m.readShare(holder, reported.id); shares[index] != nil {
					verified.Add(index)
				}
			}
		}
	}
	code, err := m.config.GetCode(live.dimension)
	if err != nil || !segment.IsCodeword(code, shares, verified, nil, mrlrc.ShareSet{}) {
		return false
	}
	index, digests := m.getShareIndex(reported.server), make([]segment.RangeDigest, len(shares))
	digests[index] = segment.ComputeRangeDigest(reported.data)
	if segment.IsCodeword(code, shares, verified, digests, mrlrc.NewShareSet(index)) {
		m.reportViolation(safety, "%s has quarantined its right share of segment %s", reported.server, reported.id)
	}
	m.recordCoverage("a client reports a share that liars have rebuilt")
	return true
}
