// Package state is the catalog's replicated state machine. It dispatches each command to the rules in its subpackages, and
// holds the rules that span objects and cluster: initialization, ticks and restores. It does no I/O of its own and never reads a clock.
package state

import (
	"fmt"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state/commands"
	"github.com/tinmoor/coset/internal/catalog/state/queries"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/catalog/state/transaction"
	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/wait"
)

// Machine implements consensus.StateMachine. The zero value is ready for Load.
type Machine struct {
	// OnConfig, if set, receives each signed configuration as it is published. It must not block.
	OnConfig func(signed []byte)
	// OnRead, if set, receives each record of Mutation.RecordReads that is stored with a CallID. It must not block.
	OnRead func(*catalog.AuditRecord, catalog.CallID)
	// OnPosition, if set, receives the published position, and whether a command since the last call had a Position. It must not block.
	OnPosition func(applied catalog.Position, hasClockReading bool)
	// OnChanges, if set, receives the published AppliedState.ChangedKeys. It must not block.
	OnChanges func([]catalog.KeyReference)
	// OnSparseRange, if set, receives a range whose deleted records have slowed a command down. It must not block.
	OnSparseRange func(*queries.KeyRange)

	applied transaction.AppliedState
	// lastWork is that of the last command. Tests bound it.
	lastWork queries.Work

	published       atomic.Pointer[Summary]
	grantGeneration atomic.Uint64
	nextPublication wait.Broadcast
}

// Summary is the small part of the state that is kept in memory. It is immutable.
type Summary struct {
	ClusterID uint64
	Map       *topology.Map
	Config    *topology.Config
	// WasRestored means that placements may have unconfirmed segments.
	WasRestored bool
	// ProtectedEpochEnd is the first upload epoch after a restore whose lost shares are not released, or 0.
	ProtectedEpochEnd uint64
}

// GetSummary returns the summary of the applied state, or nil if the catalog is not initialized.
func (m *Machine) GetSummary() *Summary { return m.published.Load() }

// GetGrantGeneration returns a number that changes after the database's grants or their signers have.
func (m *Machine) GetGrantGeneration() uint64 { return m.grantGeneration.Load() }

// WatchState returns a channel that is closed when more commands have been applied.
func (m *Machine) WatchState() <-chan struct{} { return m.nextPublication.Watch() }

// Load implements consensus.StateMachine.
func (m *Machine) Load(reader pebble.Reader) error {
	if err := m.loadState(reader); err != nil || m.applied.Cluster == nil {
		return err
	}
	if m.applied.Cluster.Map.CatalogFormat < topology.PreviousCatalogFormat {
		return topology.NewLegacyFormatError("the catalog")
	}
	m.Publish()
	return nil
}

func (m *Machine) loadState(reader pebble.Reader) error {
	m.applied.Cluster, m.applied.Config, m.applied.SignedConfig, m.applied.Counters = nil, nil, nil, schema.Counters{}
	m.applied.CachedCounters = queries.CounterCache{}
	m.published.Store(nil)
	m.applied.GrantGeneration++
	view := &queries.View{Reader: reader}
	cluster := new(schema.ClusterRecord)
	if !view.LoadRecord(schema.ClusterKey, cluster) {
		return view.Err
	}
	if cluster.FormatVersion > schema.FormatVersion {
		return errcode.New(errcode.Config, "the catalog has format version %d, and this release reads up to version %d", cluster.FormatVersion, schema.FormatVersion)
	}
	view.RequireRecord(schema.CountersKey, &m.applied.Counters)
	view.RequireRecord(schema.ConfigKey, &m.applied.SignedConfig)
	if view.Err != nil {
		return view.Err
	}
	config, err := identity.ParseSignedConfig(m.applied.SignedConfig)
	if err != nil {
		return fmt.Errorf("load the catalog's configuration: %w", err)
	}
	m.applied.Cluster, m.applied.Config, m.applied.HasClockReading = cluster, config, true
	return nil
}

// Publish implements consensus.StateMachine.
func (m *Machine) Publish() {
	m.grantGeneration.Store(m.applied.GrantGeneration)
	m.publishPosition()
	if m.OnChanges != nil && len(m.applied.ChangedKeys) > 0 {
		m.OnChanges(m.applied.ChangedKeys)
	}
	m.applied.ChangedKeys = nil
	m.nextPublication.Wake()
	previous := m.published.Load()
	if m.applied.Cluster == nil || previous != nil && previous.Map == &m.applied.Cluster.Map {
		return
	}
	if m.OnConfig != nil && (previous == nil || previous.Config != m.applied.Config) {
		m.OnConfig(m.applied.SignedConfig)
	}
	m.published.Store(&Summary{
		ClusterID: m.applied.Cluster.ClusterID, Map: &m.applied.Cluster.Map, Config: m.applied.Config, WasRestored: m.applied.Cluster.WasRestored,
		ProtectedEpochEnd: m.applied.Cluster.GetProtectedEpochEnd(),
	})
}

// Apply implements consensus.StateMachine. Its result is a *commands.Result.
func (m *Machine) Apply(batch *pebble.Batch, index uint64, encoded []byte) (any, error) {
	var command commands.Command
	if err := codec.Unmarshal(encoded, &command); err != nil {
		return nil, fmt.Errorf("catalog command %d: %w", index, err)
	}
	t := m.newExecution(batch, index)
	defer func() { m.lastWork = t.Work }()
	m.applied.Counters.Time, t.ConfirmedTime = command.Time, command.ConfirmedTime
	t.advancePosition(command.Position)
	if err := t.executeCommand(&command); err != nil {
		t.SetRefusal(err)
	}
	t.storeChanges()
	if sparse := t.FindRepeatedSparseRange(); sparse != nil && m.OnSparseRange != nil {
		m.OnSparseRange(sparse)
	}
	if t.Err != nil {
		return nil, fmt.Errorf("catalog command %d: %w", index, t.Err)
	}
	return &t.Result, nil
}

func (m *Machine) newExecution(batch *pebble.Batch, logIndex uint64) *execution {
	t := new(execution)
	t.View, t.AppliedState = queries.View{Reader: batch, Cache: &m.applied.CachedCounters}, &m.applied
	t.Batch, t.LogIndex, t.OnRead = batch, logIndex, m.OnRead
	return t
}

// GetConflictKeys implements consensus.StateMachine.
func (m *Machine) GetConflictKeys(command []byte) []string {
	var header struct {
		ConflictKeys []string `cbor:"1,keyasint"`
	}
	// A malformed command changes no answer, because Apply fails on it.
	_ = codec.Unmarshal(command, &header)
	return header.ConflictKeys
}

func (m *Machine) publishPosition() {
	if m.OnPosition != nil {
		m.OnPosition(m.applied.Counters.Position, m.applied.HasClockReading)
	}
	m.applied.HasClockReading = false
}
