package digest_test

import (
	"bytes"
	"context"
	"crypto/md5"
	"hash"
	"io"
	"math"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/client/transfer"
	"github.com/tinmoor/coset/internal/client/upload/digest"
	"github.com/tinmoor/coset/internal/client/upload/piece"
	"github.com/tinmoor/coset/internal/coding/segment"
)

const rowSize, memoryLimit = 100, 5 * 16 * 100

// fakeUpload stores parts in memory.
type fakeUpload struct {
	engine *transfer.Engine
	hasher *digest.UploadHasher

	mutex         sync.Mutex
	parts         map[int]*catalog.Part
	contents      map[catalog.Tag][]byte
	readBackCount int
}

func newFakeUpload() *fakeUpload {
	u := &fakeUpload{
		engine: transfer.NewEngine(transfer.Options{Timeout: time.Hour, MemoryLimit: memoryLimit}),
		parts:  map[int]*catalog.Part{}, contents: map[catalog.Tag][]byte{},
	}
	u.hasher = digest.NewUploadHasher(u.engine.Budget, u)
	return u
}

func (u *fakeUpload) FindPart(_ context.Context, number int) (*catalog.Part, error) {
	time.Sleep(time.Millisecond)
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return u.parts[number], nil
}

func (u *fakeUpload) HashPart(_ context.Context, part *catalog.Part, state hash.Hash) error {
	time.Sleep(20 * time.Millisecond)
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.readBackCount++
	_, err := state.Write(u.contents[part.ComputeID()])
	return err
}

func (u *fakeUpload) storePart(number int, data []byte) *catalog.Part {
	part := &catalog.Part{Appended: &catalog.AppendedPart{Number: number, Salt: segment.NewSalt(), Pieces: []catalog.Piece{{DataLength: int64(len(data))}}}}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.parts[number], u.contents[part.ComputeID()] = part, data
	return part
}

type attemptSink struct{ *digest.Attempt }

func (s attemptSink) AddPiece(buffer *piece.Buffer) error {
	s.Attempt.AddPiece(buffer)
	time.AfterFunc(5*time.Millisecond, buffer.Release)
	return nil
}

// putPart reads data and then end. The part is stored unless that fails or isRefused is set.
func (u *fakeUpload) putPart(number int, data []byte, end io.Reader, isRefused bool) {
	u.engine.Budget.AddPieceTransfer()
	defer u.engine.Budget.RemovePieceTransfer()
	reader := piece.NewReader(u.engine, io.MultiReader(bytes.NewReader(data), end), int64(len(data)), rowSize)
	attempt := u.hasher.StartAttempt(number, reader, math.MaxInt64)
	err := reader.Run(context.Background(), attemptSink{attempt})
	time.Sleep(5 * time.Millisecond)
	if err != nil || isRefused {
		attempt.Finish(nil)
		return
	}
	if attempt.Finish(u.storePart(number, data)); u.hasher.NeedsReadBack(number) {
		go u.hasher.ReadBackMissingParts(context.Background(), math.MaxInt64)
	}
}

func (u *fakeUpload) requireMD5(t *testing.T, numbers []int) {
	var parts []*catalog.Part
	var expected []byte
	for _, number := range numbers {
		if part, _ := u.FindPart(t.Context(), number); part != nil {
			parts, expected = append(parts, part), append(expected, u.contents[part.ComputeID()]...)
		}
	}
	actual, err := u.hasher.Sum(t.Context(), parts)
	require.NoError(t, err)
	require.Equal(t, md5.Sum(expected), [md5.Size]byte(actual))
	time.Sleep(time.Minute)
	require.Zero(t, u.engine.Budget.GetUsedBytes())
}

func generateData(seed, length int) []byte {
	data := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8)}).Read(data)
	return data
}

type stallingReader time.Duration

func (r stallingReader) Read([]byte) (int, error) {
	time.Sleep(time.Duration(r))
	return 0, io.EOF
}

func TestPartsLargerThanTheMemoryAreHashedInOrderWithoutReadBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		u := newFakeUpload()
		var running sync.WaitGroup
		for _, number := range []int{5, 3, 4, 2, 1} {
			running.Go(func() { u.putPart(number, generateData(number, 3*memoryLimit), stallingReader(0), false) })
			time.Sleep(100 * time.Millisecond)
		}
		running.Wait()
		u.requireMD5(t, []int{1, 2, 3, 4, 5})
		require.Zero(t, u.readBackCount)
		require.LessOrEqual(t, u.engine.Budget.GetPeakBytes(), int64(memoryLimit))
	})
}

func TestAnySequenceOfAttemptsGivesTheMD5OfTheListedParts(t *testing.T) {
	for seed := range 300 {
		synctest.Test(t, func(t *testing.T) {
			u, random := newFakeUpload(), rand.New(rand.NewPCG(uint64(seed), 0))
			var running sync.WaitGroup
			for step := range 20 {
				number := min(6, 1+step/4+random.IntN(3))
				data := generateData(2*number+random.IntN(5)/4, number*700)
				switch random.IntN(8) {
				case 0:
					u.storePart(number, data)
				case 1:
					running.Go(func() { u.putPart(number, data, iotest.ErrReader(io.ErrUnexpectedEOF), false) })
				default:
					stall, isRefused := stallingReader(random.IntN(6)/5)*stallingReader(3*time.Second), random.IntN(6) == 0
					running.Go(func() { u.putPart(number, data, stall, isRefused) })
				}
				time.Sleep(time.Duration(random.IntN(20)) * time.Millisecond)
			}
			running.Wait()
			for _, numbers := range [][]int{{1, 2, 3, 4, 5, 6}, {1, 2, 4, 5}, {2, 3}, {1, 2, 3, 4, 5, 6}} {
				u.requireMD5(t, numbers)
			}
		})
	}
}
