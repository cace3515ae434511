package keytable

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/vfsfile"
)

const path = "keys"

func loadTable(t *testing.T, files vfs.FS) (*Table, int) {
	directory, err := files.OpenDir("")
	require.NoError(t, err)
	table, damageCount, err := Load(Options{
		FS: files, Path: path, Directory: directory, IsDamage: func(error) bool { return false },
		PrepareGrowth: func(int64) (func(), error) { return func() {}, nil },
	})
	require.NoError(t, err)
	return table, damageCount
}

func listIDs(count int) (ids []segment.ID) {
	for index := range count {
		ids = append(ids, segment.ID{byte(index), 1})
	}
	return ids
}

func newBlock(id segment.ID, number uint64) (block Block) {
	block.Generation = segment.Generation{Number: number, KeyHash: segment.RunHash{byte(number)}, RowHash: segment.RunHash{31: 1}, Dimension: 54, Shift: 14}
	_, _ = rand.NewChaCha8([32]byte{id[0], byte(number)}).Read(block.Bytes[:])
	return block
}

// replaceBlocks gives each of ids the generation number in place of its others, and a decision for it.
func replaceBlocks(table *Table, ids []segment.ID, number uint64) error {
	return table.Update(ids, func(states []*State) error {
		for index, state := range states {
			block := newBlock(ids[index], number)
			*state = State{Decision: segment.Decision{Number: number + 1, Generation: block.Generation}, IsOriginalErased: true, Blocks: []Block{block}}
		}
		return nil
	})
}

func requireBlocks(t *testing.T, table *Table, ids []segment.ID, number uint64) {
	for _, id := range ids {
		block := newBlock(id, number)
		require.Equal(t, State{segment.Decision{Number: number + 1, Generation: block.Generation}, true, []Block{block}}, table.GetState(id))
	}
}

func TestUpdateIsDurableAndErasesInPlace(t *testing.T) {
	files, ids := vfs.NewCrashableMem(), listIDs(60)
	table, _ := loadTable(t, files)
	for number := uint64(1); number < 6; number++ {
		require.NoError(t, replaceBlocks(table, ids, number))
		crashed := files.CrashClone(vfs.CrashCloneCfg{})
		reloaded, damageCount := loadTable(t, crashed)
		require.Zero(t, damageCount)
		requireBlocks(t, reloaded, ids, number)
		contents, err := vfsfile.Read(crashed, path)
		require.NoError(t, err)
		require.LessOrEqual(t, len(contents), (4*len(ids)/slotsPerPage+1)*pageSize)
		for _, id := range ids {
			old := newBlock(id, number-1)
			require.False(t, bytes.Contains(contents, old.Bytes[:]))
		}
	}
}

func TestFailureAtEachOperationKeepsOneBlock(t *testing.T) {
	ids := listIDs(60)
	for failedIndex, hasFailed := 0, true; hasFailed; failedIndex++ {
		files, remainingCount := vfs.NewCrashableMem(), -1
		table, _ := loadTable(t, errorfs.Wrap(files, errorfs.InjectorFunc(func(errorfs.Op) error {
			if remainingCount--; remainingCount == -1 {
				return syscall.EIO
			}
			return nil
		})))
		require.NoError(t, replaceBlocks(table, ids, 1))
		remainingCount = failedIndex
		hasFailed = replaceBlocks(table, ids, 2) != nil
		remainingCount = -1
		reloaded, _ := loadTable(t, files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: rand.New(rand.NewPCG(uint64(failedIndex), 0))}))
		for _, id := range ids {
			// Whatever the table has published is durable.
			published, state := table.GetState(id), reloaded.GetState(id)
			require.Equal(t, &published.Blocks[0], state.FindBlock(published.Blocks[0].Generation))
			require.GreaterOrEqual(t, state.Decision.Number, published.Decision.Number)
		}
		require.NoError(t, replaceBlocks(table, ids, 3))
		reloaded, _ = loadTable(t, files.CrashClone(vfs.CrashCloneCfg{}))
		requireBlocks(t, reloaded, ids, 3)
	}
}

func TestFailedChangeStoresNothing(t *testing.T) {
	table, _ := loadTable(t, vfs.NewMem())
	ids, refusal := listIDs(2), errors.New("refused")
	require.NoError(t, replaceBlocks(table, ids, 1))
	require.ErrorIs(t, table.Update(ids, func(states []*State) error {
		states[0].Blocks = nil
		return refusal
	}), refusal)
	requireBlocks(t, table, ids, 1)
}

func TestDamageCostsOnlyItsSlotAndIsRepairedFromMemory(t *testing.T) {
	files, ids := vfs.NewCrashableMem(), listIDs(30)
	table, _ := loadTable(t, files)
	require.NoError(t, replaceBlocks(table, ids, 1))
	contents, err := vfsfile.Read(files, path)
	require.NoError(t, err)
	contents[slotSize+130] ^= 1
	require.NoError(t, vfsfile.Replace(files, path, contents))
	reloaded, damageCount := loadTable(t, files.CrashClone(vfs.CrashCloneCfg{}))
	require.Equal(t, 1, damageCount)
	require.Empty(t, reloaded.GetState(ids[0]).Blocks)
	requireBlocks(t, reloaded, ids[1:], 1)

	pageCount, err := table.RepairFile()
	require.NoError(t, err)
	require.Equal(t, 1, pageCount)
	require.NoError(t, files.Remove(path))
	require.NoError(t, replaceBlocks(table, ids[:1], 1+1))
	reloaded, _ = loadTable(t, files.CrashClone(vfs.CrashCloneCfg{}))
	requireBlocks(t, reloaded, ids[1:], 1)
}
