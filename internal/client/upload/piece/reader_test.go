package piece_test

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tinmoor/coset/internal/client/transfer"
	"github.com/tinmoor/coset/internal/client/upload/piece"
)

const rowSize = 100

// collectingSink frees each piece after a delay, as a commit does.
type collectingSink struct {
	data       bytes.Buffer
	pieceCount int
	isComplete bool
}

func (s *collectingSink) AdmitPiece(context.Context, int64) error { return nil }

func (s *collectingSink) AddPiece(buffer *piece.Buffer) error {
	if s.isComplete || buffer.Offset != int64(s.data.Len()) || !buffer.IsLast && buffer.GetLength() == 0 {
		return io.ErrShortWrite
	}
	s.pieceCount, s.isComplete = s.pieceCount+1, buffer.IsLast
	_, err := buffer.WriteTo(&s.data)
	time.AfterFunc(10*time.Millisecond, buffer.Release)
	return err
}

// stallingReader delivers random lengths, and sometimes stalls.
type stallingReader struct {
	data   *bytes.Reader
	random *rand.Rand
}

func (r stallingReader) Read(destination []byte) (int, error) {
	if r.random.IntN(10) == 0 {
		time.Sleep(time.Duration(r.random.IntN(500)) * time.Millisecond)
	}
	return r.data.Read(destination[:1+r.random.IntN(len(destination))])
}

func TestStallingInputsAreCutWithoutLossOrLeak(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const inputCount, maxPieceLength = 200, 64 * rowSize
		engine := transfer.NewEngine(transfer.Options{Timeout: time.Hour, MemoryLimit: 5 * maxPieceLength})
		engine.Budget.AddPieceTransfer()
		var group errgroup.Group
		inputs, sinks := make([][]byte, inputCount), make([]collectingSink, inputCount)
		for index := range inputs {
			random := rand.New(rand.NewPCG(uint64(index), 0))
			inputs[index] = make([]byte, random.IntN(12)*16*rowSize+random.IntN(3))
			_, _ = rand.NewChaCha8([32]byte{byte(index)}).Read(inputs[index])
			sizeHint := max(-1, []int{-1, len(inputs[index]), len(inputs[index]) - 1, len(inputs[index]) + 1}[random.IntN(4)])
			reader := piece.NewReader(engine, stallingReader{bytes.NewReader(inputs[index]), random}, int64(sizeHint), rowSize)
			group.Go(func() error { return reader.Run(t.Context(), &sinks[index]) })
		}
		require.NoError(t, group.Wait())
		suspendedCount := 0
		for index, input := range inputs {
			require.True(t, sinks[index].isComplete)
			require.True(t, bytes.Equal(input, sinks[index].data.Bytes()), "input %d", index)
			if sinks[index].pieceCount > len(input)/maxPieceLength+2 {
				suspendedCount++
			}
		}
		require.Positive(t, suspendedCount)
		time.Sleep(time.Second)
		require.Zero(t, engine.Budget.GetUsedBytes())
	})
}
