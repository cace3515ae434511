package transport

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/tinmoor/coset/internal/errcode"
)

const (
	frameHeaderSize = 20
	// chunkSize is the most payload bytes that one frame carries.
	chunkSize = 64 << 10
	// maxErrorLength is the most bytes of an error message that a server sends.
	maxErrorLength = 4096
	// serviceTimeUnit is the unit of the service time in a response. The highest value stands for any longer time.
	serviceTimeUnit = 64 * time.Microsecond
)

type frameKind uint8

const (
	// The first frame of a message.
	kindRequest frameKind = iota + 1
	kindOneWay
	kindResponse
	kindError
	// kindContinuation carries the next chunk of the incomplete message of its priority.
	kindContinuation
	// Control frames, which have no payload.
	kindCancel
	kindPing
	kindPong
	// kindProgress says that bytes of a message that is slow to complete are still arriving.
	kindProgress
)

func (k frameKind) isMessageStart() bool { return k >= kindRequest && k <= kindError }

var errProtocol = errors.New("protocol violation")

// frameHeader is encoded as follows, with little-endian integers:
//
//	kind (1) | priority (1) | method (2) | call ID (8) | header size (4) | body size (4)
//
// A message's payload is its header followed by its body. Every frame of a message carries
// chunkSize bytes of the payload, except the last, so frames need no length field.
type frameHeader struct {
	kind       frameKind
	priority   Priority
	method     Method // the error code in a kindError frame, and the service time in a kindResponse frame
	callID     uint64
	headerSize int
	bodySize   int
}

func (h *frameHeader) getPayloadSize() int { return h.headerSize + h.bodySize }

func (h *frameHeader) appendTo(encoded []byte) []byte {
	encoded = append(encoded, byte(h.kind), byte(h.priority))
	encoded = binary.LittleEndian.AppendUint16(encoded, uint16(h.method))
	encoded = binary.LittleEndian.AppendUint64(encoded, h.callID)
	encoded = binary.LittleEndian.AppendUint32(encoded, uint32(h.headerSize))
	return binary.LittleEndian.AppendUint32(encoded, uint32(h.bodySize))
}

func parseFrameHeader(encoded *[frameHeaderSize]byte) (frameHeader, error) {
	header := frameHeader{
		kind:       frameKind(encoded[0]),
		priority:   Priority(encoded[1]),
		method:     Method(binary.LittleEndian.Uint16(encoded[2:])),
		callID:     binary.LittleEndian.Uint64(encoded[4:]),
		headerSize: int(binary.LittleEndian.Uint32(encoded[12:])),
		bodySize:   int(binary.LittleEndian.Uint32(encoded[16:])),
	}
	if header.kind < kindRequest || header.kind > kindProgress || header.priority >= priorityCount {
		return header, fmt.Errorf("%w: frame has kind %d and priority %d", errProtocol, header.kind, header.priority)
	}
	if validateSizes(header.headerSize, header.bodySize) != nil || (!header.kind.isMessageStart() && header.getPayloadSize() != 0) {
		return header, fmt.Errorf("%w: frame of kind %d has header size %d and body size %d",
			errProtocol, header.kind, header.headerSize, header.bodySize)
	}
	return header, nil
}

// splitChunk returns the parts of header and body in the chunk that starts at payload offset.
func splitChunk(header, body []byte, offset int) (headerPart, bodyPart []byte) {
	end := min(offset+chunkSize, len(header)+len(body))
	headerPart = header[min(offset, len(header)):min(end, len(header))]
	bodyPart = body[max(offset-len(header), 0):max(end-len(header), 0)]
	return headerPart, bodyPart
}

// encodeError returns the method field and the header of a kindError message.
func encodeError(err error) (Method, []byte) {
	text := err.Error()
	return Method(errcode.GetCode(err)), []byte(text[:min(len(text), maxErrorLength)])
}

func decodeError(code Method, text []byte) error {
	return errcode.New(errcode.Code(code), "%s", text[:min(len(text), maxErrorLength)])
}

// encodeServiceTime returns the method field of a kindResponse message whose request arrived serviceTime earlier.
func encodeServiceTime(serviceTime time.Duration) Method {
	return Method(min(serviceTime/serviceTimeUnit, math.MaxUint16))
}

// getTransitTime returns the part of a response's latency that the server did not spend on the request, or 0 if that is unknown.
func (h *frameHeader) getTransitTime(latency time.Duration) time.Duration {
	if h.kind != kindResponse || h.method == math.MaxUint16 {
		return 0
	}
	return max(latency-time.Duration(h.method)*serviceTimeUnit, time.Microsecond)
}
