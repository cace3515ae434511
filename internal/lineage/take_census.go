package lineage

import (
	"context"
	"time"

	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

// CensusOptions configures TakeCensus.
type CensusOptions struct {
	// Arbiters is the asker's newest record, or nil.
	Arbiters *topology.Arbiters
	// Applied is the configuration whose machines count. A server leaves it nil, and uses the one that it has applied.
	Applied *topology.Config
	// IsComplete, if set, ends the census before every server has answered or timed out.
	IsComplete func(*Census) bool
	// Previous, if set, restricts the census to the servers that answered it and have not restarted since.
	Previous *Census
	// GetLeaseAge, if set, returns ExchangeRequest.LeaseAge.
	GetLeaseAge func() *time.Duration
	// Recovery, if set, is stored by each server before it answers.
	Recovery *Link
	// SignedConfig, if set, is offered to each server; see Tracker.ApplyReplacements.
	SignedConfig []byte
}

// TakeCensus exchanges lineages with all servers, and counts their answers. It starts again if an answer changes the
// configuration or the recovery count, so the caller must read the tracker's state afterwards.
func (t *Tracker) TakeCensus(ctx context.Context, client *transport.Client, options CensusOptions) *Census {
	for {
		basis := t.getCensusBasis(&options)
		census := NewCensus(basis.applied, options.Arbiters, basis.recoveryCount)
		request := &ExchangeRequest{
			Query: t.NewQuery(), Recovery: options.Recovery, SignedConfig: options.SignedConfig,
			KnownArbiterIndex: new(options.Arbiters.GetIndex()),
		}
		if options.GetLeaseAge != nil {
			request.LeaseAge = options.GetLeaseAge()
		}
		t.sendExchange(ctx, client, basis.config.ListServers(), request, func(server topology.ServerID, response *ExchangeResponse) bool {
			appliedAddress, isApplied := basis.applied.GetAddress(server)
			switch address, _ := basis.config.GetAddress(server); {
			case !isApplied:
			case address != appliedAddress || response.RevokedSerial > basis.applied.GetRevokedSerial(server):
				census.Replacements = append(census.Replacements, server)
			case options.Previous == nil || options.Previous.hasRunOf(server, response.BootID):
				census.AddAnswer(server, response)
			}
			return t.getCensusBasis(&options) == basis && (options.IsComplete == nil || !options.IsComplete(census))
		})
		if t.getCensusBasis(&options) == basis {
			return census
		}
	}
}

// censusBasis is what must not change during a census.
type censusBasis struct {
	// config supplies the addresses, and may be newer than applied.
	config, applied *topology.Config
	recoveryCount   uint64
}

func (t *Tracker) getCensusBasis(options *CensusOptions) censusBasis {
	state := t.GetState()
	basis := censusBasis{config: state.Config, applied: state.Config, recoveryCount: topology.CountRecoveries(state.Current.GetIndex())}
	if options.Applied != nil {
		basis.applied = options.Applied
	} else if applied, signed := t.credentials.GetAppliedConfig(); signed != nil {
		basis.applied = applied
	}
	return basis
}

// TakeAdministratorCensus is TakeCensus for a client, whose own configuration may not be applied. It counts against the newest
// configuration that an answering server has applied, or the client's own if none has one.
func (t *Tracker) TakeAdministratorCensus(ctx context.Context, client *transport.Client) *Census {
	census := t.TakeCensus(ctx, client, CensusOptions{})
	applied := t.fetchAppliedConfig(ctx, client, append(census.Answered, census.Replacements...))
	if applied == nil || applied.Serial == census.Applied.Serial {
		return census
	}
	return t.TakeCensus(ctx, client, CensusOptions{Applied: applied})
}

// fetchAppliedConfig returns the newest configuration that one of servers has applied, or nil.
func (t *Tracker) fetchAppliedConfig(ctx context.Context, client *transport.Client, servers []topology.ServerID) (newest *topology.Config) {
	request := &ExchangeRequest{Query: Query{KnownLineage: t.GetState().Current}}
	t.sendExchange(ctx, client, servers, request, func(_ topology.ServerID, response *ExchangeResponse) bool {
		if config, err := t.credentials.VerifySignedConfig(response.SignedConfig); err == nil && (newest == nil || config.Serial > newest.Serial) {
			newest = config
		}
		return newest == nil || newest.Serial < t.credentials.GetConfig().Serial
	})
	return newest
}
