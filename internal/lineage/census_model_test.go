package lineage_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/lineage"
	"github.com/tinmoor/coset/internal/topology"
)

const (
	modelGroupCount = 15
	modelGroupSize  = 2
	modelStepCount  = 400
	modelSeedCount  = 1000
)

// defect removes one rule of the protocol.
type defect string

const (
	noDefect            defect = ""
	skipsJointRecord    defect = "a change has no joint record"
	skipsStability      defect = "the leader does not wait until its record is stored"
	countsNewerRecords  defect = "a server with a newer record counts"
	ignoresLaterCatalog defect = "the leader continues after it has heard of a later catalog"
	trustsEmptyDisks    defect = "a server counts at once after its start"
	keepsBackupRecord   defect = "a new catalog keeps the record of its backup"
)

// model runs the protocol of journal/decisions/arbiter-groups.md with one answer per step. A catalog is identified by its recovery count.
type model struct {
	random *rand.Rand
	defect defect
	config *topology.Config
	// servers holds the durable state of each server, in the order of config.ListServers.
	servers  []modelServer
	catalogs []*modelCatalog
	censuses []*modelCensus
	// lastCatalog is the highest catalog whose recovery has reached a quorum.
	lastCatalog, lastRecoveryCount uint64
	// wipedGroup is the one group whose servers may lose their disks.
	wipedGroup  int
	changeCount int
}

type modelServer struct {
	catalog       uint64
	record        *topology.Arbiters
	isUnconfirmed bool
}

type modelCatalog struct {
	id uint64
	// records holds the inherited record and the committed ones. An outdated voter may have any of them.
	records []*topology.Arbiters
}

type modelCensus struct {
	*lineage.Census
	catalog      uint64
	own          *topology.Arbiters
	pending      []int
	knowsLater   bool
	onCompletion func(*modelCensus)
}

func listGroupRange(first, count int) (groups []topology.GroupID) {
	for group := range count {
		groups = append(groups, topology.GroupID(first+group))
	}
	return groups
}

func newModel(seed uint64, defect defect) *model {
	m := &model{random: rand.New(rand.NewPCG(seed, 0)), defect: defect, config: new(topology.Config)}
	m.wipedGroup = m.random.IntN(modelGroupCount)
	m.config.Shape.GroupSize = modelGroupSize
	for _, group := range listGroupRange(0, modelGroupCount) {
		m.config.Groups = append(m.config.Groups, topology.Group{ID: group})
	}
	first := &topology.Arbiters{Index: topology.FirstArbiterIndex, Groups: listGroupRange(0, 5)}
	m.servers, m.catalogs = make([]modelServer, m.config.CountServers()), []*modelCatalog{{records: []*topology.Arbiters{first}}}
	for _, server := range m.random.Perm(5 * modelGroupSize)[:topology.CountArbiterQuorum(5, modelGroupSize)] {
		m.servers[server].record = first
	}
	return m
}

// drawReachableServers returns, in random order, all servers or one side of a partition between groups, minus a few.
func (m *model) drawReachableServers() []int {
	boundary, side, lossRate := m.random.IntN(len(m.servers)), m.random.IntN(3), m.random.Float64()/4
	return slices.DeleteFunc(m.random.Perm(len(m.servers)), func(server int) bool {
		return side == 0 && server < boundary || side == 1 && server >= boundary || m.random.Float64() < lossRate
	})
}

func (m *model) newCensus(catalog uint64, own *topology.Arbiters) *modelCensus {
	return &modelCensus{Census: lineage.NewCensus(m.config, own, catalog), catalog: catalog, own: own}
}

func (m *model) startCensus(catalog uint64, own *topology.Arbiters, onCompletion func(*modelCensus)) {
	census := m.newCensus(catalog, own)
	census.pending, census.onCompletion = m.drawReachableServers(), onCompletion
	m.censuses = append(m.censuses, census)
}

// deliverAnswer is Store.HandleExchange on the next server of census.
func (m *model) deliverAnswer(census *modelCensus) {
	server := &m.servers[census.pending[0]]
	server.catalog = max(server.catalog, census.catalog)
	census.knowsLater = census.knowsLater || server.catalog > census.catalog
	m.addAnswer(census, census.pending[0])
	census.pending = census.pending[1:]
}

func (m *model) addAnswer(census *modelCensus, index int) {
	record := m.servers[index].record
	storedIndex := record.GetIndex()
	if m.defect == countsNewerRecords && census.own != nil {
		storedIndex = min(storedIndex, census.own.Index)
	} else if m.defect == skipsStability {
		storedIndex = max(storedIndex, census.own.GetIndex())
	}
	census.AddAnswer(topology.ServerID{Group: topology.GroupID(index / modelGroupSize), Slot: uint8(index % modelGroupSize)},
		&lineage.ExchangeResponse{ArbiterIndex: storedIndex, Arbiters: record, IsUnconfirmed: m.servers[index].isUnconfirmed && m.defect != trustsEmptyDisks})
}

// confirmServers is a leader's lease after the timeout of all earlier censuses, followed by its next census.
func (m *model) confirmServers(catalog *modelCatalog) {
	m.censuses = nil
	census := m.newCensus(catalog.id, catalog.records[len(catalog.records)-1])
	for census.pending = m.drawReachableServers(); len(census.pending) > 0; {
		m.deliverAnswer(census)
	}
	if census.knowsLater || !census.Count(lineage.CountLeaseSet).IsSufficient() {
		return
	}
	for _, index := range m.drawReachableServers() {
		if server := &m.servers[index]; server.record.GetIndex() >= census.own.Index {
			server.catalog, server.isUnconfirmed = max(server.catalog, catalog.id), false
		}
	}
}

