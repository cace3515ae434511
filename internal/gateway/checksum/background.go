package checksum

import (
	"hash"
	"sync"
	"sync/atomic"

	"github.com/tinmoor/coset/internal/buffer"
)

const (
	pieceSize   = 256 << 10
	queueLength = 4
	// minBackgroundLength is the least stream length that is worth the hand-offs between goroutines.
	minBackgroundLength = queueLength * pieceSize
	// Longer parts wait for each other in the upload's MD5, so each must be read at more than its speed.
	maxConcurrentInlineLength = 16 << 20
)

// backgroundHash hashes copies of its input on another goroutine, so that the hash keeps running
// while the writer receives and encodes. That goroutine ends whenever the queue is empty, so an
// abandoned backgroundHash needs no Close. Only Write and Sum may be used.
type backgroundHash struct {
	hash.Hash
	piece        *buffer.Buffer // being filled; may be nil
	queue        chan *buffer.Buffer
	pendingCount atomic.Int32 // of pieces queued or being hashed
	worker       sync.WaitGroup
}

func newBackgroundHash(state hash.Hash) *backgroundHash {
	return &backgroundHash{Hash: state, queue: make(chan *buffer.Buffer, queueLength)}
}

func (h *backgroundHash) Write(data []byte) (int, error) {
	for rest := data; len(rest) > 0; {
		if h.piece == nil {
			h.piece = buffer.GetPlaintext(pieceSize)
			h.piece.Bytes = h.piece.Bytes[:0]
		}
		length := min(len(rest), pieceSize-len(h.piece.Bytes))
		h.piece.Bytes, rest = append(h.piece.Bytes, rest[:length]...), rest[length:]
		if len(h.piece.Bytes) == pieceSize {
			h.submitPiece()
		}
	}
	return len(data), nil
}

func (h *backgroundHash) Sum(prefix []byte) []byte {
	if h.piece != nil {
		h.submitPiece()
	}
	h.worker.Wait()
	return h.Hash.Sum(prefix)
}

func (h *backgroundHash) submitPiece() {
	h.queue <- h.piece
	h.piece = nil
	if h.pendingCount.Add(1) == 1 {
		h.worker.Go(h.hashPieces)
	}
}

func (h *backgroundHash) hashPieces() {
	for isPending := true; isPending; isPending = h.pendingCount.Add(-1) > 0 {
		piece := <-h.queue
		h.Hash.Write(piece.Bytes)
		piece.Release()
	}
}
