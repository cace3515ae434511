package transport

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/buffer"
)

// countingHandler admits the messages with an even call ID.
type countingHandler struct {
	test      *testing.T
	openCount int
}

func (h *countingHandler) admitMessage(frame *frameHeader) (bool, error) {
	require.NoError(h.test, validateSizes(frame.headerSize, frame.bodySize))
	if frame.callID%2 != 0 {
		return false, nil
	}
	h.openCount++
	require.LessOrEqual(h.test, h.openCount, priorityCount)
	return true, nil
}

func (h *countingHandler) handleMessage(frame *frameHeader, header []byte, body *buffer.Buffer) error {
	require.Len(h.test, header, frame.headerSize)
	require.Len(h.test, body.GetBytes(), frame.bodySize)
	body.Release()
	h.openCount--
	return nil
}

func (h *countingHandler) abortMessage(*frameHeader)  { h.openCount-- }
func (h *countingHandler) handleControl(*frameHeader) {}

// headerOnlyReader takes frame headers from its input and invents the payloads, so that short inputs reach
// the multi-frame states. A payload read of exactly frameHeaderSize bytes also consumes input.
type headerOnlyReader struct{ *bytes.Reader }

func (r headerOnlyReader) Read(data []byte) (int, error) {
	if len(data) == frameHeaderSize || r.Len() == 0 {
		return r.Reader.Read(data)
	}
	return len(data), nil
}

func FuzzReceiver(f *testing.F) {
	small := frameHeader{kind: kindRequest, method: ShareMethods, callID: 2, headerSize: 1, bodySize: 2}
	f.Add(small.appendTo(small.appendTo(nil)))
	large := frameHeader{kind: kindRequest, priority: Bulk, callID: 4, bodySize: chunkSize + 1}
	for _, kind := range []frameKind{kindContinuation, kindCancel, kindRequest, kindPing} {
		next := frameHeader{kind: kind, priority: Bulk, callID: 4}
		f.Add(small.appendTo(next.appendTo(large.appendTo(nil))))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		handler := &countingHandler{test: t}
		receiver := receiver{plaintext: headerOnlyReader{bytes.NewReader(input)}, handler: handler, expectedSize: new(int)}
		require.Error(t, receiver.run())
		require.Zero(t, handler.openCount, "every admitted message is handled or aborted")
		require.Zero(t, *receiver.expectedSize)
		if len(input) >= frameHeaderSize {
			if frame, err := parseFrameHeader((*[frameHeaderSize]byte)(input)); err == nil {
				require.Equal(t, input[:frameHeaderSize], frame.appendTo(nil))
			}
		}
	})
}
