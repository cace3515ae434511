package store

import (
	"bytes"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/share/store/byterange"
)

var (
	sampleCount = flag.Int("samples", 1, "the number of cases for each phase, kind of file and kind of fault; 0 selects all")
	searchSeed  = flag.Uint64("seed", 1, "select the sample and the offsets of the damage")
)

// crashPoint is the state before one operation on the disk, or after a step.
type crashPoint struct {
	phase    string
	expected expectations
	files    snapshot
}

// searchCase is one fault. Its class names the phase, the kind of file and the kind of fault.
type searchCase struct {
	class, description string
	run                func(*testing.T) error
}

// searchScenario returns the initial files, their shares and the steps to run.
type searchScenario func(testing.TB) (snapshot, expectations, []workloadStep)

func listScenarios() []searchScenario {
	scenarios := []searchScenario{func(testing.TB) (snapshot, expectations, []workloadStep) {
		return nil, expectations{}, listWorkloadSteps()
	}, func(testing.TB) (snapshot, expectations, []workloadStep) {
		return nil, expectations{}, listExtentSteps()
	}}
	for version := oldestFormatVersion; version <= previousFormatVersion; version++ {
		scenarios = append(scenarios, func(test testing.TB) (snapshot, expectations, []workloadStep) { return loadFixture(test, version) })
	}
	return scenarios
}

func startSearch(t *testing.T) {
	if testing.Short() {
		t.Skip("the search takes minutes under the race detector")
	}
	t.Parallel()
}

// runCases runs all cases, or a sample of each class.
func runCases(t *testing.T, cases []searchCase) {
	random, counts := rand.New(rand.NewPCG(*searchSeed, 0)), map[string]int{}
	random.Shuffle(len(cases), func(a, b int) { cases[a], cases[b] = cases[b], cases[a] })
	totalCount := len(cases)
	cases = slices.DeleteFunc(cases, func(tried searchCase) bool {
		counts[tried.class]++
		return *sampleCount > 0 && counts[tried.class] > *sampleCount
	})
	t.Logf("%d of %d cases, in %d classes", len(cases), totalCount, len(counts))
	const workerCount, maxFailureCount = 4, 20
	var workers sync.WaitGroup
	var failureCount atomic.Int64
	for worker := range workerCount {
		workers.Go(func() {
			for position := worker; position < len(cases) && failureCount.Load() < maxFailureCount; position += workerCount {
				if err := cases[position].run(t); err != nil {
					failureCount.Add(1)
					t.Errorf("%s (%s): %v", cases[position].class, cases[position].description, err)
				}
			}
		})
	}
	workers.Wait()
}

// recordCrashPoints runs a scenario. Before each change of the disk it records the files as a power loss leaves them, with
// none and with all of the unsynced writes.
func recordCrashPoints(t *testing.T, scenario searchScenario) (points []crashPoint) {
	initial, expected, steps := scenario(t)
	device, files := initial.createDisk(t)
	work := &searchWorkload{expected: expected}
	var mutex sync.Mutex
	recordPoint := func() {
		mutex.Lock()
		defer mutex.Unlock()
		// The workload cannot advance while the lock is held, so the files match the expectations.
		work.mutex.Lock()
		defer work.mutex.Unlock()
		for _, unsyncedPercent := range []int{0, 100} {
			taken := takeSnapshot(t, device.CopyCrashedFiles(unsyncedPercent, 0), testDirectory)
			for name, file := range taken {
				if info, err := files.Stat(testDirectory + "/" + name); err == nil && bytes.Equal(file.contents, initial[name].contents) {
					taken[name] = fileSnapshot{contents: file.contents, modificationTime: info.ModTime()}
				}
			}
			points = append(points, crashPoint{work.phase, maps.Clone(work.expected), taken})
		}
	}
	work.files = errorfs.Wrap(files, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && operation.Kind != errorfs.OpFileClose {
			recordPoint()
		}
		return nil
	}))
	work.runSteps(steps, recordPoint)
	for id, share := range work.expected {
		require.NotContains(t, []shareState{stateOpen, stateDying}, share.state, "an operation on share %s failed without a fault", id)
	}
	require.NoError(t, work.store.Close())
	return points
}

// listDamages returns, by kind of fault, the states that a file may be left in. A nil state is a deleted file.
func listDamages(file fileSnapshot, random *rand.Rand) map[string]*fileSnapshot {
	damages := map[string]*fileSnapshot{"delete": nil}
	if usedLength := len(bytes.TrimRight(file.contents, "\x00")); usedLength > 0 {
		offset := random.IntN(usedLength)
		flipped, unreadable := file, file
		flipped.contents = bytes.Clone(file.contents)
		flipped.contents[offset] ^= 1 << random.IntN(8)
		unreadable.unreadable = byterange.New(byterange.AlignToBlock(int64(offset)), byterange.AlignToBlock(int64(offset))+byterange.BlockSize)
		damages["flip a bit"], damages["unreadable block"] = &flipped, &unreadable
		damages["truncate"] = &fileSnapshot{contents: file.contents[:offset], modificationTime: time.Now()}
	}
	return damages
}

