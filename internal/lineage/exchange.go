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

// ExchangeTimeout is the time after which a silent server counts as down.
const ExchangeTimeout = 3 * time.Second

// Query says what the caller knows.
type Query struct {
	KnownConfigSerial uint64
	KnownLineage      *topology.Lineage `cbor:",omitempty"`
	// KnownRevocationDigest is topology.LimitedRevocations.Digest. It is nil without limited keys, and from release 0.4.0.
	KnownRevocationDigest *uint64 `cbor:",omitempty"`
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
	// SignedConfig is an administrator's configuration, from Tracker.ApplyReplacements.
	SignedConfig []byte `cbor:",omitempty"`
	// KnownArbiterIndex is the index of the asker's arbiter record. Only a census sets it, and release 0.4.0 takes none.
	KnownArbiterIndex *uint64 `cbor:",omitempty"`
	// LeaseAge is set by a leader with a lease. It is the time since the start of the census that gave that lease.
	LeaseAge *time.Duration `cbor:",omitempty"`
}

// ExchangeResponse is a server's Update, and what a census needs to count the server.
type ExchangeResponse struct {
	Update
	// ArbiterIndex is that of the server's durable record. Arbiters is the record, if it is newer than the asker's.
	ArbiterIndex uint64             `cbor:",omitempty"`
	Arbiters     *topology.Arbiters `cbor:",omitempty"`
	// BootID tells this run of the server from others.
	BootID uint64 `cbor:",omitempty"`
	// IsUnconfirmed is set from the server's start until a leader has shown that the server's disk has forgotten no recovery.
	IsUnconfirmed bool `cbor:",omitempty"`
	// RevokedSerial is the server's own entry in the revocations of its newest configuration. A replacement raises it.
	RevokedSerial uint64 `cbor:",omitempty"`
}

// ExchangeEndpoint is served by every server.
var ExchangeEndpoint = transport.Endpoint[ExchangeRequest, ExchangeResponse]{Method: 0x308, Priority: transport.Interactive}

// NewQuery describes the tracker's state.
func (t *Tracker) NewQuery() Query {
	applied, _ := t.credentials.GetAppliedConfig()
	query := Query{KnownConfigSerial: applied.Serial, KnownLineage: t.GetState().Current}
	if len(applied.LimitedKeys) > 0 {
		query.KnownRevocationDigest = &applied.Limited.Digest
	}
	return query
}

// MayLack reports whether config is newer than the sender's, or has other revocations of limited keys.
func (q *Query) MayLack(config *topology.Config) bool {
	if config.Serial != q.KnownConfigSerial {
		return config.Serial > q.KnownConfigSerial
	}
	return config.Limited.Count > 0 && q.KnownRevocationDigest != nil && *q.KnownRevocationDigest != config.Limited.Digest
}

// AnswerQuery returns what the sender of query lacks.
func (t *Tracker) AnswerQuery(query *Query) (update Update) {
	state := t.GetState()
	if applied, signed := t.credentials.GetAppliedConfig(); query.MayLack(applied) {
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
// sufficientCount of them.
func (t *Tracker) AskServers(ctx context.Context, client *transport.Client, servers []topology.ServerID, sufficientCount int) (answered []topology.ServerID) {
	t.sendExchange(ctx, client, servers, &ExchangeRequest{Query: t.NewQuery()}, func(server topology.ServerID, _ *ExchangeResponse) bool {
		answered = append(answered, server)
		return len(answered) < sufficientCount
	})
	return answered
}

// sendExchange applies the update of each answer and passes the answer to visit, until visit returns false.
func (t *Tracker) sendExchange(ctx context.Context, client *transport.Client, servers []topology.ServerID, request *ExchangeRequest,
	visit func(topology.ServerID, *ExchangeResponse) bool) {
	ctx, cancel := context.WithTimeout(ctx, ExchangeTimeout)
	defer cancel()
	ExchangeEndpoint.CallServers(ctx, client, servers, request, func(server topology.ServerID, response *ExchangeResponse, err error) bool {
		if err != nil {
			return true
		}
		_ = t.ApplyUpdate(&response.Update) // A configuration that is refused leaves the lineage as it is.
		return visit(server, response)
	})
}

// AskAllServers is AskServers for all servers of the newest configuration that any of them has.
func (t *Tracker) AskAllServers(ctx context.Context, client *transport.Client) []topology.ServerID {
	for {
		config := t.credentials.GetConfig()
		if answered := t.AskServers(ctx, client, config.ListServers(), config.CountServers()); t.credentials.GetConfig() == config {
			return answered
		}
	}
}

// ConfirmVoter returns nil if server is a voter of the current lineage, and another of its voters knows no later one.
// This server is not that other voter, because its own lineage is what may be outdated.
func (t *Tracker) ConfirmVoter(ctx context.Context, client *transport.Client, server topology.ServerID) error {
	self := t.credentials.GetSelf().Server
	t.AskServers(ctx, client, []topology.ServerID{server}, 1)
	for {
		current := t.GetState().Current
		if current == nil {
			return nil
		}
		others := slices.DeleteFunc(slices.Clone(current.Voters), func(voter topology.ServerID) bool { return voter == server || voter == self })
		isConfirmed := len(others) == 0 || len(t.AskServers(ctx, client, others, 1)) > 0
		switch {
		case t.GetState().Current != current:
		case isConfirmed && current.HasVoter(server):
			return nil
		default:
			return errcode.New(errcode.Unavailable, "%s is not confirmed as a voter of the catalog's lineage (%s)", server, current)
		}
	}
}