// hasTwoCatalogs reports whether any voter of a replaced catalog would get a lease from the servers that know no later catalog.
func (m *model) hasTwoCatalogs() bool {
	for _, catalog := range m.catalogs {
		if catalog.id == m.lastCatalog {
			continue
		}
		for _, own := range catalog.records {
			census := m.newCensus(catalog.id, own)
			for index, server := range m.servers {
				if server.catalog <= catalog.id {
					m.addAnswer(census, index)
				}
			}
			if census.Count(lineage.CountLeaseSet).IsSufficient() {
				return true
			}
		}
	}
	return false
}

func (m *model) startChange(catalog *modelCatalog) {
	own, target := catalog.records[len(catalog.records)-1], listGroupRange(5*m.random.IntN(2)+5*m.random.IntN(2), 5)
	if m.random.IntN(4) == 0 {
		target = listGroupRange(m.random.IntN(4), 5+m.random.IntN(8))
	}
	m.startCensus(catalog.id, own, func(census *modelCensus) {
		next := census.PlanArbiterChange(target)
		if m.defect == keepsBackupRecord && len(catalog.records) == 1 && catalog.id > 0 {
			next = new(*own)
		}
		if next == nil || census.knowsLater && m.defect != ignoresLaterCatalog || own != catalog.records[len(catalog.records)-1] {
			return
		}
		if m.defect == skipsJointRecord {
			next.OutgoingGroups = nil
		}
		next.Index = catalog.id*topology.RecoveryIndexStep + uint64(len(catalog.records)) + 1
		catalog.records = append(catalog.records, next)
		m.changeCount++
	})
}

// startRecovery starts a catalog from any earlier record, as a restore does.
func (m *model) startRecovery(source *modelCatalog) {
	m.lastRecoveryCount++
	catalog := &modelCatalog{id: m.lastRecoveryCount, records: []*topology.Arbiters{source.records[m.random.IntN(len(source.records))]}}
	m.startCensus(catalog.id, nil, func(census *modelCensus) {
		if !census.knowsLater && census.Count(lineage.CountLeaseEndingQuorum).IsSufficient() {
			m.catalogs, m.lastCatalog = append(m.catalogs, catalog), max(m.lastCatalog, catalog.id)
		}
	})
}

// spreadMap makes some servers store a record of catalog, and with it the catalog's lineage.
func (m *model) spreadMap(catalog *modelCatalog) {
	record := catalog.records[max(0, len(catalog.records)-1-m.random.IntN(3)/2)]
	for _, index := range m.drawReachableServers() {
		server := &m.servers[index]
		server.catalog, server.record = max(server.catalog, catalog.id), topology.SelectNewerArbiters(server.record, record)
	}
}

func (m *model) runStep() {
	catalog := m.catalogs[max(0, len(m.catalogs)-1-m.random.IntN(2))]
	switch action := m.random.IntN(100); {
	case action < 1:
		m.startRecovery(catalog)
	case action < 20:
		m.startChange(catalog)
	case action < 33:
		m.spreadMap(catalog)
	case action < 35:
		m.servers[m.wipedGroup*modelGroupSize+m.random.IntN(modelGroupSize)] = modelServer{isUnconfirmed: true}
	case action < 36:
		m.confirmServers(catalog)
	case len(m.censuses) > 0:
		index := m.random.IntN(len(m.censuses))
		census := m.censuses[index]
		for range min(len(census.pending), 1+m.random.IntN(len(m.servers))) {
			m.deliverAnswer(census)
		}
		if len(census.pending) == 0 {
			m.censuses = slices.Delete(m.censuses, index, index+1)
			census.onCompletion(census)
		}
	}
}

// run returns false once two catalogs can serve.
func (m *model) run() bool {
	for step := range modelStepCount {
		if m.runStep(); step%4 == 0 && m.hasTwoCatalogs() {
			return false
		}
	}
	return true
}

func TestArbiterProtocolKeepsOneCatalog(t *testing.T) {
	t.Parallel()
	var changeCount, recoveryCount int
	for seed := range uint64(modelSeedCount) {
		m := newModel(seed, noDefect)
		require.True(t, m.run(), "seed %d: a replaced catalog can get a lease", seed)
		changeCount, recoveryCount = changeCount+m.changeCount, recoveryCount+len(m.catalogs)-1
	}
	t.Logf("%d changes and %d recoveries", changeCount, recoveryCount)
	require.Greater(t, min(changeCount, recoveryCount), modelSeedCount)
}

func TestModelFindsTwoCatalogsWithoutEachRule(t *testing.T) {
	for _, defect := range []defect{skipsJointRecord, skipsStability, countsNewerRecords, ignoresLaterCatalog, keepsBackupRecord, trustsEmptyDisks} {
		t.Run(string(defect), func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(10 * modelSeedCount) {
				if !newModel(seed, defect).run() {
					t.Logf("seed %d", seed)
					return
				}
			}
			t.Fatal("no seed gives two catalogs")
		})
	}
}
