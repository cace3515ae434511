package audit

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/keyrenewal"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/config"
	"github.com/tinmoor/coset/internal/identity/identitytest"
	"github.com/tinmoor/coset/internal/renewal"
	"github.com/tinmoor/coset/internal/repair/repairtest"
	"github.com/tinmoor/coset/internal/server"
	"github.com/tinmoor/coset/internal/share/generation"
	"github.com/tinmoor/coset/internal/share/store"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

// Each symbol of a batch is an independent run of one linear map. So an adversary has learned something of the secrets exactly if a
// combination of them is in the span of the vectors that it saw, provided that there are more columns than that span has dimensions.
// The tests of package renewal cover the projections, which have too few symbols for this.

// renewalRecord holds what the servers stored in each generation, and what they dealt between two.
type renewalRecord struct {
	t *testing.T
	// isForRows selects the first row of each share, in place of its key block.
	isForRows bool
	secrets   [][]uint64
	// shares is indexed by generation and share index.
	shares [][][]uint64
	// dealt is indexed by the parent generation, and then by the share indexes of the sender and the receiver.
	dealt []map[[2]int][]uint64
}

func recordRenewals(t *testing.T, configure func(*topology.Config), isForRows bool, fileCount, generationCount int) (record *renewalRecord) {
	var mutex sync.Mutex
	var dealt map[[2]int][]uint64
	var cluster *clustertest.Cluster
	tap := func(event transport.TapEvent) {
		if event.Method != renewal.DeliverEndpoint.Method || event.IsResponse || !event.IsOutgoing {
			return
		}
		mutex.Lock()
		defer mutex.Unlock()
		sender, _ := cluster.GetConfig().GetShareIndex(event.Self.Server)
		receiver, _ := cluster.GetConfig().GetShareIndex(event.Peer.Server)
		if delivery, err := renewal.DeliverEndpoint.DecodeRequest(event.Header); err == nil && delivery.Phase == renewal.Deal && !isForRows {
			key := [2]int{sender, receiver}
			dealt[key] = append(dealt[key], decodeSymbols(event.Body[:len(event.Body)-32])...)
		}
	}
	record = &renewalRecord{t: t, isForRows: isForRows}
	clustertest.Run(t, clustertest.Options{
		ConfigureCluster: configure, ConfigureServer: func(_ topology.ServerID, _ *config.Server, options *server.Options) { options.Tap = tap },
	}, func(t *testing.T, started *clustertest.Cluster) {
		cluster = started
		client := clienttest.Open(t, cluster, coset.Options{})
		fileSize := 100
		if isForRows {
			fileSize = 50_000
		}
		clienttest.PutObjects(t, client, "file", fileCount, fileSize)
		cluster.WaitUntilHealthy()
		record.addGeneration(t, cluster)
		for range generationCount - 1 {
			mutex.Lock()
			dealt = map[[2]int][]uint64{}
			mutex.Unlock()
			require.NoError(t, renewal.RenewAll(t.Context(), cluster.Session.Catalog, keyrenewal.RoundRequest{RenewsRows: isForRows}, time.Minute, func(int64) {}))
			record.dealt = append(record.dealt, dealt)
			record.addGeneration(t, cluster)
		}
	})
	return record
}

// addGeneration requires that one run has produced the generation of all files, and that it has the secrets of the first.
func (r *renewalRecord) addGeneration(t *testing.T, cluster *clustertest.Cluster) {
	config := cluster.GetConfig()
	placement := cluster.Session.Catalog.GetCachedMap().Placements[0]
	page, err := cluster.Session.Catalog.ListPlacementSegments(t.Context(), placement.ID, 0, 0)
	require.NoError(t, err)
	require.False(t, slices.ContainsFunc(page.Entries, func(entry catalog.IndexEntry) bool { return entry.Decision != page.Entries[0].Decision }))
	symbols, shares := make([][]byte, config.CountShares()), make([][]uint64, config.CountShares())
	for index, holder := range placement.ListServers(config) {
		for _, entry := range page.Entries {
			reads := []store.BatchRead{{
				ID: entry.ID, KeyBlock: make([]byte, segment.KeyBlockSize), Offset: segment.KeyBlockSize, Data: make([]byte, min(entry.ShareLength-segment.KeyBlockSize, segment.BlockSize)),
			}}
			generation.NewStore(cluster.GetServer(holder).Store).ReadBatch(t.Context(), 0, reads, []segment.Decision{entry.Decision})
			require.NoError(t, reads[0].Err)
			block := reads[0].KeyBlock
			if r.isForRows {
				block = reads[0].Data
			}
			symbols[index] = append(symbols[index], block[:len(block)-segment.FingerprintSize]...)
		}
		shares[index] = decodeSymbols(symbols[index])
	}
	code, err := config.GetCode(config.Dimension)
	require.NoError(t, err)
	if !r.isForRows {
		code = code.GetKeyCode()
	}
	decoder, err := code.NewDecoder(config.Shape.GetAllShares())
	require.NoError(t, err)
	decoded := slices.Collect(slices.Chunk(make([]byte, code.GetDataCount()*len(symbols[0])), len(symbols[0])))
	decoder.Decode(decoded, symbols)
	for position, secret := range decoded {
		if len(r.shares) == 0 {
			r.secrets = append(r.secrets, decodeSymbols(secret))
		}
		require.Equal(t, r.secrets[position], decodeSymbols(secret))
	}
	r.shares = append(r.shares, shares)
}

