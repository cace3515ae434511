package bench

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"math"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/errcode"
)

// memoryStore keeps every version. alterRead, if set, replaces the answer to a read.
type memoryStore struct {
	mutex      sync.Mutex
	versions   map[string][][]byte
	readCounts map[string]int
	alterRead  func(versions [][]byte) ([]byte, error)
}

func (s *memoryStore) Put(_ context.Context, key string, data *io.SectionReader) error {
	content, err := io.ReadAll(data)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.versions[key] = append(s.versions[key], content)
	return err
}

func (s *memoryStore) Get(_ context.Context, key string) (io.ReadCloser, error) {
	s.mutex.Lock()
	versions := s.versions[key]
	s.readCounts[key]++
	s.mutex.Unlock()
	content, err := versions[len(versions)-1], error(nil)
	if s.alterRead != nil {
		content, err = s.alterRead(versions)
	}
	return io.NopCloser(bytes.NewReader(content)), err
}

func (s *memoryStore) GetRange(ctx context.Context, key string, offset, length int64) (io.ReadCloser, error) {
	reader, err := s.Get(ctx, key)
	content, _ := io.ReadAll(reader)
	return io.NopCloser(io.NewSectionReader(bytes.NewReader(content), offset, length)), err
}

func TestRangeReadsAreVerified(t *testing.T) {
	workload, store := newPopulatedWorkload(t, Dataset{ObjectCount: 3, MinSize: 5000, MaxSize: 40_000})
	load := Load{ReadShare: 1, Concurrency: 4, OperationCount: 500, MinRangeSize: 10, MaxRangeSize: 1000}
	result := runLoad(t, workload, load)
	require.NoError(t, result.GetError())
	const meanLogUniformSize = 215
	require.InEpsilon(t, meanLogUniformSize*load.OperationCount, result.Reads.Bytes, 0.2)

	store.alterRead = func(versions [][]byte) ([]byte, error) { return versions[0][1:], nil }
	require.Equal(t, load.OperationCount, runLoad(t, workload, load).MismatchCount)
	load.ReadShare = 0.5
	require.ErrorIs(t, load.Validate(), errcode.ErrInvalid)
}

func newPopulatedWorkload(t *testing.T, dataset Dataset) (*Workload, *memoryStore) {
	store := &memoryStore{versions: map[string][][]byte{}, readCounts: map[string]int{}}
	workload, err := NewWorkload(dataset, store)
	require.NoError(t, err)
	_, err = workload.Populate(t.Context(), 4)
	require.NoError(t, err)
	return workload, store
}

func runLoad(t *testing.T, workload *Workload, load Load) *Result {
	result, err := workload.Run(t.Context(), load)
	require.NoError(t, err)
	return result
}

func TestCorrectStorePassesUnderContention(t *testing.T) {
	for _, maxSize := range []int64{0, 12, 40_000} {
		workload, _ := newPopulatedWorkload(t, Dataset{ObjectCount: 3, MaxSize: maxSize})
		result := runLoad(t, workload, Load{ReadShare: 0.7, Concurrency: 16, OperationCount: 3000})
		require.NoError(t, result.GetError())
		require.Equal(t, 3000, result.Reads.Count+result.Writes.Count)
		require.InDelta(t, 2100, result.Reads.Count, 100)
		_, err := json.Marshal(result)
		require.NoError(t, err)
	}
}

func TestWrongAnswersAreDetected(t *testing.T) {
	for name, alterRead := range map[string]func([][]byte) ([]byte, error){
		"superseded": func(versions [][]byte) ([]byte, error) { return versions[0], nil },
		"mixed": func(versions [][]byte) ([]byte, error) {
			return append(versions[1][:500:500], versions[0][500:]...), nil
		},
		"last byte": func(versions [][]byte) ([]byte, error) { return append(versions[1][:999:999], ^versions[1][999]), nil },
		"truncated": func(versions [][]byte) ([]byte, error) { return versions[1][:999], nil },
		"extended":  func(versions [][]byte) ([]byte, error) { return append(versions[1], 0), nil },
		"empty":     func([][]byte) ([]byte, error) { return nil, nil },
		"missing":   func([][]byte) ([]byte, error) { return nil, fs.ErrNotExist },
	} {
		t.Run(name, func(t *testing.T) {
			workload, store := newPopulatedWorkload(t, Dataset{ObjectCount: 1, MinSize: 1000, MaxSize: 1000})
			runLoad(t, workload, Load{Concurrency: 1, OperationCount: 1})
			store.alterRead = alterRead
			result, err := workload.Verify(t.Context(), 1)
			require.ErrorIs(t, err, ErrMismatch)
			require.Equal(t, 1, result.MismatchCount)
		})
	}
}

