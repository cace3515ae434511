package lineage

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

// exchangeTimeout is the time after which a silent server counts as down.
const exchangeTimeout = 3 * time.Second

// Query says what the caller knows.
type Query struct {
	KnownConfigSerial uint64
	KnownLineage      *topology.Lineage `cbor:",omitempty"`
}

// Update holds what the sender of a Query lacks. It is signed throughout, so any server may pass it on.
type Update struct {
	SignedConfig []byte  `cbor:",omitempty"`
	Chains       []Chain `cbor:",omitempty"`
}

// ExchangeRequest asks any server for an Update.
type ExchangeRequest struct {
	Query
	// Recovery is an administrator's link, which the server stores before it answers.
	Recovery *Link `cbor:",omitempty"`
	// SignedConfig is an administrator's configuration, for Tracker.AcceptAddresses.
	SignedConfig []byte `cbor:",omitempty"`
}

// ExchangeEndpoint is served by every server.
var ExchangeEndpoint = transport.Endpoint[ExchangeRequest, Update]{Method: 0x308, Priority: transport.Interactive}

// NewQuery describes the tracker's state.
func (t *Tracker) NewQuery() Query {
	applied, _ := t.credentials.GetAppliedConfig()
	return Query{KnownConfigSerial: applied.Serial, KnownLineage: t.GetState().Current}
}

// AnswerQuery returns what the sender of query lacks.
func (t *Tracker) AnswerQuery(query *Query) (update Update) {
	state := t.GetState()
	if applied, signed := t.credentials.GetAppliedConfig(); applied.Serial > query.KnownConfigSerial {
		update.SignedConfig = signed
	}
	if known := query.KnownLineage; state.Current.GetIndex() > known.GetIndex() || state.Current.ConflictsWith(known) || state.HasConflict() {
		update.Chains = state.ListChains()
	}
	return update
}

// ApplyUpdate keeps what is valid and new in update.
func (t *Tracker) ApplyUpdate(update *Update) (err error) {
	if update.SignedConfig != nil {
		if err = t.credentials.ApplySignedConfig(update.SignedConfig); errors.Is(err, errcode.ErrStale) {
			err = nil
		}
	}
	if len(update.Chains) > 0 {
		t.AddChains(update.Chains...)
	}
	if err != nil {
		return errcode.New(errcode.Unavailable, "apply the signed configuration: %v", err)
	}
	return nil
}

// AskServers applies the updates of servers, and returns those that have answered. It waits for no more than
// sufficientCount of them. If recovery is not nil, an answer means that the server has stored it.
func (t *Tracker) AskServers(ctx context.Context, client *transport.Client, servers []topology.ServerID, sufficientCount int,
	recovery *Link) (answered []topology.ServerID) {
	request := &ExchangeRequest{Query: t.NewQuery(), Recovery: recovery}
	if recovery != nil {
		request.SignedConfig = t.credentials.GetSignedConfig()
	}
	return t.sendExchange(ctx, client, servers, sufficientCount, request)
}

func (t *Tracker) sendExchange(ctx context.Context, client *transport.Client, servers []topology.ServerID, sufficientCount int,
	request *ExchangeRequest) (answered []topology.ServerID) {
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	ExchangeEndpoint.CallServers(ctx, client, servers, request, func(server topology.ServerID, update *Update, err error) bool {
		if err == nil {
			_ = t.ApplyUpdate(update) // A configuration that is refused leaves the lineage as it is.
			answered = append(answered, server)
		}
		return len(answered) < sufficientCount
	})
	return answered
}

// AskAllServers is AskServers for all servers of the newest configuration that any of them has.
func (t *Tracker) AskAllServers(ctx context.Context, client *transport.Client) []topology.ServerID {
	for {
		config := t.credentials.GetConfig()
		if answered := t.AskServers(ctx, client, config.ListServers(), config.CountServers(), nil); t.credentials.GetConfig() == config {
			return answered
		}
	}
}

// ConfirmVoter returns nil if server is a voter of the current lineage, and another of its voters knows no later one.
func (t *Tracker) ConfirmVoter(ctx context.Context, client *transport.Client, server topology.ServerID) error {
	t.AskServers(ctx, client, []topology.ServerID{server}, 1, nil)
	for {
		current := t.GetState().Current
		if current == nil {
			return nil
		}
		others := slices.DeleteFunc(slices.Clone(current.Voters), func(voter topology.ServerID) bool { return voter == server })
		isConfirmed := len(others) == 0 || len(t.AskServers(ctx, client, others, 1, nil)) > 0
		switch {
		case t.GetState().Current != current:
		case isConfirmed && current.HasVoter(server):
			return nil
		default:
			return errcode.New(errcode.Unavailable, "%s is not confirmed as a voter of the catalog's lineage (%s)", server, current)
		}
	}
}