// countLeakedDimensions gives the adversary the servers of holdings[g] in generation g. It sees a run on those that it holds before and after.
// Without isRenewed, it finds the first generation on each of them.
func (r *renewalRecord) countLeakedDimensions(name string, holdings []mrlrc.ShareSet, isRenewed bool) int {
	var view [][]uint64
	for number, held := range holdings {
		for index := range held.All() {
			if view = append(view, r.shares[0][index]); isRenewed {
				view[len(view)-1] = r.shares[number][index]
			}
		}
		if number == 0 || !isRenewed {
			continue
		}
		during := held.Intersect(holdings[number-1])
		for _, ends := range slices.Collect(maps.Keys(r.dealt[number-1])) {
			if during.Has(ends[0]) || during.Has(ends[1]) {
				view = append(view, r.dealt[number-1][ends])
			}
		}
	}
	width := len(r.secrets[0])
	separateRank := computeRank(view, width) + computeRank(r.secrets, width)
	require.Less(r.t, separateRank+8, width, "too few columns for %s", name)
	leakedCount := separateRank - computeRank(append(view, r.secrets...), width)
	r.t.Logf("%-65s %d generations, %2d leaked dimensions of the %s", name, len(holdings), leakedCount, map[bool]string{true: "payload", false: "key"}[r.isForRows])
	return leakedCount
}

// listHoldings returns count sets of size independent indexes, each of which shares overlap of them with the previous one.
func listHoldings(shape mrlrc.Shape, count, size, overlap int) (holdings []mrlrc.ShareSet) {
	independent := shape.SelectIndependent(shape.GetAllShares().ListIndexes(), shape.GetMaxRank()).ListIndexes()
	for number := range count {
		holdings = append(holdings, mrlrc.NewShareSet(slices.Repeat(independent, count+1)[number*(size-overlap):][:size]...))
	}
	return holdings
}

func TestRenewalAgainstMovingAdversaryOnSmallCode(t *testing.T) {
	t.Parallel()
	r, shape := recordRenewals(t, repairtest.SelectSmallCode, false, 60, 3), repairtest.NewSmallConfig(5).Shape
	for name, overlap := range map[string]int{"rank k-1 in each generation, 6 of it during the runs": 6, "the same, with all but one during the runs": 12} {
		holdings := listHoldings(shape, 3, 13, overlap)
		require.Zero(t, r.countLeakedDimensions(name, holdings, true))
		require.Equal(t, 1, r.countLeakedDimensions("control: the same servers without renewal", holdings, false))
	}
	holdings := listHoldings(shape, 2, 13, 13)
	holdings[1] = listHoldings(shape, 1, 14, 0)[0]
	require.Equal(t, 1, r.countLeakedDimensions("control: rank k-1 during a run, and one more server after it", holdings, true))
}

func TestRenewalAgainstTwelveOtherServersInEachGeneration(t *testing.T) {
	t.Parallel()
	if !*isFull {
		t.Skip("needs -full")
	}
	requirePayloadSecrecy(t, nil, identitytest.NewConfig(5))
	r := recordRenewals(t, nil, false, 200, 6)
	holdings := listHoldings(identitytest.NewConfig(5).Shape, 6, 12, 1)
	require.Zero(t, r.countLeakedDimensions("12 servers in each generation, one of them during each run", holdings, true))
	require.Equal(t, 1, r.countLeakedDimensions("control: the same servers without renewal", holdings, false))
}

func TestRenewalOfRowsAgainstMovingAdversaryOnSmallCode(t *testing.T) {
	t.Parallel()
	requirePayloadSecrecy(t, repairtest.SelectSmallCode, repairtest.NewSmallConfig(5))
}

// requirePayloadSecrecy covers the stored generations. The tests of package renewal cover the servers that are held during a run for rows.
func requirePayloadSecrecy(t *testing.T, configure func(*topology.Config), config *topology.Config) {
	r, holdings := recordRenewals(t, configure, true, 2, 3), listHoldings(config.Shape, 3, config.RandomCount, 0)
	require.Zero(t, r.countLeakedDimensions(fmt.Sprint(config.RandomCount, " other servers in each generation"), holdings, true))
	require.Equal(t, 2*config.RandomCount, r.countLeakedDimensions("control: the same servers without renewal", holdings, false))
}