func TestWriteWithUnknownOutcomeIsValidUntilSuperseded(t *testing.T) {
	var history history
	isValid := func(expected int) bool {
		_, isFound := history.findVersion(history.getFloor(), func(version int) bool { return version == expected })
		return isFound
	}
	acknowledged := history.startWrite()
	history.confirmVersion(acknowledged)
	unknown := history.startWrite()
	require.True(t, isValid(acknowledged) && isValid(unknown))
	history.confirmVersion(unknown)
	require.False(t, isValid(acknowledged), "a read has returned the newer version")
}

func TestRefusalCountsAsTimeout(t *testing.T) {
	workload, store := newPopulatedWorkload(t, Dataset{ObjectCount: 1, Timeout: time.Minute})
	store.alterRead = func([][]byte) ([]byte, error) { return nil, errors.New("refused") }
	result := runLoad(t, workload, Load{ReadShare: 1, Concurrency: 1, OperationCount: 5})
	require.Equal(t, 5, result.Reads.FailureCount)
	require.Zero(t, result.MismatchCount)
	require.Zero(t, result.Reads.PerSecond)
	require.EqualValues(t, 60_000, result.Reads.Latency.P50)
	require.EqualValues(t, 60_000, result.Reads.FirstByte.P50)
}

func TestOpenLoopKeepsRateDuringStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		workload, store := newPopulatedWorkload(t, Dataset{ObjectCount: 10, MaxSize: 100})
		stallEnd := time.Now().Add(2 * time.Second)
		store.alterRead = func(versions [][]byte) ([]byte, error) {
			time.Sleep(time.Until(stallEnd))
			return versions[0], nil
		}
		result := runLoad(t, workload, Load{ReadShare: 1, Rate: 1000, Duration: 4 * time.Second})
		require.Len(t, result.Series, 4)
		for second, expectedMedian := range []float64{1500, 500, 0, 0} {
			require.InDelta(t, 1000, result.Series[second].Reads.Count, 120)
			require.InDelta(t, expectedMedian, result.Series[second].Reads.Latency.P50, 60)
		}
	})
}

func TestRampRaisesTheRateTenfold(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		workload, _ := newPopulatedWorkload(t, Dataset{ObjectCount: 10, MaxSize: 100})
		result := runLoad(t, workload, Load{ReadShare: 1, Rate: 1000, Ramp: 2 * time.Second, Duration: 3 * time.Second})
		for second, expectedCount := range []float64{188, 594, 1000} {
			require.InEpsilon(t, expectedCount, result.Series[second].Reads.Count, 0.2)
		}
	})
}

func TestKeyDistributions(t *testing.T) {
	workload, store := newPopulatedWorkload(t, Dataset{ObjectCount: 100})
	for range 2 {
		runLoad(t, workload, Load{ReadShare: 1, ColdScan: true, Concurrency: 3, OperationCount: 50})
	}
	require.Len(t, store.readCounts, 100)

	clear(store.readCounts)
	runLoad(t, workload, Load{ReadShare: 1, ZipfExponent: 1, Concurrency: 1, OperationCount: 20_000})
	require.InEpsilon(t, 4, float64(store.readCounts[workload.GetKey(0)])/float64(store.readCounts[workload.GetKey(3)]), 0.15)
}

func TestContentIsIndependentOfReadBoundaries(t *testing.T) {
	content := Content{Seed: 7, Size: 41}
	whole, err := io.ReadAll(content.NewReader())
	require.NoError(t, err)
	for start := range len(whole) {
		for end := start; end <= len(whole); end++ {
			require.NoError(t, content.CheckRange(whole[start:end], int64(start)))
		}
	}
}

func TestInvalidOptionsAreRefused(t *testing.T) {
	for _, load := range []Load{{}, {Rate: -1, Concurrency: 1}, {Rate: math.NaN(), Concurrency: 1}, {Concurrency: 1, ReadShare: 1.5}} {
		require.ErrorIs(t, load.Validate(), errcode.ErrInvalid)
	}
	for _, dataset := range []Dataset{{}, {ObjectCount: 1, MinSize: 2, MaxSize: 1}} {
		require.ErrorIs(t, dataset.Validate(), errcode.ErrInvalid)
	}
}
