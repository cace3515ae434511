// Package state is the catalog's replicated state machine: its commands, its records in Pebble and
// the queries on them. It does no I/O of its own and never reads a clock.
package state

import (
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/topology"
)

// Machine implements consensus.StateMachine. The zero value is ready for Load.
type Machine struct {
	// OnConfig, if set, receives each signed configuration as it is published. It must not block.
	OnConfig func(signed []byte)
	// OnRead, if set, receives each record of Mutation.RecordReads that is stored with a CallID. It must not block.
	OnRead func(*catalog.AuditRecord, catalog.CallID)
	// OnPosition, if set, receives the published position, and whether a command since the last call had a Position. It must not block.
	OnPosition func(applied catalog.Position, hasClockReading bool)

	// cluster is nil before the first Initialization. A command that changes it replaces it.
	cluster         *clusterRecord
	config          *topology.Config
	signedConfig    []byte
	counters        counters
	cachedCounters  counterCache
	hasClockReading bool

	published atomic.Pointer[Summary]
	// nextPublication is closed by the next Publish. It is nil while nobody waits for that.
	nextPublication atomic.Pointer[chan struct{}]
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

// Result is the result of a command.
type Result struct {
	catalog.MutationResult
	// HasBacklog means that a tick left due work for the next one.
	HasBacklog bool
	// KeepsBackedUpVersions means that the request was executed now, and has removed no current version that a backup may have.
	KeepsBackedUpVersions bool
}

// GetSummary returns the summary of the applied state, or nil if the catalog is not initialized.
func (m *Machine) GetSummary() *Summary { return m.published.Load() }

// WatchState returns a channel that is closed when more commands have been applied.
func (m *Machine) WatchState() <-chan struct{} {
	for {
		if signal := m.nextPublication.Load(); signal != nil {
			return *signal
		}
		m.nextPublication.CompareAndSwap(nil, new(make(chan struct{})))
	}
}

// Load implements consensus.StateMachine.
func (m *Machine) Load(reader pebble.Reader) error {
	if err := m.loadState(reader); err != nil || m.cluster == nil {
		return err
	}
	if m.cluster.FormatVersion < topology.PreviousCatalogFormat {
		return topology.NewLegacyFormatError("the catalog")
	}
	m.Publish()
	return nil
}

func (m *Machine) loadState(reader pebble.Reader) error {
	m.cluster, m.config, m.signedConfig, m.counters = nil, nil, nil, counters{}
	m.cachedCounters = counterCache{}
	m.published.Store(nil)
	view := &View{reader: reader}
	cluster := new(clusterRecord)
	if !view.loadRecord(clusterKey, cluster) {
		return view.err
	}
	if cluster.FormatVersion > FormatVersion {
		return errcode.New(errcode.Config, "the catalog has format version %d, and this release reads up to version %d", cluster.FormatVersion, FormatVersion)
	}
	view.requireRecord(countersKey, &m.counters)
	view.requireRecord(configKey, &m.signedConfig)
	if view.err != nil {
		return view.err
	}
	config, err := identity.ParseSignedConfig(m.signedConfig)
	if err != nil {
		return fmt.Errorf("load the catalog's configuration: %w", err)
	}
	m.cluster, m.config, m.hasClockReading = cluster, config, true
	return nil
}

// Publish implements consensus.StateMachine.
func (m *Machine) Publish() {
	m.publishPosition()
	if signal := m.nextPublication.Swap(nil); signal != nil {
		close(*signal)
	}
	previous := m.published.Load()
	if m.cluster == nil || previous != nil && previous.Map == &m.cluster.Map {
		return
	}
	if m.OnConfig != nil && (previous == nil || previous.Config != m.config) {
		m.OnConfig(m.signedConfig)
	}
	m.published.Store(&Summary{
		ClusterID: m.cluster.ClusterID, Map: &m.cluster.Map, Config: m.config, WasRestored: m.cluster.WasRestored,
		ProtectedEpochEnd: m.cluster.getProtectedEpochEnd(),
	})
}

// Apply implements consensus.StateMachine. Its result is a *Result.
func (m *Machine) Apply(batch *pebble.Batch, index uint64, encoded []byte) (any, error) {
	var command Command
	if err := codec.Unmarshal(encoded, &command); err != nil {
		return nil, fmt.Errorf("catalog command %d: %w", index, err)
	}
	t := &transaction{View: View{reader: batch, cache: &m.cachedCounters}, Machine: m, batch: batch, logIndex: index}
	m.counters.Time = command.Time
	t.advancePosition(command.Position)
	if err := t.executeCommand(&command); err != nil {
		t.setRefusal(err)
	}
	t.storeChanges()
	if t.err != nil {
		return nil, fmt.Errorf("catalog command %d: %w", index, t.err)
	}
	return &t.result, nil
}

// transaction is the execution of one command. A method that returns an error has written nothing:
// the error is the command's refusal. Storage errors go to View.err and stop the member.
type transaction struct {
	View
	*Machine
	batch           *pebble.Batch
	logIndex        uint64
	request         *Request // nil for the leader's own commands
	result          Result
	isClusterEdited bool
	histories       map[topology.PlacementID]*placementHistory
}

// storeChanges writes the records that the transaction keeps in memory.
func (t *transaction) storeChanges() {
	t.storePlacementHistories()
	t.cachedCounters.flush(t.writeValue)
	if t.isClusterEdited {
		t.storeRecord(clusterKey, t.cluster)
	}
	if t.cluster != nil {
		t.storeRecord(countersKey, &t.counters)
	}
}

var errUnknownOperation = errors.New("this release does not know the operation; upgrade the server")

func (t *transaction) executeCommand(command *Command) error {
	switch {
	case command.InitializeFormat4 != nil:
		return t.initializeCluster(command.InitializeFormat4, false)
	case command.InitializeFormat5 != nil:
		return t.initializeCluster(command.InitializeFormat5, true)
	case command.InitializeLegacy != nil:
		t.err = topology.NewLegacyFormatError("the catalog's log")
	case t.cluster == nil:
		return t.deferRequest(errcode.Unavailable, "the catalog is not initialized")
	case command.Request != nil:
		t.request = command.Request
		t.executeOnce()
	case command.Tick != nil:
		t.storeGroupTimers(command.GroupTimers)
		t.advanceClock(*command.Tick)
	case command.UpdateServers != nil:
		t.updateServers(command.UpdateServers)
	case command.ChangePlacement != nil:
		return t.changePlacement(command.ChangePlacement)
	case command.ChangeArbiters != nil:
		return t.changeArbiters(command.ChangeArbiters)
	case command.UpdateLocations != nil:
		return t.updateLocations(command.UpdateLocations)
	case command.RecordLostCommits != nil:
		t.recordLostCommits(command.RecordLostCommits)
	case command.RecordRecovery != nil:
		t.recordRecovery(command.RecordRecovery)
	default:
		t.err = errUnknownOperation
	}
	return nil
}

// executeOnce executes the request unless its result is already stored. Refusals are stored too, so a
// delayed duplicate cannot succeed after the caller has been told otherwise.
func (t *transaction) executeOnce() {
	mutation := &t.request.Mutation
	epoch, key := mutation.RequestID.UploadEpoch, makeResultKey(t.request.Caller, mutation.RequestID)
	written := mutation.GetWrittenSegment()
	if written != nil {
		epoch = written.Record.Descriptor.UploadEpoch
		key = makeTombstoneKey(written.Record.Descriptor.ComputeID(), epoch)
	}
	if clusterMap := &t.cluster.Map; epoch < clusterMap.FirstOpenEpoch || epoch > clusterMap.UploadEpoch {
		t.setRefusal(t.deferRequest(errcode.Stale, "upload epoch %d is not open; the open epochs are %d to %d",
			epoch, clusterMap.FirstOpenEpoch, clusterMap.UploadEpoch))
		return
	}
	if t.loadRecord(key, &t.result.MutationResult) {
		return
	}
	t.result.KeepsBackedUpVersions = true
	if err := t.executeMutation(mutation); err != nil {
		t.setRefusal(err)
	}
	if t.result.IsProvisional {
		return
	}
	t.storeRecord(key, &t.result.MutationResult)
	if written != nil && t.result.Code != errcode.OK {
		t.declareDead(written.Record.Descriptor.ComputeID(), written.Record.Placement)
	}
}

// GetResult returns the stored result of a mutation of caller.
func (v *View) GetResult(caller string, reference *catalog.ResultReference) *catalog.StoredResult {
	key := makeResultKey(caller, reference.RequestID)
	if descriptor := reference.Descriptor; descriptor != nil {
		key = makeTombstoneKey(descriptor.ComputeID(), descriptor.UploadEpoch)
	}
	stored := new(catalog.StoredResult)
	v.loadRecord(key, &stored.Result)
	return stored
}

func (t *transaction) executeMutation(mutation *catalog.Mutation) error {
	if err := t.deferIfBlocked(mutation); err != nil {
		return err
	}
	switch {
	case mutation.Commit != nil:
		return t.commitVersion(mutation.Commit)
	case mutation.Delete != nil:
		return t.deleteObjects(mutation.Delete)
	case mutation.CreateBucket != nil:
		return t.createBucket(mutation.CreateBucket)
	case mutation.DeleteBucket != nil:
		return t.deleteBucket(mutation.DeleteBucket.Name)
	case mutation.ConfigureBucket != nil:
		return t.configureBucket(mutation.ConfigureBucket)
	case mutation.Undelete != nil:
		return t.undeleteVersion(mutation.Undelete)
	case mutation.Purge != nil:
		return t.purgeKeys(mutation.Purge)
	case mutation.ConfirmErasure != nil:
		return t.confirmErasure(mutation.ConfirmErasure)
	case mutation.CreateUpload != nil:
		return t.createUpload(mutation.CreateUpload)
	case mutation.RegisterPart != nil:
		return t.registerPart(mutation.RegisterPart)
	case mutation.CompleteUpload != nil:
		return t.completeUpload(mutation.CompleteUpload)
	case mutation.AbortUpload != nil:
		return t.abortUpload(mutation.AbortUpload)
	case mutation.ExtendRetention != nil:
		return t.extendRetention(mutation.ExtendRetention.Head.Descriptor.ComputeID())
	case mutation.Abandon != nil:
		t.abandonSegments(mutation.Abandon)
	case mutation.Move != nil:
		return t.moveSegments(mutation.Move)
	case mutation.ApplyConfig != nil:
		defer t.skipAddedDeadLogs()
		return t.applyConfig(mutation.ApplyConfig.Signed)
	case mutation.SetGroupState != nil:
		return t.setGroupState(mutation.SetGroupState)
	case mutation.SetRepairLimits != nil:
		return t.changeRepairLimits(*mutation.SetRepairLimits, mutation.RepairSetting)
	case mutation.PublishCertificates != nil:
		t.publishCertificates(*mutation.PublishCertificates)
	case mutation.ConfirmCertificate != nil:
		t.confirmCertificate(mutation.ConfirmCertificate)
	case mutation.ConfirmDisksDestroyed != nil:
		return t.confirmDisksDestroyed(*mutation.ConfirmDisksDestroyed)
	case mutation.SetQuota != nil:
		t.setQuota(mutation.SetQuota)
	case mutation.ConfirmAuditExport != nil:
		return t.confirmAuditExport(*mutation.ConfirmAuditExport)
	case mutation.RecordScrubRequest != nil:
		t.appendAudit(catalog.AuditRequestScrub, "", "", "")
	case mutation.RecordReads != nil:
		return t.recordReads(*mutation.RecordReads, mutation.CallIDs)
	case mutation.ReleaseLostShares != nil:
		t.releaseLostShares()
	case mutation.AcceptLostCommits != nil:
		t.acceptLostCommits()
	default:
		t.err = errUnknownOperation
	}
	return nil
}

func (t *transaction) setRefusal(err error) {
	t.result.Code, t.result.Message = errcode.GetCode(err), err.Error()
}

// deferRequest returns a refusal that is not stored, so that the request can be sent again.
func (t *transaction) deferRequest(code errcode.Code, format string, arguments ...any) error {
	t.result.IsProvisional = true
	return errcode.New(code, format, arguments...)
}

func (t *transaction) storeRecord(key []byte, record any) {
	if value := codec.Marshal(record); !t.cache.setValue(key, value) {
		t.writeValue(key, value)
	}
}

func (t *transaction) deleteRecord(key []byte) {
	if !t.cache.setValue(key, nil) {
		t.writeValue(key, nil)
	}
}

// writeValue deletes key if value is nil.
func (t *transaction) writeValue(key, value []byte) {
	if value == nil {
		t.recordError(key, t.batch.Delete(key, nil))
	} else {
		t.recordError(key, t.batch.Set(key, value, nil))
	}
}

func (t *transaction) deleteRange(lower, upper []byte) {
	t.recordError(lower, t.batch.DeleteRange(lower, upper, nil))
}

func (t *transaction) allocateSequence() uint64 {
	t.counters.Sequence++
	return t.counters.Sequence
}
