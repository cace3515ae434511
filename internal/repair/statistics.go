package repair

import (
	"context"

	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/transport"
)

// Statistics describes one server's part in repair.
type Statistics struct {
	// SameGroup and CrossGroup count the repair messages since the server started.
	SameGroup, CrossGroup transport.Traffic
	// GlobalHelperJobCount counts the jobs that the server has run as a helper of targets in another group.
	GlobalHelperJobCount int64
	// JobCount counts the prepared and running jobs, and ProcessingJobCount those in which the server is a processing node.
	JobCount, ProcessingJobCount int
	ReservedBytes                int
}

// StatisticsEndpoint returns a server's Statistics to an operator.
var StatisticsEndpoint = transport.Endpoint[struct{}, Statistics]{Method: transport.RepairMethods + 4, Priority: transport.Interactive}

// GetStatistics returns the current counts.
func (p *Participant) GetStatistics() Statistics {
	getTraffic := func(link transport.LinkClass) transport.Traffic {
		return transport.SumTraffic(p.options.Server, p.options.Client, transport.RepairMethods, link)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	statistics := Statistics{
		SameGroup: getTraffic(transport.SameGroupLink), CrossGroup: getTraffic(transport.CrossGroupLink),
		GlobalHelperJobCount: p.globalHelperJobCount.Load(), JobCount: len(p.attempts), ReservedBytes: p.reservedBytes,
	}
	for _, a := range p.attempts {
		if a.isProcessor {
			statistics.ProcessingJobCount++
		}
	}
	return statistics
}

func (p *Participant) handleStatistics(_ context.Context, peer *identity.Peer, _ *struct{}) (*Statistics, error) {
	if err := peer.RequireOperator(); err != nil {
		return nil, err
	}
	statistics := p.GetStatistics()
	return &statistics, nil
}
