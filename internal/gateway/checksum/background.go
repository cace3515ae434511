package checksum

import (
	"hash"

	"github.com/tinmoor/coset/internal/buffer"
)

const (
	pieceSize = 256 << 10
	// maxPendingPieceCount bounds the pieces that are queued or being hashed.
	maxPendingPieceCount = 4
	// minBackgroundLength is the least stream length that is worth the hand-offs between goroutines.
	minBackgroundLength = maxPendingPieceCount * pieceSize
)

// backgroundHash hashes copies of its input on other goroutines, so that the hash keeps running
// while the writer receives and encodes. Each piece has its own goroutine, which waits for the
// previous one; an abandoned backgroundHash therefore needs no Close. Only Write and Sum may be used.
type backgroundHash struct {
	hash.Hash
	piece   *buffer.Buffer  // being filled; may be nil
	pending []chan struct{} // each is closed when its piece has been hashed
}

func newBackgroundHash(state hash.Hash) *backgroundHash { return &backgroundHash{Hash: state} }

func (h *backgroundHash) Write(data []byte) (int, error) {
	for rest := data; len(rest) > 0; {
		if h.piece == nil {
			h.waitForPending(maxPendingPieceCount - 1)
			h.piece = buffer.Get(pieceSize)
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
	h.waitForPending(0)
	return h.Hash.Sum(prefix)
}

func (h *backgroundHash) submitPiece() {
	piece, earlier, done := h.piece, h.pending, make(chan struct{})
	h.piece, h.pending = nil, append(h.pending, done)
	go func() {
		if len(earlier) > 0 {
			<-earlier[len(earlier)-1]
		}
		h.Hash.Write(piece.Bytes)
		piece.Release()
		close(done)
	}()
}

// waitForPending returns once at most pieceCount pieces are pending.
func (h *backgroundHash) waitForPending(pieceCount int) {
	for ; len(h.pending) > pieceCount; h.pending = h.pending[1:] {
		<-h.pending[0]
	}
}