// listDamageCases returns the cases of the last of points. The earlier points supply the older copies.
func listDamageCases(points []crashPoint, random *rand.Rand) (cases []searchCase) {
	// A copy is made from the running system, which the odd points show. An even one can pair old bytes with the modification
	// time of a write that its crash undid, and only a history without that crash would reach this point.
	point, olderNumber := points[len(points)-1], min(random.IntN(len(points))|1, len(points)-1)
	addCase := func(kind, fault, detail string, damage func(*restartCheck)) {
		class, description := fmt.Sprintf("%s, %s, %s", point.phase, kind, fault), fmt.Sprintf("crash point %d, %s", len(points)-1, detail)
		cases = append(cases, searchCase{class, description, func(t *testing.T) error {
			check := restartCheck{expected: point.expected, undamaged: point.files, damaged: maps.Clone(point.files)}
			damage(&check)
			return check.run(t)
		}})
	}
	addCase("directory", "none", "", func(*restartCheck) {})
	if slices.ContainsFunc(point.files.listNames(), func(name string) bool { return getFileKind(name) == "server" }) {
		addCase("directory", "full disk", "", func(check *restartCheck) { check.isDiskFull = true })
	}
	for _, name := range point.files.listNames() {
		damages := listDamages(point.files[name], random)
		for _, fault := range slices.Sorted(maps.Keys(damages)) {
			addCase(getFileKind(name), fault, name, func(check *restartCheck) {
				if delete(check.damaged, name); damages[fault] != nil {
					check.damaged[name] = *damages[fault]
				}
			})
		}
	}
	older, isInIndex := points[olderNumber].files, func(name string, _ fileSnapshot) bool { return strings.HasPrefix(name, indexName+"/") }
	for _, name := range older.listNames() {
		if current, exists := point.files[name]; !exists || !bytes.Equal(current.contents, older[name].contents) {
			addCase(getFileKind(name), "older copy", fmt.Sprint(name, " of point ", olderNumber), func(check *restartCheck) { check.damaged[name] = older[name] })
		}
	}
	addCase("index", "older copy", fmt.Sprint("of point ", olderNumber), func(check *restartCheck) {
		maps.DeleteFunc(check.damaged, isInIndex)
		for name, file := range older {
			if isInIndex(name, file) {
				check.damaged[name] = file
			}
		}
	})
	return cases
}

// TestSearchDamage crashes the store before each operation, damages one file, and restarts it.
func TestSearchDamage(t *testing.T) {
	startSearch(t)
	var cases []searchCase
	random := rand.New(rand.NewPCG(*searchSeed, 1))
	for _, scenario := range listScenarios() {
		points := recordCrashPoints(t, scenario)
		for number := range points {
			cases = append(cases, listDamageCases(points[:number+1], random)...)
		}
	}
	runCases(t, cases)
}

// injectedError fails operation number firstNumber on the files of kind. If it is lasting, the later changes of those fail too.
type injectedError struct {
	kind        string
	firstNumber int64
	errno       syscall.Errno
	isLasting   bool
}

// runWithError runs a scenario with the error, ends the error, and restarts the store. observe receives every operation.
func runWithError(t *testing.T, scenario searchScenario, injected injectedError, observe func(phase string, operation errorfs.Op)) error {
	initial, expected, steps := scenario(t)
	device, files := initial.createDisk(t)
	work := &searchWorkload{expected: expected}
	var count atomic.Int64
	var hasEnded atomic.Bool
	work.files = errorfs.Wrap(files, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileClose || hasEnded.Load() {
			return nil
		}
		if observe != nil {
			phase, _ := work.getState()
			observe(phase, operation)
		}
		if getFileKind(operation.Path) != injected.kind {
			return nil
		}
		isChange := operation.Kind.ReadOrWrite() == errorfs.OpIsWrite
		if number := count.Add(1); number == injected.firstNumber || injected.isLasting && isChange && number > injected.firstNumber {
			return injected.errno
		}
		return nil
	}))
	work.runSteps(steps, func() {})
	hasEnded.Store(true)
	_, expected = work.getState()
	crashed := takeSnapshot(t, device.CopyCrashedFiles(0, 0), testDirectory)
	if work.store != nil {
		_ = work.store.Close()
	}
	return (&restartCheck{expected: expected, undamaged: crashed, damaged: crashed}).run(t)
}

// TestSearchErrors fails each operation, once or from then on, while the workload continues.
func TestSearchErrors(t *testing.T) {
	searchErrors(t, []syscall.Errno{syscall.EIO}, []syscall.Errno{syscall.EIO, syscall.ENOSPC})
}

// TestSearchAccessErrors does the same with the errors of a missing permission and of exhausted descriptors.
func TestSearchAccessErrors(t *testing.T) {
	errnos := []syscall.Errno{syscall.EACCES, syscall.EMFILE}
	searchErrors(t, errnos, errnos)
}

func searchErrors(t *testing.T, readErrnos, writeErrnos []syscall.Errno) {
	startSearch(t)
	var cases []searchCase
	for _, scenario := range listScenarios() {
		var mutex sync.Mutex
		counts := map[string]int64{}
		require.NoError(t, runWithError(t, scenario, injectedError{}, func(phase string, operation errorfs.Op) {
			mutex.Lock()
			defer mutex.Unlock()
			kind := getFileKind(operation.Path)
			counts[kind]++
			var variants []injectedError
			if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
				for _, errno := range writeErrnos {
					variants = append(variants, injectedError{kind, counts[kind], errno, false}, injectedError{kind, counts[kind], errno, true})
				}
			} else {
				for _, errno := range readErrnos {
					variants = append(variants, injectedError{kind, counts[kind], errno, false})
				}
			}
			for _, injected := range variants {
				class := fmt.Sprintf("%s, %s, %v, lasting %t", phase, kind, injected.errno, injected.isLasting)
				cases = append(cases, searchCase{class, fmt.Sprint("operation ", injected.firstNumber, " of kind ", operation.Kind), func(t *testing.T) error {
					return runWithError(t, scenario, injected, nil)
				}})
			}
		}))
	}
	runCases(t, cases)
}
